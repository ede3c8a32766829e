package postgres

import (
	"cellmend/api"
	"cellmend/internal/postgres/wal"
	"cellmend/internal/shard"
)

// newestRecord is for callers that do not have the turn. It is nil once the replica stops.
func (e *Engine) newestRecord() (record *api.Record) {
	_ = e.opts.Sched.Enter(func() { record = e.gate.Status().GetRecord() })
	return record
}

func (k *backupKeeper) Breaks() []*api.Break { return shard.Breaks(k.e.newestRecord()) }

func (k *backupKeeper) Promotion(term uint64) (at wal.LSN, found bool) {
	if v := k.e.look(); v.ledger != nil {
		for _, era := range v.erasUpTo(v.end)[1:] {
			if era.Term == term && !era.Kept {
				return era.Begin, true
			}
		}
	}
	return 0, false
}

// TermsBefore includes the terms since the era before, since a waiver's primary may have failed before its promotion.
func (k *backupKeeper) TermsBefore(timeline uint32) (first, last uint64, found bool) {
	v := k.e.look()
	if v.ledger == nil {
		return 0, 0, false
	}
	for _, opened := range v.upTo(v.end).opened()[1:] {
		if opened.Timeline == timeline {
			return min(v.eraAt(opened.Begin).Term+1, opened.Term), opened.Term, true
		}
	}
	return 0, 0, false
}
