package wal

import (
	"encoding/binary"
	"time"
)

// serverEpoch is the start of the year 2000, from which the server counts microseconds.
const serverEpoch = 946_684_800_000_000

// promotionInfo is that of the record which ends a recovery, and so opens a timeline. Its body begins with the time.
const promotionInfo = 0x90

// Moment finds where a log ended at an instant, as nearly as its records show: after the last one that has a time, and is no later.
// The records between that and the next to have a time may be from any moment in between, and some can't be undone, as when a database is dropped.
type Moment struct {
	Instant time.Time
	// Least is a boundary that the log is known to have reached by then.
	Least LSN

	// The last record that is known to be no later is from the boundary Begin to End.
	Begin, End LSN
	// Transaction is the last time that any of those records has, or zero.
	Transaction time.Time
	// Passed says that a later record has been read, at the boundary Later. If that one opened a timeline, Promoted is its time.
	Passed   bool
	Later    LSN
	Promoted time.Time

	drops drops
}

// Final reports whether no further record can change what is known.
func (m *Moment) Final() bool { return m.Passed && !m.drops.unsureBefore(m.End) }

// Dropping reports whether a DROP DATABASE had begun by End, and had not ended. If so, it gives the time of the last transaction before that, or zero.
func (m *Moment) Dropping() (before time.Time, dropping bool) { return m.drops.begunBefore(m.End) }

// Read takes the next checked records, which begin at the boundary at.
func (m *Moment) Read(s SegmentSize, records []byte, at LSN) {
	for begin := at; !m.Final(); {
		r, err := s.outline(records[begin-at:], begin)
		if err != nil {
			return
		}
		c := cursor{size: s, data: records[begin-at:], at: begin}
		stamp := r.time(c)
		if !m.Passed {
			m.note(&r, c, stamp)
		}
		m.drops.note(&r, c, stamp, m)
		begin = r.end
	}
}

func (m *Moment) note(r *record, c cursor, stamp time.Time) {
	if r.is(xlogManager, promotionInfo) {
		body := r.head(c)
		body.skipHeaders()
		if promoted := body.time(); promoted.After(m.Instant) {
			m.Promoted, stamp = promoted, promoted
		}
	}
	if m.Passed = stamp.After(m.Instant); m.Passed {
		m.Later = c.at
		return
	}
	if !stamp.IsZero() {
		m.Transaction = stamp
	}
	if !stamp.IsZero() || c.at < m.Least {
		m.Begin, m.End = c.at, r.end
	}
}

// time returns when a transaction was committed, rolled back or prepared, or zero for any other record.
func (r *record) time(c cursor) time.Time {
	const prepareInfo, abortInfo, preparedAt = 0x10, 0x20, 16 // the last is in xl_xact_prepare
	operation := r.header[recordInfoAt] & xactOperation
	if r.header[recordManagerAt] != xactManager {
		return time.Time{}
	}
	body := r.head(c)
	switch body.skipHeaders(); operation {
	case prepareInfo:
		body.take(preparedAt)
	case commitInfo, abortInfo, commitPreparedInfo, abortPreparedInfo:
	default:
		return time.Time{}
	}
	return body.time()
}

func (f *fields) time() time.Time {
	return time.UnixMicro(serverEpoch + int64(binary.LittleEndian.Uint64(f.take(8))))
}
