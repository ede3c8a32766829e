package guard

import (
	"time"

	"cellmend/api"
	"cellmend/internal/sched"
	"cellmend/internal/shard"
)

const (
	// A follower's readers may keep its rows as old as readersPatience, if no other follower is current. That is well within a gateway's
	// default bound on staleness.
	readersPatience = 1500 * time.Millisecond
	// compareEvery is the pause between two rounds of questions to the other followers.
	compareEvery = 250 * time.Millisecond
)

// successor keeps one follower of a shard current, so that a failover has no backlog to apply and short reads have somewhere to go.
// Readers may hold up the others for as long as their database lets them. No promise rests on it. See journal/postgres-promotion.md.
type successor struct {
	*Guard
	// comparing is set from a round's start until the pause after it has ended.
	comparing bool
}

// watch does not yield.
func (s *successor) watch() {
	if s.comparing || s.db.Features.ReaderEvicter == nil || !s.heldUp() {
		return
	}
	s.comparing = true
	s.Sched.Go(func() {
		for s.heldUp() {
			if !s.anotherIsReadier() && s.heldUp() {
				s.db.Features.ReaderEvicter.EvictReaders()
			}
			s.Sched.Sleep(compareEvery)
		}
		s.comparing = false
	})
}

// candidates returns the followers that a failover would choose among.
func candidates(record *api.Record) (near []*api.Member) {
	for _, m := range shard.Eligible(record) {
		if !shard.Far(record, m) {
			near = append(near, m)
		}
	}
	return near
}

// heldUp reports whether this replica is such a follower, and its readers have used up their time.
func (s *successor) heldUp() bool {
	if s.leader != nil {
		return false
	}
	state := s.db.Engine.State()
	return state.ApplyWaits && s.staleness.Staleness(state.Applied, s.Sched.Now()) > readersPatience &&
		shard.Count(candidates(s.promise.Record()), func(id string) bool { return id == s.ID() }) > 0
}

// anotherIsReadier asks the other followers. If all are held up, the one with the least to apply gives up its readers. It yields.
func (s *successor) anotherIsReadier() (readier bool) {
	applied := s.db.Engine.State().Applied
	sched.Each(s.Sched, candidates(s.promise.Record()), func(m *api.Member) {
		other, call := new(api.Status), s.peers.BeginCall(0)
		if m.GetId() == s.ID() || s.peers.Call(m, call.Lane, &api.StatusRequest{Target: s.IdentityOf(m)}, other, call.Timeout) != nil {
			return
		}
		sound := other.GetStreaming() && other.GetDamage() == "" && other.GetUnusable() == "" && other.GetUnready() == "" && other.GetMisordered() == ""
		ahead := other.GetAppliedIndex() > applied || other.GetAppliedIndex() == applied && m.GetId() < s.ID()
		readier = readier || sound && ahead
	})
	return readier
}
