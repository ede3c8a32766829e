package fault

import (
	"slices"
	"time"

	"cellmend/api"
	"cellmend/internal/shard"
	"cellmend/internal/timing"
)

// network is what a shard's members have measured of the links between them, and of each other's database ports.
type network struct {
	record  *api.Record
	answers map[string]*api.Status
	timing  timing.Policy
}

func (s *Shard) network() network { return network{s.Record, s.Answers, s.Timing} }

func (n network) link(from, to string) *api.Link {
	links := n.answers[from].GetVitals().GetLinks()
	if i := slices.IndexFunc(links, func(l *api.Link) bool { return l.GetPeer() == to }); i >= 0 {
		return links[i]
	}
	return nil
}

// roundTrip is the worse of what two members have measured of each other, or 0 if neither has.
func (n network) roundTrip(a, b string) time.Duration {
	return micros(max(n.link(a, b).GetRoundTripMicros(), n.link(b, a).GetRoundTripMicros()))
}

// reaches reports whether two members have measured a link that works.
func (n network) reaches(a, b string) bool {
	trip := n.roundTrip(a, b)
	return trip > 0 && trip < n.timing.RoundTrip
}

// tripTo is the round trip from a leader to a follower. If all of the follower's links are slow, the
// cause is its own, and any leader would meet it. They then differ only by luck, so each counts as the worst.
func (n network) tripTo(leader, follower string) time.Duration {
	own, worst := n.roundTrip(leader, follower), time.Duration(0)
	for _, m := range n.record.GetCohort() {
		trip := n.roundTrip(m.GetId(), follower)
		if own == 0 || trip > 0 && trip < n.timing.Guard(0).Resend() {
			return own
		}
		worst = max(worst, trip)
	}
	return worst
}

// primarysLinksExplain reports whether a follower's stall is the primary's doing: every link to that is bad, and the follower has a good
// one to another member. Where the primary's links lose packets, its followers stall by turns, and the one that moves is only lucky.
func (n network) primarysLinksExplain(follower string) bool {
	primary, bad := n.record.GetPrimary(), n.timing.Guard(0).Resend()
	hasGoodLink := func(id string) bool {
		return shard.Count(n.record.GetCohort(), func(other string) bool { trip := n.roundTrip(id, other); return trip > 0 && trip < bad }) > 0
	}
	return n.roundTrip(primary, follower) >= bad && !hasGoodLink(primary) && hasGoodLink(follower)
}

// starves reports whether a follower has stalled, and probes of a batch's size do not get through between it and the primary either.
func (n network) starves(follower string) bool {
	return n.answers[follower].GetFlow() == api.Flow_FLOW_STALLED && n.roundTrip(n.record.GetPrimary(), follower) >= n.timing.Answer()
}

// failsAnother reports whether a follower has a link to another that is slower than any distance explains, and that
// does not cross the border of the primary's cell. Where every link loses packets, some look sound for a while by luck.
func (n network) failsAnother(id string) bool {
	follows := func(id string) bool { return id != n.record.GetPrimary() && inTouch(n.answers[id], n.record) }
	beside := func(id string) bool {
		return shard.Member(n.record, id).GetCell() == shard.Primary(n.record).GetCell()
	}
	return follows(id) && len(membersThat(n.record, n.answers, func(other string, _ *api.Status) bool {
		return follows(other) && beside(other) == beside(id) && n.roundTrip(id, other) > n.timing.RoundTrip+n.timing.Turn
	})) > 0
}

func (n network) portSeenOpen(id string) bool {
	return id != n.record.GetPrimary() && len(membersThat(n.record, n.answers, func(from string, _ *api.Status) bool { return n.link(from, id).GetPortOpen() })) > 0
}

// mayKeepClientsOut reports whether no member has got in to a follower's port, though some has to the primary's.
func (n network) mayKeepClientsOut(id string) bool {
	return id != n.record.GetPrimary() && !n.portSeenOpen(id) &&
		len(membersThat(n.record, n.answers, func(from string, _ *api.Status) bool { return n.link(from, n.record.GetPrimary()).GetPortOpen() })) > 0
}

// KeepsClientsOut reports whether that is so of a follower whose port has been tried over a link that works.
func (s *Shard) KeepsClientsOut(id string) bool {
	n := s.network()
	return n.mayKeepClientsOut(id) && len(s.members(func(from string, _ *api.Status) bool { return n.link(from, id) != nil && n.reaches(from, id) })) > 0
}

func (n network) keptOut() string {
	witnesses := membersThat(n.record, n.answers, func(_ string, a *api.Status) bool {
		return a != n.answers[n.record.GetPrimary()] && inTouch(a, n.record)
	})
	// On a lossy link a few tries in a row can fail by chance, so the link probes must fail too.
	getsIn := func(id string) bool {
		return n.answers[id].GetPrimaryPort() == "" || n.link(id, n.record.GetPrimary()).GetPortOpen()
	}
	if len(witnesses) == 0 || slices.ContainsFunc(witnesses, getsIn) {
		return ""
	}
	return witnesses[0] + " can't connect to its database port: " + n.answers[witnesses[0]].GetPrimaryPort()
}
