package lab

import (
	"slices"
	"testing"
)

func TestHostsHaveCoresOfTheirOwnAndTheRestIsShared(t *testing.T) {
	all := []int{4, 5, 8, 9, 10}
	for index, want := range map[int][]int{0: {4, 5}, 1: {8, 9}, -1: {10}} {
		if got, err := shareOfCores(all, 2, 2, index); err != nil || !slices.Equal(got, want) {
			t.Errorf("host %d has %v (%v), want %v", index, got, err, want)
		}
	}
	if _, err := shareOfCores(all, 1, 5, 0); err == nil {
		t.Error("hosts may have every core")
	}
}
