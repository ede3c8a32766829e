package guard_test

import (
	"testing"
	"time"

	"cellmend/internal/engine"
)

// EvictReaders ends what runReport began.
func (e cohortEngine) EvictReaders() { e.r.ailment = nil }

// runReport keeps a follower from applying any more.
func (r *replica) runReport() {
	stuck := r.position().Index
	r.ailment = func(state *engine.State) { state.Applied, state.ApplyWaits = stuck, true }
}

func (r *replica) writeFor(span time.Duration) {
	for range span / (100 * time.Millisecond) {
		r.mustWrite("steady")
		r.c.world.Run(100 * time.Millisecond)
	}
}

func TestOnlyTheLastCurrentFollowerGivesUpItsReaders(t *testing.T) {
	_, primary, first, second := serving(t)
	primary.writeFor(time.Second)
	first.runReport()
	primary.writeFor(10 * time.Second)
	second.runReport()
	if primary.writeFor(time.Second); first.ailment == nil || second.ailment == nil {
		t.Fatal("a report was cancelled too soon")
	}
	if primary.writeFor(3 * time.Second); first.ailment == nil || second.ailment != nil {
		t.Errorf("the first report runs: %t, and the second: %t", first.ailment != nil, second.ailment != nil)
	}
}

func TestOneOfTwoFollowersThatStopTogetherGivesUpItsReaders(t *testing.T) {
	c, primary, first, second := serving(t)
	primary.writeFor(time.Second)
	c.world.Run(2 * time.Second)
	first.runReport()
	second.runReport()
	if primary.writeFor(10 * time.Second); (first.ailment == nil) == (second.ailment == nil) {
		t.Errorf("the first report runs: %t, and the second: %t", first.ailment != nil, second.ailment != nil)
	}
}

func TestAFollowerGivesUpItsReadersOnceTheCurrentOneIsGone(t *testing.T) {
	c, primary, reporting, current := serving(t)
	primary.writeFor(time.Second)
	reporting.runReport()
	primary.writeFor(5 * time.Second)
	c.isolate(current)
	if primary.writeFor(5 * time.Second); reporting.ailment != nil {
		t.Error("its report still runs")
	}
}
