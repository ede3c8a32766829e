package sim

import (
	"testing"
	"time"
)

// A streak is what spaces out needless moves, and it grows only while each term is young.
func TestAgentsWhoseClocksAreFarOffKnowThatATermIsYoung(t *testing.T) {
	t.Parallel()
	endure(t, spread("abc"), func(s story) {
		var streaks [2]uint32
		for i := range streaks {
			for _, a := range s.agents {
				s.clockStepped = true
				a.process.StepClock(time.Hour)
			}
			s.hitFor(FillDisk, s.primary().id(), 0, 3*time.Second)
			s.until(3*time.Second, "the primary is moved", s.servesAfter(s.term()))
			streaks[i] = s.judge.newest().GetStreak()
			s.run(8 * time.Second)
		}
		s.expect(streaks[1] == streaks[0]+1, "two moves in a row had the streaks %v", streaks)
	})
}

func TestAgentsThatStartWithClocksFarOffKnowThatTheirFirstTermIsYoung(t *testing.T) {
	t.Parallel()
	endure(t, spread("abc"), func(s story) {
		var streaks [2]uint32
		for i := range streaks {
			s.hitFor(FillDisk, s.primary().id(), 0, 3*time.Second)
			s.until(3*time.Second, "the primary is moved", s.servesAfter(s.term()))
			streaks[i] = s.judge.newest().GetStreak()
			s.run(5 * time.Second) // every cell's store now has the record, so no agent starts from an earlier one
			for _, id := range []string{"a1", "b1", "c1"} {
				s.hitFor(KillAgents, id, 0, time.Second)
			}
			s.run(2 * time.Second)
			for _, a := range s.agents {
				s.clockStepped = true
				a.process.StepClock(time.Hour)
			}
			s.run(8 * time.Second)
		}
		s.expect(streaks[1] == streaks[0]+1, "two moves in a row had the streaks %v", streaks)
	})
}
