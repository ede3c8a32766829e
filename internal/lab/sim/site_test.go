package sim

import (
	"fmt"
	"testing"
	"time"

	"cellmend/api"
	"cellmend/internal/agent"
	"cellmend/internal/shard"
	"cellmend/internal/transport"
)

func farSite(loss SiteLoss, events ...Event) Scenario {
	return Scenario{Seed: 1, Shape: Shape{Cohort: "abc", Observers: "dde", FarCells: "de", K: 1, Agents: 2, Spares: true}, Loss: &loss, Events: events}
}

func TestARegionThatWentOnByItselfNeverWins(t *testing.T) {
	for name, loss := range map[string]SiteLoss{
		"with terms of its own":          {KeepsStore: true},
		"with a later epoch":             {KeepsStore: true, Reopens: true},
		"with other members":             {KeepsStore: true, Replaces: true},
		"and returns without its agents": {KeepsStore: true, NoAgents: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			result := Run(farSite(loss), true)
			passes(t, result)
			for _, state := range []State{SitePromoted, OldRegionLed, WritesLost, StoreLeft} {
				if !result.Reached[state] {
					t.Errorf("the run never reached %q", state)
				}
			}
		})
	}
}

func TestAPromotionCanBeRunAgainAfterItsAgentDiesAtAnyStep(t *testing.T) {
	for _, step := range []Moment{Reserved, FenceSent, Fenced, RecheckSent, Rechecked, Committed, AnnounceSent} {
		t.Run(string(step), func(t *testing.T) {
			t.Parallel()
			passes(t, Run(farSite(SiteLoss{PowerOff: true}, Event{Aim: step, Action: KillAgent, Target: Involved, For: time.Second}), true))
		})
	}
}

// The global store is emptied just as agents that missed the promotion start, and they open it in the era that they know.
func TestTheOnlyStoreIsNotTakenForOneThatWasLeftBehind(t *testing.T) {
	passes(t, Run(farSite(SiteLoss{NoAgents: true, LosesStoreAgain: true}), true))
}

func spanning(cells string) Shape {
	return Shape{Cohort: cells, K: 1, Agents: 1, Durability: api.Durability_DURABILITY_CROSS_REGION}
}

func (s story) putRegionsApart() {
	for _, region := range spannedRegions() {
		s.net.impair(flaw{inside: func(n *node) bool { return spannedRegion(n.cell.name) == region.GetName() }, delay: 30 * time.Millisecond})
	}
	s.load.start(requestEvery)
	s.run(3 * time.Second)
}

func TestAQuorumOverRegionsFailsOverWithinItsRegionAndThenOutOfIt(t *testing.T) {
	tell(t, spanning("abcd"), func(s story) {
		spec := s.spec.CloneVT()
		spec.Revision, spec.PreferredCells = spec.Revision+1, []string{"c", "d"}
		s.applySpec(spec)
		s.putRegionsApart()
		s.hitFor(PowerOff, "a1", 0, 4*time.Second)
		s.until(4*time.Second, "a failover", s.servesAfter(s.term()))
		s.expect(s.primary().id() == "b1", "%s leads, and not the follower in the same region", s.primary().id())
		s.until(repairWithin, "a1 follows", s.follows("a1"))
		s.hit(CutRegion, "a1", 0)
		s.until(6*time.Second, "a failover to another region", s.servesAfter(s.term()))
		s.expect(!s.write(s.replica("b1"), time.Second), "the region that is cut off acknowledged a write")
	})
}

func TestAQuorumOverTwoRegionsIsPromotedWithNoLoss(t *testing.T) {
	regions := spannedRegions()
	for i, site := range regions[:2] {
		lost := regions[1-i]
		t.Run(fmt.Sprint("in ", site.GetName()), func(t *testing.T) {
			tell(t, spanning("abcc"), func(s story) {
				s.putRegionsApart()
				s.hitFor(PowerOffRegion, lost.GetName()+"1", 0, 10*time.Second)
				operator := s.replica(site.GetName() + "1").machine.cell.agents[0]
				operator.command(func(a *agent.Agent) (*api.Repair, error) { return s.promoteSite(a, site, lost, 0) })
				s.until(5*time.Second, "the promotion", s.servesAfter(s.term()))
				s.run(repairWithin)
				operator.command(func(a *agent.Agent) (*api.Repair, error) { return a.Sites().MoveBack(firstShard, operatorName) })
				s.until(5*time.Second, "the move back", func() bool { return s.judge.newest().GetSite() == nil })
				s.expect(!s.judge.result.Reached[WritesLost] && len(s.judge.newest().GetCohort()) == 4, "a write or a member was lost")
			})
		})
	}
}

// The site's primary dies before its first entry, and a reopened store has the next term change ask every replica.
func TestAnAbandonedLogIsNotTakenThoughItIsTheLongest(t *testing.T) {
	tell(t, farSite(SiteLoss{}).Shape, func(s story) {
		s.run(3 * time.Second)
		d := newDisaster(s.simShard, SiteLoss{})
		heal := s.cutCells(d.atHome, 0)
		s.mustWrite()
		for _, a := range d.agentsIn(d.home) {
			a.process.Stop()
		}
		s.intercept(func(p transport.Packet) ([]time.Duration, bool) {
			_, announces := p.Request.(*api.MendRequest)
			return nil, announces && s.judge.newest().GetCause() == shard.PromotedCause
		})
		d.agentsIn(d.site)[0].command(func(a *agent.Agent) (*api.Repair, error) { return s.promoteSite(a, d.site, d.home, 0) })
		s.until(5*time.Second, "the promotion", func() bool { return s.judge.newest().GetSite() != nil })
		heal()
		s.hit(GlobalEmpty, "d1", 0)
		s.primary().stop()
		s.until(repairWithin, "a failover at the site", s.servesAfter(s.term()))
		opened, fork := s.judge.openings[len(s.judge.openings)-1], s.judge.newest().GetForks()[0]
		s.expect(opened.end == shard.PositionOf(fork.GetFrom()), "the site went on from %v, and not from its fork", opened.end)
		d.restartAgents(d.home)
	})
}

// No follower can follow while its primary's region is off, and that must not count against the restarts that bring them back.
func TestHungFollowersAreAllRestartedWhileTheirPrimariesRegionIsOff(t *testing.T) {
	shape := spanning("abc")
	shape.OtherShards = rackOfShards - 1
	passes(t, Run(Scenario{Seed: 1, Shape: shape, Storm: 1500 * time.Millisecond, Events: []Event{
		{At: 800 * time.Millisecond, Action: PowerOffRegion, Target: Primary, Stands: true},
		{At: 1200 * time.Millisecond, Action: HangMachine, Target: Follower, Pick: 1, Stands: true},
	}}, true))
}

func TestAHeldShardsPromotionThatWasCutShortIsFinished(t *testing.T) {
	for _, primaryIsTold := range []bool{false, true} {
		tell(t, farSite(SiteLoss{}).Shape, func(s story) {
			s.run(3 * time.Second)
			spec := s.spec.CloneVT()
			spec.Revision, spec.Mode = spec.Revision+1, api.Mode_MODE_OBSERVE_ONLY
			s.applySpec(spec)
			s.run(3 * time.Second)
			d := newDisaster(s.simShard, SiteLoss{})
			heal := s.cutCells(d.atHome, 0)
			s.intercept(func(p transport.Packet) ([]time.Duration, bool) {
				_, announces := p.Request.(*api.MendRequest)
				return nil, announces && s.judge.newest().GetCause() == shard.PromotedCause && (!primaryIsTold || p.Server.Name != s.primary().id())
			})
			operator := d.agentsIn(d.site)[0]
			operator.command(func(a *agent.Agent) (*api.Repair, error) { return s.promoteSite(a, d.site, d.home, 0) })
			s.run(15 * time.Second)
			s.expect(s.judge.newest().GetSite() != nil && !s.primary().status().GetServing(), "the promotion was not cut short")
			operator.command(func(a *agent.Agent) (*api.Repair, error) {
				survey, _ := a.Sites().Survey(&api.SiteRequest{Site: d.site, Lost: d.home})
				s.expect(survey.GetShards()[0].GetReason() != "", "the survey found %v", survey)
				return a.Sites().Promote(&api.PromoteRequest{Shard: firstShard, Site: d.site}, operatorName)
			})
			s.until(10*time.Second, "the site serves", s.servesAfter(s.term()))
			heal()
			spec = spec.CloneVT()
			spec.Revision, spec.Mode = spec.Revision+1, api.Mode_MODE_EVERYTHING
			s.applySpec(spec)
		})
	}
}
