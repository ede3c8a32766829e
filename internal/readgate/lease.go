package readgate

import (
	"cmp"
	"context"
	"slices"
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
	// Once a renewal has taken firstCheck, it also asks whether its term still stands.
	firstCheck = ConfirmTimeout / 2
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
	var heard time.Time
	for {
		var asked, stood time.Time
		if sched.Await(ctx, &g.moved, func() bool { asked, stood = time.Now(), g.stood; return !g.log.Suspended }) != nil || ctx.Err() != nil {
			return
		}
		// An answer from before a suspension says nothing of the term after it.
		overtaken := func() bool { return g.log.Suspended || g.log.Resumed.After(asked) }
		patience, checkAfter := ConfirmTimeout, firstCheck
		if left := stood.Add(ConfirmTimeout).Sub(asked); stood.After(heard) && left > 0 {
			patience, checkAfter = left, 0 // only the last check keeps the clients, and it lasts no longer
		}
		stopChecking := g.checkTerm(ctx, checkAfter)
		lease, readsOnLease := g.renew(ctx, patience)
		stopChecking()
		renewed, lapsed := lease > 0, false
		g.set(func() {
			g.serving, g.leased = renewed && g.log.Leading && !overtaken(), asked.Add(lease)
			g.readsOnLease = readsOnLease
			// A fence ends the term a moment before it says whether clients may wait.
			opening := !heard.After(g.log.Resumed) && time.Since(g.log.Resumed) < g.opts.OpeningPatience
			lapsed = !overtaken() && !opening && time.Since(heard) >= ConfirmTimeout && time.Since(g.stood) >= ConfirmTimeout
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

// checkTerm begins after a delay to keep asking a write quorum whether the term stands, and notes each yes.
// A renewal waits for the followers' next fetches, and so for their disks, which a bulk load can hold up for seconds. This question does not.
// Its answer gives no lease, so the clients that it keeps hear nothing until there is one.
func (g *Gate) checkTerm(ctx context.Context, delay time.Duration) (stop func()) {
	checking, end := context.WithCancel(ctx)
	timer := time.AfterFunc(delay, func() {
		for again := true; again; again = sched.Rest(checking, RenewEvery) {
			asked := time.Now()
			if yes, _ := sched.Ask(ctx, g.opts.Sched, func() bool { return g.opts.Quorum.ConfirmTerm(ConfirmTimeout) == nil }); yes {
				g.set(func() { g.stood = slices.MaxFunc([]time.Time{g.stood, asked}, time.Time.Compare) })
			}
		}
	})
	return func() { timer.Stop(); end() }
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
func (g *Gate) renew(ctx context.Context, patience time.Duration) (lease time.Duration, readsOnLease bool) {
	type grant struct {
		lease        time.Duration
		readsOnLease bool
	}
	given, _ := sched.Ask(ctx, g.opts.Sched, func() grant {
		if g.opts.Quorum.ConfirmRead(patience) != nil {
			return grant{}
		}
		return grant{g.opts.Quorum.Lease(), g.opts.Quorum.ReadsOnLease()}
	})
	return given.lease, given.readsOnLease
}
