package sim

import (
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"cellmend/api"
	"cellmend/internal/shard"
	"cellmend/internal/transport"
)

// These states come only with distance.
const (
	Pipelined State = "several fetches under way at once"
	Fed       State = "entries taken from a neighbour at a far site"
)

// withDistance gives a sixth of the seeds long links and clients that keep them busy, and a sixth a far site. A quarter get a bulk load.
func withDistance(s Scenario) Scenario {
	g := &generator{Rand: rand.New(rand.NewPCG(s.Seed, 0xfa5)), Scenario: s}
	if shape := &g.Shape; shape.Latency > 0 && g.IntN(2) == 0 {
		shape.Steady, shape.RequestEvery = true, max(shape.Latency/2, 5*time.Millisecond)
	}
	oneRegion := s.Shape.FarCells == "" && s.Shape.Durability != api.Durability_DURABILITY_CROSS_REGION
	if shape := &g.Shape; oneRegion && shape.OtherShards == 0 && g.IntN(6) == 0 {
		shape.FarCells = "xy"
		shape.Observers += oneOf(g.Rand, "xx", "xy", "xxy")
	}
	g.Shape.BulkLoad = g.IntN(4) == 0
	return g.Scenario
}

// leastLatency is the part of Latency that every packet takes.
func (s Shape) leastLatency() time.Duration {
	if s.Steady {
		return s.Latency / 3
	}
	return 0
}

// noteDistance looks for the states above in a packet.
func (v *verdict) noteDistance(p transport.Packet) {
	switch request := p.Request.(type) {
	case *api.FetchRequest:
		if request.GetContinues() != 0 {
			v.reached(Pipelined)
		}
	case *api.FeedRequest:
		if p.Back && p.Err == nil {
			v.reached(Fed)
		}
	}
}

// checkFarEntry checks that a far site's replica, whoever feeds it, follows only the log of its own term's primary.
func (j *judge) checkFarEntry(r *replica, last shard.Position) {
	if !strings.Contains(j.shard.shape.FarCells, r.machine.cell.name) {
		return
	}
	status := r.status()
	term := status.GetToken().GetTerm()
	inherited := func(o opening) bool { return o.term == term && o.holds(last) }
	if status.GetStreaming() && last.Term != term && !slices.ContainsFunc(j.openings, inherited) {
		j.fail(P3, "%s follows term %s, and takes the entry %v, which is not its primary's", r.id(), shard.FormatTerm(term), last)
	}
}
