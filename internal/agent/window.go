package agent

import (
	"slices"
	"time"

	"cellmend/internal/sched"
)

// window bounds the questions that may need a new connection. They queue before
// their timeouts begin, and each answer admits the next, so an agent that is
// short of CPU asks more slowly and still hears what it asked.
type window struct {
	sched sched.Scheduler
	// hold is how long a place lasts.
	hold   func() time.Duration
	places int
	// door is held by the first in line.
	door *sched.Limiter
	// waiting holds when each of those in line came.
	waiting []time.Time
	// open holds when each question came in, oldest first.
	open []*time.Time
	left sched.Signal
}

func newWindow(s sched.Scheduler, d *delay, places int) *window {
	return &window{sched: s, hold: d.hold, places: places, door: sched.NewLimiter(s, 1)}
}

// vacant reports whether enter would return at once.
func (w *window) vacant() bool {
	return len(w.waiting) == 0 && len(w.open) < w.places
}

// enter waits for a place, which lapses by itself unless leave is called first.
func (w *window) enter() (leave func()) {
	w.waiting = append(w.waiting, w.sched.Now())
	w.door.Acquire(sched.Forever)
	defer w.door.Release()
	for len(w.open) >= w.places {
		if rest := w.hold() - w.sched.Now().Sub(*w.open[0]); rest > 0 {
			w.sched.Wait(&w.left, rest)
		} else {
			w.open = slices.Delete(w.open, 0, 1)
		}
	}
	w.waiting = w.waiting[1:]
	came := new(w.sched.Now())
	w.open = append(w.open, came)
	return func() {
		w.open = slices.DeleteFunc(w.open, func(t *time.Time) bool { return t == came })
		w.left.Broadcast()
	}
}
