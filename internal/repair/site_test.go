package repair_test

import (
	"strings"
	"testing"

	"cellmend/api"
	"cellmend/internal/repair"
)

func west() *api.Region { return &api.Region{Name: "west", Cells: []string{"d", "e", "f"}} }

// inRegions puts cells a and b in one region, c in another, and the rest in west.
func (s scene) inRegions() scene {
	s.Record.Policy.Regions = []*api.Region{{Name: "east", Cells: []string{"a", "b"}}, {Name: "north", Cells: []string{"c"}}, west()}
	return s
}

func members(ids string) (all []*api.Member) {
	for id := range strings.FieldsSeq(ids) {
		all = append(all, member(id))
	}
	return all
}

func TestAFailoverStaysInItsRegionWhileItCan(t *testing.T) {
	s := serving("a1 b1 c1 d1", "b1 c1 d1").inRegions()
	s.Record.Policy.Durability, s.Spec.PreferredCells = api.Durability_DURABILITY_CROSS_REGION, []string{"a", "d"}
	if got := s.outcome(s.Elect()); got != "b1 of a1 b1 c1 d1" {
		t.Errorf("with b1 there, the next record is %s", got)
	}
	delete(s.Answers, "b1")
	if got := s.outcome(s.Elect()); got != "d1 of a1 b1 c1 d1" || s.Elect().Suffice(s.Answers) {
		t.Errorf("without b1 the next record is %s, and b1 is waited for: %t", got, !s.Elect().Suffice(s.Answers))
	}
}

func TestNoReplicaOfAnEarlierReleaseIsGivenAQuorumOverRegions(t *testing.T) {
	s := serving("a1 b1 c1", "a1 b1 c1").inRegions()
	s.Record.Policy.Durability = api.Durability_DURABILITY_CROSS_REGION
	s.Answers["b1"].Build, s.Answers["b1"].Level = "0.3", 0
	if got := s.outcome(s.Elect()); !strings.Contains(got, "b1 runs a release that knows no regions") {
		t.Errorf("the outcome is %s", got)
	}
}

func TestASiteGetsThePolicyThatItsReplicasAllow(t *testing.T) {
	for site, want := range map[string]string{"d1 d2": "any", "d1 d2 e1": "any", "d1 e1 f1": "cross-cell", "d1": "a cohort needs 2"} {
		s := serving("a1 b1 a2", site).inRegions()
		s.Spec.NeverPromote = west().GetCells()
		plan, err := s.Promote(west(), &repair.Waiver{Term: 1}, members(site))
		if err != nil {
			if !strings.Contains(err.Error(), want) {
				t.Errorf("%s: %v", site, err)
			}
			continue
		}
		next, blocked := plan.Next(s.Answers)
		if api.Word(next.GetPolicy().GetDurability()) != want || len(next.GetCohort()) != len(members(site)) || len(next.GetSite().GetHome()) != 3 {
			t.Errorf("%s: the next record is %v (%v)", site, next, blocked)
		}
	}
}

func TestAPromotionKeepsNoLessThanTheOperatorWasShown(t *testing.T) {
	s := serving("a1 b1 a2", "d1 d2").inRegions()
	shown := repair.NewWaiver(&api.Waiver{Term: 1, Keep: &api.Position{Term: 1, Index: 2}})
	if _, err := s.Promote(west(), shown, members("d1 d2 d3")); err == nil || !strings.Contains(err.Error(), "ends at 1/2") {
		t.Errorf("with the longest log gone, the answer is %v", err)
	}
}

func TestAWaiverTakesANewSpecsCohortIfThePolicyAllowsNoOther(t *testing.T) {
	s := serving("a1 b1 c1", "d1 d2")
	s.Spec = &api.Spec{Generation: 1, Cohort: members("d1 d2"), FirstPrimary: "d2", Policy: &api.Policy{K: 1, Durability: api.Durability_DURABILITY_ANY}}
	plan, err := s.Waive(&repair.Waiver{Term: 1, Replicas: []string{"a1", "b1", "c1"}}, members("a1 b1 c1 d1 d2"))
	if err != nil || s.outcome(plan) != "d2 of d1 d2" {
		t.Errorf("the outcome is %s (%v)", s.outcome(plan), err)
	}
}

func TestAMoveBackWaitsForEachHomeMemberOrItsReplacement(t *testing.T) {
	s := serving("d1 d2", "d1 d2 a1 b1").inRegions()
	s.Record.Site, s.Spec.FirstPrimary = &api.Site{Region: west(), Home: members("a1 b1 c1"), HomePolicy: s.Record.GetPolicy()}, "b1"
	s.Answers["c9"] = s.Answers["b1"].CloneVT()
	for _, a := range s.Answers {
		a.Token = &api.Token{Term: 1}
	}
	if _, err := s.MoveBack(); err == nil || !strings.Contains(err.Error(), "c1 does not answer") {
		t.Errorf("without c1, the answer is %v", err)
	}
	s.Registered = []*api.Registration{{Member: member("c9"), Observer: true}}
	if plan, err := s.MoveBack(); err != nil || !plan.Elective || s.outcome(plan) != "b1 of a1 b1 c9" {
		t.Errorf("with its replacement, the plan is %+v (%v)", plan, err)
	}
}

func TestAPromotionThatWasShownAsLosingNothingNeedsACover(t *testing.T) {
	s := serving("a1 b1 a2", "a1 d1 d2").inRegions()
	plan, err := s.Promote(west(), &repair.Waiver{Term: 1}, members("a1 d1 d2"))
	if err != nil {
		t.Fatal(err)
	}
	plan.Waiver.Lossless = true
	with := s.outcome(plan)
	delete(s.Answers, "a1")
	if without := s.outcome(plan); !strings.HasSuffix(with, "of d1 d2") || !strings.Contains(without, "may not hold every acknowledged write") {
		t.Errorf("with the old primary's answer the outcome is %q, and without it %q", with, without)
	}
}

func TestACoverProvesNothingWhileSilentMembersMayHaveAForgottenRecord(t *testing.T) {
	for answering, whenExposed := range map[string]bool{"d1 d2": false, "d1 d2 a1 b1": false, "d1 d2 a1 b1 c1": true} {
		s := serving("d1 d2 a1 b1 c1", answering).inRegions()
		for _, a := range s.Answers {
			a.Token = &api.Token{Term: s.Record.GetTerm()}
		}
		answers := repair.Answers(s.Answers)
		if sure, exposed := answers.HoldEveryWrite(s.Record, false), answers.HoldEveryWrite(s.Record, true); !sure || exposed != whenExposed {
			t.Errorf("%s hold every write: %v, and after a restore of the store: %v", answering, sure, exposed)
		}
	}
}
