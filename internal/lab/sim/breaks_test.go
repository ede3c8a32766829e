package sim

import (
	"runtime"
	"testing"
)

func TestRestoresPromotionsAndWaiversLoseNoMoreThanTheyShow(t *testing.T) {
	summary := Sweep{From: FirstBreakSeed, Seeds: 300, Workers: min(runtime.GOMAXPROCS(0), 4)}.Run(t.Context())
	for _, f := range summary.Failures {
		t.Errorf("seed %d violates %s: %s", f.Seed, f.Check, f.Detail)
	}
	for _, state := range []State{ShardRestored, SitePromoted, LostNothing, LossAccepted, WritesLost, StoreWentBack} {
		if summary.Reached[state] == 0 {
			t.Errorf("no seed reached: %s", state)
		}
	}
}
