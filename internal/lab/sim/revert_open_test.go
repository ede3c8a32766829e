//go:build open

package sim

import (
	"testing"
	"time"
)

// This is a known issue, and is expected to fail: see journal/bugs/memory-revert-loses-write.md.
func TestRevertThatNobodyHeardOf(t *testing.T) {
	endure(t, spread("abc"), func(s story) {
		s.hit(KillAgents, "b1", 0)
		revert := s.revertAfterWrites()
		s.hit(PowerOff, "a1", 0)
		revert()
		s.run(15 * time.Second)
	})
}
