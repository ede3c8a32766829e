package fault

import (
	"slices"

	"cellmend/api"
	"cellmend/internal/shard"
)

// These are the causes of the terms that an operator orders.
const (
	Switchover = "switchover"
	Failover   = "failover"
)

// stillApplying reports whether a primary's term has opened, and its database takes no writes only because it has yet to recover or to
// apply the log that it inherited. A new shard's is left to start in its own time, since no client waits for that.
func stillApplying(primary *api.Status) bool {
	behind := primary.GetBacklogged() || primary.GetStarting()
	return behind && primary.GetServing() && primary.GetShutOut() != "" && primary.GetHasClientData()
}

// readySooner lists the members that have applied the whole log of a primary which is still applying it. The old primary often has,
// as soon as it is back. One that has merely got further is not listed, since nobody knows how long the rest will take either.
func (s relief) readySooner() []string {
	end := s.primary().GetPosition().GetIndex()
	// A second term change would be no quicker than a backlog of a few tenths of a second.
	if !stillApplying(s.primary()) || s.primary().GetAppliedIndex() >= end || s.TermAge < s.Timing.RoundTrip {
		return nil
	}
	// The primary that an operator has just deposed has applied everything, and would get the term back.
	if cause := s.Record.GetCause(); cause == Switchover || cause == Failover {
		return nil
	}
	acknowledges := func(id string) bool {
		a := s.Answers[id]
		return id == s.Record.GetPrimary() || Acknowledges(a) && a.GetStreaming() && inTouch(a, s.Record)
	}
	return s.members(func(id string, a *api.Status) bool {
		applied := a.GetAppliedIndex() >= end && !a.GetBacklogged() && a.GetProven()
		welcome := !slices.Contains(s.Leaving, id) && !slices.Contains(s.Held, id) && !s.network().mayKeepClientsOut(id)
		return applied && welcome && canLead(a) && acknowledges(id) && shard.HasQuorum(s.under(id), acknowledges)
	})
}
