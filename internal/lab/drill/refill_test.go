package drill

import (
	"testing"

	"cellmend/api"
)

func TestOnlyARefillThatAdvancesStopsTheClock(t *testing.T) {
	var f refill
	for i, step := range []struct {
		name            string
		logged, applied uint64
		want            bool
	}{
		{"nothing has arrived", 0, 0, false},
		{"the log arrives", 40, 10, true},
		{"it is stuck", 40, 10, false},
		{"it reaches the goal", 100, 10, true},
		{"it logs new writes, and applies nothing", 104, 10, false},
		{"it applies the rest", 105, 105, true},
		{"it keeps up, but is not healthy", 106, 106, false},
	} {
		status := &api.Status{
			BootId: 1, Streaming: true, Settings: &api.Settings{Fetch: true, Apply: true, Ack: true, ReadOnly: true},
			Position: &api.Position{Index: step.logged}, AppliedIndex: step.applied,
		}
		if got := f.goesOn(status, &api.Status{Position: &api.Position{Index: uint64(100 + i)}}); got != step.want {
			t.Errorf("%s: got %t", step.name, got)
		}
	}
}
