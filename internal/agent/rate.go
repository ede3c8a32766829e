package agent

import (
	"time"

	"cellmend/api"
)

// rateGrain is the least time that a rate is measured over. A sound replica answers its watcher about every 2 s.
const rateGrain = time.Second

// growth measures how fast a primary's log grows, from the answers that it gives its watcher anyway.
type growth struct {
	// term and index are where its log ended at the start of the present measurement.
	term, index uint64
	at          time.Time
	perSecond   float32
	known       bool
}

func (g *growth) note(status *api.Status, now time.Time) {
	end, elapsed := status.GetPosition(), now.Sub(g.at)
	switch {
	case !status.GetServing() || end.GetTerm() != g.term:
		*g = growth{term: end.GetTerm(), index: end.GetIndex(), at: now}
	case elapsed >= rateGrain && end.GetIndex() >= g.index: // an answer may overtake an earlier one
		*g = growth{g.term, end.GetIndex(), now, float32(float64(end.GetIndex()-g.index) / elapsed.Seconds()), true}
	}
}

// writeRate is nil unless the replica is a primary that has been measured.
func (r *replicaWatch) writeRate() *api.WriteRate {
	if !r.growth.known {
		return nil
	}
	return &api.WriteRate{PerSecond: r.growth.perSecond, Bytes: r.shard.agent.kind(r.registration.GetEngine()).LogsBytes}
}
