package cpu

import (
	"context"
	"runtime"
	"sync/atomic"
	"time"
)

// A Backlog takes a sample every sampleEvery, or every calmSampleEvery after one that was under calmWait.
const sampleEvery, calmSampleEvery, calmWait = 50 * time.Millisecond, 250 * time.Millisecond, 3 * time.Millisecond

// Backlog samples how long this process's goroutines wait to run. In a process that has
// thousands, most of that wait is behind each other, where the kernel does not see it.
type Backlog struct{ queue atomic.Pointer[Queue] }

// Watch takes samples until ctx ends. It passes each to seen, if that is set.
func (b *Backlog) Watch(ctx context.Context, seen func(wait time.Duration)) {
	for last := time.Duration(0); ctx.Err() == nil; {
		began, pause := time.Now(), sampleEvery
		if last < calmWait {
			pause = calmSampleEvery
		}
		time.Sleep(pause)
		runtime.Gosched() // which joins the queue of those that are back from a system call
		wait, queue := time.Since(began)-pause, b.Queue()
		// One long wait by itself may have been a stop.
		b.queue.Store(&Queue{Waits: queue.Waits + 1, Waited: queue.Waited + min(wait, last)})
		if last = wait; seen != nil {
			seen(wait)
		}
	}
}

// Queue adds up the samples so far.
func (b *Backlog) Queue() Queue {
	if queue := b.queue.Load(); queue != nil {
		return *queue
	}
	return Queue{}
}
