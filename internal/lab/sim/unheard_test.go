package sim

import (
	"testing"
	"time"
)

// P5 assumes that this does not happen, and no protocol could do without that: see journal/bugs/memory-revert-loses-write.md.
func TestARevertThatNobodyHeardOfIsCaughtAsALoss(t *testing.T) {
	result := judged(t, spread("abc"), func(s story) {
		s.hit(KillAgents, "b1", 0)
		revert := s.revertAfterWrites()
		s.hit(PowerOff, "a1", 0)
		revert()
		s.run(15 * time.Second)
	})
	if v := result.Violation; v == nil || v.Check != P5 {
		t.Fatalf("got %v", v)
	}
}
