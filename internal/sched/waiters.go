package sched

import (
	"context"
	"slices"
	"sync"
)

// Waiters are the goroutines that wait for conditions on what a lock guards. Whoever makes a change tests their conditions, and wakes only
// those whose wait is over. With a sync.Cond, each of a commit's changes would run every one of them.
type Waiters struct{ waiting []*condition }

type condition struct {
	done func() bool
	// over is closed once done has held.
	over chan struct{}
}

// Review is called under the lock after each change.
func (w *Waiters) Review() {
	w.waiting = slices.DeleteFunc(w.waiting, func(one *condition) (done bool) {
		if done = one.done(); done {
			close(one.over)
		}
		return done
	})
}

// Await returns nil once a condition has held, even if ctx has ended by then. The condition is tested under the lock, on any goroutine,
// and never again after it has held or the call has returned.
func (w *Waiters) Await(ctx context.Context, lock sync.Locker, done func() bool) error {
	lock.Lock()
	defer lock.Unlock()
	if done() {
		return nil
	}
	if err := ctx.Err(); err != nil {
		return err
	}
	one := &condition{done: done, over: make(chan struct{})}
	w.waiting = append(w.waiting, one)
	lock.Unlock()
	select {
	case <-one.over:
	case <-ctx.Done():
	}
	lock.Lock()
	place := slices.Index(w.waiting, one)
	if place < 0 {
		return nil
	}
	if w.waiting = slices.Delete(w.waiting, place, place+1); done() {
		return nil
	}
	return ctx.Err()
}
