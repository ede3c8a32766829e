package sched

import (
	"context"
	"time"
)

// Rest reports whether d of real time passed before ctx ended. It is for
// goroutines that do not have the turn; a coroutine uses Sleep.
func Rest(ctx context.Context, d time.Duration) bool {
	select {
	case <-ctx.Done():
		return false
	case <-time.After(d):
		return true
	}
}

// Nudge puts a value in a channel that has room for one, unless it has one already.
func Nudge(to chan<- struct{}) {
	select {
	case to <- struct{}{}:
	default:
	}
}
