package load

import (
	"cmp"
	"math"
	"math/rand/v2"
	"sort"
	"time"
)

// Profile is the whole fleet's load. Every machine is given the same one, and
// sends the part that falls on its own shards.
type Profile struct {
	// Rate is in writes a second, until the first of Changes.
	Rate    float64
	Changes []Change
	// The skews are Zipf exponents: 0 is uniform.
	ShardSkew, KeySkew float64
	// HotFor is how long the hot shards and keys stay where they are.
	HotFor time.Duration
	// Keys bounds each family of keys on each shard.
	Keys   int
	Values []ValueSize
	// Reads is how many reads come with each write.
	Reads float64
	// Idle is the share of shards that get no load, and Clinging the share of
	// requests whose client stays with an old primary.
	Idle, Clinging float64
	// Backlog is how many requests a shard may have under way before the clients turn more away. Zero leaves the usual thousands.
	Backlog int `json:",omitempty"`
	// Cells are where the clients are.
	Cells []string
	// Connections are those of each SQL client to each shard.
	Connections Connections `json:",omitzero"`
	Crowd       Crowd       `json:",omitzero"`
}

// Connections sizes a pool. It keeps Least open, and opens more as its shard gets hot, up to Most. Zero for that means four.
type Connections struct{ Least, Most int }

// most keeps a drill's clients and probes within a server's default 100 connections, unless the drill says otherwise.
func (c Connections) most() int { return max(c.Least, cmp.Or(c.Most, 4)) }

// Change moves the rate to a new one, in a straight line.
type Change struct {
	At, Over time.Duration
	Rate     float64
}

// ValueSize is one size in the mix.
type ValueSize struct {
	Bytes  int
	Weight float64
}

// RateAt returns the writes a second at a time since the start.
func (p Profile) RateAt(at time.Duration) float64 {
	rate := p.Rate
	for _, change := range p.Changes {
		switch since := at - change.At; {
		case since < 0:
			return rate
		case since < change.Over:
			return rate + (change.Rate-rate)*float64(since)/float64(change.Over)
		}
		rate = change.Rate
	}
	return rate
}

// weights is a running sum, from which an index is drawn in proportion.
type weights []float64

func (w weights) with(weight float64) weights { return append(w, w.total()+weight) }

func (w weights) total() float64 {
	if len(w) == 0 {
		return 0
	}
	return w[len(w)-1]
}

func (w weights) draw(random *rand.Rand) int {
	return min(sort.SearchFloat64s(w, random.Float64()*w.total()), len(w)-1)
}

func zipfWeight(rank int, skew float64) float64 { return math.Pow(float64(rank+1), -skew) }

func zipf(n int, skew float64) (w weights) {
	for rank := range n {
		w = w.with(zipfWeight(rank, skew))
	}
	return w
}

// heat is where the load falls for one period of HotFor.
type heat struct {
	period int64
	// shards are this machine's, and share is their part of the fleet's load.
	shards  []int
	weights weights
	share   float64
	// keyShift moves the hot keys.
	keyShift int
}

// heatIn depends only on its arguments, so all machines agree on it.
func (p Profile) heatIn(period int64, seed uint64, shards int, owns func(shard int) bool) heat {
	active := rand.New(rand.NewPCG(seed, 0)).Perm(shards)
	active = active[:max(1, shards-int(p.Idle*float64(shards)))]
	random := rand.New(rand.NewPCG(seed, uint64(period)+1))
	random.Shuffle(len(active), func(a, b int) { active[a], active[b] = active[b], active[a] })
	h, total := heat{period: period, keyShift: random.IntN(p.Keys)}, 0.0
	for rank, shard := range active {
		weight := zipfWeight(rank, p.ShardSkew)
		if total += weight; owns(shard) {
			h.shards, h.weights = append(h.shards, shard), h.weights.with(weight)
		}
	}
	h.share = h.weights.total() / total
	return h
}
