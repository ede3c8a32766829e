package mysql

import "testing"

func TestLogIsKeptUntilAnAbsentMemberHasIt(t *testing.T) {
	p := newPair(t, func(o *Options) { o.SegmentBytes, o.KeepLog = 4<<10, 0 })
	n := p.primary
	early := n.State().End.Index
	n.Features().MemberKeeper.MembersHave(early)
	write := func() { n.write("update d.t set v = v + 1") }
	// The follower has been told of no member, and trims as the primary otherwise would.
	await(t, "the follower's log is trimmed", func() bool { write(); return p.follower.currentLog().State().Start > early+100 })
	if start := n.currentLog().State().Start; start > early {
		t.Fatalf("the log begins after %d, and a member has only %d", start, early)
	}
	n.Features().MemberKeeper.MembersHave(n.State().End.Index)
	await(t, "the primary's log is trimmed", func() bool { write(); return n.currentLog().State().Start > early })
}
