package repair_test

import (
	"testing"
	"time"

	"cellmend/api"
	"cellmend/internal/repair"
	"cellmend/internal/sched"
	"cellmend/internal/transport"
)

// slowQuiescence is a fleet whose primary takes a second to end its transactions. One replica's database starts again meanwhile.
type slowQuiescence struct {
	*busyAgent
	restarts string
	quiet    bool
}

func (f *slowQuiescence) Call(to transport.Endpoint, request, answer transport.Message, timeout time.Duration) error {
	if open, is := answer.(*api.Transactions); is {
		f.Sleep(time.Second)
		open.Quiet, f.quiet = true, true
		return nil
	}
	answer.(*api.Status).Starting = f.quiet && to.Name == f.restarts
	return f.busyAgent.Call(to, request, answer, timeout)
}

func TestNoPrimaryIsFencedForASuccessorWhoseDatabaseIsStarting(t *testing.T) {
	for restarts, moves := range map[string]bool{"b1": false, "c1": true} {
		s, world := serving("a1 b1 c1", "a1 b1 c1"), sched.NewWorld(1)
		s.Answers["a1"].Quiesces = true
		process := world.NewProcess()
		fleet := &slowQuiescence{busyAgent: &busyAgent{Scheduler: process, obedientFleet: &obedientFleet{scene: s}}, restarts: restarts}
		tools := &repair.Tools{Sched: fleet, Net: fleet, Directory: noSpecs{}, Global: fleet, Timing: s.Timing}
		var err error
		world.Do(process, func() { _, err = tools.ChangeTerm(new(api.Repair), s.Switchover("b1"), repair.Attempt{}, s.Answers) })
		if world.Close(); (err == nil) != moves || (len(fleet.fences) > 0) != moves {
			t.Errorf("with %s starting, a move to b1 ended with %v, after %d fences", restarts, err, len(fleet.fences))
		}
	}
}
