package repair_test

import (
	"slices"
	"testing"

	"cellmend/api"
	"cellmend/internal/repair"
)

func TestAMemberThatSortsOtherwiseLeadsOnlyUnderAWaiver(t *testing.T) {
	s := serving("a1 b1 c1", "a1 b1 c1")
	s.Spec.PreferredCells, s.Answers["b1"].Misordered = []string{"b"}, "its ICU differs"
	s.expect(t, "a switchover to it", s.Switchover("b1"), "b1 can't lead, since its ICU differs")
	s.expect(t, "any switchover", s.Switchover(""), "c1 of")
	delete(s.Answers, "a1")
	s.expect(t, "a failover", s.remedy("primary-dead"), "c1 of")

	s.Answers["c1"].Misordered = "its ICU differs"
	_, blocked := s.remedy("primary-dead").Next(s.Answers)
	if blocked == nil {
		t.Fatal("one of them leads")
	}
	waived := slices.DeleteFunc(blocked.Awaited, repair.Answers(s.Answers).Intact)
	plan, err := s.Waive(&repair.Waiver{Replicas: waived}, []*api.Member{member("a1"), member("b1"), member("c1")})
	if err != nil || !slices.Equal(waived, []string{"a1"}) {
		t.Fatalf("the waiver of %v gave %v", waived, err)
	}
	s.expect(t, "a waiver", plan, "b1 of b1 c1")
}

func TestNoSwitchoverGoesToAnUnusableMember(t *testing.T) {
	s := serving("a1 b1 c1", "a1 b1 c1")
	s.Answers["b1"].Unusable = "new sessions fail"
	s.expect(t, "a switchover to it", s.Switchover("b1"), "b1 can't serve a client: new sessions fail")
	s.expect(t, "any switchover", s.Switchover(""), "c1 of")
}
