package integrity

import (
	"slices"
	"time"

	"cellmend/internal/postgres/server"
	"cellmend/internal/postgres/wal"
)

// These methods tell the scrubber what pages must hold. The server takes a page of zeros for one that has yet to be used, so the extents
// also list the pages that are known to be in use. They learn that from the log, and from the scrubber for pages that came in a copy.

// settledAt returns how far the extents have followed the log.
func (x *extents) settledAt() wal.LSN {
	x.mu.Lock()
	defer x.mu.Unlock()
	return x.settled
}

// measuredAt returns when the last measuring of every file began.
func (x *extents) measuredAt() time.Time {
	x.mu.Lock()
	defer x.mu.Unlock()
	return x.allMeasured
}

// forgivenBefore returns forgiven.
func (x *extents) forgivenBefore() wal.LSN {
	x.mu.Lock()
	defer x.mu.Unlock()
	x.forgive()
	return x.forgiven
}

func (x *extents) newest(file wal.File, run wal.Run) wal.LSN {
	x.mu.Lock()
	defer x.mu.Unlock()
	return x.least[file].Newest(run)
}

// reach returns how many pages a file must have, to hold those that the log has changed.
func (x *extents) reach(file wal.File) uint32 {
	x.mu.Lock()
	defer x.mu.Unlock()
	return x.least[file].Stamps.Reach(func(stamp wal.Stamp) bool { return stamp.At() >= x.forgiven })
}

// expect fills in what the last checkpoint left in some pages, and returns settledAt.
func (x *extents) expect(from wal.Page, pages []expectation) wal.LSN {
	x.mu.Lock()
	defer x.mu.Unlock()
	extent := x.least[from.File]
	for i := range pages {
		block := from.Block + uint32(i)
		pages[i].used = extent.Used.Has(block)
		if stamp := extent.Stamps.Of(block); stamp.At() >= x.forgiven {
			pages[i].settled = stamp
		}
	}
	return x.settled
}

// tallies returns copies of a file's, by page. A primary's checkpoint does not wait for a multixact that has only been logged.
func (x *extents) tallies(file wal.File, primary bool) map[uint32]wal.Tally {
	x.mu.Lock()
	defer x.mu.Unlock()
	copies := map[uint32]wal.Tally{}
	for block, tally := range x.least[file].Tallies {
		if tally.First >= x.forgiven && (!primary || file.Database == wal.CommitLog || tally.Last < x.earlierGoal) {
			copies[block] = wal.Tally{Entries: slices.Clone(tally.Entries), Sum: tally.Sum}
		}
	}
	return copies
}

// learn takes pages that were read when the extents were settled so far. Only one that was last changed before that point counts,
// since a crash may undo a later change. If the extents have moved on, a record that cut the file may have gone by, so none counts.
func (x *extents) learn(at wal.Page, pages []byte, settled wal.LSN) {
	x.mu.Lock()
	defer x.mu.Unlock()
	extent, known := x.least[at.File]
	if !known || x.settled != settled {
		return
	}
	run := wal.Run{From: at.Block, To: at.Block}
	for ; len(pages) > 0 && run.To < extent.Pages; pages = pages[server.PageSize:] {
		run.To++
		if changed := server.PageLSN(pages); changed == 0 || changed > settled {
			run.From = run.To
		} else if extent.Used.Add(run) {
			x.learned = true
		}
	}
	x.c.restamp(func() { x.least[at.File] = extent })
}

// keepLearned has what was learned stored soon.
func (x *extents) keepLearned() {
	x.mu.Lock()
	defer x.mu.Unlock()
	x.unstored, x.learned = x.unstored || x.learned, false
}
