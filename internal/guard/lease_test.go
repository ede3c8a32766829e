package guard_test

import (
	"testing"
	"time"

	"cellmend/api"
	"cellmend/internal/engine"
	"cellmend/internal/transport"
)

// leasing returns a cohort of four whose engines answer reads under a lease. The last member shares the primary's cell, and so is in no write quorum.
func leasing(t *testing.T) (c *cohort, primary, neighbour *replica) {
	c = newCohort(t, 1, "a", "b", "c", "a")
	for _, r := range c.replicas {
		r.ailment = func(state *engine.State) { state.Leases = true }
	}
	c.changeTerm(1, c.replicas...)
	c.replicas[0].mustWrite("first")
	c.world.Run(5 * time.Second)
	return c, c.replicas[0], c.replicas[3]
}

// takeLease returns when the primary's new lease ends.
func (r *replica) takeLease() (end time.Duration) {
	c := r.c
	end = c.world.Elapsed()
	c.world.Do(r.process, func() { c.must(r.guard.ConfirmRead(3 * time.Second)); end += r.guard.Lease() })
	return end
}

func TestAFencedFollowerSaysHowLongItsPrimaryMayStillAnswer(t *testing.T) {
	for _, restarts := range []bool{false, true} {
		c, primary, _ := leasing(t)
		end := primary.takeLease()
		c.isolate(primary)
		var longest time.Duration
		for _, f := range c.replicas[1:3] {
			if restarts {
				f.restart()
			}
			c.must(f.fence(2))
			longest = max(longest, c.world.Elapsed()+time.Duration(f.status().GetLeaseLeftMs())*time.Millisecond)
		}
		if longest < end || longest > end+time.Second {
			t.Errorf("with restarts %v: the lease ends at %v, and the followers say %v", restarts, end, longest)
		}
	}
}

func TestAFollowerTakesNoHorizonFromAPrimaryWhoseLeaseHasRunOut(t *testing.T) {
	c, primary, neighbour := leasing(t)
	c.failoverAfter(time.Minute)
	c.world.Run(time.Second)
	before := neighbour.guard.Horizon()
	end := primary.takeLease()
	// Only its neighbour still reaches it, and the others could now choose another primary.
	c.lose = func(p transport.Packet) bool {
		return p.Caller.Role == transport.RoleHost && p.Caller.Cell != "a" && p.Server.Name == primary.member.Id
	}
	c.world.Run(end - c.world.Elapsed() + 10*time.Millisecond)
	last := neighbour.guard.Horizon()
	if !last.At.After(before.At) {
		t.Fatal("it took no horizon during the lease")
	}
	if c.world.Run(10 * time.Second); !neighbour.status().GetStreaming() || neighbour.guard.Horizon() != last {
		t.Errorf("its horizon moved on by %v after the lease, and it streams: %v", neighbour.guard.Horizon().At.Sub(last.At), neighbour.status().GetStreaming())
	}
}

func TestAPrimarysEngineLearnsWhatAWriteQuorumHasApplied(t *testing.T) {
	c, primary, neighbour := leasing(t)
	stuck := primary.position().Index
	for _, f := range c.replicas[1:3] {
		f.ailment = func(state *engine.State) { state.Applied, state.ApplyWaits = stuck, true }
	}
	primary.mustWrite("second")
	c.world.Run(2 * time.Second)
	if primary.applied != stuck || !neighbour.has("second") {
		t.Fatalf("with every eligible follower at %d, the engine was told %d", stuck, primary.applied)
	}
	c.replicas[2].ailment = nil
	c.within(2*time.Second, "the engine hears of it", func() bool { return primary.applied == primary.position().Index })
}

func TestUnderReadsOnLeaseAFencedFollowerOfAnyEngineTellsOfTheLease(t *testing.T) {
	for mode, tells := range map[api.Reads]bool{api.Reads_READS_LEASE: true, api.Reads_READS_CONFIRMED: false} {
		c := newCohort(t, 1, "a", "b")
		c.reads = mode
		c.changeTerm(1, c.replicas...)
		c.world.Run(5 * time.Second)
		end, follower := c.replicas[0].takeLease(), c.replicas[1]
		c.must(follower.fence(2))
		if left := time.Duration(follower.status().GetLeaseLeftMs()) * time.Millisecond; c.world.Elapsed()+left >= end != tells {
			t.Errorf("under %v the lease ends in %v, and the follower says %v", mode, end-c.world.Elapsed(), left)
		}
	}
}

func TestUnderReadsOnLeaseAFollowerIsFreshByItsOwnClock(t *testing.T) {
	c := newCohort(t, 1, "a", "b", "c")
	c.reads = api.Reads_READS_LEASE
	c.changeTerm(1, c.replicas...)
	c.replicas[0].mustWrite("first")
	c.world.Run(2 * time.Second)
	follower := c.replicas[1]
	c.isolate(follower)
	c.must(follower.fresh(follower.position().Index))
	if c.world.Run(stalenessBound); follower.fresh(follower.position().Index) == nil {
		t.Error("it is still fresh after the bound")
	}
}

func TestALeaseFromFetchesEndsBeforeTheFollowersPromises(t *testing.T) {
	for _, late := range []time.Duration{0, 200 * time.Millisecond} {
		c, primary, _ := leasing(t)
		c.delay = func(p transport.Packet) time.Duration {
			if _, fetch := p.Request.(*api.FetchRequest); fetch && !p.Back {
				return late
			}
			return 0
		}
		left := func() time.Duration { return primary.guard.AwaitLease(time.Time{}, 0).Sub(c.world.Now()) }
		if c.world.Run(3 * time.Second); late == 0 && left() <= 0 {
			t.Fatal("heartbeats gave it no lease")
		}
		var promised time.Duration
		for _, f := range c.replicas[1:3] {
			c.must(f.fence(2))
			promised = max(promised, c.world.Elapsed()+time.Duration(f.status().GetLeaseLeftMs())*time.Millisecond)
		}
		// Its neighbour goes on fetching, but is in no write quorum.
		if c.world.Run(promised - c.world.Elapsed()); left() > 0 {
			t.Errorf("with fetches %v late, the lease outlasts the promises by %v", late, left())
		}
	}
}
