package wal

import "errors"

// Writers are the transactions that have changed a table in some run of records, and have not ended in it.
type Writers map[uint32]bool

// Note takes whole records that begin at the boundary at. Only a change to a table is sure to come before its transaction's end.
func (w Writers) Note(s SegmentSize, records []byte, at LSN) {
	s.each(records, at, func(r *record, c cursor, _ fields) {
		switch r.header[recordManagerAt] {
		case heapManager, heap2Manager:
			if id := r.transaction(); id != 0 {
				w[id] = true
			}
		case xactManager:
			r.ending(c).transactions(func(id uint32) { delete(w, id) })
		}
	})
}

// Listed are the transactions that the last list of running ones has named in some run of records, and that have not ended since.
// A list also names those that have committed and wait for their quorum.
type Listed map[uint32]bool

// Note takes whole records that begin at the boundary at.
func (l Listed) Note(s SegmentSize, records []byte, at LSN) {
	s.each(records, at, func(r *record, c cursor, _ fields) {
		if !r.is(standbyManager, runningInfo) {
			l.noteEnd(r, c)
			return
		}
		clear(l)
		body := r.data(c)
		count := body.number()
		for body.take(20); count > 0 && len(body) >= 4; count-- { // as in xl_running_xacts
			l[body.number()] = true
		}
	})
}

// NoteEnds is Note, but takes no list.
func (l Listed) NoteEnds(s SegmentSize, records []byte, at LSN) {
	s.each(records, at, func(r *record, c cursor, _ fields) { l.noteEnd(r, c) })
}

func (l Listed) noteEnd(r *record, c cursor) {
	if r.header[recordManagerAt] == xactManager {
		r.ending(c).transactions(func(id uint32) { delete(l, id) })
	}
}

// DropEnded removes those that have ended anywhere in a log before the boundary end. It reads back a segment at a time, until none is left.
func (l Listed) DropEnded(log *Log, end LSN, step func() error) error {
	for len(l) > 0 {
		first, err := log.boundaryBefore(0, end-1)
		if errors.Is(err, ErrNoBoundary) {
			return nil
		}
		for at := first; err == nil && at < end; {
			var records []byte
			if records, err = log.Records(at, log.End(), int(min(end-at, walkWindow))); err == nil {
				l.NoteEnds(log.Size, records, at)
				at, err = at+LSN(len(records)), step()
			}
		}
		if end = first; err != nil {
			return err
		}
	}
	return nil
}
