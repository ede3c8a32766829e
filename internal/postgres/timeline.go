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
	number, at := l.lastNumbered()
	for _, next := range append(slices.Clone(l.Eras), era{Term: term}) {
		if next.Term > at {
			number, at = timelineAfter(number, at, next.Term), next.Term
		}
	}
	return number
}

// lastNumbered returns the latest timeline whose number is settled, and the term that it belongs to.
func (l *ledger) lastNumbered() (number uint32, term uint64) {
	opened := l.opened()
	switch last, restored := opened[len(opened)-1], l.lastRestore(); {
	case last.Term == restored.Term:
		return restored.Timeline, last.Term
	case len(opened) == 1:
		return last.Timeline + 1, last.Term // the first timeline's term has a promotion too
	default:
		return last.Timeline, last.Term
	}
}

// timelineAfter returns the number of a later term, given that of an earlier one.
func timelineAfter(number uint32, earlier, later uint64) uint32 {
	if epoch := shard.Epoch(later); epoch != shard.Epoch(earlier) {
		// Each era has its own numbers, even one that this log has missed. A region that was given up may have reopened its store in it.
		gaps := uint32(max(2, 5*(shard.Era(epoch)-shard.Era(shard.Epoch(earlier)))))
		number, earlier = (number/epochGap+gaps)*epochGap, shard.EpochStart(epoch)
	}
	return number + uint32(later-earlier)
}

// upTo returns the timelines of a log that ends at end.
func (l *ledger) upTo(end wal.LSN) *ledger {
	return &ledger{Eras: l.erasUpTo(end), Restores: l.Restores}
}

// promotion returns the eras that a promotion in term adds to a log that ends at
// end: an empty one for each number that it skips, and then its own.
func (l *ledger) promotion(term uint64, end wal.LSN) []era {
	var eras []era
	for timeline, own := l.eraAt(end).Timeline+1, l.upTo(end).timelineOf(term); timeline <= own; timeline++ {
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
