package client

import (
	"sync"
	"time"

	"cellmend/api"
	"cellmend/internal/sched"
)

const (
	// Complaints wait a moment for others, and go no more often than complainEvery.
	// The followers count a silence from its start, so that delays no failover.
	complaintsGather, complainEvery = 10 * time.Millisecond, 100 * time.Millisecond
	// complaintTimeout is about as long as a complaint is of any use.
	complaintTimeout = time.Second
)

// complaints are the silences that the agents have yet to hear of.
type complaints struct {
	mu sync.Mutex
	// silentSince is by the record that names the primary.
	silentSince map[*api.Record]time.Time
	// sent is when the last ones were.
	sent time.Time
}

// complain has the agents tell a shard's followers that its primary is silent, over connections that they already have.
// An idle shard's followers would otherwise notice only at their next heartbeat. A zero time is no complaint.
func (f *finder) complain(record *api.Record, silentSince time.Time) {
	if silentSince.IsZero() {
		return
	}
	c := &f.complaints
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.silentSince == nil {
		c.silentSince = map[*api.Record]time.Time{}
		wait := max(complaintsGather, complainEvery-time.Since(c.sent))
		f.running.Go(func() { f.sendComplaints(wait) })
	}
	c.silentSince[record] = silentSince
}

func (f *finder) sendComplaints(wait time.Duration) {
	sched.Rest(f.ctx, wait)
	c, request := &f.complaints, &api.ComplaintRequest{Fleet: f.options.Fleet}
	c.mu.Lock()
	for record, since := range c.silentSince {
		silence := uint32(time.Since(since).Milliseconds())
		request.Complaints = append(request.Complaints, &api.Complaint{Shard: record.GetShard(), Term: record.GetTerm(), SilentMs: silence})
	}
	c.silentSince = nil
	c.mu.Unlock()
	for _, agent := range f.agents() {
		f.running.Go(func() {
			_ = f.api.CallContext(f.ctx, agent.endpoint(), request, new(api.Empty), complaintTimeout) // heartbeats make up for a lost one
		})
	}
}
