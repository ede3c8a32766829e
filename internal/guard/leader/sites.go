package leader

import (
	"cellmend/api"
	"cellmend/internal/sched"
	"cellmend/internal/shard"
)

// The log crosses to a far site once. Whenever the primary is about to answer one of a site's followers, and has already sent
// as much to another there, it names that one as the feeder. Only the site's speed depends on the choice. Package site has the rest.

// siteState is a follower's part in that.
type siteState struct {
	// shares says that it is at a far site, can feed or be fed, and has a log that is part of this one.
	shares bool
	// feeder is the one that it last said it has, or was given since. shuns is one that it won't take.
	feeder, shuns string
	// given is how far its log will reach once it has taken the latest answer.
	given uint64
}

// hearFeeding takes what a fetch says of its site. holds says that this log has the fetch's position.
func (f *follower) hearFeeding(request *api.FetchRequest, holds bool) {
	said := request.GetFeeding()
	// What an eligible follower acknowledges must have come with this primary's stamps.
	f.shares, f.feeder, f.shuns = said != nil && holds && !f.eligible, said.GetFeeder(), said.GetShuns()
	if request.GetContinues() == 0 {
		f.given = request.GetPosition().GetIndex()
	}
}

// feeder returns the neighbour from which the follower is to take the log, or nil. It keeps the one that it has while that will do.
func (h *heldFetch) feeder() (feeder *api.Member) {
	l, f := h.Leader, h.from
	if !f.shares {
		return nil
	}
	policy, furthest := l.Promise.Record().GetPolicy(), f.given
	for _, other := range l.followers {
		direct := other.shares && other.listed && other.feeder == ""
		switch id := other.member.GetId(); {
		case other == f || !direct || id == f.shuns || !shard.SameRegion(policy, f.member, other.member):
		case id == f.feeder:
			return other.member
		case other.given >= furthest:
			feeder, furthest = other.member, other.given
		}
	}
	return feeder
}

// holdFed keeps the fetch of a follower that has a feeder for a heartbeat, unless it is to have another or none.
func (h *heldFetch) holdFed() {
	sched.Until(h.Sched, &h.StatusChanged, h.deadline.Sub(h.Sched.Now()), func() bool {
		return !h.current() || h.feeder().GetId() != h.from.feeder
	})
}
