package repair_test

import (
	"slices"
	"testing"
	"time"

	"cellmend/api"
	"cellmend/internal/repair"
	"cellmend/internal/sched"
	"cellmend/internal/store"
	"cellmend/internal/transport"
)

// busyAgent runs a term change on an obedientFleet. From the commit on, each of its coroutines begins later than the last.
type busyAgent struct {
	sched.Scheduler
	*obedientFleet
	grantedLock

	committed, released bool
	lateness            time.Duration
	told                []string
}

func (a *busyAgent) Go(run func()) {
	if a.committed {
		a.lateness += time.Millisecond
	}
	a.After(a.lateness, run)
}

func (a *busyAgent) Reserve(store.Claim) (store.Reservation, error) { return a, nil }
func (a *busyAgent) Held() bool                                     { return !a.released }
func (a *busyAgent) Release()                                       { a.released = true }
func (a *busyAgent) Commit(*api.Record) error                       { a.committed = true; return nil }

func (a *busyAgent) Call(to transport.Endpoint, request, answer transport.Message, timeout time.Duration) error {
	if _, is := request.(*api.MendRequest); is {
		a.told = append(a.told, to.Name)
	}
	return a.obedientFleet.Call(to, request, answer, timeout)
}

func TestFollowersAreToldOfATermThoughItsPrimaryAnswersFirst(t *testing.T) {
	s, world := serving("a1 b1 c1", "a1 b1 c1"), sched.NewWorld(1)
	defer world.Close()
	for _, a := range s.Answers {
		a.Unshared = new(api.Unshared)
	}
	process := world.NewProcess()
	agent := &busyAgent{Scheduler: process, obedientFleet: &obedientFleet{scene: s}}
	tools := &repair.Tools{Sched: agent, Net: agent, Directory: noSpecs{}, Global: agent, Timing: s.Timing}
	var err error
	world.Do(process, func() { _, err = tools.ChangeTerm(new(api.Repair), s.Switchover("b1"), repair.Attempt{}, s.Answers) })
	world.Run(time.Second)
	if err != nil || !slices.Equal(agent.told, []string{"a1", "b1", "c1"}) {
		t.Errorf("the change ended with %v, and was announced to %q", err, agent.told)
	}
}
