package sim

import (
	"flag"
	"fmt"
	"os"
	"regexp"
	"testing"
)

// testdata/seeds.txt lists seeds that have failed, each with the number that was added to its timing seed.
func TestSeedsThatOnceFailed(t *testing.T) {
	text, err := os.ReadFile("testdata/seeds.txt")
	listed := regexp.MustCompile(`\d+\+\d+`).FindAllString(string(text), -1)
	if len(listed) == 0 {
		t.Fatalf("there are no seeds: %v", err)
	}
	for _, name := range listed {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var seed, timing uint64
			if _, err := fmt.Sscanf(name, "%d+%d", &seed, &timing); err != nil {
				t.Fatal(err)
			}
			scenario := withStandingFaults(seed) // as it was when it failed
			if scenario.Seed += timing; Run(scenario, false).Violation != nil {
				passes(t, Run(scenario, true))
			}
		})
	}
}

// These failed with the fault that takes every store back, which the list above leaves out.
func TestSeedsThatOnceFailedWithEveryStoreLost(t *testing.T) {
	for name, seed := range map[string]uint64{
		"a run is killed as its stalled start ends":      8000645,
		"a new shard's spec is left only on a host in b": 9012248,
		"a new shard's spec is left only on a host in a": 9013503,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			passes(t, Run(withForgottenOrders(withStandingFaults(seed)), true))
		})
	}
}

// The agent's recheck must have the follower fetch again, and the primary must wait for that over a long link too.
func TestALostFetchMovesNoPrimary(t *testing.T) {
	t.Parallel()
	for _, seed := range []uint64{20435700, 20599577, 30011999, 30046939} {
		passes(t, Run(Generate(seed), true))
	}
}

func TestSeedsThatOnceWaitedForEver(t *testing.T) {
	for name, seed := range map[string]uint64{
		"a planned change keeps the lock of a shard that has stalled":    20583631,
		"the only source that the agent sees is out of the copy's reach": 30009379,
		"a disk stalls under a term change's whole copy":                 30016316,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			passes(t, Run(Generate(seed), true))
		})
	}
}

var openBugs = flag.Bool("open", false, "also run the tests of open bugs, which are expected to fail")

// Any change of the product's timing changes which of these fail, so only cases/open/simulated-histories-fail-in-other-timings runs them.
func TestSeedsThatStillFailInSomeTimings(t *testing.T) {
	if !*openBugs {
		t.Skip("it is expected to fail, and runs only with -open")
	}
	for _, seed := range []uint64{20082906, 20334845, 840000172, 3000001069521} {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			for timing := range uint64(12) {
				scenario := Generate(seed)
				scenario.Seed += timing
				if v := Run(scenario, false).Violation; v != nil {
					t.Errorf("%d+%d: %s: %s", seed, timing, v.Check, v.Detail)
				}
			}
		})
	}
}
