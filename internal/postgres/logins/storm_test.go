package logins

import (
	"context"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"cellmend/internal/sched"
)

// arrival is a login that comes at a time, takes a time once it may go on, and whose session then lasts a time.
type arrival struct {
	caller           Caller
	at, takes, lasts time.Duration
}

// waits returns how long each login waited.
func waits(t *testing.T, swamped bool, arrivals ...arrival) []time.Duration {
	waited := make([]time.Duration, len(arrivals))
	synctest.Test(t, func(t *testing.T) {
		storm := NewStorm[int](func() bool { return swamped })
		var sessions sync.WaitGroup
		for i, a := range arrivals {
			sessions.Go(func() {
				time.Sleep(a.at)
				ctx, end := context.WithCancel(t.Context())
				defer end()
				began := time.Now()
				storm.Arrive(ctx, a.caller, i, func() bool { return a.caller.User == "searcher" })(func(until time.Time) { time.Sleep(time.Until(until)) })
				waited[i] = time.Since(began)
				time.Sleep(a.takes)
				storm.Ended(i)
				time.Sleep(a.lasts)
			})
			synctest.Wait()
		}
		sessions.Wait()
		time.Sleep(time.Minute)
		storm.mu.Lock()
		defer storm.mu.Unlock()
		if left := len(storm.present) + len(storm.waiting) + len(storm.going) + len(storm.held) + len(storm.entering); left > 0 {
			t.Errorf("%d entries outlast their sessions", left)
		}
	})
	return waited
}

func TestAStormsLoginsTakeTurns(t *testing.T) {
	const ms = time.Millisecond
	pool := arrival{caller: Caller{Host: "pool"}, takes: 100 * ms, lasts: time.Hour}
	newcomer := arrival{caller: Caller{Host: "new"}, at: 50 * ms, takes: 100 * ms}
	relayed := arrival{caller: Caller{Relayed: true}, takes: 100 * ms, lasts: time.Hour}
	dawdler := arrival{caller: pool.caller, takes: time.Minute}
	reader := func(at, lasts time.Duration) arrival {
		return arrival{Caller{User: "searcher", OfStandby: true}, at, 10 * ms, lasts}
	}
	poll := func(at time.Duration) arrival {
		return arrival{caller: Caller{OfStandby: true}, at: at, takes: 10 * ms}
	}
	for name, test := range map[string]struct {
		calm     bool
		arrivals []arrival
		want     []time.Duration
	}{
		"a calm machine":        {true, []arrival{pool, pool, reader(0, 0), reader(20*ms, 0)}, []time.Duration{0, 0, 0, 0}},
		"a pool and a newcomer": {false, []arrival{pool, pool, pool, newcomer}, []time.Duration{0, 200 * ms, 300 * ms, 50 * ms}},
		"logins that never end": {false, slices.Repeat([]arrival{dawdler}, 4), []time.Duration{0, longestTurn, 2 * longestTurn, standbyRest}},
		"a pool at a gateway":   {false, slices.Repeat([]arrival{relayed}, smallPool+2), append(make([]time.Duration, smallPool+1), 100*ms)},
		"a search of a standby": {false, []arrival{reader(0, 0), reader(20*ms, 0)}, []time.Duration{0, standbyRest}},
		"a reader that polls":   {false, []arrival{poll(0), poll(20 * ms), poll(25 * ms)}, []time.Duration{0, 0, secondLook}},
		"one that insists": {
			false, []arrival{reader(0, 0), reader(20*ms, 0), reader(40*ms, 0), reader(60*ms, 0), reader(80*ms, 0)},
			[]time.Duration{0, standbyRest, standbyRest, standbyRest, secondLook},
		},
		"a check each second":   {false, []arrival{reader(0, 0), reader(time.Second, 0)}, []time.Duration{0, 0}},
		"beside an old session": {false, []arrival{reader(0, time.Hour), reader(time.Minute, 0)}, []time.Duration{0, 0}},
	} {
		if got := waits(t, !test.calm, test.arrivals...); !slices.Equal(got, test.want) {
			t.Errorf("%s: the logins waited %v, not %v", name, got, test.want)
		}
	}
}

func TestOneReplicasOwnCrowdGoesInSideBySide(t *testing.T) {
	const logins, each = 200, 20 * time.Millisecond
	waited := waits(t, true, slices.Repeat([]arrival{{takes: each}}, logins)...)
	if longest := slices.Max(waited); longest > logins*each/4 {
		t.Errorf("one waited for %v", longest)
	}
}

func TestAStandbyLetsInAPollerThatKeepsGivingUp(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		storm, poller := NewStorm[int](func() bool { return true }), Caller{Host: "poller", OfStandby: true}
		for try := range mostHeld + 2 {
			ctx, giveUp := context.WithTimeout(t.Context(), time.Second)
			storm.Arrive(ctx, poller, try, func() bool { return false })(func(until time.Time) { sched.Rest(ctx, time.Until(until)) })
			gotIn := ctx.Err() == nil
			if giveUp(); gotIn && try > 0 { // the first is given up though it is not held
				return
			}
			time.Sleep(50 * time.Millisecond)
		}
		t.Error("each of its tries was held")
	})
}
