package sched

import (
	"container/heap"
	"time"
)

// deadlines are all of a Real's timers, behind one alarm. Nearly every timer is
// cancelled by the answer that it waits for, and here that wakes no thread. They need the turn.
type deadlines struct {
	start time.Time
	// timers has the waits with no timeout too, so that a stop can end them.
	timers timerHeap
	seq    uint64
	alarm  alarm
	// armed is when the alarm will ring, or Forever.
	armed time.Duration
}

// alarm calls a function on a goroutine of its own, no sooner than it was last set for. It may also do so needlessly.
type alarm interface {
	set(after time.Duration)
	close()
}

func (d *deadlines) add(t *timer, after time.Duration) {
	if t.at = Forever; after != Forever {
		now := time.Since(d.start)
		t.at = now + min(after, Forever-now)
	}
	d.seq++
	t.seq = d.seq
	heap.Push(&d.timers, t)
}

func (d *deadlines) remove(t *timer) {
	if t.index != unset {
		heap.Remove(&d.timers, t.index)
	}
}

// fire runs the timers that are due.
func (d *deadlines) fire(now time.Duration) {
	for len(d.timers) > 0 && d.timers[0].at <= now {
		t := d.timers[0]
		heap.Remove(&d.timers, 0)
		t.fire()
	}
}

// arm makes sure that the alarm rings in time. With exactly, it does not ring early either.
func (d *deadlines) arm(exactly bool) {
	if len(d.timers) == 0 {
		return
	}
	if next := d.timers[0].at; next < d.armed || exactly && next > d.armed && next != Forever {
		d.armed = next
		d.alarm.set(next - time.Since(d.start))
	}
}

// runtimeAlarm is one of the Go runtime's timers.
type runtimeAlarm struct{ timer *time.Timer }

func newRuntimeAlarm(ring func()) runtimeAlarm { return runtimeAlarm{time.AfterFunc(Forever, ring)} }

func (a runtimeAlarm) set(after time.Duration) { a.timer.Reset(after) }

func (a runtimeAlarm) close() { a.timer.Stop() }
