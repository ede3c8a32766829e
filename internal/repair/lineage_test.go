package repair

import (
	"testing"

	"cellmend/api"
)

func TestARestoreTakesTheLineageOfAMemberThatHasComparedItsLogins(t *testing.T) {
	members, data := []*api.Member{{Id: "a"}, {Id: "b"}}, &api.Prepared{Index: 1}
	said := map[string]*api.Preparation{"a": {Prepared: data, Lineage: []byte("a")}, "b": {Prepared: data, Lineage: []byte("b"), LoginsCompared: true}}
	for term, want := range map[uint64]string{1: "a", 2: "b"} {
		seen := Answers{"a": {Position: &api.Position{Term: 2}}, "b": {Position: &api.Position{Term: term}}}
		if got := string(bestInformed(members[0], members, seen, said).GetLineage()); got != want {
			t.Errorf("with b in term %d, it takes %s's", term, got)
		}
	}
}
