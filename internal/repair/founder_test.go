package repair_test

import (
	"errors"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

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

// hostAnswer is what every host says when it is asked for an adoption.
type hostAnswer struct {
	store.Global
	process *api.Process
	err     error
}

func (hostAnswer) Doubts(uint64) store.Doubts { return store.Doubts{} }

func (hostAnswer) Epoch() uint64 { return 0 }

func (h hostAnswer) Call(_ transport.Endpoint, _, answer transport.Message, _ time.Duration) error {
	proto.Merge(answer.(*api.Process), h.process)
	return h.err
}

type oneSpec struct {
	noSpecs
	spec *api.Spec
}

func (d oneSpec) Spec(string) *api.Spec { return d.spec }

func TestANewShardWaitsWhileAReplicaOutsideItsCohortMayBeAdopting(t *testing.T) {
	s := serving("a1 b1 c1", "a1 b1 c1")
	s.Spec = &api.Spec{Shard: "s", Cohort: s.Record.GetCohort(), Policy: s.Record.GetPolicy()}
	s.Record = nil
	for _, answer := range s.Answers {
		answer.Leading, answer.HasClientData = false, false
	}
	adopting, silent := hostAnswer{process: &api.Process{Adoption: new("/data/adopted")}}, hostAnswer{err: errors.New("no answer")}
	fenced := &api.Promise{Token: &api.Token{Term: 1}}
	dropped := []*api.Member{{Id: "d1"}}
	for name, c := range map[string]struct {
		spec *api.Spec
		host hostAnswer
		want string
	}{
		"only members adopt":   {&api.Spec{}, adopting, ""},
		"it has nothing":       {&api.Spec{Dropped: dropped}, hostAnswer{process: &api.Process{Adoption: new("")}}, ""},
		"its disk is lost":     {&api.Spec{Dropped: dropped}, hostAnswer{err: api.Refuse(api.Code_CODE_NOT_FOUND, "no")}, ""},
		"it adopts":            {&api.Spec{Dropped: dropped, GivenUp: []string{"d1"}}, adopting, "d1 is adopting data"},
		"its host is down":     {&api.Spec{Dropped: dropped}, silent, "--give-up d1"},
		"its host is older":    {&api.Spec{Dropped: dropped}, hostAnswer{}, "can't tell"},
		"it has been fenced":   {&api.Spec{Dropped: dropped}, hostAnswer{process: &api.Process{Adoption: new(""), Promise: fenced}}, "an attempt"},
		"it has been given up": {&api.Spec{Dropped: dropped, GivenUp: []string{"d1"}}, silent, ""},
		"it was never held":    {&api.Spec{Dropped: dropped, NoAdoption: true}, silent, ""},
	} {
		c.spec.Cohort = s.Spec.GetCohort()
		world := sched.NewWorld(1)
		process := world.NewProcess()
		tools := &repair.Tools{
			Sched: process, Net: c.host, Directory: oneSpec{spec: c.spec}, Global: c.host, Timing: s.Timing,
			Adopts: func(string) bool { return true }, FindHost: func(name string) *api.Host { return &api.Host{Name: name} },
		}
		var blocked *repair.Blocked
		world.Do(process, func() { blocked = tools.Blocker(s.remedy("no-primary"), s.Answers, time.Second) })
		if world.Close(); (blocked == nil) != (c.want == "") || blocked != nil && !strings.Contains(blocked.Why, c.want) {
			t.Errorf("if %s, it waits for: %v", name, blocked)
		}
	}
}
