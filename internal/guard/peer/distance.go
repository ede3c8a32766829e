package peer

import (
	"slices"
	"time"

	"cellmend/api"
	"cellmend/internal/shard"
)

// Distances are the best round trips that this process has had with the other
// members, in any role. They tell a link that has gone bad, however long ago, from one that is long.
type Distances []distance

type distance struct {
	peer string
	best time.Duration
}

// Note takes a round trip, or zero for one that is unknown.
func (ds *Distances) Note(peer string, roundTrip time.Duration) {
	switch d := ds.find(peer); {
	case roundTrip <= 0:
	case d == nil:
		*ds = append(*ds, distance{peer, roundTrip})
	default:
		d.best = min(d.best, roundTrip)
	}
}

func (ds *Distances) find(peer string) *distance {
	if i := slices.IndexFunc(*ds, func(d distance) bool { return d.peer == peer }); i >= 0 {
		return &(*ds)[i]
	}
	return nil
}

// To returns zero for a peer that has not been timed.
func (ds *Distances) To(peer string) time.Duration {
	if d := ds.find(peer); d != nil {
		return d.best
	}
	return 0
}

// KeepCohort forgets the replicas that have no place in a record.
func (ds *Distances) KeepCohort(record *api.Record) {
	*ds = slices.DeleteFunc(*ds, func(d distance) bool { return shard.Member(record, d.peer) == nil })
}

// floorLasts is about how long a Floor remembers a round trip.
const floorLasts = 2 * time.Second

// Floor is the shortest of some recent round trips. Busy machines lengthen most round trips, and must
// not be sent more messages for that. Only distance lengthens them all. The zero value knows of none.
type Floor struct {
	// These are the shortest since turned, and in the period before.
	latest, earlier time.Duration
	turned          time.Time
}

// Note takes a round trip.
func (f *Floor) Note(now time.Time, roundTrip time.Duration) {
	switch {
	case f.turned.IsZero():
		f.latest, f.earlier, f.turned = roundTrip, roundTrip, now
	case now.Sub(f.turned) > floorLasts/2:
		f.latest, f.earlier, f.turned = roundTrip, f.latest, now
	}
	f.latest = min(f.latest, roundTrip)
}

// RoundTrip is the shortest, or zero.
func (f *Floor) RoundTrip() time.Duration { return min(f.latest, f.earlier) }
