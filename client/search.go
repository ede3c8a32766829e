package client

import (
	"context"
	"time"

	"cellmend/api"
	"cellmend/internal/sched"
	"cellmend/internal/shard"
	"cellmend/internal/timing"
	"cellmend/internal/transport"
)

const (
	// locateWait is how long a replica holds the question while it has no news.
	locateWait    = time.Second
	locateTimeout = 2 * locateWait
	locatePause   = 100 * time.Millisecond
	// A search outlasts its reason, so that a shard that is only slow is not asked anew for each request.
	searchLingers = locateWait
	// Agents are asked too, more slowly, since the whole cohort may have changed.
	askAgentsEvery, askAgentsAtLeast = 2 * time.Second, 8 * time.Second
)

// beginSearch asks everyone who might know for a newer record, until endSearch.
// The ticker calls that once this has not been called for a while. Both need the lock.
func (r *route) beginSearch() {
	c, record := r.client, r.record
	if r.doubted = time.Now(); r.stopSearch != nil || r.ticker == nil || c.ctx.Err() != nil {
		return
	}
	ctx, cancel := context.WithCancel(c.ctx)
	r.stopSearch = cancel
	s := search{record: record, askAgents: r.askAgents, expect: r.expect}
	// A primary is silent too if a first connection to it has neither failed nor been answered.
	if r.link != nil && r.link.draining == nil || r.link == nil && r.trouble == nil {
		s.silentSince = r.heard
	}
	c.search(ctx, s)
}

// searchAfter is how long a primary that keeps its connection open may give no answer before a search. That costs the
// client and each member a handshake, which an overloaded shard can ill afford. No failover is that quick, and the followers
// are told how long the silence has lasted, so nothing is lost by waiting.
func (r *route) searchAfter() time.Duration {
	return timing.Default().Guard(time.Duration(r.failoverAfterMs.Load()) * time.Millisecond).Complaint()
}

func (r *route) endSearch() {
	if r.stopSearch != nil {
		r.stopSearch()
		r.stopSearch = nil
	}
}

// search is a look for a newer record of one shard.
type search struct {
	// record is the newest that is known, or nil.
	record    *api.Record
	askAgents func(context.Context)
	// expect, if set, is told of a member that is about to lead.
	expect func(*api.Member)
	// silentSince is zero unless the primary's silence began the search.
	silentSince time.Time
}

// search asks a record's members as often as the budget allows, and the agents now and then, until ctx ends. It does not wait.
func (f *finder) search(ctx context.Context, s search) {
	f.running.Go(func() {
		if s.record == nil {
			for s.askAgents(ctx); sched.Rest(ctx, locatePause); {
				s.askAgents(ctx)
			}
		}
		for every := askAgentsEvery; sched.Rest(ctx, jitter(every)); every = min(2*every, askAgentsAtLeast) {
			// An agent that is being followed has nothing to add, unless a change fell between a list and the start of a watch.
			if !f.following() || every == askAgentsAtLeast {
				s.askAgents(ctx)
			}
		}
	})
	if len(s.record.GetCohort()) > 0 {
		f.running.Go(func() { f.askCohort(ctx, s) })
	}
}

// askCohort asks in rounds, and queues for a place before each, so that a shard that stays down keeps no other from being looked for.
func (f *finder) askCohort(ctx context.Context, s search) {
	for first := true; ; first = false {
		places := f.lostPlaces
		if !s.silentSince.IsZero() && f.following() {
			places = f.silentPlaces
		}
		round := s
		if !first {
			round.silentSince = time.Time{}
		}
		if ctx.Err() != nil {
			return
		}
		if !places.TryAcquire(1) {
			// The complaint can't wait, and may no longer be true when a place is free.
			f.complain(s.record, round.silentSince)
			if round.silentSince = (time.Time{}); places.Acquire(ctx, 1) != nil {
				return
			}
		}
		for _, member := range s.record.GetCohort() {
			f.running.Go(func() { f.askReplica(ctx, member, round) })
		}
		// A member that is silent holds neither the place nor the next round for the whole of its timeout.
		sched.Rest(ctx, locateWait)
		places.Release(1)
	}
}

// askReplica is one member's part in a round.
func (f *finder) askReplica(ctx context.Context, member *api.Member, s search) {
	name := s.record.GetShard()
	request := &api.LocateRequest{
		Target: shard.Identity(f.options.Fleet, name, member), AfterTerm: s.record.GetTerm(), WantsSuccessor: s.expect != nil,
	}
	if !s.silentSince.IsZero() {
		request.SilentMs = uint32(time.Since(s.silentSince).Milliseconds())
	}
	for end := time.Now().Add(locateWait); ctx.Err() == nil && time.Now().Before(end); {
		var location api.Location
		asked := time.Now()
		request.WaitMs = uint32(max(end.Sub(asked), 0).Milliseconds()) + 1
		err := f.api.CallContext(ctx, transport.Replica(member), request, &location, locateTimeout)
		if request.SilentMs = 0; err == nil {
			f.learn(&api.Route{Shard: name, Record: location.GetRecord(), FailoverAfterMs: location.GetFailoverAfterMs()})
		}
		if location.GetSuccessor() && request.GetWantsSuccessor() && ctx.Err() == nil {
			s.expect(member)
			request.WantsSuccessor = false
			continue
		}
		sched.Rest(ctx, locatePause-time.Since(asked))
	}
}

// take takes an agent's word on the shard.
func (r *route) take(listed *api.Route) {
	r.client.noteProofOnly(listed)
	r.listed.Store(true)
	r.failoverAfterMs.Store(listed.GetFailoverAfterMs())
	r.learn(listed.GetRecord())
}

func (r *route) askAgents(ctx context.Context) {
	r.mu.Lock()
	needless := r.idle() || r.link != nil && r.trouble == nil && time.Since(r.heard) < locateWait
	r.mu.Unlock()
	if needless {
		return
	}
	listed, err := r.client.askAgents(ctx, r.shard)
	for _, l := range listed {
		r.take(l)
	}
	if err == nil && !r.listed.Load() {
		r.client.forget(r)
		r.abandon(noShard(r.shard), everyCall)
	}
}
