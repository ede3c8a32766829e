package door

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

// load is sessions that each keep a server with one processor busy. Their clients give up after a deadline.
type load struct {
	sessions       int
	cost, deadline time.Duration
	crowded        bool
}

// run returns the share of the processor that did useful work, and how many requests waited. beside runs once the load has settled.
func (l load) run(t *testing.T, beside func(*Door)) (useful float64, waited int64) {
	const lasts, slice = 20 * time.Second, 50 * time.Millisecond
	var running, answered, waits atomic.Int64
	synctest.Test(t, func(t *testing.T) {
		d, began := New(1, func(bool) bool { return l.crowded }), time.Now()
		request := func(v *Visitor) {
			ctx, cancel := context.WithTimeout(t.Context(), l.deadline)
			defer cancel()
			if asked := time.Now(); !d.Enter(v, true) {
				waits.Add(1)
				admitted := d.Await(ctx, v)
				if time.Since(asked) > LongestWait {
					t.Errorf("a request waited for %v", time.Since(asked))
				}
				if !admitted {
					return
				}
			}
			running.Add(1)
			for left := l.cost; left > 0 && ctx.Err() == nil; left -= slice / time.Duration(running.Load()) {
				time.Sleep(slice)
			}
			if running.Add(-1); ctx.Err() == nil {
				answered.Add(1)
			}
			d.Leave(v, ctx.Err() == nil)
		}
		var sessions sync.WaitGroup
		for n := range l.sessions {
			sessions.Go(func() {
				time.Sleep(time.Duration(n) * 7 * time.Millisecond)
				for v := new(Visitor); time.Since(began) < lasts; {
					request(v)
				}
			})
		}
		if time.Sleep(lasts / 2); beside != nil {
			beside(d)
		}
		if sessions.Wait(); d.limit.Running() != 0 || len(d.queue) != 0 {
			t.Errorf("%d requests are still counted, and %d wait", d.limit.Running(), len(d.queue))
		}
	})
	return float64(answered.Load()) * float64(l.cost) / float64(lasts), waits.Load()
}

func TestUsefulWorkStaysFlatAsTheLoadDoubles(t *testing.T) {
	for _, sessions := range []int{40, 80, 160} {
		if useful, _ := (load{sessions, 20 * time.Millisecond, time.Second, true}).run(t, nil); useful < 0.7 {
			t.Errorf("with %d sessions, %.2f of the work was useful", sessions, useful)
		}
	}
}

func TestNothingWaitsUnlessThatWouldMakeAnswersPrompt(t *testing.T) {
	if useful, waited := (load{160, 20 * time.Millisecond, time.Second, false}).run(t, nil); waited > 0 || useful > 0.2 {
		t.Errorf("with no crowd, %d waited, and %.2f of the work was useful", waited, useful)
	}
	if _, waited := (load{12, time.Second, time.Hour, true}).run(t, nil); waited > 0 {
		t.Errorf("%d long statements waited", waited)
	}
}

func TestOpenTransactionsAndPromptSessionsPassAQueue(t *testing.T) {
	load{160, 20 * time.Millisecond, time.Second, true}.run(t, func(d *Door) {
		quick, exempt := new(Visitor), &Visitor{Exempt: true}
		for _, request := range []struct {
			*Visitor
			opens bool
		}{{quick, false}, {exempt, true}, {&Visitor{prompt: true}, true}} {
			if !d.Enter(request.Visitor, request.opens) {
				t.Errorf("%+v had to wait", request)
				d.Await(context.Background(), request.Visitor)
			}
			d.Leave(request.Visitor, true)
		}
	})
}
