package sched

import (
	"context"
	"fmt"
	"sync"
	"time"
)

// advanceEvery is how often WhileAdvancing asks for the position.
const advanceEvery = 100 * time.Millisecond

// WhileAdvancing returns a context that ends once position has not changed for patience of real time.
// Once its cancel function has returned, position is called no more.
func WhileAdvancing(parent context.Context, patience time.Duration, position func() uint64) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancelCause(parent)
	var watcher sync.WaitGroup
	watcher.Go(func() {
		for at, moved := position(), time.Now(); Rest(ctx, advanceEvery); {
			if now := position(); now != at {
				at, moved = now, time.Now()
			} else if time.Since(moved) > patience {
				cancel(fmt.Errorf("nothing moved for %v", patience))
			}
		}
	})
	return ctx, func() { cancel(nil); watcher.Wait() }
}
