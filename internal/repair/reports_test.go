package repair_test

import (
	"strings"
	"testing"

	"cellmend/api"
	"cellmend/internal/repair"
)

func TestAWaiverMakesNoMemberOfAReplicaForReports(t *testing.T) {
	s := serving("a1 b1 c1", "b1 c2_bi c3")
	plan, err := s.Waive(&repair.Waiver{Replicas: []string{"a1", "c1"}}, members("a1 b1 c1 c2_bi c3"))
	if err != nil {
		t.Fatal(err)
	}
	s.expect(t, "only the plain observer joins", plan, "of b1 c3")
}

func TestAPromotionMakesNoMemberOfAReplicaForReports(t *testing.T) {
	s := serving("a1 b1 a2", "d1 d2_bi").inRegions()
	if _, err := s.Promote(west(), &repair.Waiver{Term: 1}, members("d1 d2_bi")); err == nil || !strings.Contains(err.Error(), "needs 2") {
		t.Errorf("the answer is %v", err)
	}
}

func TestAMoveBackMakesNoMemberOfAReplicaForReports(t *testing.T) {
	s := serving("d1 d2", "d1 d2 a1 b1 c2_bi").inRegions()
	s.Record.Site = &api.Site{Region: west(), Home: members("a1 b1 c1"), HomePolicy: s.Record.GetPolicy()}
	s.Registered = []*api.Registration{{Member: member("c2_bi"), Observer: true}}
	for _, a := range s.Answers {
		a.Token = &api.Token{Term: 1}
	}
	if _, err := s.MoveBack(); err == nil || !strings.Contains(err.Error(), "c1 does not answer") {
		t.Errorf("the answer is %v", err)
	}
}
