package sched

import (
	"context"
	"errors"
	"sync"
	"testing"
	"testing/synctest"
)

func TestAWaitEndsOnceItsConditionHasHeldOrItsContextHasEnded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var mu sync.Mutex
		var w Waiters
		var value, held int
		set := func(to int) {
			mu.Lock()
			defer mu.Unlock()
			value = to
			w.Review()
		}
		ctx, cancel := context.WithCancel(t.Context())
		await := func(wanted int) <-chan error {
			ended := make(chan error, 1)
			go func() {
				ended <- w.Await(ctx, &mu, func() bool {
					if value == wanted {
						held++
					}
					return value == wanted
				})
			}()
			synctest.Wait()
			return ended
		}
		brief, never := await(2), await(9)
		set(1)
		if synctest.Wait(); len(brief)+len(never) > 0 {
			t.Fatal("a wait has ended, though its condition has never held")
		}
		set(2)
		set(2)
		set(3)
		cancel()
		if err := <-brief; err != nil || held != 1 {
			t.Errorf("a wait whose condition was found to hold %d times ended with %v", held, err)
		}
		if err := <-never; !errors.Is(err, context.Canceled) || len(w.waiting) > 0 {
			t.Errorf("a cancelled wait ended with %v, and %d are left", err, len(w.waiting))
		}
		if err := <-await(3); err != nil {
			t.Errorf("a condition that holds already gave %v", err)
		}
	})
}
