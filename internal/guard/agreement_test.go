package guard_test

import (
	"testing"
	"time"

	"cellmend/internal/engine"
)

// A deposed primary returns at each of many moments while its successor is loaded over slow links, and so sometimes sends only heartbeats.
func TestAReturningPrimaryNeverCommitsItsDeadTail(t *testing.T) {
	for moment := range 30 {
		c, old, next, f := serving(t)
		c.isolate(old)
		if old.write("never acknowledged") {
			t.Fatal("an isolated primary acknowledged a write")
		}
		c.changeTerm(2, next, f)
		next.mustWrite("second", "third")
		c.world.Run(2 * time.Second)
		next.ailment = func(state *engine.State) { state.BulkLoad = true }
		c.far(300*time.Millisecond, 1<<30, 0)
		for step := range moment + 16 {
			if step == moment {
				c.lose = nil
				old.sendLater(old.mendRequest(c.record))
			}
			next.pour(16, 16)
			c.world.Run(250 * time.Millisecond)
		}
		if old.has("never acknowledged") {
			t.Errorf("it applied its tail when it returned at moment %d", moment)
		}
	}
}
