package guard

import (
	"errors"
	"time"

	"cellmend/api"
	"cellmend/internal/sched"
	"cellmend/internal/shard"
	"cellmend/internal/transport"
)

// contact is the evidence about the newest record's primary.
type contact struct {
	verdict api.Contact
	// doubt is nil unless an answer is late.
	doubt *doubt
	// settled is when the last evidence came, and silentAt when the last doubt ended with none.
	settled, silentAt time.Time
	// The primary has been promised that it won't be called silent before patientUntil.
	patientUntil time.Time
	// lateAnswers counts the latest answers that came late, less those on time since. The next is doubted later for each.
	lateAnswers int
	// roundTrips are the latest to the primary, newest first. The newest was first measured at timed.
	roundTrips [3]time.Duration
	timed      time.Time
}

// roundTrip is the least of the latest few, since one may include a handshake or a pause.
func (c *contact) roundTrip() (least time.Duration) {
	for _, took := range c.roundTrips {
		if least == 0 || took > 0 && took < least {
			least = took
		}
	}
	return least
}

// timeAnswer takes a round trip from a small answer.
// Calls that were under way together count as one, since a single pause delays them all.
func (c *contact) timeAnswer(began, now time.Time, heldMicros uint32) {
	switch took := max(now.Sub(began)-fromMicros(heldMicros), time.Microsecond); {
	case heldMicros == 0:
	case began.Before(c.timed):
		c.roundTrips[0] = min(c.roundTrips[0], took)
	default:
		copy(c.roundTrips[1:], c.roundTrips[:])
		c.roundTrips[0], c.timed = took, now
	}
}

// roundTrip is what this replica knows of the way between it and the other end of replication.
func (g *Guard) roundTrip() time.Duration {
	if g.lead != nil {
		return g.lead.quorumRoundTrip(func(f *follower) time.Duration { return f.roundTrip })
	}
	return min(g.contact.roundTrip(), g.t.LongestRoundTrip())
}

// heldSince is the held_micros of an answer.
func (g *Guard) heldSince(arrived time.Time) uint32 { return max(micros(g.s.Now().Sub(arrived)), 1) }

// recheck renews whatever evidence this replica has against its primary. It takes
// a few round trips at most, and a try that fails leaves the evidence as it was.
func (g *Guard) recheck(primaryAnswers bool, roundTrip time.Duration) {
	record, c := g.record(), &g.contact
	primary, timeout := shard.Primary(record), g.t.Recheck(max(g.roundTrip(), min(roundTrip, g.t.LongestRoundTrip())))
	var tries []func()
	slow := g.health.own.flow == api.Flow_FLOW_SLOW || g.health.ofPrimary.GetFlow() == api.Flow_FLOW_SLOW
	if slow {
		tries = append(tries, g.hurrySurvey)
	}
	follows := primary != nil && primary.GetId() != g.id()
	justFailed := !primaryAnswers && g.silenceFresh()
	if reached := c.verdict == api.Contact_CONTACT_OK; follows && !justFailed && (!reached || g.health.ofPrimary != nil && !slow) {
		tries = append(tries, func() {
			_, err := g.askBy(record, primary, call{began: g.s.Now(), timeout: timeout, lane: transport.Fresh})
			// The stream need not wait for a call that was sent into the outage.
			if err == nil && (!reached && !g.following.streaming || g.fetchLost()) {
				g.restartFollowing()
			}
		})
	}
	if l := g.lead; l != nil && g.health.flow == api.Flow_FLOW_STALLED {
		// Its followers are fetching afresh.
		tries = append(tries, func() {
			sched.Until(g.s, &g.changed, g.t.Change(), func() bool { return g.lead != l || g.health.flow != api.Flow_FLOW_STALLED })
		})
	}
	if g.port.closed != "" {
		tries = append(tries, func() {
			if g.opts.TryPort(primary.GetDbAddr(), timeout) == nil && g.record().GetTerm() == record.GetTerm() {
				g.port.gotIn()
			}
		})
	}
	sched.Each(g.s, tries, func(try func()) { try() })
}

// fetchLost reports whether a stream has long waited for entries without which its primary has stalled.
func (g *Guard) fetchLost() bool {
	f := &g.following
	return f.streaming && g.health.ofPrimary.GetFlow() == api.Flow_FLOW_STALLED && f.sourceIndex > g.position().Index &&
		g.waited(f.askedAt) > g.t.Call(0, g.roundTrip())
}

// call is a request to another replica.
type call struct {
	began         time.Time
	wait, timeout time.Duration
	lane          transport.Lane
}

func (g *Guard) beginCall(wait time.Duration) call {
	return call{began: g.s.Now(), wait: wait, timeout: g.t.Call(wait, g.roundTrip())}
}

func (g *Guard) settleContact(verdict api.Contact) {
	c := &g.contact
	c.verdict, c.doubt, c.settled = verdict, nil, g.s.Now()
	g.doubtEnded.Broadcast()
}

// inDoubt reports whether there is evidence against the primary.
func (c *contact) inDoubt() bool {
	return c.verdict != api.Contact_CONTACT_OK && c.verdict != api.Contact_CONTACT_UNKNOWN
}

// noteContact takes the outcome of a call to a record's primary as evidence.
func (g *Guard) noteContact(record *api.Record, made call, err error) {
	if record.GetTerm() != g.record().GetTerm() {
		return
	}
	c, now := &g.contact, g.s.Now()
	was, forewarned := c.verdict, g.forewarned()
	switch {
	case err == nil && made.lane == transport.Bulk:
		// It may have been sent before the heartbeat under way, so a doubt only starts again.
		if c.verdict = api.Contact_CONTACT_OK; c.doubt != nil {
			c.doubt.restart(now)
		}
	case err == nil, api.Refused(err, api.Code_CODE_BUSY):
		g.settleContact(api.Contact_CONTACT_OK)
	case errors.Is(err, transport.ErrDown), api.Refused(err, api.Code_CODE_WRONG_IDENTITY):
		g.settleContact(api.Contact_CONTACT_DOWN)
	case api.Refused(err, api.Code_CODE_NOT_LEADING):
		g.settleContact(api.Contact_CONTACT_NOT_LEADING)
	case !errors.Is(err, transport.ErrSilent), made.began.Before(c.settled):
	case made.lane != transport.Prompt:
		// Bulk data may only be slow, and a recheck is too brief to accuse anyone.
	default:
		if c.verdict == api.Contact_CONTACT_SILENT && now.Sub(made.began) > made.timeout+g.t.Overrun() {
			c.verdict = api.Contact_CONTACT_UNKNOWN // this process was paused, so what it knew is old
		}
		g.suspect(record)
	}
	if c.verdict != was && c.verdict == api.Contact_CONTACT_DOWN && !g.inOpenTerm() {
		g.greetFollowers(record)
	}
	if c.verdict != was || forewarned != g.forewarned() {
		g.publish()
	}
}
