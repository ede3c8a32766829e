package server

import (
	"sync/atomic"
	"time"
)

// A batch costs ten times what one more request in it does, so a machine's work goes by how many of
// its primaries are busy, and hardly by how busy each is. Demand is the sum of their requests a
// second, each counted up to shardRate. A few hot shards therefore never make a machine gather.
const (
	shardRate = 100
	// window is how long each count runs.
	window = 250 * time.Millisecond
)

// At firstDemand for each processor, batches of one would take about a third of the machine. The figures are in journal/write-path.md.
const (
	firstDemand            = 550
	firstTick, longestTick = 14 * time.Millisecond, 112 * time.Millisecond
	// A primary whose answers are late counts as so many busy ones, however few requests reach it.
	lateShare = 4
)

// tickFor doubles the tick with the demand for each processor, so that a machine does no more batches for having more busy primaries.
func tickFor(demand int) (tick time.Duration) {
	for ; demand >= firstDemand && tick < longestTick; demand /= 2 {
		tick = max(2*tick, firstTick)
	}
	return tick
}

// demand is one primary's part in its machine's count. It decides only when work is done, so
// a count that is lost, stale or overwritten costs time or processors, and nothing else.
type demand struct {
	// machine has the latest two windows, each as its number and then its count, in 32 bits each.
	machine    *[2]atomic.Uint64
	processors int
	// counted requests of its own are in the window with this number.
	number  uint32
	counted int
	// late says that its last answer was.
	late bool
}

// add counts requests, and returns the machine's tick. The time is the wall's, which its processes share.
func (d *demand) add(now time.Time, requests int) time.Duration {
	if number := uint32(now.UnixNano() / int64(window)); number != d.number {
		d.number, d.counted = number, 0
	}
	most := int(shardRate * window / time.Second)
	if d.late && requests > 0 {
		requests, most = lateShare*most, lateShare*most
	}
	if requests = min(requests, most-d.counted); requests > 0 {
		d.counted += requests
		d.publish(uint64(requests))
	}
	return tickFor(max(d.count(d.number), d.count(d.number-1)) * int(time.Second/window) / d.processors)
}

func (d *demand) count(number uint32) int {
	if slot := d.machine[number%2].Load(); uint32(slot>>32) == number {
		return int(uint32(slot))
	}
	return 0
}

func (d *demand) publish(requests uint64) {
	for slot := &d.machine[d.number%2]; ; {
		was := slot.Load()
		count := was
		if uint32(was>>32) != d.number {
			count = uint64(d.number) << 32
		}
		if slot.CompareAndSwap(was, count+requests) {
			return
		}
	}
}
