package fault_test

import (
	"strings"
	"testing"
	"time"

	"cellmend/api"
	"cellmend/internal/fault"
)

func TestAPrimaryThatIsStillApplyingGivesWayOnlyToAMemberThatHasAppliedAll(t *testing.T) {
	for _, test := range []struct {
		story, want string
		edit        func(*fault.Shard)
	}{
		{"one has applied all", "f", func(*fault.Shard) {}},
		{"it has only got further", "", func(s *fault.Shard) { s.Answers["f"].AppliedIndex-- }},
		{"the backlog is short", "", func(s *fault.Shard) { s.Answers["p"].Backlogged = false }},
		{"the primary takes writes", "", func(s *fault.Shard) { s.Answers["p"].ShutOut = "" }},
		{"the primary has just finished", "", func(s *fault.Shard) { s.Answers["p"].AppliedIndex = 100 }},
		{"the shard is new", "", func(s *fault.Shard) { s.Answers["p"].HasClientData = false }},
		{"that member is drained", "", func(s *fault.Shard) { s.Leaving = []string{"f"} }},
		{"it is held", "", func(s *fault.Shard) { s.Held = []string{"f"} }},
		{"an operator has ordered the failover", "", func(s *fault.Shard) { s.Record.Cause = "failover" }},
		{"or a switchover", "", func(s *fault.Shard) { s.Record.Cause = "switchover" }},
		{"the term has just begun", "", func(s *fault.Shard) { s.TermAge = 0 }},
	} {
		s := healthy()
		for _, a := range s.Answers {
			a.Position, a.AppliedIndex, a.HasClientData, a.Backlogged = &api.Position{Term: 5, Index: 100}, 50, true, true
		}
		s.TermAge, s.Answers["p"].ShutOut = time.Second, "it has just been promoted"
		s.Answers["f"].AppliedIndex, s.Answers["f"].Backlogged = 100, false
		test.edit(s)
		var got string
		for _, f := range fault.Table().OfShard(s) {
			if f.Name == "primary-still-applying" {
				got = strings.Join(f.Leaders, " ")
			}
		}
		if got != test.want {
			t.Errorf("%s: it gives way to %q, not %q", test.story, got, test.want)
		}
	}
}
