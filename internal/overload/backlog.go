package overload

import "time"

// burstLasts is how long a queue may stand before it is overload, and not a burst.
const burstLasts = 2 * time.Second

// Backlog measures how fast a queue of requests moves while it stands, so that its
// owner can refuse at once what would wait too long. The zero value is an empty queue.
//
// It advances only with answers. So a shard that has stopped is never taken for an
// overloaded one, and requests wait for it through a failover.
type Backlog struct {
	// began is the first answer since the queue formed, and latest the last.
	began, latest time.Time
	// served requests were answered in span. Both fade, so that the pace is a recent one.
	served float64
	span   time.Duration
}

// Answered notes that n requests were answered while others waited.
func (b *Backlog) Answered(n int, now time.Time) {
	if b.began.IsZero() {
		b.began, b.latest = now, now
	}
	if b.span > burstLasts {
		b.served, b.span = b.served/2, b.span/2
	}
	b.served, b.span, b.latest = b.served+float64(n), b.span+now.Sub(b.latest), now
}

// Wait is how long n requests take at the queue's pace, or zero if that is not known.
func (b *Backlog) Wait(n int) time.Duration {
	if b.served == 0 {
		return 0
	}
	return time.Duration(float64(b.span) * float64(n) / b.served)
}

// Admits reports whether a request may join n others. It may wait for inBurst while
// the queue is young, and for usually once it has stood.
func (b *Backlog) Admits(n int, inBurst, usually time.Duration) bool {
	if b.latest.Sub(b.began) < burstLasts {
		return b.Wait(n) <= inBurst
	}
	return b.Wait(n) <= usually
}
