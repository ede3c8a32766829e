package repair_test

import (
	"testing"

	"cellmend/api"
	"cellmend/internal/repair"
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
