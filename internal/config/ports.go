package config

import (
	"fmt"
	"strconv"
	"strings"
)

// A connection string names only addresses, so a database port that has served
// one shard must never serve another. No record of that outlives every disk, so
// the port itself says whose it is.
//
// A host's range is cut into pairs, numbered from 1, and each replica takes one.
// Shard n owns the pairs 2n-1, 2(2n-1), 4(2n-1) and so on. Every pair thus has one
// owner, which stays the same as shards are added and as the range is widened.
// Only the owner ever serves clients on a pair's first port.

// ShardName names the shard with a number, from 1.
func ShardName(n int) string { return fmt.Sprintf("s%04d", n) }

// ShardNumber undoes ShardName. It returns 0 for any other name.
func ShardNumber(name string) int {
	n, err := strconv.Atoi(strings.TrimPrefix(name, "s"))
	if err != nil || n < 0 || ShardName(n) != name {
		return 0
	}
	return n
}

// Pairs is how many replicas the range has room for.
func (r PortRange) Pairs() int { return (int(r.Last) - int(r.First) + 1) / 2 }

// Pair returns the first port of a pair. The second follows it.
func (r PortRange) Pair(number int) int { return int(r.First) + 2*(number-1) }

// Owners is the number of the last shard that owns a pair in the range.
func (r PortRange) Owners() int { return (r.Pairs() + 1) / 2 }

// OwnedPairs lists the pairs in the range that a shard owns.
func (r PortRange) OwnedPairs(shard string) []int {
	var pairs []int
	for pair := 2*ShardNumber(shard) - 1; pair > 0 && pair <= r.Pairs(); pair *= 2 {
		pairs = append(pairs, pair)
	}
	return pairs
}

// LastForAnother is the least last port that gives a shard one more pair than it has.
func (r PortRange) LastForAnother(shard string) int {
	return r.Pair(max(2*ShardNumber(shard)-1, 1)<<len(r.OwnedPairs(shard))) + 1
}
