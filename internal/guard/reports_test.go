package guard_test

import (
	"errors"
	"slices"
	"testing"
	"time"

	"cellmend/api"
	"cellmend/internal/transport"
)

func (c *cohort) any(says func(*api.Status) bool) bool {
	return slices.ContainsFunc(c.replicas, func(r *replica) bool { return says(r.status()) })
}

func TestALongFailoverAfterDelaysNoReport(t *testing.T) {
	for name, test := range map[string]struct {
		idle, onlyFollowersKnow bool
		ail                     func(*cohort, *replica)
	}{
		"its disk stalls":     {ail: func(_ *cohort, primary *replica) { primary.data.SyncTime = 20 * time.Second }},
		"it is cut off":       {ail: func(c *cohort, primary *replica) { c.isolate(primary) }},
		"it is cut off, idle": {idle: true, ail: func(c *cohort, primary *replica) { c.isolate(primary) }},
		"it is frozen":        {onlyFollowersKnow: true, ail: func(_ *cohort, primary *replica) { primary.process.Pause() }},
	} {
		t.Run(name, func(t *testing.T) {
			c, primary, f1, f2 := serving(t)
			c.failoverAfter(30 * time.Second)
			if !test.idle {
				primary.load(10 * time.Millisecond)
			}
			c.never(10*time.Second, "a sound primary is overdue", func() bool { return c.any((*api.Status).GetPrimaryOverdue) })
			test.ail(c, primary)
			c.within(3500*time.Millisecond, "overdue", func() bool {
				return f1.status().PrimaryOverdue && f2.status().PrimaryOverdue && (test.onlyFollowersKnow || primary.status().PrimaryOverdue)
			})
			c.never(10*time.Second, "the primary was accused early", func() bool {
				s := f1.status()
				return s.Contact != api.Contact_CONTACT_OK || s.PrimaryFlow == api.Flow_FLOW_STALLED
			})
		})
	}
}

func TestAPatientPrimaryThatWakesIsNoLongerOverdue(t *testing.T) {
	c, primary, f1, _ := serving(t)
	c.failoverAfter(30 * time.Second)
	primary.process.Pause()
	c.within(4*time.Second, "overdue", func() bool { return f1.status().PrimaryOverdue })
	primary.process.Resume()
	c.within(time.Second, "well again", func() bool { return !c.any((*api.Status).GetPrimaryOverdue) })
}

// Late heartbeats excuse the tries that fail beside them, so the port may never be called closed.
func TestABlockedPortIsDoubtedAmidPacketLoss(t *testing.T) {
	c, primary, _, _ := serving(t)
	c.world.Run(5 * time.Second)
	c.delay = func(transport.Packet) (late time.Duration) {
		for backOff := 200 * time.Millisecond; c.world.Rand().IntN(3) == 0; backOff *= 2 {
			late += backOff
		}
		return late
	}
	c.portErrors = map[string]error{primary.member.DbAddr: errors.New("connection timed out")}
	doubts := func(s *api.Status) bool { return s.PrimaryPortDoubted || !s.Leading && !s.Streaming }
	c.within(2500*time.Millisecond, "doubted", func() bool { return c.any(doubts) })
	for range 20 {
		c.world.Run(time.Second)
		c.within(2*time.Second, "still doubted", func() bool { return c.any(doubts) })
	}
	c.delay, c.portErrors = nil, nil
	c.within(10*time.Second, "well again", func() bool { return !c.any(doubts) })
}

func TestPortsThatNoReplicaEverReachesAreNotDoubted(t *testing.T) {
	c := newCohort(t, 1, "a", "b", "c")
	c.portErrors = map[string]error{}
	for _, r := range c.replicas {
		c.portErrors[r.member.DbAddr] = errors.New("connection timed out")
	}
	c.changeTerm(1, c.replicas...)
	c.world.Run(5 * time.Second)
	c.never(20*time.Second, "a firewall between replicas is taken for a fault", func() bool { return c.any((*api.Status).GetPrimaryPortDoubted) })
}

func TestAShortageOfProcessorsHardlyDelaysAReport(t *testing.T) {
	for name, test := range map[string]struct {
		ail   func(c *cohort, primary *replica)
		shows func(*api.Status) bool
	}{
		"the primary is cut off": {func(c *cohort, primary *replica) { c.isolate(primary) }, (*api.Status).GetPrimaryOverdue},
		"its port is blocked": {func(c *cohort, primary *replica) {
			c.portErrors = map[string]error{primary.member.DbAddr: errPortSilent}
		}, (*api.Status).GetPrimaryPortFailing},
	} {
		t.Run(name, func(t *testing.T) {
			c, primary, _, _ := serving(t)
			primary.load(10 * time.Millisecond)
			c.processorWait = 70 * time.Millisecond
			c.never(20*time.Second, "a sound primary is reported", func() bool { return c.any(test.shows) })
			test.ail(c, primary)
			c.within(4*time.Second, "reported", func() bool { return c.any(test.shows) })
		})
	}
}

func TestABlockedPortIsReportedSoonThoughTheFollowerThatTriesItIsCutOff(t *testing.T) {
	for cut := range 2 {
		c, primary, f1, f2 := serving(t)
		followers := []*replica{f1, f2}
		c.world.Run(7 * time.Second)
		c.isolate(followers[cut])
		c.portErrors = map[string]error{primary.member.DbAddr: errPortSilent}
		c.within(4*time.Second, "reported", func() bool { return followers[1-cut].status().PrimaryPortFailing })
	}
}
