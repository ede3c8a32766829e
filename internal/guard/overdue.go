package guard

import "cellmend/api"

// A group may choose a long failover-after, to ride out pauses. That delays what is done
// about a primary that stands still. What is reported of it goes by the default wait.

// patient reports whether the shard waits longer than the default.
func (g *Guard) patient() bool { return g.usual.FailoverAfter() > g.opts.Timing.Pause }

// primaryOverdue reports whether a patient shard's primary would be in an outage under the default wait.
func (g *Guard) primaryOverdue() bool {
	if g.lead != nil {
		return g.health.own.flow == api.Flow_FLOW_OVERDUE
	}
	doubt := g.contact.doubt
	silent := g.patient() && doubt != nil && g.awake(doubt.since) >= g.opts.Timing.Guard(0).Silence(g.roundTrip())
	return silent || g.health.ofPrimary.GetFlow() == api.Flow_FLOW_OVERDUE
}

// standsStill reports whether a patient primary's commits, its disk or its write quorum are overdue.
func (g *Guard) standsStill() bool {
	l, usual := g.lead, g.opts.Timing.Guard(0)
	if !g.patient() || !l.serving() {
		return false
	}
	longest := max(g.waited(l.commits.stall.since), g.waited(g.engine.State().BusySince), g.waited(g.health.probingSince))
	if !l.holdsQuorum() {
		longest = max(longest, g.waited(l.quorumHeard()))
	}
	return longest >= usual.Stretched(usual.Stalled(g.health.syncs.usual()), g.roundTrip())
}
