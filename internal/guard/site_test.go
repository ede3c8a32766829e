package guard_test

import (
	"slices"
	"testing"
	"time"

	"cellmend/api"
	"cellmend/internal/transport"
)

// withSite returns a cohort of three that serves, and three more replicas at a far site, with their feeder first.
func withSite(t *testing.T) (c *cohort, primary *replica, site []*replica) {
	c = newCohort(t, 1, "a", "b", "c", "x", "x", "y")
	c.site, c.roomy = []string{"x", "y"}, true
	for _, r := range c.replicas {
		r.restart()
	}
	c.changeTerm(1, c.replicas[:3]...)
	site = slices.Clone(c.replicas[3:])
	for _, r := range site {
		r.mend()
	}
	c.replicas[0].mustWrite("first")
	return c, c.replicas[0], c.sharing(site)
}

func (r *replica) feeder() string { return r.status().Vitals.Feeder }

// sharing waits until one of some replicas feeds the others, and returns them with that one first.
func (c *cohort) sharing(site []*replica) []*replica {
	c.Helper()
	site = slices.Clone(site)
	c.within(4*time.Second, "one feeds the others", func() bool {
		slices.SortStableFunc(site, func(a, b *replica) int { return len(a.feeder()) - len(b.feeder()) })
		return site[0].feeder() == "" && !slices.ContainsFunc(site[1:], func(r *replica) bool { return r.feeder() != site[0].member.Id })
	})
	return site
}

func allHave(site []*replica, key string) func() bool {
	return func() bool {
		return !slices.ContainsFunc(site, func(r *replica) bool { return !r.has(key) || !r.healthy() })
	}
}

func TestTheLogCrossesToAFarSiteOnce(t *testing.T) {
	const total = 4 << 20
	c, primary, site := withSite(t)
	crossed := 0
	c.lose = func(p transport.Packet) bool {
		if p.Server.Name == primary.member.Id && slices.Contains(c.site, p.Caller.Cell) {
			crossed += len(p.Answer)
		}
		return false
	}
	primary.pour(total/2, 2<<20)
	primary.pour(total/2, 16<<10)
	primary.mustWrite("last")
	if c.within(3*time.Second, "the site has all", allHave(site, "last")); crossed > total*21/20 {
		t.Errorf("%d bytes crossed for %d", crossed, total)
	}
}

func TestAnotherReplicaTakesOverFromAFeederThatFails(t *testing.T) {
	for name, fail := range map[string]func(*cohort, *replica){
		"killed":     func(_ *cohort, r *replica) { r.process.Stop() },
		"cut off":    (*cohort).isolate,
		"no fetches": func(_ *cohort, r *replica) { r.set("fetch", "no") },
		"slow disk":  func(_ *cohort, r *replica) { r.data.SyncTime = time.Hour },
	} {
		t.Run(name, func(t *testing.T) {
			c, primary, site := withSite(t)
			fail(c, site[0])
			primary.mustWrite("second")
			c.within(4*time.Second, "the rest go on", allHave(site[1:], "second"))
			c.sharing(site[1:])
			primary.mustWrite("third")
			c.within(2*time.Second, "the new feeder feeds", allHave(site[1:], "third"))
		})
	}
}

func TestAFarSiteFollowsANewPrimaryAndDropsTheOldOnesTail(t *testing.T) {
	c, primary, site := withSite(t)
	// Only the far site still hears the primary.
	c.lose = func(p transport.Packet) bool {
		return p.Server.Name == primary.member.Id && p.Caller.Role == transport.RoleHost && !slices.Contains(c.site, p.Caller.Cell)
	}
	if primary.write("never acknowledged") {
		t.Fatal("a far site made a write quorum")
	}
	c.within(time.Second, "the tail is fed", func() bool { return site[2].position() == primary.position() })
	c.changeTerm(2, c.replicas[1], c.replicas[2])
	c.replicas[1].mustWrite("second", "third")
	// The feeder learns of the new term first. Its neighbours, which have not confirmed that primary, get nothing of it.
	site[0].mend()
	c.within(time.Second, "the feeder follows", allHave(site[:1], "third"))
	c.never(3*time.Second, "an entry crossed terms", func() bool { return site[1].position().Term > 1 || site[1].has("never acknowledged") })
	site[1].mend()
	site[2].mend()
	c.within(2*time.Second, "all follow", allHave(site, "third"))
	if c.sharing(site); site[1].has("never acknowledged") || site[2].has("never acknowledged") {
		t.Error("the old tail was applied")
	}
}

func TestAFeederGivesNothingToANeighbourOfAnOlderTerm(t *testing.T) {
	c, _, site := withSite(t)
	c.changeTerm(2, c.replicas[1], c.replicas[2])
	c.replicas[1].mustWrite("second")
	// A request is on its way while the feeder turns to the new primary.
	sent := false
	c.delay = func(p transport.Packet) time.Duration {
		if _, feeds := p.Request.(*api.FeedRequest); !feeds || p.Back {
			return 0
		}
		sent = true
		return 300 * time.Millisecond
	}
	c.within(time.Second, "a neighbour asks", func() bool { return sent })
	site[0].mend()
	c.never(3*time.Second, "an entry crossed terms", func() bool { return site[1].position().Term > 1 || site[2].position().Term > 1 })
	if !site[0].has("second") {
		t.Error(site[0].status())
	}
}

func TestAFarReplicaSaysHowFarItIsBehind(t *testing.T) {
	c, primary, site := withSite(t)
	primary.pour(1<<20, 1<<10)
	c.within(2*time.Second, "the site has all", allHave(site, "poured"))
	c.world.Run(time.Second)
	lag := func() (uint64, time.Duration) {
		vitals := site[1].status().Vitals
		return vitals.LagBytes, time.Duration(vitals.LagMicros) * time.Microsecond
	}
	if bytes, age := lag(); bytes != 0 || age != 0 {
		t.Errorf("with all of the log it lags by %d bytes and %v", bytes, age)
	}
	site[1].set("fetch", "no")
	for range 10 {
		primary.pour(100<<10, 1<<10)
		c.world.Run(time.Second)
	}
	for i := range time.Duration(2) {
		bytes, age := lag()
		if expected := 10*time.Second + i*time.Minute; bytes < 1000<<10 || bytes > 1100<<10 || (age-expected).Abs() > time.Second {
			t.Errorf("after %v it lags by %d bytes and %v", expected, bytes, age)
		}
		// The bytes are still known once the primary is gone.
		primary.process.Stop()
		c.world.Run(time.Minute)
	}
}

func TestASiteIsNotLevelWithAPrimaryThatHasNoQuorum(t *testing.T) {
	c, _, site := withSite(t)
	c.within(2*time.Second, "the site has all", allHave(site, "first"))
	c.replicas[1].process.Stop()
	c.replicas[2].process.Stop()
	c.world.Run(30 * time.Second)
	for _, r := range site {
		const least = uint64(25 * time.Second / time.Microsecond)
		if vitals := r.status().Vitals; vitals.LagMicros < least || vitals.CompleteMicros < least || vitals.LagUnknown {
			t.Errorf("%s says %v", r.member.Id, vitals)
		}
	}
	site[0].restart()
	c.world.Run(5 * time.Second)
	if vitals := site[0].status().Vitals; vitals.LagMicros == 0 || vitals.CompleteMicros != 0 || !vitals.LagUnknown {
		t.Errorf("after a restart it says %v", vitals)
	}
}

func TestAFarReplicasLagIsNotZeroWhileWritesMayBeOnTheirWay(t *testing.T) {
	c, primary, site := withSite(t)
	c.failoverAfter(30 * time.Second)
	level := func() bool { return site[0].status().Vitals.LagMicros == 0 }
	c.within(5*time.Second, "it is level with an idle primary", func() bool { return allHave(site, "first")() && level() })
	primary.process.Pause()
	c.within(time.Second, "a missed heartbeat shows", func() bool { return !level() })
	primary.process.Resume()
	primary.load(10 * time.Millisecond)
	c.world.Run(time.Second)
	c.never(3*time.Second, "it is level with a primary that takes writes", level)
}

func TestEachReplicaSaysHowOldItsLastContactIs(t *testing.T) {
	c, primary, _ := withSite(t)
	c.failoverAfter(30 * time.Second)
	c.never(20*time.Second, "an idle shard's contact is old", func() bool {
		return c.any(func(s *api.Status) bool { return s.GetVitals().GetUnheardMs() > 1000 })
	})
	c.isolate(primary)
	c.world.Run(5 * time.Second)
	for _, r := range c.replicas {
		if s := r.status(); s.GetContact() == api.Contact_CONTACT_OK && s.GetVitals().GetUnheardMs() < 4900 {
			t.Errorf("%s says %v", r.member.Id, s.GetVitals())
		}
	}
}
