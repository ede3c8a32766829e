package queue_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"cellmend/internal/host/queue"
	"cellmend/internal/sched"
	"cellmend/internal/timing"
)

// onOneProcessor runs a script beside a queue that has eight places for starts, and four for each other kind of work.
func onOneProcessor(script func(*sched.Process, *queue.Queue)) {
	world := sched.NewWorld(1)
	defer world.Close()
	p := world.NewProcess()
	world.Do(p, func() { script(p, queue.New(p, timing.Default(), 1)) })
}

func fill(t *testing.T, q *queue.Queue, kind queue.Kind) {
	t.Helper()
	places := 4
	if kind == queue.Start || kind == queue.FirstStart {
		places = 8
	}
	for i := range places {
		if !q.Await(fmt.Sprint("busy", i), kind, 0) {
			t.Errorf("ticket %d of a vacant queue was not called", i)
		}
	}
}

func TestRepairsAreCalledFirstAndEachKindInOrder(t *testing.T) {
	onOneProcessor(func(p *sched.Process, q *queue.Queue) {
		fill(t, q, queue.FirstStart)
		var order []string
		for i, kind := range []queue.Kind{queue.FirstStart, queue.Start, queue.Bootstrap, queue.Start} {
			p.Go(func() {
				name := fmt.Sprint(i)
				for called := false; !called; {
					called = q.Await(name, kind, 30*time.Millisecond) // each asks many times, and keeps its position
				}
				order = append(order, name)
			})
			p.Sleep(time.Millisecond)
		}
		for i, want := range [][]string{{"1"}, {"1", "2", "3"}, {"0", "1", "2", "3"}} {
			q.Leave(fmt.Sprint("busy", i))
			if p.Sleep(100 * time.Millisecond); !slices.Equal(slices.Sorted(slices.Values(order)), want) {
				t.Errorf("with %d places freed, %q were called, want %q", i+1, order, want)
			}
		}
	})
}

func TestWorkThatIsStuckOrForgottenDoesNotStopTheRest(t *testing.T) {
	for name, c := range map[string]struct {
		kind        queue.Kind
		stillWanted bool
		from, to    time.Duration
	}{
		"a start that hangs":          {queue.Start, false, time.Second, 2 * time.Second},
		"a bootstrap that hangs":      {queue.Bootstrap, true, 30 * time.Second, 31 * time.Second},
		"a copy whose agent has gone": {queue.Copy, false, 2 * time.Second, 3 * time.Second},
		"a copy that only takes long": {queue.Copy, true, time.Hour, 2 * time.Hour},
	} {
		onOneProcessor(func(p *sched.Process, q *queue.Queue) {
			fill(t, q, c.kind)
			began := p.Now()
			for !q.Await("next", c.kind, time.Second) && p.Now().Sub(began) < time.Hour {
				for i := 0; c.stillWanted && i < 4; i++ {
					q.Await(fmt.Sprint("busy", i), c.kind, 0)
				}
			}
			if waited := p.Now().Sub(began); waited < c.from || waited > c.to {
				t.Errorf("behind %s, the next waited for %v", name, waited)
			}
		})
	}
}

func TestATicketThatNobodyWaitsForTakesNoPlace(t *testing.T) {
	onOneProcessor(func(p *sched.Process, q *queue.Queue) {
		fill(t, q, queue.Copy)
		q.Await("forgotten", queue.Copy, 0)
		for range 3 {
			p.Sleep(time.Second)
			fill(t, q, queue.Copy)
		}
		if q.Leave("busy0"); q.Has("forgotten") || !q.Await("next", queue.Copy, 0) {
			t.Error("it kept the next one waiting")
		}
	})
}

func TestCopiesOfTheLeastProtectedShardsAreCalledFirst(t *testing.T) {
	world := sched.NewWorld(1)
	defer world.Close()
	p := world.NewProcess()
	world.Do(p, func() {
		q, waiting := queue.New(p, timing.Default(), 1), []string{"unknown", "three", "two", "two again", "one"}
		for _, name := range append([]string{"0", "1", "2", "3"}, waiting...) {
			q.Await(name, queue.Copy, 0)
		}
		for i, rank := range []uint32{3, 2, 2, 1} {
			q.Rank(waiting[i+1], rank)
		}
		last := "0"
		for _, next := range []string{"one", "two", "two again", "three", "unknown"} {
			if q.Leave(last); !q.Await(next, queue.Copy, 0) {
				t.Errorf("%q was not called after %q", next, last)
			}
			last = next
		}
	})
}
