package integrity

import (
	"cellmend/internal/postgres/server"
	"cellmend/internal/postgres/wal"
)

// The server takes a page of zeros for one that has yet to be used. So the extents list the pages that are known to be in use.
// They learn that from the log, and from the scrubber for pages that came in a copy. These methods are the scrubber's.

// settledAt returns how far the extents have followed the log.
func (x *extents) settledAt() wal.LSN {
	x.mu.Lock()
	defer x.mu.Unlock()
	return x.settled
}

// inUse reports whether a page is known to have been in use at that point.
func (x *extents) inUse(page wal.Page) bool {
	x.mu.Lock()
	defer x.mu.Unlock()
	return x.least[page.File].Used.Has(page.Block)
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
	x.least[at.File] = extent
}

// keepLearned has what was learned stored soon.
func (x *extents) keepLearned() {
	x.mu.Lock()
	defer x.mu.Unlock()
	x.unstored, x.learned = x.unstored || x.learned, false
}
