package sim

import (
	"testing"
	"time"

	"cellmend/api"
	"cellmend/internal/engine"
	"cellmend/internal/transport"
)

// unready makes a replica's log the only part of it that is sound, as a rewind does in PostgreSQL.
func (s story) unready(id string) {
	r := s.replica(id)
	s.world.Do(r.process, func() { r.engine.unready = "it is being rebuilt"; r.guard.Changed() })
	s.run(time.Second)
}

func TestUnreadyFollowerNeitherAcknowledgesNorLeadsNorCountsUntilItHasACopy(t *testing.T) {
	tell(t, spread("abc"), func(s story) {
		s.unready("b1")
		s.mustWrite()
		s.hitFor(Isolate, "c1", 0, 500*time.Millisecond)
		s.expect(!s.write(s.primary(), 300*time.Millisecond), "a log with no data under it completed a write quorum")
		s.hit(PowerOff, "a1", 0)
		s.until(10*time.Second, "a failover", s.servesAfter(1))
		s.expect(s.primary().id() == "c1" && s.term() == 2, "%s leads term %d", s.primary().id(), s.term())
		s.expect(s.traced("b1 takes a whole copy"), "b1 was counted with no copy")
		s.mustWrite()
	})
}

func TestUnreadyFollowerPassesOnTheLongestLog(t *testing.T) {
	tell(t, spread("abc"), func(s story) {
		s.unready("b1")
		s.hit(PauseAgent, "c1", 0)
		s.hit(Misconfigure, "c1", fetchOff)
		s.write(s.primary(), time.Second)
		s.expect(s.replica("c1").engine.State().End.Before(s.replica("b1").engine.State().End), "b1 is not ahead")
		s.hit(PowerOff, "a1", 0)
		s.until(10*time.Second, "a failover", s.servesAfter(1))
		s.expect(s.primary().id() == "c1" && s.term() == 2, "%s leads term %d", s.primary().id(), s.term())
	})
}

func TestNoTermIsReservedWhileEveryCandidateIsUnready(t *testing.T) {
	tell(t, spread("abc"), func(s story) {
		s.unready("b1")
		s.unready("c1")
		s.hitFor(PowerOff, "a1", 0, 15*time.Second)
		s.run(14 * time.Second)
		s.expect(s.judge.latest == 1, "term %d was reserved", s.judge.latest)
		s.until(30*time.Second, "the primary's return ends the wait", s.servesAfter(1))
		s.mustWrite()
	})
}

func TestSoundFollowersLateAnswerSparesTheWaitForAWholeCopy(t *testing.T) {
	const copyStep = 400 * time.Millisecond
	for _, late := range []time.Duration{5 * time.Millisecond, 300 * time.Millisecond} {
		tell(t, spread("abc"), func(s story) {
			s.unready("b1")
			s.hit(PauseAgent, "c1", 0)
			s.hit(Misconfigure, "c1", fetchOff) // so that a1 is the planned primary
			s.intercept(func(p transport.Packet) ([]time.Duration, bool) {
				switch p.Request.(type) {
				case *api.FenceRequest:
					return []time.Duration{late}, p.Back && p.Server.Name == "c1"
				case *api.CopyRequest:
					return []time.Duration{copyStep}, true
				}
				return nil, false
			})
			s.hitFor(GlobalOutage, "a1", down, 2*time.Second)
			s.hitFor(Kill, "a1", 0, time.Millisecond)
			s.until(time.Minute, "a failover", s.servesAfter(1))
			s.expect(s.replica("b1").engine.State().Why(engine.Unready) != "", "with an answer %v late, the shard waited for b1's copy", late)
			s.mustWrite()
		})
	}
}
