package console_test

import (
	"testing"
	"time"

	"cellmend/api"
	"cellmend/internal/sched"
)

// restartAll starts every agent with empty memory, and then steps the clocks of one cell's.
func (f *fleet) restartAll(cell string, step time.Duration) {
	for _, self := range f.config.Agents() {
		f.agents[self.GetName()].process.Stop()
	}
	for _, self := range f.config.Agents() {
		f.start(self)
	}
	f.stepClocks(cell, step)
}

func (f *fleet) stepClocks(cell string, step time.Duration) {
	f.agents[cell+"-agent1"].process.StepClock(step)
	f.agents[cell+"-agent2"].process.StepClock(step)
}

func TestATimedHoldLastsItsTimeWhateverAClockShows(t *testing.T) {
	const off = 10 * time.Minute
	for name, c := range map[string]struct {
		// The hold is given through cell a, whose clocks are ahead by giver. Those of cell c are ahead by other.
		giver, other time.Duration
		meanwhile    func(*fleet)
	}{
		"another's is fast":      {other: off},
		"another's is slow":      {other: -off},
		"its giver's is fast":    {giver: off},
		"its giver's is slow":    {giver: -off},
		"one jumps under it":     {meanwhile: func(f *fleet) { f.stepClocks("c", off) }},
		"every agent restarts":   {meanwhile: func(f *fleet) { f.restartAll("c", 0) }},
		"one is fast after that": {meanwhile: func(f *fleet) { f.restartAll("c", off) }},
		"and is cut off too": {meanwhile: func(f *fleet) {
			f.isolate("c", true)
			f.restartAll("c", off)
		}},
		"a slow giver is set right as all restart": {giver: -off, meanwhile: func(f *fleet) { f.restartAll("c", 0) }},
		"a slow giver dies, and another restarts": {giver: -off, meanwhile: func(f *fleet) {
			for _, name := range []string{"a-agent1", "a-agent2", "b-agent1"} {
				f.agents[name].process.Stop()
				f.start(f.agents[name].self)
			}
		}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := newFleet(t, 1)
			f.stepClocks("a", c.giver)
			f.stepClocks("c", c.other)
			_, err := f.hold("a-agent1", &api.HoldRequest{Scope: "s0001-c1", Reason: "testing", ForMs: 30_000})
			f.check(err)
			ends := f.world.Elapsed() + 30*time.Second
			if f.world.Run(15 * time.Second); c.meanwhile != nil {
				c.meanwhile(f)
			}
			f.world.Run(ends - time.Second - f.world.Elapsed())
			f.wantHeldBy(everyAgent)
			f.isolate("c", false)
			f.world.Run(5 * time.Second)
			f.wantHeldBy("")
			f.restartAll("c", -off)
			f.world.Run(time.Second / 2)
			f.wantHeldBy("")
		})
	}
}

func TestAHoldsEndLeavesALaterHoldAlone(t *testing.T) {
	f := newFleet(t, 1)
	f.stepClocks("b", -time.Hour) // so the later one's version is the lowest that it can be
	_, err := f.hold("a-agent1", &api.HoldRequest{Scope: "s0001-c1", Reason: "first", ForMs: 10_000})
	f.check(err)
	f.isolate("c", true)
	_, err = f.hold("b-agent1", &api.HoldRequest{Scope: "s0001-c1", Reason: "second"})
	f.check(err)
	f.world.Run(15 * time.Second)
	f.isolate("c", false)
	f.world.Run(10 * time.Second)
	f.wantHeldBy(everyAgent)
}

func TestAHoldThatRunsOutBeforeItHasSpreadIsNotGivenAgain(t *testing.T) {
	f := newFleet(t, 1)
	f.agents["c-agent2"].busyFor = 5 * time.Second
	_, err := f.hold("a-agent1", &api.HoldRequest{Scope: "s0001-c1", Reason: "testing", ForMs: 1000})
	f.check(err)
	f.wantHeldBy("")
}

func TestAgentsThatLearnOfANewHoldFromAStoreCountItsWholeTime(t *testing.T) {
	f := newFleet(t, 1)
	f.world.Run(5 * time.Second)
	giver := f.agents["a-agent1"]
	giver.process.StepClock(-10 * time.Minute)
	others := func(do func(*sched.Process)) {
		for _, self := range f.config.Agents()[1:] {
			do(f.agents[self.GetName()].process)
		}
	}
	others((*sched.Process).Pause)
	_, err := f.hold("a-agent1", &api.HoldRequest{Scope: "s0001", Reason: "upgrade", ForMs: (5 * time.Minute).Milliseconds()})
	f.check(err)
	others((*sched.Process).Resume)
	f.world.Run(5 * time.Second)
	giver.process.Stop()
	for _, want := range []int{1, 0} {
		if f.world.Run(3 * time.Minute); len(f.agents["b-agent1"].console.Holds()) != want {
			t.Errorf("got %v, want %d", f.agents["b-agent1"].console.Holds(), want)
		}
	}
}
