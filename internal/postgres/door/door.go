// Package door keeps a crowded server's useful work from falling as more is offered.
//
// PostgreSQL shares its processors among all the statements that it is given. With too many, each misses its client's deadline, and all
// of the work is wasted. So while answers are late for want of processors, new transactions wait at the port, where they cost nothing,
// and the server gets only as many as it can answer within the bound of package overload. One that has waited for LongestWait is refused.
//
// Nothing waits for a transaction that has begun, for a session whose own answers are prompt, or if the server's statements are
// so long that no limit would make them prompt. Locks, disks and a missing write quorum make no crowd, and so hold nothing here.
package door

import (
	"context"
	"slices"
	"sync"
	"time"

	"cellmend/internal/overload"
)

const (
	// LongestWait bounds a request's time at the door.
	LongestWait = 2 * time.Second
	// The server always gets leastEach requests for each processor. That keeps it busy while some wait for their commits.
	leastEach = 3
)

// Door counts one port's requests. It is safe for concurrent use.
type Door struct {
	crowded func(holding bool) bool

	mu    sync.Mutex
	limit overload.Limit
	// queue is oldest first, and has each session once at most.
	queue []*Visitor
	// missed is when a request last left the queue unserved, and wasted when one last failed, or was given up, after it was late.
	missed, wasted time.Time
}

// New returns the Door of a server with so many processors. Crowded reports whether its clients want far more, and must not wait.
// It is told whether the door is holding requests back, and so hiding the crowd.
func New(processors int, crowded func(holding bool) bool) *Door {
	// Later requests slow an earlier one too, so none shows how long it would take alone, and the bound stays at its least.
	return &Door{crowded: crowded, limit: overload.Limit{Least: leastEach * processors, Together: 1}}
}

// Visitor is one session, which has one request at a time. The Door's lock guards it.
type Visitor struct {
	// Exempt keeps it from ever waiting. It may be set before its first request.
	Exempt bool

	ticket overload.Ticket
	// entered is when the server was given its request, or zero.
	entered time.Time
	// prompt says that no answer in its latest transaction was late.
	prompt bool
	// admitted is closed when it has waited enough.
	admitted chan struct{}
}

// Enter reports whether the server may have a request at once. If not, Await must follow. opens says that no transaction is open.
func (d *Door) Enter(v *Visitor, opens bool) bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	if mayWait := opens && !v.prompt && !v.Exempt; mayWait && !d.hasRoom(len(d.queue)) {
		d.queue, v.admitted = append(d.queue, v), make(chan struct{})
		return false
	}
	d.take(v, opens)
	return true
}

func (d *Door) hasRoom(behind int) bool {
	if d.limit.Running()+behind < d.limit.Least {
		return true
	}
	// While work is wasted, the pace of answers says little of what the server could do.
	inTime := d.limit.Admits(0, behind) || d.limit.Wait(d.limit.Least) > 2*d.limit.Bound()
	return inTime && time.Since(d.wasted) > LongestWait || !d.crowded(len(d.queue) > 0)
}

func (d *Door) take(v *Visitor, opens bool) {
	v.entered, v.prompt = time.Now(), v.prompt || opens
	v.ticket = d.limit.Take(1, v.entered)
}

// Await reports whether a request that had to wait is let in. ctx ends if its client leaves.
func (d *Door) Await(ctx context.Context, v *Visitor) bool {
	select {
	case <-v.admitted:
	case <-ctx.Done():
	case <-time.After(LongestWait):
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	i := slices.Index(d.queue, v)
	if i < 0 {
		return true
	}
	// Only answers let a request in, and there may have been none since the crowd went.
	if d.queue = slices.Delete(d.queue, i, i+1); ctx.Err() == nil && d.hasRoom(0) {
		d.take(v, true)
		return true
	}
	d.missed = time.Now()
	return false
}

// Leave ends a session's request, if it has one. It was not answered if it failed, or the session has ended.
func (d *Door) Leave(v *Visitor, answered bool) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if v.entered.IsZero() {
		return
	}
	now := time.Now()
	late := now.Sub(v.entered) >= d.limit.Bound()/2
	if d.limit.Done(v.ticket, answered, now); late && !answered {
		d.wasted = now
	}
	v.entered, v.prompt = time.Time{}, v.prompt && answered && !late
	for len(d.queue) > 0 && d.hasRoom(0) {
		// While some go unserved, the newest go first, since their clients will still be there for the answer.
		i := 0
		if now.Sub(d.missed) < LongestWait {
			i = len(d.queue) - 1
		}
		next := d.queue[i]
		d.queue = slices.Delete(d.queue, i, i+1)
		d.take(next, true)
		close(next.admitted)
	}
}
