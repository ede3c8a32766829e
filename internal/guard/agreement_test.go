package guard_test

import (
	"testing"
	"time"

	"cellmend/internal/engine"
	"cellmend/internal/transport"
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

func TestALongerLogOfAnotherHistoryIsNotLevel(t *testing.T) {
	c, old, next, f := serving(t)
	c.isolate(old)
	old.pour(64<<10, 1<<10)
	c.world.Run(time.Second)
	c.changeTerm(2, next, f)
	next.mustWrite("second")
	c.lose = func(p transport.Packet) bool { return p.Method == "FetchRequest" && p.Caller.Name == old.member.Host }
	old.mend()
	c.world.Run(10 * time.Second)
	if old.position().Index <= next.position().Index {
		t.Fatalf("its log ends at %v, and the primary's at %v", old.position(), next.position())
	}
	c.never(10*time.Second, "it says that it is level", func() bool {
		vitals := old.status().Vitals
		return min(vitals.LagMicros, vitals.CompleteMicros) < uint64(9*time.Second/time.Microsecond)
	})
}
