package guard

import (
	"slices"
	"time"

	"cellmend/api"
	"cellmend/internal/shard"
	"cellmend/internal/timing"
)

// distances are the best round trips that this process has had with the other
// members, in any role. They tell a link that has gone bad from one that is long.
type distances []distance

type distance struct {
	peer string
	best time.Duration
	// slowSince is when the link began to be far slower than that, or zero.
	slowSince time.Time
}

// note takes a round trip, or zero for one that is unknown.
func (ds *distances) note(t timing.Guard, peer string, roundTrip time.Duration, now time.Time) {
	if roundTrip <= 0 {
		return
	}
	d := ds.find(peer)
	switch {
	case d == nil:
		*ds = append(*ds, distance{peer: peer, best: roundTrip})
	case roundTrip <= 2*d.best:
		d.best, d.slowSince = min(d.best, roundTrip), time.Time{}
	case d.slowSince.IsZero():
		d.slowSince = now
	case now.Sub(d.slowSince) > t.BestLasts():
		*d = distance{peer: peer, best: roundTrip}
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
