package repair_test

import "testing"

func TestOnlyAFailoverLeavesTheSlotsOfAnOldPrimaryBehind(t *testing.T) {
	s := serving("a1 b1 c1", "a1 b1 c1")
	s.Answers["c1"].PrimarySlots, s.Answers["c1"].Streaming = []string{"cdc"}, true
	s.expect(t, "a switchover is refused", s.Switchover("b1"), "a1 is too old to pass on its logical slots cdc:")
	s.expect(t, "a failover is not", s.remedy("primary-slow", "b1"), "b1 of")
	s.Answers["c1"].Streaming = false
	s.expect(t, "a follower that is out of touch has no say", s.Switchover("b1"), "b1 of")
}
