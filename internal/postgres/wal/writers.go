package wal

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
