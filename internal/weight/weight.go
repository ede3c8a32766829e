// Package weight turns what replicas are measured to take into the whole numbers by which they are placed.
//
// An ordinary replica weighs one, so a fleet with an even load is placed by count, and noise moves nothing.
// Only one that takes several times what is usual weighs more.
package weight

import (
	"math"
	"slices"

	"cellmend/api"
)

const (
	// hotFrom is the multiple of the usual from which a replica weighs more than one.
	hotFrom = 2.5
	// most bounds a weight, so that sums of them can't overflow.
	most = 1 << 16

	// The usual is never taken to be less than these. Otherwise any use at all would stand out in an idle fleet.
	leastMillicores = 50
	leastLogBytes   = 1 << 20
	leastWrites     = 500
	leastDataBytes  = 4 << 30
)

// Use is what one replica takes. What is not measured is zero.
type Use struct {
	Millicores uint32
	// Writes is its shard's rate. It may be nil.
	Writes    *api.WriteRate
	DataBytes uint64
}

// rates returns the write rate in whichever of the two units its engine counts.
func (u Use) rates() (logBytes, writes float64) {
	if u.Writes.GetBytes() {
		return float64(u.Writes.GetPerSecond()), 0
	}
	return 0, float64(u.Writes.GetPerSecond())
}

// Scale is what is usual among some replicas.
type Scale struct{ millicores, logBytes, writes, dataBytes float64 }

// ScaleOf takes the median of each measure.
func ScaleOf(uses []Use) Scale {
	usual := func(least float64, measure func(Use) float64) float64 {
		values := make([]float64, len(uses))
		for i, u := range uses {
			values[i] = measure(u)
		}
		if slices.Sort(values); len(values) == 0 {
			return least
		}
		return max(least, values[(len(values)-1)/2])
	}
	return Scale{
		millicores: usual(leastMillicores, func(u Use) float64 { return float64(u.Millicores) }),
		logBytes:   usual(leastLogBytes, func(u Use) float64 { n, _ := u.rates(); return n }),
		writes:     usual(leastWrites, func(u Use) float64 { _, n := u.rates(); return n }),
		dataBytes:  usual(leastDataBytes, func(u Use) float64 { return float64(u.DataBytes) }),
	}
}

// Activity is a replica's processor time or its write rate, whichever is the greater multiple of the usual.
func (s Scale) Activity(u Use) float64 {
	logBytes, writes := u.rates()
	return max(float64(u.Millicores)/s.millicores, logBytes/s.logBytes, writes/s.writes)
}

// Busy weighs what a replica does, which is all that moves with a primary.
func (s Scale) Busy(u Use) uint32 { return whole(s.Activity(u)) }

// Whole weighs what a replica does or its size, whichever is more.
func (s Scale) Whole(u Use) uint32 {
	return whole(max(s.Activity(u), float64(u.DataBytes)/s.dataBytes))
}

func whole(multiple float64) uint32 {
	if multiple < hotFrom {
		return 1
	}
	return uint32(math.Round(min(multiple, most)))
}

// Excess returns, by host, how much its replicas weigh beyond one each.
func Excess(fleet *api.Placement) map[string]int {
	excess := map[string]int{}
	for _, s := range fleet.GetShards() {
		for _, r := range s.GetReplicas() {
			excess[r.GetHost()] += max(int(r.GetWeight())-1, 0)
		}
	}
	return excess
}
