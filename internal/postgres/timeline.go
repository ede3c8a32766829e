package postgres

import (
	"fmt"
	"slices"

	"cellmend/internal/postgres/wal"
	"cellmend/internal/shard"
)

// epochGap is the least number of timelines that are left for the terms that a
// restored global store has forgotten. Each costs a small file in the archive.
const epochGap = 32

// opened returns the eras that began the timelines which hold WAL, oldest first.
func (l *ledger) opened() []era {
	var eras []era
	for i, era := range l.Eras {
		if skipped := i+1 < len(l.Eras) && l.Eras[i+1].Begin == era.Begin; !skipped && !era.Kept {
			eras = append(eras, era)
		}
	}
	return eras
}

// timelineOf returns the number that a promotion in term must give its timeline. It
// rises by one for each term, so two promotions that know nothing of each other differ.
func (l *ledger) timelineOf(term uint64) uint32 {
	opened := l.opened()
	last := opened[len(opened)-1]
	number, at := uint64(last.Timeline), last.Term
	if len(opened) == 1 {
		number++ // the first timeline's term has a promotion too
	}
	for _, next := range append(slices.Clone(l.Eras[slices.Index(l.Eras, last):]), era{Term: term}) {
		if epoch := shard.Epoch(next.Term); epoch != shard.Epoch(at) {
			number, at = (number/epochGap+2)*epochGap, shard.EpochStart(epoch)
		}
		number, at = number+next.Term-at, next.Term
	}
	return uint32(number)
}

// promotion returns the eras that a promotion in term adds to a log that ends at
// end: an empty one for each number that it skips, and then its own.
func (l *ledger) promotion(term uint64, end wal.LSN) []era {
	kept := ledger{Eras: l.erasUpTo(end)}
	var eras []era
	for timeline, own := l.eraAt(end).Timeline+1, kept.timelineOf(term); timeline <= own; timeline++ {
		eras = append(eras, era{Term: term, Timeline: timeline, Begin: end})
	}
	return eras
}

// history returns a timeline's history file. A server finds the newest timeline by
// trying each number in turn, so one that was skipped needs a file too. That makes
// it a branch from the cluster's first record, which no recovery can follow.
func (l *ledger) history(timeline uint32) []byte {
	text, opened := []byte(l.Ancestry), l.opened()
	n := slices.IndexFunc(opened, func(era era) bool { return era.Timeline == timeline })
	if n < 0 {
		return fmt.Appendf(text, "%d\t%s\tskipped\n", opened[0].Timeline, opened[0].Begin)
	}
	for i, era := range opened[1 : n+1] {
		// Byte for byte what a server writes, since an archive may compare the two.
		if len(text) > 0 {
			text = append(text, '\n')
		}
		text = fmt.Appendf(text, "%d\t%s\tno recovery target specified\n", opened[i].Timeline, era.Begin)
	}
	return text
}
