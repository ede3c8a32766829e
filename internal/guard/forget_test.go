package guard_test

import (
	"testing"

	"cellmend/api"
)

func TestAPowerCutMayTakeAFailoversRecordButNotItsFence(t *testing.T) {
	c, _, next, f := serving(t)
	c.changeTerm(2, next, f)
	next.mustWrite("paid")
	f.restart()
	if term := f.status().GetRecord().GetTerm(); term != 2 {
		t.Errorf("a restart left the record of term %d", term)
	}

	c.changeTerm(3, f, next)
	f.mustWrite("paid again")
	next.reboot()
	if s := next.status(); s.GetToken().GetTerm() != 3 || s.GetRecord().GetTerm() != 2 || s.GetStreaming() {
		t.Errorf("after a power cut: token %v, record of term %d, streaming %v", s.GetToken(), s.GetRecord().GetTerm(), s.GetStreaming())
	}
	c.refused(next.fence(2), api.Code_CODE_STALE_TOKEN)
}

func TestARecordThatChangesMoreThanThePrimaryOutlivesAPowerCut(t *testing.T) {
	c, _, next, f := serving(t)
	c.reads = api.Reads_READS_LEASE
	c.changeTerm(2, next, f)
	f.reboot()
	if term := f.status().GetRecord().GetTerm(); term != 2 {
		t.Errorf("it has the record of term %d", term)
	}
}
