package postgres

import (
	"cmp"
	"math"
	"time"

	"cellmend/internal/engine"
	"cellmend/internal/postgres/wal"
)

// readers remembers how far back followers have lately read the log.
type readers struct {
	period time.Duration
	// members is what the guard says of the cohort, which needs no lock.
	members engine.Members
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

// leastLog is kept even by the smallest shard whose members have it all, for a replica that is joining or is rewound.
const leastLog = 64 << 20

// logToKeep says from where the log is kept for other replicas, and how much more may be for one that is still reading.
func (h housekeeper) logToKeep() (from wal.LSN, spare uint64) {
	e := h.e
	var usual, data, commit, start uint64
	e.get(func() {
		usual, data, commit, start = e.opts.KeepLog, e.dataBytes, uint64(e.commit), uint64(e.log.Start())
	})
	free, err := e.opts.FreeSpace(e.home.Name())
	if err != nil {
		return wal.LSN(commit - min(commit, usual)), 0
	}
	usual = min(usual, engine.AffordableLog(free))
	kept := usual
	if have := e.readers.members.Have(); have != 0 && have >= start {
		// A copy of a small shard costs less than its log would. Until the data has been measured, it may be of any size.
		size := cmp.Or(data, math.MaxUint64)
		kept = max(min(usual, max(leastLog, size)), min(commit-min(commit, have), engine.LogForAbsent(usual, size, free)))
	}
	// The spare is as much as the whole copy that the follower would otherwise need.
	return wal.LSN(commit - min(commit, kept)), max(usual, kept) - kept + min(data, free/2)
}
