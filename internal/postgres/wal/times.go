package wal

import (
	"encoding/binary"
	"time"
)

// serverEpoch is the start of the year 2000, from which the server counts microseconds.
const serverEpoch = 946_684_800_000_000

// UpTo finds where a recovery to an instant stops, in checked records that begin at the boundary at: before the first commit or
// rollback that is later. It returns that boundary, or else the records' end, and the time of the last transaction before it, or zero.
func (s SegmentSize) UpTo(records []byte, at LSN, instant time.Time) (stop LSN, last time.Time) {
	const abortInfo = 0x20
	for stop = at; stop < at+LSN(len(records)); {
		r, err := s.outline(records[stop-at:], stop)
		if err != nil {
			break
		}
		if r.header[recordManagerAt] == xactManager {
			switch r.header[recordInfoAt] & xactOperation {
			case commitInfo, abortInfo, commitPreparedInfo, abortPreparedInfo:
				body := r.head(cursor{size: s, data: records[stop-at:], at: stop})
				body.skipHeaders()
				ended := time.UnixMicro(serverEpoch + int64(binary.LittleEndian.Uint64(body.take(8))))
				if ended.After(instant) {
					return stop, last
				}
				last = ended
			}
		}
		stop = r.end
	}
	return stop, last
}
