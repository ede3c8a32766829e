package readgate

import (
	"cmp"
	"context"
	"time"

	"cellmend/internal/sched"
)

const (
	// RenewEvery is how often a primary asks a write quorum to renew its lease.
	RenewEvery = 250 * time.Millisecond
	// It asks at least renewalsPerLease times within the lease that its guard gives.
	renewalsPerLease = 3
	// ConfirmTimeout is how long a primary keeps its clients with no word from a write quorum.
	ConfirmTimeout = 12 * RenewEvery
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
		var asked time.Time
		if sched.Await(ctx, &g.moved, func() bool { asked = time.Now(); return !g.log.Suspended }) != nil || ctx.Err() != nil {
			return
		}
		// An answer from before a suspension says nothing of the term after it.
		overtaken := func() bool { return g.log.Suspended || g.log.Resumed.After(asked) }
		lease, readsOnLease := g.renew(ctx)
		renewed, lapsed := lease > 0, false
		g.set(func() {
			g.serving, g.leased = renewed && g.log.Leading && !overtaken(), asked.Add(lease)
			g.readsOnLease = readsOnLease
			// A fence ends the term a moment before it says whether clients may wait.
			opening := !heard.After(g.log.Resumed) && time.Since(g.log.Resumed) < g.opts.OpeningPatience
			lapsed = !overtaken() && !opening && time.Since(heard) >= ConfirmTimeout
		})
		g.opts.ServingChanged()
		if renewed {
			heard = asked
		} else if lapsed && !heard.IsZero() {
			heard = time.Time{}
			g.opts.DropClients()
		}
		rest, cancel := context.WithDeadline(ctx, asked.Add(min(RenewEvery, cmp.Or(lease, ConfirmTimeout)/renewalsPerLease)))
		_ = sched.Await(rest, &g.moved, overtaken) // either way it is time to ask again
		cancel()
	}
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
