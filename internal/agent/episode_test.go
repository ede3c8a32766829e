package agent

import (
	"testing"
	"time"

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

func TestAStepOfTheClockChangesNoEpisodesAge(t *testing.T) {
	world := sched.NewWorld(1)
	defer world.Close()
	process := world.NewProcess()
	e := newEpisode(process)
	world.Run(25 * time.Second)
	for _, step := range []time.Duration{0, -10 * time.Minute, time.Hour} {
		if process.StepClock(step); process.Wall().Sub(e.began(process)) != 25*time.Second {
			t.Errorf("after a step of %v it is %v old", step, process.Wall().Sub(e.began(process)))
		}
	}
}
