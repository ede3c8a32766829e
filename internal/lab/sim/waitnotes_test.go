package sim

import (
	"testing"
	"time"
)

// Each test restarts the cell's agents shortly before a wait of theirs would end.

func TestRestartedAgentsGoOnWithTheWaitForALostHost(t *testing.T) {
	tell(t, withSpares("abc"), func(s story) {
		s.hit(PowerOff, "b1", 0)
		s.run(7 * time.Second)
		s.expect(!s.replaced("b1")(), "b1 was replaced before its wait had ended")
		s.hitFor(KillAgents, "b1", 0, 100*time.Millisecond)
		s.until(5*time.Second, "b1 is replaced", s.replaced("b1"))
	})
}

func TestRestartedAgentsGoOnWithTheWaitForAStalledDisk(t *testing.T) {
	for _, killed := range []bool{false, true} {
		tell(t, withSpares("abc"), func(s story) {
			s.load.start(requestEvery)
			if s.hit(StallDisk, "b1", 0); killed {
				s.hit(Kill, "b1", 0)
			}
			s.run(13 * time.Second)
			s.hitFor(KillAgents, "b1", 0, 100*time.Millisecond)
			s.until(7*time.Second, "b1 is replaced", s.replaced("b1"))
		})
	}
}

// The restart of a follower that hangs can come a moment before its replacement is due.
func TestRestartedFollowerDoesNotBeginItsWaitAgain(t *testing.T) {
	tell(t, withSpares("abc"), func(s story) {
		s.hit(StallDisk, "b1", 0)
		s.hit(Kill, "b1", 0)
		s.run(14 * time.Second)
		s.hit(Kill, "b1", 0)
		s.until(4*time.Second, "b1 is replaced", s.replaced("b1"))
	})
}

func TestRestartedAgentsDoNotCountAnOutageThatHasEnded(t *testing.T) {
	tell(t, withSpares("abc"), func(s story) {
		s.hitFor(PowerOff, "b1", 0, 5*time.Second)
		s.run(12 * time.Second)
		s.hitFor(KillAgents, "b1", 0, 100*time.Millisecond)
		s.hitFor(PowerOff, "b1", 0, 5*time.Second)
		s.run(20 * time.Second)
		s.expect(!s.replaced("b1")(), "b1 was replaced, though it was away for only 5 s at a time")
	})
}

// No agent saw the first outage end, so their notes of it still stand.
func TestRestartedAgentsDoNotCountAnOutageThatOnlyThePrimarySawEnd(t *testing.T) {
	tell(t, withSpares("abc"), func(s story) {
		away := &s.replica("b1").machine.node
		heal := s.net.separate(0, func(n *node) bool { return n == away }, func(n *node) bool { return n != away })
		s.run(6 * time.Second)
		s.hitFor(KillAgents, "b1", 0, 12*time.Second)
		heal()
		s.run(11500 * time.Millisecond)
		s.expect(notFollowing(s.replica("b1"), s.judge.newest()) == "", "b1 did not come back")
		s.hitFor(PowerOff, "b1", 0, 5*time.Second)
		s.run(20 * time.Second)
		s.expect(!s.replaced("b1")(), "b1 was replaced, though it was away for only 5 s at a time")
	})
}
