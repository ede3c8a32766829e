package guard_test

import (
	"errors"
	"slices"
	"testing"
	"time"

	"cellmend/api"
	"cellmend/internal/command"
	"cellmend/internal/engine"
	"cellmend/internal/transport"
)

// load keeps a client writing to the replica.
func (r *replica) load(gap time.Duration) {
	p, db := r.process, r.db
	p.Go(func() {
		for {
			db.Do(command.Request{Op: command.Set, Key: []byte("load"), Value: []byte("v")})
			p.Sleep(gap)
		}
	})
}

func (r *replica) flows(flow api.Flow) func() bool {
	return func() bool { return r.status().Flow == flow }
}

func (r *replica) link(to *replica) *api.Link {
	for _, link := range r.status().Vitals.Links {
		if link.Peer == to.member.Id {
			return link
		}
	}
	return nil
}

func (r *replica) touches(p transport.Packet) bool {
	return p.Caller.Role == transport.RoleHost && (p.Caller.Name == r.member.Host || p.Server.Name == r.member.Id)
}

func (c *cohort) never(length time.Duration, what string, holds func() bool) {
	c.Helper()
	if c.world.RunUntil(length, holds) {
		for _, r := range c.replicas {
			c.Log(r.status())
		}
		c.Fatal(what)
	}
}

func (c *cohort) unwell() bool {
	for _, r := range c.replicas {
		if s := r.status(); s.Flow != api.Flow_FLOW_OK || s.PrimaryTrouble != "" || s.PrimaryPort != "" || len(s.Vitals.Links) > 0 {
			return true
		}
	}
	return false
}

func (r *replica) recheck() *api.Status {
	status := new(api.Status)
	r.c.must(r.callAs(r.ownAgent(), &api.StatusRequest{Target: r.identity, Recheck: true}, status))
	return status
}

func TestASlowDiskShowsBesideTheOtherMembers(t *testing.T) {
	for name, ailment := range map[string]func(*engine.State){
		"in commits": nil,
		// As with a database that hands over only what it has synced.
		"with no commit slow": func(s *engine.State) { s.Durable, s.BusySince = s.End, time.Time{} },
	} {
		t.Run(name, func(t *testing.T) {
			c, primary, f1, f2 := serving(t)
			primary.ailment = ailment
			primary.load(10 * time.Millisecond)
			c.never(5*time.Second, "a sound shard is unwell", c.unwell)
			primary.data.SyncTime = 400 * time.Millisecond
			c.within(5*time.Second, "slow", primary.flows(api.Flow_FLOW_SLOW))
			c.world.Run(time.Second)
			if v := primary.status().Vitals; v.SyncMicros < 200_000 || v.CommitMicros < 200_000 {
				t.Errorf("the primary has %v", v)
			}
			version := f1.status().Version
			for _, f := range []*replica{f1, f2} {
				s := f.status()
				if s.PrimaryFlow != api.Flow_FLOW_SLOW || s.PrimaryTrouble == "" || s.Vitals.SyncMicros == 0 || s.Vitals.SyncMicros > 10_000 || len(s.Vitals.Links) != 2 {
					t.Errorf("a follower has %v", s)
				}
			}
			c.never(10*time.Second, "the status flapped", func() bool { return f1.status().Version != version })
			primary.data.SyncTime = f1.data.SyncTime
			c.within(4*time.Second, "well again", func() bool { return !c.unwell() })
		})
	}
}

func TestALossyPrimaryShowsInItsLinks(t *testing.T) {
	c, primary, f1, f2 := serving(t)
	primary.load(10 * time.Millisecond)
	// A packet that TCP has to repeat comes late.
	c.delay = func(p transport.Packet) (late time.Duration) {
		for backOff := 200 * time.Millisecond; primary.touches(p) && c.world.Rand().IntN(5) == 0; backOff *= 2 {
			late += backOff
		}
		return late
	}
	c.within(10*time.Second, "slow", primary.flows(api.Flow_FLOW_SLOW))
	c.world.Run(3 * time.Second)
	if lossy, sound := primary.link(f1).GetRoundTripMicros(), f1.link(f2).GetRoundTripMicros(); lossy < 50_000 || sound == 0 || sound > 1000 {
		t.Errorf("the lossy link takes %d µs, and the sound one %d", lossy, sound)
	}
}

func TestDistanceAndPausesAreNoTrouble(t *testing.T) {
	c := newCohort(t, 1, "a", "b", "c")
	c.delay = func(transport.Packet) time.Duration { return 250 * time.Millisecond }
	c.changeTerm(1, c.replicas...)
	c.replicas[0].load(10 * time.Millisecond)
	c.never(time.Minute, "a far cohort is unwell", c.unwell)

	c, primary, f1, f2 := serving(t)
	primary.load(10 * time.Millisecond)
	for _, length := range []time.Duration{990 * time.Millisecond, 2 * time.Second, 10 * time.Second} {
		c.world.Run(1130 * time.Millisecond)
		for _, r := range c.replicas {
			r.process.Pause()
		}
		c.world.Run(length)
		for _, r := range []*replica{primary, f1, f2} {
			r.process.Resume()
		}
		c.never(3*time.Second, "a pause was taken for trouble", c.unwell)
	}
}

func TestAddedDelayIsPaidOnce(t *testing.T) {
	c, primary, _, _ := serving(t)
	c.delay = func(transport.Packet) time.Duration { return 400 * time.Millisecond }
	primary.load(10 * time.Millisecond)
	c.world.Run(10 * time.Second)
	c.never(20*time.Second, "commits take more than two round trips", func() bool {
		s := primary.status()
		return s.Vitals.CommitMicros > 1_700_000 || s.CutOff || s.Flow != api.Flow_FLOW_SLOW
	})
}

func TestCommitsAndReadsWithNoQuorumAreStalled(t *testing.T) {
	for name, ask := range map[string]func(*replica) bool{"write": func(r *replica) bool { return r.write("k") }, "read": (*replica).reads} {
		t.Run(name, func(t *testing.T) {
			c, primary, f1, f2 := serving(t)
			f1.set("ack", "no")
			f2.set("ack", "no")
			c.never(5*time.Second, "stalled with no work", c.unwell)
			ask(primary)
			c.never(1400*time.Millisecond, "a stall was first taken for slowness", c.unwell)
			c.within(600*time.Millisecond, "stalled", primary.flows(api.Flow_FLOW_STALLED))
			c.within(500*time.Millisecond, "followers hear of it", func() bool { return f1.status().PrimaryFlow == api.Flow_FLOW_STALLED })
			f1.mend()
			c.within(time.Second, "well again", func() bool { return !c.unwell() })
		})
	}
}

func TestAFollowerThatDoesNotAdvanceIsStalled(t *testing.T) {
	for _, setting := range []string{"fetch", "apply"} {
		t.Run(setting, func(t *testing.T) {
			c, primary, f, _ := serving(t)
			c.failoverAfter(time.Minute) // which is for primaries only
			f.set(setting, "no")
			c.never(5*time.Second, "stalled with no work", c.unwell)
			primary.mustWrite("second")
			c.within(4500*time.Millisecond, "stalled", f.flows(api.Flow_FLOW_STALLED))
			f.mend()
			c.within(300*time.Millisecond, "well again", f.flows(api.Flow_FLOW_OK))
		})
	}
}

func TestAPrimarysOwnTroubleReachesAFollowerWithNoStream(t *testing.T) {
	c, primary, f, _ := serving(t)
	f.set("fetch", "no")
	primary.ailment = func(s *engine.State) { s.Report(engine.Unusable, "no such file") }
	c.world.Do(primary.process, primary.guard.Changed)
	c.within(time.Second, "heard", func() bool { return f.status().PrimaryTrouble == "its database is unusable: no such file" })
	primary.ailment = nil
	c.world.Do(primary.process, primary.guard.Changed)
	if s := f.recheck(); s.PrimaryTrouble != "" {
		t.Errorf("a recheck found %v", s)
	}
}

func TestAClosedPortIsReportedWithThoseThatAreOpen(t *testing.T) {
	c, primary, f1, f2 := serving(t)
	c.ticking = true
	c.portErrors = map[string]error{primary.member.DbAddr: errors.New("connection refused")}
	c.within(4*time.Second, "closed", func() bool { return f1.status().PrimaryPort == "connection refused" })
	c.world.Run(time.Second)
	if !f1.link(f2).GetPortOpen() || f1.link(primary) == nil || f1.link(primary).PortOpen || !primary.link(f1).GetPortOpen() {
		t.Errorf("a follower has %v, and the primary %v", f1.status().Vitals, primary.status().Vitals)
	}
	c.portErrors = nil
	if s := f1.recheck(); s.PrimaryPort != "" {
		t.Errorf("a recheck found %v", s)
	}
	c.within(5*time.Second, "well again", func() bool { return !c.unwell() })
}

func TestARecheckFindsAHealedLinkAtOnce(t *testing.T) {
	c, primary, f, _ := serving(t)
	primary.load(10 * time.Millisecond)
	c.isolate(primary)
	c.world.Run(4 * time.Second)
	began := c.world.Elapsed()
	if s := f.recheck(); s.Contact != api.Contact_CONTACT_SILENT || c.world.Elapsed()-began > 110*time.Millisecond {
		t.Fatalf("after %v: %v", c.world.Elapsed()-began, s)
	}
	c.lose = nil
	if s := f.recheck(); s.Contact != api.Contact_CONTACT_OK || s.PrimaryTrouble != "" || primary.status().CutOff {
		t.Fatal(s, primary.status())
	}
	c.within(10*time.Millisecond, "streaming", f.healthy)
	c.never(3*time.Second, "the outage counted as slowness", func() bool { return primary.status().Flow != api.Flow_FLOW_OK })
}

func TestLinksThatWentBadBeforeAPromotionAreStillSlow(t *testing.T) {
	c, old, next, f := serving(t)
	c.delay = func(p transport.Packet) time.Duration {
		if next.touches(p) {
			return 150 * time.Millisecond
		}
		return 0
	}
	c.changeTerm(2, next, f, old)
	next.load(10 * time.Millisecond)
	c.within(4*time.Second, "slow", next.flows(api.Flow_FLOW_SLOW))
}

func TestApplyingThatWaitsOnPurposeIsNoStall(t *testing.T) {
	c, primary, f, _ := serving(t)
	f.ailment = func(s *engine.State) { s.ApplyWaits = true }
	f.set("apply", "no")
	primary.mustWrite("second")
	c.never(10*time.Second, "stalled", c.unwell)
}

func TestAnIdlePrimaryFindsItsDiskStalled(t *testing.T) {
	c, primary, f, _ := serving(t)
	primary.data.Stall(true)
	c.within(4*time.Second, "stalled", func() bool { return primary.status().Disk == api.Disk_DISK_STALLED })
	c.within(500*time.Millisecond, "heard", func() bool { return f.status().PrimaryTrouble == "its disk has stalled" })
	primary.data.Stall(false)
	c.within(2*time.Second, "well again", func() bool { return !c.unwell() })
}

func TestANewRunKnowsHowSlowItsDiskIs(t *testing.T) {
	_, _, f, _ := serving(t)
	f.data.SyncTime = 400 * time.Millisecond
	if f.restart(); f.status().Vitals.SyncMicros < 100_000 {
		t.Error(f.status().Vitals)
	}
}

func TestAnIdleReplicaFindsThatItsDiskIsQuickAgain(t *testing.T) {
	c, primary, f, _ := serving(t)
	usual, slow := f.data.SyncTime, func() bool { return f.status().Vitals.SyncMicros > 50_000 }
	f.data.SyncTime = 400 * time.Millisecond
	c.world.Run(10 * time.Second)
	primary.mustWrite("last")
	c.within(5*time.Second, "slow", slow)
	c.never(10*time.Second, "quick, though it is not", func() bool { return !slow() })
	f.data.SyncTime = usual
	c.within(30*time.Second, "quick again", func() bool { return !slow() })
}

func TestALinkForgetsAnOutageButNotLoss(t *testing.T) {
	c, primary, f1, f2 := serving(t)
	primary.ailment = func(s *engine.State) { s.Report(engine.Unusable, "unwell") }
	c.world.Do(primary.process, primary.guard.Changed)
	f2.process.Pause()
	c.world.Run(20 * time.Second)
	f2.process.Resume()
	quick := func() bool { return f1.link(f2).GetRoundTripMicros() < 10_000 }
	c.within(4*time.Second, "quick again", quick)

	c.lose = func(p transport.Packet) bool { return f2.touches(p) && c.world.Rand().IntN(5) == 0 }
	c.world.Run(10 * time.Second)
	misleading := 0
	for range 100 {
		if c.world.Run(time.Second); quick() {
			misleading++
		}
	}
	if misleading > 0 {
		t.Errorf("a lossy link looked quick %d times in 100", misleading)
	}
}

func TestADiskThatIsAlwaysSlowIsNotStalledButOneOutageExcusesNoOther(t *testing.T) {
	c, primary, _, _ := serving(t)
	primary.load(10 * time.Millisecond)
	stalled := func() bool { return primary.status().Disk == api.Disk_DISK_STALLED }
	for range 2 {
		primary.data.Stall(true)
		c.within(1100*time.Millisecond, "stalled", stalled)
		c.world.Run(20 * time.Second)
		primary.data.Stall(false)
		c.world.Run(time.Second)
	}
	primary.data.SyncTime = 1800 * time.Millisecond
	c.world.Run(15 * time.Second)
	c.never(time.Minute, "a slow disk was called stalled", stalled)
}

func TestACuredPrimaryShowsQuickNumbersAtOnce(t *testing.T) {
	for _, lasted := range []time.Duration{2 * time.Second, 30 * time.Second} {
		c, primary, f1, f2 := serving(t)
		primary.load(300 * time.Millisecond)
		sound := primary.data.SyncTime
		primary.data.SyncTime = 150 * time.Millisecond
		c.delay = func(transport.Packet) time.Duration { return 60 * time.Millisecond }
		c.within(10*time.Second, "slow", primary.flows(api.Flow_FLOW_SLOW))
		c.world.Run(lasted)
		primary.data.SyncTime, c.delay = sound, nil
		c.world.Run(300 * time.Millisecond)
		for _, r := range []*replica{primary, f1, f2} {
			v := r.recheck().Vitals
			if v.SyncMicros > 10_000 || slices.ContainsFunc(v.Links, func(l *api.Link) bool { return l.RoundTripMicros > 10_000 }) {
				t.Errorf("after %v, %s has %v", lasted, r.member.Id, v)
			}
		}
	}
}

func TestOneFollowerWatchesThePortForAll(t *testing.T) {
	c, primary, f1, f2 := serving(t)
	c.world.Run(5 * time.Second)
	c.portTries = 0
	if c.world.Run(19 * time.Second); c.portTries != 10 {
		t.Errorf("%d tries", c.portTries)
	}
	c.portErrors = map[string]error{primary.member.DbAddr: errors.New("connection refused")}
	c.within(2300*time.Millisecond, "closed to both", func() bool { return f1.status().PrimaryPort != "" && f2.status().PrimaryPort != "" })
	c.portErrors = nil
	c.within(5*time.Second, "well again", func() bool { return !c.unwell() })

	f1.process.Stop()
	c.portErrors = map[string]error{primary.member.DbAddr: errors.New("connection refused")}
	c.within(3500*time.Millisecond, "closed to the other", func() bool { return f2.status().PrimaryPort != "" })
}
