package sim

import (
	"testing"
	"time"

	"cellmend/api"
)

// A hold that is in a cell's store is reported as obeyed there, even if an agent could not be told.
func TestAgentCutOffFromItsStoreRepairsNothingUnderAHoldThatItMissed(t *testing.T) {
	tell(t, spread("abc"), func(s story) {
		s.hit(Kill, "b1", 0)
		s.run(2 * time.Second)
		s.expect(s.follows("b1")(), "b1 was not repaired")
		s.hit(CutAgent, "b1", 0)
		hold := &api.Hold{Kind: api.HoldKind_HOLD_KIND_REPAIRS, Scope: "b1", UntilUnixMs: s.world.Now().Add(6 * time.Second).UnixMilli()}
		s.world.Do(s.operator, func() {
			missed, err := s.admin().PutHold(hold)
			s.expect(len(missed) == 0, "the hold missed %v: %v", missed, err)
		})
		s.run(100 * time.Millisecond)
		s.hit(Kill, "b1", 0)
		s.run(5 * time.Second)
		s.expect(!s.follows("b1")(), "b1 was repaired under its hold")
	})
}
