package sim

import (
	"runtime"
	"testing"
)

func TestStoresMembersOnOldDisksGiveNoTermTwice(t *testing.T) {
	t.Parallel()
	summary := Sweep{From: FirstMemberSeed, Seeds: 100, Workers: min(runtime.GOMAXPROCS(0), 4)}.Run(t.Context())
	if summary.Failed > 0 || summary.Reached[TermForgotten] == 0 || summary.Reached[StoreDoubted] == 0 {
		t.Errorf("%+v", summary)
	}
}
