package guard

import (
	"time"

	"cellmend/api"
	"cellmend/internal/sched"
	"cellmend/internal/shard"
	"cellmend/internal/transport"
)

// A failover needs connections that a sound shard never uses: between followers, from another cell's
// agent, and from clients to the next primary. Each is made while something else is being waited for.
// None of this changes what a replica accepts.

// forewarn tells the agents that a doubt has lasted, and connects to the other followers. It does not yield.
func (g *Guard) forewarn(d *doubt) {
	d.forewarned = true
	g.greetFollowers(d.record)
	g.publish()
}

func (g *Guard) forewarned() bool { return g.contact.doubt != nil && g.contact.doubt.forewarned }

// greetFollowers makes the connections over which a term change's copy, confirmation and first fetch will go.
func (g *Guard) greetFollowers(record *api.Record) {
	g.tellFollowers(record, func(*api.ConfirmRequest) {})
}

// awaitVerdict spares an agent from asking again and again, since followers find a primary silent a little apart.
func (g *Guard) awaitVerdict(limit time.Duration) {
	sched.Until(g.s, &g.changed, limit, func() bool { return !g.forewarned() })
}

// silenceFresh reports whether the primary's last chance, on a new connection, has only just passed.
func (g *Guard) silenceFresh() bool {
	return g.contact.verdict == api.Contact_CONTACT_SILENT && g.s.Now().Sub(g.contact.silentAt) < g.t.Fresh(g.roundTrip())
}

// hearComplaint takes a client's word that the primary has left it without an answer for a time. A client
// may know that before a heartbeat is missed. It says nothing if the primary has gone on answering this replica.
func (g *Guard) hearComplaint(silence time.Duration) {
	c, now := &g.contact, g.s.Now()
	g.suspect(g.record())
	d, began := c.doubt, now.Add(-silence)
	if d == nil || silence == 0 || c.settled.Sub(began) > g.t.Suspect() {
		return
	}
	// The primary must still fail this replica's own probes, for a good part of the wait.
	since := latest(latest(began, c.settled), latest(latest(d.restarted, g.resumed(now)), now.Add(-g.t.Hearsay())))
	if since.Before(d.since) {
		d.since = since
		g.doubtEnded.Broadcast()
	}
}

func (g *Guard) serveLocate(_ transport.Peer, request *api.LocateRequest) (*api.Location, error) {
	if err := g.addressed(request.GetTarget()); err != nil {
		return nil, err
	}
	if request.GetWaitMs() > 0 && request.GetAfterTerm() == g.record().GetTerm() && !g.contact.inDoubt() {
		g.hearComplaint(waitOf(request.GetSilentMs()))
	}
	successor := func() bool {
		return g.following.successorIn > g.record().GetTerm() && g.following.successorIn >= g.term()
	}
	sched.Until(g.s, &g.changed, waitOf(request.GetWaitMs()), func() bool {
		return g.record().GetTerm() > request.GetAfterTerm() || request.GetWantsSuccessor() && successor()
	})
	return &api.Location{Record: g.record(), Successor: successor(), FailoverAfterMs: millis(g.t.FailoverAfter())}, nil
}

// expectToLead has the clients that wait for a new primary connect to this replica, while the term change goes on.
func (g *Guard) expectToLead(change *api.Change) {
	if shard.CheckIdentity(g.opts.Identity, change.GetTarget()) == nil {
		g.following.successorIn = max(g.following.successorIn, change.GetToken().GetTerm())
		g.changed.Broadcast()
	}
}
