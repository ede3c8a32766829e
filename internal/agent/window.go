package agent

import (
	"slices"
	"time"

	"cellmend/internal/sched"
)

// A question keeps its place in a window for holdFactor times the usual delay of
// an answer, within these bounds. One that takes longer is waiting for a silent
// peer, and costs the agent nothing meanwhile.
const (
	holdFactor       = 8
	minHold, maxHold = 25 * time.Millisecond, 2 * time.Second
)

// delay is how long answers have lately taken. Inside a cell that is mostly the
// time that they waited for this agent's processor.
type delay struct{ usual time.Duration }

// unknownDelay assumes the worst until answers show otherwise.
func unknownDelay() *delay { return &delay{maxHold / holdFactor} }

func (d *delay) note(took time.Duration) { d.usual += (took - d.usual) / 16 }

func (d *delay) hold() time.Duration { return min(max(holdFactor*d.usual, minHold), maxHold) }

// window bounds the questions that may need a new connection. They queue before
// their timeouts begin, and each answer admits the next, so an agent that is
// short of CPU asks more slowly and still hears what it asked.
type window struct {
	sched  sched.Scheduler
	delay  *delay
	places int
	// door is held by the first in line.
	door *sched.Limiter
	// waiting counts those in line.
	waiting int
	// open holds when each question came in, oldest first.
	open []*time.Time
	left sched.Signal
}

func newWindow(s sched.Scheduler, d *delay, places int) *window {
	return &window{sched: s, delay: d, places: places, door: sched.NewLimiter(s, 1)}
}

// enter waits for a place, which lapses by itself unless leave is called first.
func (w *window) enter() (leave func()) {
	w.waiting++
	w.door.Acquire(sched.Forever)
	w.waiting--
	defer w.door.Release()
	for len(w.open) >= w.places {
		if rest := w.delay.hold() - w.sched.Now().Sub(*w.open[0]); rest > 0 {
			w.sched.Wait(&w.left, rest)
		} else {
			w.open = slices.Delete(w.open, 0, 1)
		}
	}
	came := new(w.sched.Now())
	w.open = append(w.open, came)
	return func() {
		w.open = slices.DeleteFunc(w.open, func(t *time.Time) bool { return t == came })
		w.left.Broadcast()
	}
}
