package postgres

import (
	"context"
	"slices"
	"sync"
)

// waiters are the goroutines that wait for conditions on what a lock guards. Whoever makes a change tests their conditions, and wakes only
// those whose wait is over. With a sync.Cond, each of a commit's changes would run every one of them.
type waiters struct{ waiting []*waiter }

type waiter struct {
	done func() bool
	// over is closed once done has held.
	over chan struct{}
}

// review is called under the lock after each change.
func (w *waiters) review() {
	w.waiting = slices.DeleteFunc(w.waiting, func(one *waiter) (done bool) {
		if done = one.done(); done {
			close(one.over)
		}
		return done
	})
}

// await returns nil once a condition has held, even if ctx has ended by then. The condition is tested under the lock, on any goroutine,
// and never again after it has held or the call has returned.
func (w *waiters) await(ctx context.Context, lock sync.Locker, done func() bool) error {
	lock.Lock()
	defer lock.Unlock()
	if done() {
		return nil
	}
	one := &waiter{done: done, over: make(chan struct{})}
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
