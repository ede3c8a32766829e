package fault

import (
	"testing"

	"cellmend/api"
)

func TestAMemberThatLacksALibraryKeepsItsPlaceUntilAnotherRuns(t *testing.T) {
	cohort := []*api.Member{{Id: "a"}, {Id: "b"}, {Id: "c"}}
	standIn := &api.Status{Proven: true, Streaming: true, Starting: true}
	s := &Shard{
		Record: &api.Record{Term: 1, Primary: "a", Cohort: cohort}, Failing: []string{"b"},
		Registered: []*api.Registration{{Member: &api.Member{Id: "b2"}, Replaces: "b"}},
		Answers:    map[string]*api.Status{"b": {HostUnfit: "no audit.so"}, "b2": standIn},
	}
	expect := func(when string, joiners int) {
		t.Helper()
		if found := s.Joiners(); len(found) != joiners {
			t.Errorf("%s, the joiners are %v", when, found)
		}
	}
	expect("while the stand-in starts", 0)
	standIn.Starting = false
	expect("once it runs", 1)
	standIn.HostUnfit = "no audit.so"
	expect("if its machine lacks the library too", 0)
	delete(s.Answers, "b")
	expect("once the member is lost, and any replica that acknowledges is better", 1)
}

func TestASoundMemberThatIsToMoveKeepsItsPlaceUntilAnotherRuns(t *testing.T) {
	standIn := &api.Status{Proven: true, Streaming: true, Starting: true}
	s := &Shard{
		Record:     &api.Record{Term: 1, Primary: "a", Cohort: []*api.Member{{Id: "a"}, {Id: "b"}, {Id: "c"}}},
		Registered: []*api.Registration{{Member: &api.Member{Id: "b2"}, Replaces: "b", Requested: true}},
		Answers:    map[string]*api.Status{"b": {Proven: true, Streaming: true}, "b2": standIn},
	}
	if found := s.Joiners(); len(found) != 0 {
		t.Errorf("before its server has started, the joiners are %v", found)
	}
	if standIn.Starting = false; len(s.Joiners()) != 1 {
		t.Error("it does not join once its server runs")
	}
}
