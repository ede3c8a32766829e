package repair_test

import (
	"testing"

	"cellmend/internal/version"
)

func TestOnlyAFaultMovesAShardWithAMemberThatIsTooOld(t *testing.T) {
	for _, id := range []string{"a1", "b1", "c1"} {
		s := serving("a1 b1 c1", "a1 b1 c1")
		s.Answers[id].Level, s.Answers[id].Build = 0, "0.3"
		s.expect(t, "a switchover is refused", s.Switchover("b1"), id+" runs 0.3")
		s.expect(t, "a failover is not", s.remedy("primary-slow", "b1"), "b1 of")
		s.Answers[id].Level, s.Answers[id].Build = version.MinLevel, "0.4"
		s.expect(t, "the first build of 0.4 is not too old", s.Switchover("b1"), "b1 of")
	}
}
