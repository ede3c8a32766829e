package repair_test

import (
	"errors"
	"strings"
	"testing"
	"time"

	"cellmend/api"
	"cellmend/internal/repair"
	"cellmend/internal/sched"
	"cellmend/internal/store"
	"cellmend/internal/transport"
)

func TestAnAdoptedPrimaryLeadsBeforeAnyOtherReplica(t *testing.T) {
	s := serving("a1 b1 c1", "a1 b1 c1")
	s.Spec = &api.Spec{Shard: "s", Cohort: s.Record.GetCohort(), Policy: s.Record.GetPolicy(), PreferredCells: []string{"b"}}
	s.Record, s.Answers["a1"].Leading, s.Answers["a1"].Founder = nil, false, true
	s.expect(t, "an attempt that was cut short gave them all a log", s.remedy("no-primary"), "a1 of")
	first, _ := s.remedy("no-primary").Next(s.Answers)

	s.Spec.NeverPromote = []string{"a"}
	s.expect(t, "it may not lead", s.remedy("no-primary"), "a1 must lead first")

	s.Spec.NeverPromote, s.Record = nil, s.Answers["a1"].GetRecord()
	s.Record.Founder = first.GetFounder()
	if got := repair.Prospects(s.Record, s.Spec, nil, func(m *api.Member) bool { return m.GetId() == "a1" }); got != repair.FailsOver {
		t.Errorf("without its primary, a healthy shard in its first term %s", got)
	}
	delete(s.Answers, "a1")
	s.expect(t, "it dies before it has led", s.Elect(), "; waiting for a1")
	s.Answers["b1"].HasClientData = true
	s.expect(t, "it dies afterwards", s.Elect(), "b1 of")
}

// adoptingFleet has a replica outside the spec, d1. The host of one replica shows an adoption.
type adoptingFleet struct {
	store.Global
	adopting string
	silent   bool
}

func (adoptingFleet) Epoch() uint64 { return 0 }

func (adoptingFleet) Registered(string) ([]*api.Registration, error) {
	return []*api.Registration{{Member: &api.Member{Id: "a1"}}, {Member: &api.Member{Id: "d1"}}}, nil
}

func (f adoptingFleet) Call(_ transport.Endpoint, question, answer transport.Message, _ time.Duration) error {
	if f.silent {
		return errors.New("no answer")
	}
	if request := question.(*api.ProcessRequest); request.GetWantsAdoption() && request.GetTarget().GetReplica() == f.adopting {
		answer.(*api.Process).Adoption = "/data/adopted"
	}
	return nil
}

func TestANewShardWaitsWhileAReplicaOutsideItsCohortIsAdopting(t *testing.T) {
	s := serving("a1 b1 c1", "a1 b1 c1")
	s.Spec = &api.Spec{Shard: "s", Cohort: s.Record.GetCohort(), Policy: s.Record.GetPolicy()}
	s.Record = nil
	for _, answer := range s.Answers {
		answer.Leading, answer.HasClientData = false, false
	}
	for fleet, waits := range map[adoptingFleet]bool{{}: false, {adopting: "a1"}: false, {adopting: "d1"}: true, {adopting: "d1", silent: true}: false} {
		world := sched.NewWorld(1)
		process := world.NewProcess()
		tools := &repair.Tools{
			Sched: process, Net: fleet, Directory: noSpecs{}, Global: fleet, Timing: s.Timing,
			Adopts: func(string) bool { return true }, FindHost: func(name string) *api.Host { return &api.Host{Name: name} },
		}
		var blocked *repair.Blocked
		world.Do(process, func() { blocked = tools.Blocker(s.remedy("no-primary"), s.Answers, time.Second) })
		if world.Close(); (blocked != nil) != waits || waits && !strings.Contains(blocked.Why, "d1 is adopting data") {
			t.Errorf("with %+v, it waits for: %v", fleet, blocked)
		}
	}
}
