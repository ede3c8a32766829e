package sim

import (
	"testing"
	"time"

	"cellmend/api"
	"cellmend/internal/transport"
)

func TestPrimaryIsMovedToAMemberWhoseQuorumNeedsACopyThatNoCellBegins(t *testing.T) {
	t.Parallel()
	endure(t, Shape{Cohort: "abba", K: 2, Agents: 1}, func(s story) {
		s.hit(KillAgent, "a1", 0)
		s.run(time.Second)
		s.hitFor(CorruptDisk, "a2", 0, 5*time.Millisecond)
		s.run(300 * time.Millisecond)
		s.hit(FillDisk, "b1", 0)
		s.writesWithin(25 * time.Second)
	})
}

func TestPrimaryIsMovedToAMemberWhoseQuorumNeedsALossyLink(t *testing.T) {
	t.Parallel()
	for phase := range 6 {
		endure(t, Shape{Cohort: "cbcab", K: 2, Agents: 1}, func(s story) {
			s.hit(CutCell, "b1", 3)
			s.run(time.Duration(phase) * 170 * time.Millisecond)
			s.hit(LossyLinks, "c1", 7)
			s.writesWithin(29 * time.Second)
		})
	}
}

func TestFailoverIsLeftToTheOnlyAgentThatReachesAWorkingQuorum(t *testing.T) {
	t.Parallel()
	for phase := range 6 {
		endure(t, Shape{Cohort: "adbba", K: 2, Durability: api.Durability_DURABILITY_ANY, Agents: 1, Spares: true}, func(s story) {
			s.run(time.Duration(phase) * 70 * time.Millisecond)
			s.hit(DropLarge, "d1", 9)
			s.run(230 * time.Millisecond)
			s.hit(CutAgents, "b1", 1)
			s.hit(PowerOff, "a1", 10)
			s.writesWithin(25 * time.Second)
		})
	}
}

// Its questions to the primary go on, and must not pass for the heartbeats of one that is still receiving a backlog.
func TestFollowerThatStopsFetchingDuringABacklogIsMissed(t *testing.T) {
	t.Parallel()
	endure(t, spread("abc"), func(s story) {
		s.hit(KillAgents, "c1", 0)
		s.hitFor(Pause, "c1", 0, 900*time.Millisecond)
		s.hit(DropLarge, "c1", 9)
		s.run(time.Second)
		s.hit(Misconfigure, "c1", fetchOff)
		s.until(15*time.Second, "the primary misses it", func() bool { return len(s.primary().status().GetFollowers()) == 1 })
	})
}

func TestReplacementJoinsThoughItsCellIsCutFromTheGlobalStore(t *testing.T) {
	t.Parallel()
	endure(t, Shape{Cohort: "aabc", K: 1, Agents: 1, Spares: true}, func(s story) {
		s.hit(CutFromGlobal, "a1", 4)
		s.hit(PowerOff, "a2", 7)
		s.until(30*time.Second, "the cohort changes", func() bool { return s.term() > 1 })
	})
}

func TestFollowerWithNoSourceCountsTowardTheNextPrimarysQuorum(t *testing.T) {
	t.Parallel()
	endure(t, Shape{Cohort: "abca", K: 2, Agents: 1}, func(s story) {
		s.hit(CutAgents, "a1", 0)
		s.hit(KillAgent, "a1", 0)
		s.hit(Restart, "a2", 0)
		s.run(4 * time.Second)
		s.hit(Misconfigure, "a1", applyOff)
		s.writesWithin(25 * time.Second)
	})
}

func TestStalledPrimaryThatNoAgentReachesIsLeftThoughAFollowerIsUnrepaired(t *testing.T) {
	t.Parallel()
	endure(t, Shape{Cohort: "abcd", K: 2, Agents: 1}, func(s story) {
		s.hit(CutAgents, "a1", 0)
		for _, id := range []string{"a1", "c1", "d1"} {
			s.hit(KillAgent, id, 0)
		}
		s.hit(Misconfigure, "c1", ackOff)
		s.hit(Misconfigure, "d1", ackOff)
		s.hit(StallDisk, "a1", 0)
		s.writesWithin(25 * time.Second)
	})
}

func TestAnnouncementIsRepeatedToAFollowerThatItsCellNeglects(t *testing.T) {
	t.Parallel()
	// The shorter loss fails only the first confirmation, which ends after that of the repeated request.
	for _, loss := range []time.Duration{950 * time.Millisecond, 2500 * time.Millisecond} {
		endure(t, spread("ab"), func(s story) {
			follower, deafUntil := s.followers()[0], s.world.Elapsed()+3*time.Second
			s.intercept(func(p transport.Packet) ([]time.Duration, bool) {
				_, asks := p.Request.(*api.ConfirmRequest)
				return nil, asks && s.net.nodes[p.Caller.Name] == s.net.nodes[follower.id()] && s.world.Elapsed() < deafUntil
			})
			s.hitFor(GlobalOutage, "a1", 0, 6*time.Second)
			s.hit(Misconfigure, follower.id(), noSource)
			s.run(2 * time.Second)
			s.hit(KillAgents, follower.id(), 0)
			s.until(20*time.Second, "the term is renewed", func() bool { return s.term() == 2 })
			deafUntil = s.world.Elapsed() + loss
			s.until(7*time.Second, "the follower is attached", s.follows(follower.id()))
			s.expect(s.term() == 2, "it took term %d", s.term())
		})
	}
}

func TestOpenTermOfOneFollowerIsReferredByACellWithoutTheGlobalStore(t *testing.T) {
	t.Parallel()
	endure(t, spread("abc"), func(s story) {
		s.hit(KillAgents, "a1", 0)
		s.intercept(func(p transport.Packet) ([]time.Duration, bool) {
			fence, is := p.Request.(*api.FenceRequest)
			return nil, is && fence.GetChange().GetToken().GetTerm() == 2 && p.Server.Name != "b1"
		})
		s.hit(Failover, "b1", 0)
		s.until(5*time.Second, "b1 is fenced", func() bool { return s.replica("b1").status().GetToken().GetTerm() == 2 })
		s.hit(CutFromGlobal, "b1", 0)
		s.until(25*time.Second, "the term is renewed", s.servesAfter(2))
	})
}
