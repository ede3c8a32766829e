package journal

import (
	"sync/atomic"
	"time"
)

// An append through the journal waits longer than one that has the disk to itself, and saves nothing unless it
// shares a batch. So replicas use it only while their host has many small appends. Each replica's count
// is capped, so a few hot shards never bring that about. The figures are in journal/shared-journal.md.
const (
	window = 500 * time.Millisecond
	// These are appends in a window.
	mostForOne, joinAt, leaveAt = 50, 600, 300
)

// Demand is one replica's part in its host's count of appends. It decides only which way they go, so
// a count that is lost, stale or overwritten costs time or processors, and nothing else.
type Demand struct {
	// Counters is shared by the host's replicas. It has the latest two windows, each as its number and then its count, in 32 bits each.
	Counters *[2]atomic.Uint64
	number   uint32
	appends  int
	worth    bool
}

// Worth implements Client.Worth. The time is the wall's, which a host's processes share.
func (d *Demand) Worth(now time.Time, appends int) bool {
	if number := uint32(now.UnixNano() / int64(window)); number != d.number {
		var count uint32
		if last := d.Counters[(number-1)%2].Load(); uint32(last>>32) == number-1 {
			count = uint32(last)
		}
		d.number, d.appends, d.worth = number, 0, count >= joinAt || d.worth && count >= leaveAt
	}
	if d.appends += appends; appends > 0 && d.appends <= mostForOne {
		counter := &d.Counters[d.number%2]
		if uint32(counter.Add(uint64(appends))>>32) != d.number {
			counter.Store(uint64(d.number)<<32 | uint64(appends))
		}
	}
	return d.worth
}
