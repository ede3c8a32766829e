package guard

import (
	"time"

	"cellmend/api"
	"cellmend/internal/fault"
)

// halt is this run's knowledge of when its shard stopped taking writes. It only feeds the history, and no decision.
type halt struct {
	// served means that this run has seen its shard take writes. Otherwise it can't know when they stopped.
	served bool
	// since is zero while they go on.
	since time.Time
}

// noteHalt takes the status that is being published.
func (g *Guard) noteHalt(status *api.Status) {
	serves := g.contact.verdict == api.Contact_CONTACT_OK && !g.inOpenTerm() && g.health.ofPrimary.GetFlow() != api.Flow_FLOW_STALLED
	if g.lead != nil || g.record().GetPrimary() == g.id() {
		serves = fault.Outage(status) == ""
	}
	if serves {
		g.health.halt = halt{served: true}
	} else if g.health.halt.served && g.health.halt.since.IsZero() {
		g.health.halt.since = g.lastSignOfLife()
	}
}

// lastSignOfLife dates a halt that has just been found, since finding it took time.
func (g *Guard) lastSignOfLife() time.Time {
	since := g.s.Now()
	switch l := g.lead; {
	case l == nil && g.contact.verdict == api.Contact_CONTACT_SILENT:
		since = latest(g.contact.settled, g.health.receivedAt)
	case l != nil && l.cutOff:
		since = l.quorumHeard()
	case l != nil && (g.stalled || g.health.flow == api.Flow_FLOW_STALLED):
		since = l.commits.timedSince
	}
	if since.IsZero() {
		return g.s.Now()
	}
	return since
}

// haltedFor is 0 while writes go on, and if this run does not know when they stopped.
func (g *Guard) haltedFor() time.Duration {
	if g.health.halt.since.IsZero() {
		return 0
	}
	return max(g.s.Now().Sub(g.health.halt.since), time.Microsecond)
}
