package cpu

import (
	"context"
	"os"
	"runtime"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

func TestMeanSince(t *testing.T) {
	earlier := Queue{10, time.Second}
	for now, want := range map[Queue]time.Duration{
		{14, 3 * time.Second}: time.Second / 2,
		{10, time.Second}:     0,
		{4, 3 * time.Second}:  0,
		{14, 0}:               0,
	} {
		if got := now.MeanSince(earlier); got != want {
			t.Errorf("from %v to %v, the mean is %v, want %v", earlier, now, got, want)
		}
	}
}

func TestTheKernelAndABacklogCountWaits(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	var backlog Backlog
	before, samples := OwnQueue(), int64(0)
	backlog.Watch(ctx, func(time.Duration) {
		if samples++; samples == 3 {
			cancel()
		}
	})
	if got := backlog.Queue(); got.Waits != 3 || got.Waited <= 0 {
		t.Errorf("after three samples, the backlog has %+v", got)
	}
	if after := OwnQueue(); after.Waits <= before.Waits {
		t.Errorf("after three sleeps, the kernel's counts went from %+v to %+v", before, after)
	}
}

// Each thread takes the place of one that has ended, so that their number alone does not show the change.
func TestOwnCountsTakeInEachNewThread(t *testing.T) {
	const sleeps = 200
	// hold returns once a thread that is new has slept so often. Ending it waits until the kernel has forgotten it.
	hold := func(sleeps int) (end func()) {
		id, done := make(chan int), make(chan struct{})
		go func() {
			runtime.LockOSThread()
			for range sleeps {
				_ = unix.Nanosleep(&unix.Timespec{Nsec: 100_000}, nil) // a shorter sleep counts too
			}
			id <- unix.Gettid()
			<-done
		}()
		thread := <-id
		return func() {
			for close(done); thread != os.Getpid() && stateIn(threadDir(os.Getpid(), thread)) != ""; {
				time.Sleep(time.Millisecond)
			}
		}
	}
	afresh := func() (waits int64) {
		for _, id := range threads(os.Getpid()) {
			_, queue := schedstat(threadDir(os.Getpid(), id))
			waits += queue.Waits
		}
		return waits
	}
	for _, others := range []int{0, mostOpen} {
		for range others {
			defer hold(0)()
		}
		for range 3 {
			end := hold(sleeps)
			least, got, most := afresh(), OwnQueue().Waits, afresh()
			if end(); got < least || got > most {
				t.Errorf("beside %d other threads it counts %d waits, where the kernel has %d to %d", others, got, least, most)
			}
		}
	}
}
