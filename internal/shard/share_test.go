package shard_test

import (
	"fmt"
	"testing"

	"cellmend/internal/shard"
)

func TestNamesComeFirstInProportionToTheirShares(t *testing.T) {
	first := 0
	for i := range 4000 {
		name := fmt.Sprint("s", i)
		if shard.CompareShares(name, "a", "b", 2, 2) != shard.CompareRank(name, "a", "b") {
			t.Fatalf("for %s, equal shares change the order", name)
		}
		if shard.CompareShares(name, "a", "b", 3, 1) < 0 {
			first++
		}
	}
	if first < 2900 || first > 3100 {
		t.Errorf("three shares of four came first for %d shards of 4,000", first)
	}
}
