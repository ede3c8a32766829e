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
	verdict  api.Contact
	timeouts int
	// settled is when the last evidence came. A call that began earlier overlaps
	// it, so its timeout is not the next in a row.
	settled time.Time
	// roundTrips are the latest to the primary, newest first.
	roundTrips [3]time.Duration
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

// timeAnswer takes a round trip from a small answer. One from 0.1 does not say how long it was held.
func (c *contact) timeAnswer(took time.Duration, heldMicros uint32) {
	if heldMicros > 0 {
		copy(c.roundTrips[1:], c.roundTrips[:])
		c.roundTrips[0] = min(max(took-fromMicros(heldMicros), time.Microsecond), longestRoundTrip)
	}
}

// roundTrip is what this replica knows of the way between it and the other end of replication.
func (g *Guard) roundTrip() time.Duration {
	if g.lead != nil {
		return g.lead.quorumRoundTrip(func(f *follower) time.Duration { return f.roundTrip })
	}
	return g.contact.roundTrip()
}

// heldSince is the held_micros of an answer.
func (g *Guard) heldSince(arrived time.Time) uint32 { return max(micros(g.s.Now().Sub(arrived)), 1) }

// recheck renews whatever evidence this replica has against its primary. It takes
// a few round trips at most, and a try that fails leaves the evidence as it was.
func (g *Guard) recheck() {
	record := g.record()
	primary, timeout := shard.Primary(record), recheckTimeout(g.roundTrip())
	if primary == nil || primary.GetId() == g.id() {
		return
	}
	var tries []func()
	if reached := g.contact.verdict == api.Contact_CONTACT_OK; !reached || g.health.ofPrimary != nil {
		tries = append(tries, func() {
			_, err := g.askBy(record, primary, call{began: g.s.Now(), timeout: timeout, lane: transport.Fresh})
			// The stream need not wait for a call that was sent into the outage.
			if err == nil && !reached && !g.following.streaming {
				g.restartFollowing()
			}
		})
	}
	if g.port.closed != "" {
		tries = append(tries, func() {
			if g.opts.TryPort(primary.GetDbAddr(), timeout) == nil && g.record().GetTerm() == record.GetTerm() {
				g.port.failures, g.port.closed = 0, ""
			}
		})
	}
	sched.Each(g.s, tries, func(try func()) { try() })
}

// call is a request to another replica.
type call struct {
	began         time.Time
	wait, timeout time.Duration
	lane          transport.Lane
}

func (g *Guard) beginCall(wait time.Duration) call {
	return call{began: g.s.Now(), wait: wait, timeout: callTimeout(wait, g.roundTrip())}
}

func (c *contact) settle(verdict api.Contact, now time.Time) {
	c.verdict, c.timeouts, c.settled = verdict, 0, now
}

// inDoubt reports whether there is evidence against the primary.
func (c *contact) inDoubt() bool {
	return c.verdict != api.Contact_CONTACT_OK && c.verdict != api.Contact_CONTACT_UNKNOWN
}

// noteContact takes the outcome of a call to the primary of term as evidence.
func (g *Guard) noteContact(term uint64, made call, err error) {
	if term != g.record().GetTerm() {
		return
	}
	c, now := &g.contact, g.s.Now()
	was := c.verdict
	switch took := now.Sub(made.began); {
	case err == nil && made.lane == transport.Bulk:
		c.verdict, c.timeouts = api.Contact_CONTACT_OK, 0 // it may have been sent before the heartbeat under way
	case err == nil, api.Refused(err, api.Code_CODE_BUSY):
		c.settle(api.Contact_CONTACT_OK, now)
	case errors.Is(err, transport.ErrDown), api.Refused(err, api.Code_CODE_WRONG_IDENTITY):
		c.settle(api.Contact_CONTACT_DOWN, now)
	case api.Refused(err, api.Code_CODE_NOT_LEADING):
		c.settle(api.Contact_CONTACT_NOT_LEADING, now)
	case !errors.Is(err, transport.ErrSilent), made.began.Before(c.settled):
	case made.lane != transport.Prompt:
		// Bulk data may only be slow, and a recheck is too brief to accuse anyone.
	case took > made.timeout+overrun:
		// This process was paused, and the answer may be waiting to be read.
		c.timeouts = 0
		if c.verdict == api.Contact_CONTACT_SILENT {
			c.verdict = api.Contact_CONTACT_UNKNOWN
		}
	case took < made.timeout:
		// A connection that closed early is no timeout, but a whole silence of them is.
		if c.settled.IsZero() {
			c.settled = now
		} else if now.Sub(c.settled) >= silence {
			c.verdict = api.Contact_CONTACT_SILENT
		}
	default:
		c.timeouts, c.settled = c.timeouts+1, now
		if c.timeouts >= 2 {
			c.verdict = api.Contact_CONTACT_SILENT
		}
	}
	if c.verdict != was {
		g.publish()
	}
}
