package postgres

import (
	"time"

	"cellmend/internal/postgres/wal"
)

// readers remembers how far back followers have lately read the log.
type readers struct {
	period time.Duration
	// least is the earliest position that was read in the period that began at since, and in the one before. Zero is none.
	least [2]wal.LSN
	since time.Time
}

func (r *readers) note(from wal.LSN) {
	if r.turn(); r.least[0] == 0 || from < r.least[0] {
		r.least[0] = from
	}
}

func (r *readers) turn() {
	switch age := time.Since(r.since); {
	case age > 2*r.period:
		r.least, r.since = [2]wal.LSN{}, time.Now()
	case age > r.period:
		r.least, r.since = [2]wal.LSN{0, r.least[0]}, time.Now()
	}
}

// bound lowers the position before which the log is to be trimmed, for a follower that is still reading, by spare bytes at most.
func (r *readers) bound(keep wal.LSN, spare uint64) wal.LSN {
	floor := keep - min(keep, wal.LSN(spare))
	r.turn()
	for _, from := range r.least {
		if from != 0 {
			keep = min(keep, max(from, floor))
		}
	}
	return keep
}

// logToKeep says how much log is kept for a follower that may fall behind, and how much more for one that has and is still reading.
func (h housekeeper) logToKeep() (kept, spare uint64) {
	e := h.e
	var data uint64
	e.get(func() { kept, data = e.opts.KeepLog, e.dataBytes })
	free, err := e.opts.FreeSpace(e.home.Name())
	if err != nil {
		return kept, 0
	}
	// The spare is as much as the whole copy that the follower would otherwise need.
	return min(kept, affordableLog(free)), min(data, free/2)
}

// affordableLog is how much log that nobody needs may stay on a disk with so much free. A share of what is free, and not of the disk,
// leaves room however many replicas take one, and gives way as anything else grows.
func affordableLog(free uint64) uint64 {
	const reserve, share = 256 << 20, 4
	return (free - min(free, reserve)) / share
}
