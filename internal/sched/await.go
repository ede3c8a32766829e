package sched

import (
	"context"
	"sync"
)

// Await waits on a goroutine for a condition, which is tested under the lock of moved.
// One that holds already is no error, even if ctx has ended.
func Await(ctx context.Context, moved *sync.Cond, done func() bool) error {
	moved.L.Lock()
	defer moved.L.Unlock()
	if done() {
		return nil
	}
	if err := ctx.Err(); err != nil {
		return err
	}
	defer context.AfterFunc(ctx, func() {
		moved.L.Lock()
		defer moved.L.Unlock()
		moved.Broadcast()
	})()
	for {
		if moved.Wait(); done() {
			return nil
		}
		if err := ctx.Err(); err != nil {
			return err
		}
	}
}
