package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"cellmend/api"
)

// In these tests one fault lasts, and hides another or looks like one.

// isolateFromReplicas leaves a replica its agents.
const isolateFromReplicas = 6

func TestObserverIsReplacedThoughNoAgentSawItsHostEmptied(t *testing.T) {
	for _, spares := range []bool{true, false} {
		t.Run(fmt.Sprint("spare hosts: ", spares), func(t *testing.T) {
			tell(t, Shape{Cohort: "abc", Observers: "d", K: 1, Agents: 1, Spares: spares}, func(s story) {
				s.hitFor(KillAgents, "d1", 0, 20*time.Second)
				s.hit(WipeHost, "d1", 0)
				s.until(30*time.Second, "d1 is replaced", s.replaced("d1"))
				s.until(10*time.Second, "its replacement follows", func() bool { return s.replaced("d1")() && s.follows(s.replacements("d1")[0].id())() })
				agent := s.replica("d1").machine.cell.agents[0].agent
				s.until(10*time.Second, "d1 is listed no more", func() bool { return len(agent.Directory.Replicas(firstShard)) == 1 })
				s.run(30 * time.Second)
				s.expect(len(s.replicas) == 5 && len(s.faults()) == 0, "%d replicas were placed in all, and the faults are %v", len(s.replicas), s.faults())
			})
		})
	}
}

func TestSlowDiskMovesNoPrimaryToAMemberThatWouldWaitForIt(t *testing.T) {
	endure(t, spread("abc"), func(s story) {
		s.hit(Isolate, "b1", isolateFromReplicas)
		s.run(3 * time.Second)
		s.hit(SlowDisk, "a1", 2)
		s.staysFor(20 * time.Second)
	})
}

func TestStalledDiskMovesThePrimaryAtOnceIfOnlyItsOwnLinkIsCut(t *testing.T) {
	endure(t, spread("abc"), func(s story) {
		s.cutBetween("a1", "b1")
		s.run(3 * time.Second)
		s.hit(StallDisk, "a1", 0)
		s.until(2500*time.Millisecond, "a failover", s.servesAfter(1))
	})
}

// The follower that every write quorum needs fetches now and then, and never gets the log.
func TestFollowerThatIsHeardNowAndThenHidesNoStall(t *testing.T) {
	tell(t, cohort("abab", 2, api.Durability_DURABILITY_CROSS_CELL), func(s story) {
		s.load.start(requestEvery)
		s.hit(DropLarge, "b1", 0)
		s.hit(SlowAllDisks, "b1", 2)
		s.until(time.Minute, "another primary serves", s.servesAfter(1))
	})
}

func TestPrimaryIsNotMovedToAnotherWhoseFollowersCannotConfirmIt(t *testing.T) {
	endure(t, cohort("bbaa", 2, api.Durability_DURABILITY_CROSS_CELL), func(s story) {
		s.cutBetween("a1", "a2")
		s.hit(Restart, "a1", 0)
		s.writesWithin(12 * time.Second)
	})
}

func TestPrimaryWithAWrongSettingIsMovedIfNoAgentReachesIt(t *testing.T) {
	endure(t, spread("abc"), func(s story) {
		s.hit(KillAgents, "a1", 0)
		s.hit(CutAgents, "a1", 0)
		s.hit(Misconfigure, "a1", wrongSource)
		s.until(20*time.Second, "a failover", s.servesAfter(1))
	})
}

func TestPrimaryWhoseLinkHasLongBeenBadIsStillMoved(t *testing.T) {
	tell(t, spread("abc"), func(s story) {
		s.load.start(time.Second)
		s.run(3 * time.Second)
		s.setMode(api.Mode_MODE_OBSERVE_ONLY)
		s.run(time.Second)
		s.hit(DelayLinks, "a1", 2)
		s.run(11 * time.Minute)
		s.expect(s.term() == 1, "the primary was moved in observe-only")
		s.setMode(api.Mode_MODE_EVERYTHING)
		s.until(30*time.Second, "another member leads", func() bool { return s.primary().id() != "a1" })
	})
}

func TestStarvedReplicaDelaysNoNeighboursReplacement(t *testing.T) {
	shape := withSpares("abc")
	shape.OtherShards = 1
	tell(t, shape, func(s story) {
		s.load.start(requestEvery)
		b := s.replica("b1")
		placed := b.machine.placed()
		neighbour := placed[slices.IndexFunc(placed, func(r *replica) bool { return r != b })]
		limit := s.world.NewProcessor(0)
		neighbour.process.RunOn(limit, 1)
		starve := func(length time.Duration) {
			for end := s.world.Elapsed() + length; s.world.Elapsed() < end; s.run(60*time.Millisecond + time.Microsecond) {
				limit.Occupy(60 * time.Millisecond)
			}
		}
		starve(10 * time.Second)
		s.expect(neighbour.status().GetVitals().GetSlackMs() > 1000, "the neighbour is not starved")
		s.hit(FillDisk, "b1", 0)
		starve(18 * time.Second)
		s.expect(s.replaced("b1")(), "b1 has not been replaced")
		s.run(15 * time.Second)
	})
}

func TestMemberThatASpecNamesTwiceHasOnePlace(t *testing.T) {
	tell(t, spread("abc"), func(s story) {
		spec := s.spec.CloneVT()
		spec.Revision, spec.Generation, spec.Cohort = spec.Revision+1, spec.Generation+1, append(spec.Cohort, spec.Cohort[1])
		s.applySpec(spec)
		s.until(10*time.Second, "the spec is carried out", s.servesAfter(1))
		s.expect(len(s.judge.newest().GetCohort()) == 3, "the cohort is %v", s.judge.newest().GetCohort())
	})
}
