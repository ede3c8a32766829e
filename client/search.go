package client

import (
	"context"
	"time"

	"cellmend/api"
	"cellmend/internal/sched"
	"cellmend/internal/shard"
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
	c.search(ctx, record, r.learn, r.askAgents)
}

// search passes to learn what a record's members know, and calls askAgents now and then, until ctx ends. It does not wait.
func (c *Client) search(ctx context.Context, record *api.Record, learn func(*api.Record), askAgents func(context.Context)) {
	for _, member := range record.GetCohort() {
		c.running.Go(func() { c.askReplica(ctx, member, record, learn) })
	}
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

func (c *Client) askReplica(ctx context.Context, member *api.Member, record *api.Record, learn func(*api.Record)) {
	to := transport.Endpoint{Name: member.GetId(), Addr: member.GetAddr()}
	request := &api.LocateRequest{
		Target:    shard.Identity(c.options.Fleet, record.GetShard(), member),
		AfterTerm: record.GetTerm(),
		WaitMs:    uint32(locateWait.Milliseconds()),
	}
	for ctx.Err() == nil {
		var location api.Location
		asked := time.Now()
		if c.api.CallContext(ctx, to, request, &location, locateTimeout) == nil {
			learn(location.GetRecord())
		}
		sched.Rest(ctx, locatePause-time.Since(asked))
	}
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
		r.listed.Store(true)
		r.learn(l.GetRecord())
	}
	if err == nil && !r.listed.Load() {
		r.client.forget(r)
		r.abandon(noShard(r.shard), everyCall)
	}
}
