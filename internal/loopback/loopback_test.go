package loopback_test

import (
	"testing"

	"cellmend/internal/loopback"
)

// Forty draws with no claim would meet nineteen times in twenty.
func TestNoRangeIsGivenTwice(t *testing.T) {
	taken := map[int]bool{}
	for range 40 {
		r, err := loopback.Claim()
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { _ = r.Close() })
		if taken[r.N] {
			t.Fatalf("%s was given twice", r.Machine(1))
		}
		taken[r.N] = true
	}
}
