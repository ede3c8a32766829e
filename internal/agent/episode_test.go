package agent

import (
	"testing"

	"cellmend/api"
	"cellmend/internal/fault"
	"cellmend/internal/repair"
	"cellmend/internal/sched"
)

func TestMovesThatAreRefusedTakeTurnsWithOtherFaults(t *testing.T) {
	turns := sched.NewReal()
	defer turns.Stop()
	a, cs := new(Agent), retries{}
	a.Tools = repair.Tools{Sched: turns}
	findings := []*fault.Finding{{Entry: &fault.Entry{Name: "spec-changed"}}, {Entry: &fault.Entry{Name: "swap-ready"}}}
	cs.add(turns.Now(), findings...)
	for _, want := range []string{"spec-changed", "swap-ready", "spec-changed"} {
		first := cs.inTurn(findings)[0].Name
		if first != want {
			t.Fatalf("it is the turn of %s, not %s", first, want)
		}
		newEpisode(turns).tried(a, cs[first], new(api.Repair), &repair.Blocked{Loses: true}, 0)
	}
}
