package guard_test

import (
	"fmt"
	"testing"
	"time"

	"cellmend/api"
	"cellmend/internal/transport"
)

func (c *cohort) failoverAfter(after time.Duration) {
	for _, r := range c.replicas {
		c.must(r.send(&api.StatusRequest{Target: r.identity, FailoverAfterMs: uint32(after.Milliseconds())}))
	}
	c.world.Run(time.Second)
}

func (r *replica) findsSilent() bool { return r.status().Contact == api.Contact_CONTACT_SILENT }

func TestSilenceIsFoundJustAfterThePauseThatIsAllowed(t *testing.T) {
	const ms = time.Millisecond
	for _, test := range []struct{ after, found time.Duration }{{200 * ms, 270 * ms}, {time.Second, 1155 * ms}, {5 * time.Second, 5155 * ms}} {
		for phase := 0 * ms; phase < 400*ms; phase += 37 * ms {
			c, primary, f1, f2 := serving(t)
			c.failoverAfter(test.after)
			primary.load(170 * ms)
			c.world.Run(3*time.Second + phase)
			accused := func() bool { return f1.findsSilent() || f2.findsSilent() }
			primary.process.Pause()
			c.never(test.after-5*ms, "accused during a pause", accused)
			primary.process.Resume()
			c.never(3*time.Second, "accused after a pause", accused)

			primary.process.Pause()
			c.within(test.found, fmt.Sprint("silent after ", test.after), func() bool { return f1.findsSilent() && f2.findsSilent() })
			began := c.world.Elapsed()
			if f1.recheck(); c.world.Elapsed()-began > ms {
				t.Fatalf("a recheck took %v, though a probe had just failed", c.world.Elapsed()-began)
			}
		}
	}
}

func TestACutOfUnderASecondAndLostPacketsAccuseNoOne(t *testing.T) {
	c, primary, f1, f2 := serving(t)
	primary.load(30 * time.Millisecond)
	accused := func() bool { return f1.findsSilent() || f2.findsSilent() }
	for range 20 {
		c.isolate(primary)
		c.never(990*time.Millisecond, "accused during a cut", accused)
		c.lose = nil
		c.never(2130*time.Millisecond, "accused after a cut", accused)
	}
	c.lose = func(transport.Packet) bool { return c.world.Rand().IntN(5) == 0 }
	c.never(2*time.Minute, "accused for lost packets", accused)
}

func TestAWaitingClientStartsTheWaitOfAnIdleShard(t *testing.T) {
	c, primary, f, _ := serving(t)
	c.world.Run(5 * time.Second)
	c.packets = 0
	c.within(time.Second, "a heartbeat", func() bool { return c.packets >= 4 })
	c.world.Run(time.Millisecond)
	primary.process.Pause()
	f.sendLater(&api.LocateRequest{Target: f.identity, AfterTerm: 1, WaitMs: 1000})
	c.within(1060*time.Millisecond, "silent", f.findsSilent)
}

func TestALeaseEndsBeforeTheFollowersDesertWhateverTheSetting(t *testing.T) {
	const ms = time.Millisecond
	for _, before := range []time.Duration{200 * ms, time.Second, time.Minute} {
		for _, oneWay := range []time.Duration{0, 250 * ms} {
			c := newCohort(t, 1, "a", "b", "c")
			c.delay = func(transport.Packet) time.Duration { return oneWay }
			c.changeTerm(1, c.replicas...)
			primary, f1, f2 := c.replicas[0], c.replicas[1], c.replicas[2]
			c.failoverAfter(before)
			c.world.Run(5 * time.Second)
			asked := c.world.Elapsed()
			var lease time.Duration
			c.world.Do(primary.process, func() { c.must(primary.guard.ConfirmRead(3 * time.Second)); lease = primary.guard.Lease() })
			left := asked + lease - c.world.Elapsed()
			if left < 100*ms {
				t.Fatalf("a lease of %v has %v left", lease, left)
			}
			// The operator shortens the wait, and the primary never hears of that.
			c.isolate(primary)
			c.delay = nil
			for _, f := range []*replica{f1, f2} {
				f.sendLater(&api.StatusRequest{Target: f.identity, FailoverAfterMs: 200})
			}
			deserted := func() bool { return f1.findsSilent() && f2.findsSilent() }
			c.never(left, "deserted within its lease", deserted)
			c.within(5*time.Second, "deserted", deserted)
		}
	}
}

func TestAPrimarySoonMissesAHungFollowerButLearnsToWaitForASlowOne(t *testing.T) {
	c, primary, f, _ := serving(t)
	c.world.Run(3 * time.Second)
	missed := func() bool { return len(primary.status().Followers) < 2 }
	f.process.Pause()
	c.within(750*time.Millisecond, "missed", missed)
	f.process.Resume()

	primary.load(300 * time.Millisecond)
	f.data.SyncTime = 400 * time.Millisecond
	c.world.Run(40 * time.Second) // which includes a turn of its log, of several syncs
	c.never(time.Minute, "a slow follower was missed", missed)
}

func TestALostAnswerDoesNotEndAStreamWhileProbesAreAnswered(t *testing.T) {
	c, primary, f, _ := serving(t)
	c.lose = func(p transport.Packet) bool { return p.Method == "FetchRequest" && f.touches(p) }
	c.never(3*time.Second, "the stream ended", func() bool { return !f.status().Streaming })
	c.lose = nil
	primary.mustWrite("second")
	c.within(3*time.Second, "caught up", func() bool { return f.has("second") })
}
