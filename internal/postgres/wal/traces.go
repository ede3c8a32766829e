package wal

import (
	"errors"
	"fmt"
)

// ForkPage is a page of any of a relation's forks.
type ForkPage struct {
	Page
	Fork byte
}

// Traces are the only places in a server's data where some records can have left a mark. The zero value has none.
// journal/rejoin-without-rewind.md has the argument for each kind of record that Note accepts.
type Traces struct {
	Pages map[ForkPage]bool
	// Ended has the transactions whose status the records set.
	Ended []uint32
}

// Note takes whole records that begin at the boundary at. It fails if any may have changed something else too.
func (t *Traces) Note(s SegmentSize, records []byte, at LSN) (err error) {
	if t.Pages == nil {
		t.Pages = map[ForkPage]bool{}
	}
	s.each(records, at, func(r *record, c cursor, head fields) {
		traceable := r.traceable(c)
		r.blocks(head, func(page blockRef) {
			traceable = traceable && page.fork < initFork
			t.Pages[ForkPage{page.Page, page.fork}] = true
		})
		if r.header[recordManagerAt] == xactManager {
			r.ending(c).transactions(func(id uint32) {
				if id != 0 {
					t.Ended = append(t.Ended, id)
				}
			})
		}
		if !traceable && err == nil {
			err = fmt.Errorf("the record at %s, of resource manager %d and kind %#02x, may have changed more than pages and statuses",
				c.at, r.header[recordManagerAt], r.header[recordInfoAt]&0xF0)
		}
	})
	return err
}

// traceable reports whether a record is known to change nothing on disk but the pages that it names, and the statuses of those that it ends.
func (r *record) traceable(c cursor) bool {
	// As in xact.h and heapam_xlog.h.
	const (
		assignmentInfo, invalidationsInfo = 0x50, 0x60
		heapTruncateInfo                  = 0x30
	)
	switch info := r.header[recordInfoAt] & 0xF0; r.header[recordManagerAt] {
	case xlogManager:
		return info == nextOIDInfo || info == hintImageInfo || info == imageInfo || info == checkpointRedoInfo
	case xactManager:
		switch info & xactOperation {
		case commitInfo, abortInfo:
			// A checkpoint that has only begun may have stored how far an origin has got.
			return len(r.ending(c).files) == 0 && !r.movesOrigin(c)
		case assignmentInfo, invalidationsInfo:
			return true
		}
	case storageManager:
		// A crash can leave a new relation's file with no record, and replay makes way for any later one of that number.
		_, unlogged, _ := r.head(c).created()
		return info == createInfo && !unlogged
	case heapManager:
		return info&heapOperation != heapTruncateInfo
	case heap2Manager:
		return info&heapOperation != heapRewriteInfo
	case btreeManager, hashManager, ginManager, gistManager, spgistManager, brinManager, sequenceManager, standbyManager, messageManager:
		return true
	}
	return false
}

// Shortens reports whether whole records, which begin at the boundary at, drop or truncate a relation, or a database or a prepared transaction's file.
func (s SegmentSize) Shortens(records []byte, at LSN) (found bool) {
	s.each(records, at, func(r *record, c cursor, _ fields) {
		if r.header[recordManagerAt] == xactManager {
			r.ending(c).dropped(func(File) { found = true })
		}
		found = found || r.is(storageManager, truncateInfo) || r.header[recordManagerAt] == databaseManager
	})
	return found
}

// PlainEnd returns where the records after a checkpoint end. It fails if they include another checkpoint, or cut a relation short.
func (f Files) PlainEnd(checkpoint LSN, step func() error) (LSN, error) {
	at := checkpoint
	return f.Walk(checkpoint, func(records []byte) (err error) {
		f.Size.each(records, at, func(r *record, c cursor, _ fields) {
			if r.isCheckpoint() && c.at != checkpoint || r.is(storageManager, truncateInfo) {
				err = fmt.Errorf("the record at %s is a checkpoint or a truncation", c.at)
			}
		})
		at += LSN(len(records))
		return errors.Join(err, step())
	})
}
