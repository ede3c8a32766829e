package sim

import (
	"testing"
	"time"

	"cellmend/internal/transport"
)

func TestAStartNeedsNoSecondVisit(t *testing.T) {
	for _, action := range []Action{Kill, PowerOff} {
		tell(t, spread("abc"), func(s story) {
			s.run(time.Second)
			mends := 0
			s.intercept(func(p transport.Packet) ([]time.Duration, bool) {
				if p.Method == "MendRequest" {
					mends++
				}
				return nil, false
			})
			before := s.starts()
			s.hitFor(action, "b1", 0, time.Second)
			s.until(5*time.Second, "it follows again", func() bool { return s.killed(before) == 1 && s.follows("b1")() })
			s.expect(mends == 0, "after %q it was mended", action)
		})
	}
}

func TestAReplicaThatNoRepairStartedFollowsNobody(t *testing.T) {
	tell(t, spread("abc"), func(s story) {
		s.hit(KillAgents, "b1", 0)
		s.hit(Restart, "b1", 0)
		s.run(3 * time.Second)
		status := s.replica("b1").status()
		s.expect(status != nil && status.GetSettings().GetSource() == "", "its status is %v", status)
	})
}

// A start that fails leaves its token in the host's file.
func TestAReplicaThatIsStartedByHandAfterARepairFailedFollowsNobody(t *testing.T) {
	tell(t, spread("abc"), func(s story) {
		r := s.replica("b1")
		r.loadTime = time.Second
		s.hit(Kill, "b1", 0)
		s.until(time.Second, "an agent starts it", r.running)
		s.hit(KillAgents, "b1", 0)
		r.stop()
		r.start()
		s.run(5 * time.Second)
		status := r.status()
		s.expect(status != nil && status.GetSettings().GetSource() == "", "its status is %v", status)
	})
}
