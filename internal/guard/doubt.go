package guard

import (
	"cmp"
	"time"

	"cellmend/api"
	"cellmend/internal/sched"
	"cellmend/internal/shard"
	"cellmend/internal/timing"
	"cellmend/internal/transport"
)

// doubt is a follower's finding out whether its primary is silent. It begins when
// an answer is a little late, and any answer ends it, however late. So the timeouts
// of calls are no part of the wait, and a sound primary is never probed.
type doubt struct {
	record *api.Record
	// since is when the primary should have answered, or else when this process last stood still.
	since time.Time
	// restarted is when since was last moved on, which no client's word can take it back past.
	restarted  time.Time
	forewarned bool
}

func (d *doubt) restart(now time.Time) { d.since, d.restarted = now, now }

// towardPrimary returns the timing and the round trip by which the record's primary is judged.
func (g *Guard) towardPrimary() (timing.Guard, time.Duration) {
	if roundTrip := cmp.Or(g.contact.roundTrip(), g.distances.to(g.record().GetPrimary())); roundTrip > 0 {
		return g.t, min(roundTrip, g.t.LongestRoundTrip())
	}
	return g.t.Untimed()
}

// promisePatience returns a time from now within which this run won't call its primary silent.
func (g *Guard) promisePatience() time.Duration {
	t, roundTrip := g.towardPrimary()
	patience := min(t.Silence(roundTrip), g.t.LongestPatience())
	if g.contact.doubt != nil {
		// A new promise would start the wait again. The least that can be sent is a millisecond, since zero means none was made.
		patience = min(patience, max(g.contact.patientUntil.Sub(g.s.Now()), time.Millisecond))
	}
	g.contact.patientUntil = latest(g.contact.patientUntil, g.s.Now().Add(patience))
	return patience
}

// patienceLeft is how much longer a promise of patience may last, this run's or an earlier one's.
func (g *Guard) patienceLeft() time.Duration {
	return max(latest(g.contact.patientUntil, g.bootedAt.Add(g.t.LongestPatience())).Sub(g.s.Now()), 0)
}

// callPrimary makes a call to the record's primary, and starts to doubt if the answer is late.
func (g *Guard) callPrimary(record *api.Record, made call, request, answer transport.Message) error {
	if made.lane == transport.Prompt && g.contact.doubt == nil {
		t, roundTrip := g.towardPrimary()
		w := g.watchAnswer(record, made.began.Add(made.wait+roundTrip))
		w.timer.Set(made.wait + roundTrip + t.Suspect() + t.Unsteady(g.contact.lateAnswers))
		defer g.endWatch(w)
	}
	return g.opts.Net.Call(endpointOf(shard.Primary(record)).By(made.lane), request, answer, made.timeout)
}

// mostLateAnswers bounds how many answers it takes, after a shortage of processors, until doubts are prompt again.
const mostLateAnswers = 8

// answerWatch starts a doubt if an answer is late.
type answerWatch struct {
	record *api.Record
	due    time.Time
	timer  sched.Timer
}

func (g *Guard) watchAnswer(record *api.Record, due time.Time) *answerWatch {
	w := g.idleWatch
	if g.idleWatch = nil; w == nil {
		w = new(answerWatch)
		w.timer = g.s.NewTimer(func() {
			if !g.contact.settled.After(w.due) && g.suspectSince(w.record, g.t.Unsteady(g.contact.lateAnswers)) {
				// A spare's next heartbeat may be far off.
				g.tellFollowers(w.record, func(request *api.ConfirmRequest) { request.Doubts = true })
			}
		})
	}
	w.record, w.due = record, due
	return w
}

func (g *Guard) endWatch(w *answerWatch) {
	w.timer.Stop()
	if c := &g.contact; g.s.Now().Sub(w.due) > g.t.Suspect() {
		c.lateAnswers = min(c.lateAnswers+1, mostLateAnswers)
	} else {
		c.lateAnswers = max(c.lateAnswers-1, 0)
	}
	g.idleWatch = w
}

// suspect starts to doubt the record's primary, and reports whether that is new. It does not yield.
func (g *Guard) suspect(record *api.Record) bool { return g.suspectSince(record, 0) }

// suspectSince is suspect, for a doubt that was put off for a time.
func (g *Guard) suspectSince(record *api.Record, overdue time.Duration) bool {
	c, primary := &g.contact, shard.Primary(record)
	if c.doubt != nil || c.verdict == api.Contact_CONTACT_SILENT || primary == nil || primary.GetId() == g.id() || record.GetTerm() != g.record().GetTerm() {
		return false
	}
	d := &doubt{record: record, since: latest(g.s.Now().Add(-g.t.Suspect()-overdue), c.settled)}
	c.doubt = d
	g.s.Go(func() { g.resolve(d) })
	return true
}

// tellFollowers gives the cohort's other followers a hint. Their own checks will do if it is lost.
func (g *Guard) tellFollowers(record *api.Record, hint func(*api.ConfirmRequest)) {
	for _, m := range record.GetCohort() {
		if m.GetId() != g.id() && m.GetId() != record.GetPrimary() && shard.Member(record, g.id()) != nil {
			g.s.Go(func() {
				request := g.question(m)
				request.Term = record.GetTerm()
				hint(request)
				_ = g.opts.Net.Call(endpointOf(m), request, new(api.Vote), g.t.Call(0, g.roundTrip())) // the answer says nothing
			})
		}
	}
}

// resolve probes until the doubt has ended, one way or the other.
func (g *Guard) resolve(d *doubt) {
	c, primary := &g.contact, shard.Primary(d.record)
	// nap reports how much too long it took.
	nap := func(length time.Duration) (over time.Duration) {
		due := g.s.Now().Add(length)
		since := d.since
		sched.Until(g.s, &g.doubtEnded, length, func() bool { return c.doubt != d || d.since.Before(since) })
		if over = g.s.Now().Sub(due); over > g.t.Overrun() {
			d.restart(g.s.Now())
		}
		return over
	}
	probe := func(lane transport.Lane, timeout time.Duration) {
		// A replica that is stuck on its disk asks the primary nothing.
		if made := (call{began: g.s.Now(), timeout: timeout, lane: lane}); !g.stalled {
			g.s.Go(func() { _, _ = g.askBy(d.record, primary, made) }) // the outcome is noted as evidence
		}
	}
	for slack := g.t.Suspect() / 2; c.doubt == d; {
		g.keepPace()
		t, roundTrip := g.towardPrimary()
		last := latest(d.since.Add(t.FailoverAfter()), c.patientUntil.Add(-t.LastChance(roundTrip)))
		left := last.Sub(g.s.Now())
		if left <= t.Forewarning() && !d.forewarned {
			g.forewarn(d)
		}
		if left > 0 {
			probe(transport.Prompt, t.Silence(roundTrip))
			nap(min(left, t.ProbeGap()+t.Unsteady(c.lateAnswers)/2))
			continue
		}
		// TCP is slow to find that a link has healed.
		since := d.since
		probe(transport.Fresh, t.Call(0, roundTrip))
		over := nap(t.LastChance(roundTrip))
		switch now := g.s.Now(); {
		case c.doubt != d || d.since != since || now.Before(c.patientUntil):
		case over > slack:
			slack *= 2 // the answer may be waiting for this process
		case g.stalled:
			c.doubt = nil
		default:
			c.verdict, c.doubt, c.silentAt = api.Contact_CONTACT_SILENT, nil, now
			g.publish()
		}
	}
}
