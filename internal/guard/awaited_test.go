package guard_test

import (
	"testing"
	"time"

	"cellmend/internal/engine"
)

func TestAPrimaryHearsOfAnAwaitedReplayWithNoWaitForAHeartbeat(t *testing.T) {
	for _, takes := range []time.Duration{0, 3 * time.Millisecond, 70 * time.Millisecond, 130 * time.Millisecond} {
		c := newCohort(t, 1, "a", "b", "c")
		c.changeTerm(1, c.replicas...)
		primary := c.replicas[0]
		primary.mustWrite("first")
		c.world.Run(10 * time.Second) // so that no follower is eager any more
		before, replaying := primary.position().Index, true
		for _, f := range c.replicas[1:] {
			f.ailment = func(state *engine.State) {
				if state.Awaited = state.End.Index; replaying {
					state.Applied, state.ApplyWaits = min(state.Applied, before), true
				}
			}
		}
		primary.mustWrite("awaited")
		c.world.Run(takes)
		if primary.applied > before {
			t.Fatalf("the engine was told %d, though no follower has applied it", primary.applied)
		}
		replaying = false
		if c.world.Run(10*time.Millisecond + takes/4); primary.applied != primary.position().Index {
			t.Errorf("after a replay of %v, the engine was told %d of %d", takes, primary.applied, primary.position().Index)
		}
	}
}
