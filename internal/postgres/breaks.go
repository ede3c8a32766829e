package postgres

import (
	"cellmend/api"
	"cellmend/internal/shard"
)

// newestRecord is for callers that do not have the turn. It is nil once the replica stops.
func (e *Engine) newestRecord() (record *api.Record) {
	_ = e.opts.Sched.Enter(func() { record = e.gate.Status().GetRecord() })
	return record
}

func (k *backupKeeper) Breaks() []*api.Break { return shard.Breaks(k.e.newestRecord()) }
