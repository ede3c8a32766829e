package readgate

import (
	"cmp"
	"context"
	"sync/atomic"
	"time"

	"cellmend/internal/sched"
)

const (
	// RenewEvery is how often a primary with requests asks a write quorum to renew its lease, unless its followers' fetches do that.
	// Those that are asked so often also find a silent primary sooner.
	RenewEvery = 250 * time.Millisecond
	// It asks at least renewalsPerLease times within the lease that its guard gives.
	renewalsPerLease = 3
	// ConfirmTimeout is how long a primary keeps its clients with no word from a write quorum.
	ConfirmTimeout = 12 * RenewEvery
	// lastCheck is the end of that time, in which it asks only whether its term still stands.
	// A yes outlasts one more renewal that fails, since followers that are so slow may miss a check too.
	lastCheck, checkLasts = ConfirmTimeout / 2, 3 * ConfirmTimeout / 2
)

// Serving reports whether the replica is a primary whose term a write quorum keeps confirming. It does not wait.
func (g *Gate) Serving() bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.serving
}

// holdsLease reports whether a primary may answer the requests that have been confirmed. The caller holds mu.
func (g *Gate) holdsLease() bool { return g.serving && sched.Passed(g.leased, time.Now()) < 0 }

// keepLease lets clients in for as long as a write quorum confirms the term,
// so that a deposed primary which nobody can fence does not hold on to them.
func (g *Gate) keepLease(ctx context.Context) {
	// heard is when it asked for its latest lease, or zero if it has dropped its clients since.
	// stood is when a write quorum last said that the term stands, though it gave no lease.
	var heard, stood time.Time
	for {
		var asked time.Time
		if sched.Await(ctx, &g.moved, func() bool { asked = time.Now(); return !g.log.Suspended }) != nil || ctx.Err() != nil {
			return
		}
		// An answer from before a suspension says nothing of the term after it.
		overtaken := func() bool { return g.log.Suspended || g.log.Resumed.After(asked) }
		stands := g.checkTermLate(ctx)
		lease, readsOnLease := g.renew(ctx)
		if stands() && lease == 0 {
			stood = time.Now()
		}
		renewed, lapsed := lease > 0, false
		g.set(func() {
			g.serving, g.leased = renewed && g.log.Leading && !overtaken(), asked.Add(lease)
			g.readsOnLease = readsOnLease
			// A fence ends the term a moment before it says whether clients may wait.
			opening := !heard.After(g.log.Resumed) && time.Since(g.log.Resumed) < g.opts.OpeningPatience
			lapsed = !overtaken() && !opening && time.Since(heard) >= ConfirmTimeout && time.Since(stood) >= checkLasts
		})
		g.opts.ServingChanged()
		if renewed {
			heard = g.followFetches(ctx, asked, lease)
		} else if lapsed && !heard.IsZero() {
			heard = time.Time{}
			g.opts.DropClients()
		}
		rest, cancel := context.WithDeadline(ctx, asked.Add(min(RenewEvery, cmp.Or(lease, ConfirmTimeout)/renewalsPerLease)))
		_ = sched.Await(rest, &g.moved, overtaken) // either way it is time to ask again
		cancel()
	}
}

// checkTermLate asks a write quorum whether the term stands, if a renewal that begins now is about to fail. The result gives the answer so far.
// A renewal waits for the followers' next fetches, and so for their disks, which a bulk load can hold up for seconds. This question does not.
// Its answer gives no lease, so the clients that it keeps hear nothing until there is one.
func (g *Gate) checkTermLate(ctx context.Context) (stands func() bool) {
	var confirmed atomic.Bool
	check := time.AfterFunc(ConfirmTimeout-lastCheck, func() {
		yes, _ := sched.Ask(ctx, g.opts.Sched, func() bool { return g.opts.Quorum.ConfirmTerm(lastCheck) == nil })
		confirmed.Store(yes)
	})
	return func() bool { return !check.Stop() && confirmed.Load() }
}

// followFetches extends a lease that began at since, for as long as writes or heartbeats renew it in time. It returns when the last began.
func (g *Gate) followFetches(ctx context.Context, since time.Time, lease time.Duration) time.Time {
	busy, idle := min(RenewEvery, lease/renewalsPerLease), lease-lease/(2*renewalsPerLease)
	extended, _ := sched.Ask(ctx, g.opts.Sched, func() time.Duration {
		began := since
		for age, serving := busy, g.Serving(); serving && ctx.Err() == nil; {
			until := g.opts.Quorum.AwaitLease(began.Add(lease+busy/2), time.Until(began.Add(age)))
			g.mu.Lock()
			renewed := until.Sub(began) > lease+busy/2
			if serving = g.serving && !until.IsZero() && (renewed || age == busy && !g.asked); serving && renewed {
				began, g.leased = until.Add(-lease), until
			}
			if age = idle; g.asked {
				age, g.asked = busy, false
			}
			g.mu.Unlock()
		}
		return began.Sub(since)
	})
	return since.Add(min(extended, time.Since(since)))
}

// renew returns the lease that a write quorum's confirmation gives, or zero if there is none, and the mode of its term.
func (g *Gate) renew(ctx context.Context) (lease time.Duration, readsOnLease bool) {
	type grant struct {
		lease        time.Duration
		readsOnLease bool
	}
	given, _ := sched.Ask(ctx, g.opts.Sched, func() grant {
		if g.opts.Quorum.ConfirmRead(ConfirmTimeout) != nil {
			return grant{}
		}
		return grant{g.opts.Quorum.Lease(), g.opts.Quorum.ReadsOnLease()}
	})
	return given.lease, given.readsOnLease
}
