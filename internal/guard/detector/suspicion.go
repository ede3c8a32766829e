package detector

import (
	"cmp"
	"time"

	"cellmend/api"
	"cellmend/internal/guard/env"
	"cellmend/internal/guard/peer"
	"cellmend/internal/sched"
	"cellmend/internal/shard"
	"cellmend/internal/timing"
	"cellmend/internal/transport"
)

// suspicion is the time in which a follower finds out whether its primary is silent. It begins when
// an answer is a little late, and any answer ends it, however late. So the timeouts
// of calls are no part of the wait, and a sound primary is never probed.
type suspicion struct {
	record *api.Record
	// since is when the primary should have answered, or else when this process last stood still.
	since time.Time
	// restarted is when since was last moved on. A client's complaint can move since back, but not before this.
	restarted  time.Time
	forewarned bool
}

func (su *suspicion) restart(now time.Time) { su.since, su.restarted = now, now }

// towardPrimary returns the timing and the round trip by which the record's primary is judged.
func (d *Detector) towardPrimary() (timing.Guard, time.Duration) {
	if roundTrip := cmp.Or(d.RoundTrip(), d.Peers.Distances.To(d.Promise.Record().GetPrimary())); roundTrip > 0 {
		return d.Timing, min(roundTrip, d.Timing.LongestRoundTrip())
	}
	return d.Timing.Untimed()
}

// PromisePatience returns a time from now within which this run won't call its primary silent.
func (d *Detector) PromisePatience() time.Duration {
	t, roundTrip := d.towardPrimary()
	patience := min(t.Silence(roundTrip), d.Timing.LongestPatience())
	if d.contact.suspicion != nil {
		// A new promise would start the wait again. The least that can be sent is a millisecond, since zero means none was made.
		patience = min(patience, max(d.contact.patientUntil.Sub(d.Sched.Now()), time.Millisecond))
	}
	d.contact.patientUntil = env.Latest(d.contact.patientUntil, d.Sched.Now().Add(patience))
	return patience
}

// PatienceLeft is how much longer a promise of patience may last, this run's or an earlier one's.
func (d *Detector) PatienceLeft() time.Duration {
	return max(env.Latest(d.contact.patientUntil, d.BootedAt.Add(d.Timing.LongestPatience())).Sub(d.Sched.Now()), 0)
}

// CallPrimary makes a call to the record's primary, and starts to suspect if the answer is late.
func (d *Detector) CallPrimary(record *api.Record, made peer.Call, request, answer transport.Message) error {
	if made.Lane == transport.Prompt && d.contact.suspicion == nil {
		t, roundTrip := d.towardPrimary()
		w := d.watchAnswer(record, made.Began.Add(made.Wait+roundTrip))
		w.timer.Set(made.Wait + roundTrip + t.Suspect() + t.Unsteady(d.contact.lateAnswers))
		defer d.endWatch(w)
	}
	return d.Peers.Call(shard.Primary(record), made.Lane, request, answer, made.Timeout)
}

// mostLateAnswers bounds how many answers it takes, after a shortage of processors, until suspicions are prompt again.
const mostLateAnswers = 8

// answerWatch starts a suspicion if an answer is late.
type answerWatch struct {
	record *api.Record
	due    time.Time
	timer  sched.Timer
}

func (d *Detector) watchAnswer(record *api.Record, due time.Time) *answerWatch {
	w := d.idleWatch
	if d.idleWatch = nil; w == nil {
		w = new(answerWatch)
		w.timer = d.Sched.NewTimer(func() {
			if !d.contact.settled.After(w.due) && d.suspectSince(w.record, d.Timing.Unsteady(d.contact.lateAnswers)) {
				// The other followers may be spares, whose own next heartbeat is far off.
				d.tellFollowers(w.record, func(request *api.ConfirmRequest) { request.Doubts = true })
			}
		})
	}
	w.record, w.due = record, due
	return w
}

func (d *Detector) endWatch(w *answerWatch) {
	w.timer.Stop()
	if c := &d.contact; d.Sched.Now().Sub(w.due) > d.Timing.Suspect() {
		c.lateAnswers = min(c.lateAnswers+1, mostLateAnswers)
	} else {
		c.lateAnswers = max(c.lateAnswers-1, 0)
	}
	d.idleWatch = w
}

// Suspect starts to suspect the record's primary, and reports whether that is new. It does not yield.
func (d *Detector) Suspect(record *api.Record) bool { return d.suspectSince(record, 0) }

// suspectSince is Suspect, for a suspicion that was put off for a time.
func (d *Detector) suspectSince(record *api.Record, overdue time.Duration) bool {
	c, primary := &d.contact, shard.Primary(record)
	follows := primary != nil && primary.GetId() != d.ID() && record.GetTerm() == d.Promise.Record().GetTerm()
	if !follows || c.suspicion != nil || c.verdict == api.Contact_CONTACT_SILENT {
		return false
	}
	su := &suspicion{record: record, since: env.Latest(d.Sched.Now().Add(-d.Timing.Suspect()-overdue), c.settled)}
	c.suspicion = su
	d.Sched.Go(func() { d.resolve(su) })
	return true
}

// tellFollowers gives the cohort's other followers a hint. Their own checks will do if it is lost.
func (d *Detector) tellFollowers(record *api.Record, hint func(*api.ConfirmRequest)) {
	for _, m := range record.GetCohort() {
		if m.GetId() != d.ID() && m.GetId() != record.GetPrimary() && shard.Member(record, d.ID()) != nil {
			d.Sched.Go(func() {
				request := d.Peers.Question(m)
				request.Term = record.GetTerm()
				hint(request)
				_ = d.Peers.Call(m, transport.Prompt, request, new(api.Vote), d.Peers.BeginCall(0).Timeout) // the answer says nothing
			})
		}
	}
}

// resolve probes until the suspicion has ended, one way or the other.
func (d *Detector) resolve(su *suspicion) {
	c := &d.contact
	// nap sleeps, and returns how late it woke. If that shows a pause of this process, the wait starts again.
	nap := func(length time.Duration) (over time.Duration) {
		due := d.Sched.Now().Add(length)
		since := su.since
		sched.Until(d.Sched, &d.suspicionEnded, length, func() bool { return c.suspicion != su || su.since.Before(since) })
		if over = d.Sched.Now().Sub(due); over > d.Timing.Overrun() {
			su.restart(d.Sched.Now())
		}
		return over
	}
	probe := func(lane transport.Lane, timeout time.Duration) {
		// A replica that is stuck on its disk asks the primary nothing.
		if made := (peer.Call{Began: d.Sched.Now(), Timeout: timeout, Lane: lane}); !d.Disk.Stalled() {
			d.Sched.Go(func() { _, _ = d.Ask(su.record, made) }) // the outcome is noted as evidence
		}
	}
	for slack := d.Timing.Suspect() / 2; c.suspicion == su; {
		d.KeepPace()
		t, roundTrip := d.towardPrimary()
		last := env.Latest(su.since.Add(t.FailoverAfter()), c.patientUntil.Add(-t.LastChance(roundTrip)))
		left := last.Sub(d.Sched.Now())
		if left <= t.Forewarning() && !su.forewarned {
			d.forewarn(su)
		}
		if left > 0 {
			probe(transport.Prompt, t.Silence(roundTrip))
			nap(min(left, t.ProbeGap()+t.Unsteady(c.lateAnswers)/2))
			continue
		}
		// TCP is slow to find that a link has healed.
		since := su.since
		probe(transport.Fresh, t.Call(0, roundTrip))
		over := nap(t.LastChance(roundTrip))
		switch now := d.Sched.Now(); {
		case c.suspicion != su || su.since != since || now.Before(c.patientUntil):
		case over > slack:
			slack *= 2 // the answer may be waiting for this process
		case d.Disk.Stalled():
			c.suspicion = nil
		default:
			c.verdict, c.suspicion, c.silentAt = api.Contact_CONTACT_SILENT, nil, now
			d.Parent.Publish()
		}
	}
}
