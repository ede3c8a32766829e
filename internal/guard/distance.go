package guard

import (
	"slices"
	"time"

	"cellmend/api"
	"cellmend/internal/shard"
)

// distances are the best round trips that this process has had with the other
// members, in any role. They tell a link that has gone bad, however long ago, from one that is long.
type distances []distance

type distance struct {
	peer string
	best time.Duration
}

// note takes a round trip, or zero for one that is unknown.
func (ds *distances) note(peer string, roundTrip time.Duration) {
	switch d := ds.find(peer); {
	case roundTrip <= 0:
	case d == nil:
		*ds = append(*ds, distance{peer, roundTrip})
	default:
		d.best = min(d.best, roundTrip)
	}
}

func (ds *distances) find(peer string) *distance {
	if i := slices.IndexFunc(*ds, func(d distance) bool { return d.peer == peer }); i >= 0 {
		return &(*ds)[i]
	}
	return nil
}

// to returns zero for a peer that has not been timed.
func (ds *distances) to(peer string) time.Duration {
	if d := ds.find(peer); d != nil {
		return d.best
	}
	return 0
}

func (ds *distances) keepCohort(record *api.Record) {
	*ds = slices.DeleteFunc(*ds, func(d distance) bool { return shard.Member(record, d.peer) == nil })
}
