package shard

import (
	"cmp"
	"math"

	"github.com/cespare/xxhash/v2"
)

// CompareShares is CompareRank for names that should come first for unequal shares of all shards.
// Each does so in proportion to its share, which must be positive. With equal shares the two orders are the same.
func CompareShares(shard, a, b string, shareOfA, shareOfB int) int {
	draw := func(name string, share int) float64 {
		return -math.Log1p(-float64(xxhash.Sum64String(shard+"/"+name)>>11)/(1<<53)) / float64(share)
	}
	return cmp.Or(cmp.Compare(draw(a, shareOfA), draw(b, shareOfB)), CompareRank(shard, a, b))
}
