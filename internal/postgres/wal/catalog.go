package wal

import (
	"bytes"
	"encoding/binary"
	"slices"
)

const (
	recordTransactionAt     = 4
	heapManager, deleteInfo = 10, 0x10
	// The operations of xactManager that end a transaction, beside commitInfo.
	abortInfo, commitPreparedInfo, abortPreparedInfo = 0x20, 0x30, 0x40
	// globalTablespace holds the catalogs that all databases share.
	globalTablespace = 1664
	// blockHead is the most that a record's first block reference takes, up to the end of its file's name.
	blockHead = 4 + 7 + 12
)

// Writers follows the transactions that add or change rows of one shared catalog. Its zero value is ready.
type Writers struct{ open []uint32 }

// Committed takes the next whole records, which begin at the boundary at, and returns the transactions that
// commit among them after writing to the catalog with that file number. Some may be subtransactions.
func (w *Writers) Committed(s SegmentSize, records []byte, at LSN, file uint32) (committed []uint32) {
	le := binary.LittleEndian
	name := le.AppendUint32(le.AppendUint64(make([]byte, 0, 12), globalTablespace), file) // its database is 0
	for end := at; ; {
		r, err := s.outline(records[end-at:], end)
		if err != nil {
			return committed
		}
		c := cursor{size: s, data: records[end-at:], at: end}
		end = r.end
		xid, length := le.Uint32(r.header[recordTransactionAt:]), int(le.Uint32(r.header[:]))
		switch operation := r.header[recordInfoAt] & xactOperation; r.header[recordManagerAt] {
		case heapManager:
			var space [recordHeader + blockHead]byte
			if operation != deleteInfo && bytes.Contains(c.gather(space[:0], min(length, len(space))), name) && !slices.Contains(w.open, xid) {
				w.open = append(w.open, xid)
			}
		case xactManager:
			commits := operation == commitInfo || operation == commitPreparedInfo
			if len(w.open) == 0 || !commits && operation != abortInfo && operation != abortPreparedInfo {
				continue
			}
			// Where the body lists subtransactions, or names a prepared one, depends on the server's version.
			body := c.gather(nil, length)[recordHeader:]
			w.open = slices.DeleteFunc(w.open, func(writer uint32) bool {
				ends := writer == xid || bytes.Contains(body, le.AppendUint32(nil, writer))
				if ends && commits {
					committed = append(committed, writer)
				}
				return ends
			})
		}
	}
}

// gather appends the first n bytes of a record that is known to be whole.
func (c cursor) gather(to []byte, n int) []byte {
	_ = c.take(n, func(piece []byte) { to = append(to, piece...) })
	return to
}
