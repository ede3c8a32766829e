package console

import (
	"time"

	"cellmend/internal/sched"
)

// A report on the whole fleet costs every agent some work, and the most when much has failed. That is also
// when many people and programs ask for one, and when failovers need the agents. So reports share their work.

// sharedWork runs one costly job at a time, for all who asked before it began. It rests after
// a run that several have shared, so one who asks alone never waits.
type sharedWork[T any] struct {
	busy bool
	// next is the run that those who come now will get, or nil.
	next *workRun[T]
}

type workRun[T any] struct {
	askers int
	result T
	err    error
	done   bool
	ended  sched.Signal
}

// do returns the result of a run that began after the call. It must not be changed.
func (w *sharedWork[T]) do(s sched.Scheduler, job func() (T, error)) (T, error) {
	if w.next == nil {
		w.next = new(workRun[T])
	}
	run := w.next
	run.askers++
	if !w.busy {
		w.busy = true
		s.Go(func() { w.work(s, job) })
	}
	sched.Until(s, &run.ended, sched.Forever, func() bool { return run.done })
	return run.result, run.err
}

func (w *sharedWork[T]) work(s sched.Scheduler, job func() (T, error)) {
	for w.next != nil {
		run, began := w.next, s.Now()
		w.next = nil
		run.result, run.err = job()
		run.done = true
		run.ended.Broadcast()
		if run.askers > 1 {
			s.Sleep(restAfter(s.Now().Sub(began)))
		}
	}
	w.busy = false
}

// restAfter keeps work that is asked for again and again to a small share of an agent's time.
func restAfter(took time.Duration) time.Duration { return min(restFactor*took, longestRest) }
