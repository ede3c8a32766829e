package readgate

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"cellmend/internal/sched"
)

type watchingGuard struct {
	*followers
	told atomic.Int64
}

func (w *watchingGuard) NoteRequests() { w.told.Add(1) }

func TestTheGuardHearsOfRequestsOnlyWhileTheyCome(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		guard := &watchingGuard{followers: &followers{s: sched.NewReal(), onLease: true}}
		g := New(Options{Sched: guard.s, Quorum: guard, ServingChanged: func() {}, DropClients: func() {}})
		g.Observe(Log{Leading: true})
		ctx, cancel := context.WithCancel(t.Context())
		var running sync.WaitGroup
		running.Go(func() { g.Run(ctx) })
		defer guard.s.Stop()
		defer running.Wait()
		defer cancel()

		time.Sleep(time.Minute)
		for range 1000 {
			g.Ticket()
			time.Sleep(10 * time.Millisecond)
		}
		time.Sleep(time.Minute)
		if told := guard.told.Load(); told < 10 || told > 21 {
			t.Errorf("in 10 s of requests and two idle minutes, it was told %d times", told)
		}
	})
}
