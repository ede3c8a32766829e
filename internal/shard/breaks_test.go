package shard

import (
	"testing"

	"cellmend/api"
)

func TestABreakIsKnownInItsOwnTermAndAfterIt(t *testing.T) {
	for want, record := range map[uint64]*api.Record{
		0: {Term: 9},
		3: {Term: 9, LossyTerm: 3, Forks: []*api.Fork{{Term: 2}}},
		5: {Term: 9, LossyTerm: 3, Forks: []*api.Fork{{Term: 2}, {Term: 5}}},
		9: {Term: 9, Cause: WaivedCause},
	} {
		if got := LastBreak(record); got != want {
			t.Errorf("%v gave %d, want %d", record, got, want)
		}
	}
}
