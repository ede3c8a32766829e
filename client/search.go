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
	s := search{learn: r.learn, askAgents: r.askAgents, route: r}
	if r.link != nil && r.link.draining == nil {
		s.silentSince = r.heard
	}
	c.search(ctx, record, s)
}

// searchAfter is how long a primary that keeps its connection open may give no answer before a search. That costs the
// client and each member a handshake, which an overloaded shard can ill afford. No failover is that quick, and the followers
// are told how long the silence has lasted, so nothing is lost by waiting.
func (r *route) searchAfter() time.Duration {
	return timing.Default().Guard(time.Duration(r.failoverAfterMs.Load()) * time.Millisecond).Complaint()
}

// search is what one search reports to.
type search struct {
	learn     func(*api.Record)
	askAgents func(context.Context)
	// route is nil for a Router's search.
	route *route
	// silentSince is zero unless the primary's silence began the search.
	silentSince time.Time
}

// search passes to learn what a record's members know, and calls askAgents now and then, until ctx ends. It does not wait.
func (c *Client) search(ctx context.Context, record *api.Record, s search) {
	for _, member := range record.GetCohort() {
		c.running.Go(func() { c.askReplica(ctx, member, record, s) })
	}
	askAgents := s.askAgents
	c.running.Go(func() {
		if record == nil {
			for askAgents(ctx); sched.Rest(ctx, locatePause); {
				askAgents(ctx)
			}
		}
		for every := askAgentsEvery; sched.Rest(ctx, jitter(every)); every = min(2*every, askAgentsAtLeast) {
			askAgents(ctx)
		}
	})
}

func (r *route) endSearch() {
	if r.stopSearch != nil {
		r.stopSearch()
		r.stopSearch = nil
	}
}

func (c *Client) askReplica(ctx context.Context, member *api.Member, record *api.Record, s search) {
	to := transport.Replica(member)
	request := &api.LocateRequest{
		Target:    shard.Identity(c.options.Fleet, record.GetShard(), member),
		AfterTerm: record.GetTerm(),
		WaitMs:    uint32(locateWait.Milliseconds()),

		WantsSuccessor: s.route != nil,
	}
	if !s.silentSince.IsZero() {
		request.SilentMs = uint32(time.Since(s.silentSince).Milliseconds())
	}
	for ctx.Err() == nil {
		var location api.Location
		asked := time.Now()
		err := c.api.CallContext(ctx, to, request, &location, locateTimeout)
		request.SilentMs = 0
		if err == nil {
			s.learn(location.GetRecord())
		}
		if after := location.GetFailoverAfterMs(); after > 0 && s.route != nil {
			s.route.failoverAfterMs.Store(after)
		}
		if location.GetSuccessor() && request.GetWantsSuccessor() && ctx.Err() == nil {
			s.route.expect(member)
			request.WantsSuccessor = false
			continue
		}
		sched.Rest(ctx, locatePause-time.Since(asked))
	}
}

// take takes an agent's word on the shard.
func (r *route) take(listed *api.Route) {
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
