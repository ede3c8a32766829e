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

// spareLog is how much more log than KeepLog is worth keeping for a follower that is behind: as much as the whole copy that
// it would otherwise need, if the disk has twice that free.
func (e *Engine) spareLog() uint64 {
	free, _ := e.opts.FreeSpace(e.home.Name()) // none is kept on a disk that can't say
	var data uint64
	e.get(func() { data = e.dataBytes })
	return min(data, free/2)
}
