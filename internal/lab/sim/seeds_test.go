package sim

import (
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
