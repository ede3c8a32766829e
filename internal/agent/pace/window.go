package pace

import (
	"slices"
	"time"

	"cellmend/internal/sched"
)

// Window bounds the questions that may need a new connection. They queue before
// their timeouts begin, and each answer admits the next, so an agent that is
// short of CPU asks more slowly and still hears what it asked.
type Window struct {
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

// NewWindow returns a Window whose places last the longer, the slower answers are.
func NewWindow(s sched.Scheduler, d *Delay, places int) *Window {
	return &Window{sched: s, hold: d.Hold, places: places, door: sched.NewLimiter(s, 1)}
}

// Queue counts those that wait for a place, and says how long the first has.
func (w *Window) Queue() (waiting int, longest time.Duration) {
	if len(w.waiting) == 0 {
		return 0, 0
	}
	return len(w.waiting), w.sched.Now().Sub(w.waiting[0])
}

// Vacant reports whether enter would return at once.
func (w *Window) Vacant() bool {
	return len(w.waiting) == 0 && len(w.open) < w.places
}

// Enter waits for a place, which lapses by itself unless leave is called first.
func (w *Window) Enter() (leave func()) {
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
