package overload

import (
	"testing"
	"time"
)

type outcome struct {
	answered, refused int
	longest           time.Duration
}

// offer sends requests at a steady rate for a minute, to a database that answers one each 10 ms unless it is stopped.
// It counts the last half.
func offer(perSecond int, age time.Duration, stopped func(at time.Duration) bool) (got outcome) {
	const length, each = time.Minute, 10 * time.Millisecond
	limit, start := Limit{Least: 2, Together: 4}, time.Unix(1, 0)
	var queue []Ticket
	for at := time.Duration(0); at < length; at += time.Millisecond {
		if at == length/2 {
			got = outcome{}
		}
		now := start.Add(at)
		if at%each == 0 && len(queue) > 0 && !stopped(at) {
			limit.Done(queue[0], true, now)
			got.answered, got.longest, queue = got.answered+1, max(got.longest, age+now.Sub(queue[0].issued)), queue[1:]
		}
		switch {
		case at%(time.Second/time.Duration(perSecond)) != 0:
		case limit.Admits(age, 0):
			queue = append(queue, limit.Take(1, now))
		default:
			got.refused++
		}
	}
	return got
}

func never(time.Duration) bool { return false }

func TestUsefulWorkStaysFlatAsTheLoadDoubles(t *testing.T) {
	for _, age := range []time.Duration{0, 300 * time.Millisecond} {
		for _, rate := range []int{125, 250, 500, 1000} {
			if got := offer(rate, age, never); got.answered < 2990 || got.longest > leastWait*11/10 {
				t.Errorf("%d a second, %v old on arrival: %+v", rate, age, got)
			}
		}
	}
}

func TestAStopIsNoOverload(t *testing.T) {
	stopped := func(at time.Duration) bool { return at > 40*time.Second && at < 45*time.Second }
	if got := offer(10, 0, stopped); got.refused > 0 || got.longest < 4*time.Second {
		t.Errorf("got %+v", got)
	}
}
