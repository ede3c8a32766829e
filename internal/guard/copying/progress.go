package copying

import (
	"time"

	"cellmend/api"
)

// ratePeriod is the least time over which a copy's speed is measured, once it has run that long. The most is twice that.
const ratePeriod = 5 * time.Second

// tally counts a copy's bytes.
type tally struct {
	// expected is the source's estimate, and listed the size of the files so far.
	expected, listed, done, reused, received uint64
	older, newer                             reading
}

type reading struct {
	at   time.Time
	done uint64
}

func (t *tally) note(now time.Time, done, reused, received int) {
	if now.Sub(t.newer.at) >= ratePeriod {
		t.older, t.newer = t.newer, reading{now, t.done}
	}
	t.done, t.reused, t.received = t.done+uint64(done), t.reused+uint64(reused), t.received+uint64(received)
}

// Progress says how far the copy has got. It does not yield.
func (t *Taking) Progress() *api.CopyProgress {
	counted := &t.tally
	p := &api.CopyProgress{
		Source: t.Source.GetId(), TotalBytes: counted.listed, DoneBytes: counted.done, ReusedBytes: counted.reused,
		ReceivedBytes: counted.received, LimitBytesPerSecond: uint64(t.limit.rate), Yielding: t.yielder.rate > 0,
	}
	if !t.listed {
		p.TotalBytes = max(counted.listed, counted.expected)
	}
	if elapsed := t.Sched.Now().Sub(counted.older.at); counted.done > 0 && elapsed > 0 {
		p.BytesPerSecond = uint64(float64(counted.done-counted.older.done) / elapsed.Seconds())
	}
	if p.BytesPerSecond > 0 && p.TotalBytes > 0 {
		p.LeftMs = max((p.TotalBytes-p.DoneBytes)*1000/p.BytesPerSecond, 1)
	}
	return p
}
