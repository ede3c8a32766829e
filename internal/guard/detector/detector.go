package detector

import (
	"errors"
	"time"

	"cellmend/api"
	"cellmend/internal/guard/env"
	"cellmend/internal/guard/health"
	"cellmend/internal/guard/peer"
	"cellmend/internal/guard/promise"
	"cellmend/internal/sched"
	"cellmend/internal/shard"
	"cellmend/internal/transport"
)

// Parent is the guard as this package sees it. None of its methods yields.
type Parent interface {
	Leading() bool
	// Streaming reports whether the replica is taking its primary's log.
	Streaming() bool
	// HearPrimary takes what the record's primary says of itself.
	HearPrimary(said *api.Trouble, endIndex uint64)
	// Publish says that the status may have changed.
	Publish()
}

// Detector judges the newest record's primary by its answers.
type Detector struct {
	*env.Env
	Promise *promise.Keeper
	Peers   *peer.Peers
	Disk    *health.Disk
	Parent  Parent
	// BootedAt is when this process began, and so forgot what patience it had promised its primary.
	BootedAt time.Time

	contact        contact
	suspicionEnded sched.Signal
	// idleWatch is kept for the next call to the primary.
	idleWatch *answerWatch
}

// contact is the evidence about the newest record's primary.
type contact struct {
	verdict api.Contact
	// suspicion is nil unless an answer is late.
	suspicion *suspicion
	// settled is when the last evidence came, and silentAt when the last suspicion ended with none.
	settled, silentAt time.Time
	// The primary has been promised that it won't be called silent before patientUntil.
	patientUntil time.Time
	// lateAnswers counts the latest answers that came late, less those on time since. The next is suspected later for each.
	lateAnswers int
	// roundTrips are the latest to the primary, newest first. The newest was first measured at timed.
	roundTrips [3]time.Duration
	timed      time.Time
}

// Reset forgets the evidence, since there is a new record.
func (d *Detector) Reset() { d.contact = contact{} }

// Verdict is what is known of the primary.
func (d *Detector) Verdict() api.Contact { return d.contact.verdict }

// Settled is when the last evidence came.
func (d *Detector) Settled() time.Time { return d.contact.settled }

// Accused reports whether the verdict is against the primary.
func (d *Detector) Accused() bool {
	return d.contact.verdict != api.Contact_CONTACT_OK && d.contact.verdict != api.Contact_CONTACT_UNKNOWN
}

// SuspectedSince returns when the primary should have answered, and whether it is under suspicion at all.
func (d *Detector) SuspectedSince() (since time.Time, suspected bool) {
	if d.contact.suspicion == nil {
		return since, false
	}
	return d.contact.suspicion.since, true
}

// Suspected reports whether an answer is late, and no verdict has come of that yet.
func (d *Detector) Suspected() bool { return d.contact.suspicion != nil }

// RoundTrip is the least of the latest few to the primary, since one may include a handshake or a pause. It is zero if none is known.
func (d *Detector) RoundTrip() (least time.Duration) {
	for _, took := range d.contact.roundTrips {
		if least == 0 || took > 0 && took < least {
			least = took
		}
	}
	return least
}

// TimeAnswer takes a round trip from a small answer.
// Calls that were under way together count as one, since a single pause delays them all.
func (d *Detector) TimeAnswer(began, now time.Time, heldMicros uint32) {
	c := &d.contact
	switch took := max(now.Sub(began)-env.FromMicros(heldMicros), time.Microsecond); {
	case heldMicros == 0:
	case began.Before(c.timed):
		c.roundTrips[0] = min(c.roundTrips[0], took)
	default:
		copy(c.roundTrips[1:], c.roundTrips[:])
		c.roundTrips[0], c.timed = took, now
	}
}

// Ask returns the vote of the record's primary, and why it is not a yes to the record. The outcome is noted as evidence.
func (d *Detector) Ask(record *api.Record, made peer.Call) (*api.Vote, error) {
	primary, term := shard.Primary(record), record.GetTerm()
	request, vote := d.Peers.Question(primary), new(api.Vote)
	request.Term, request.OfPrimary, request.WaitMs = term, true, env.Millis(made.Wait)
	err := d.CallPrimary(record, made, request, vote)
	if err == nil {
		err = peer.Judge(vote, term, true)
		if d.Peers.Learn(primary, made, vote); term == d.Promise.Record().GetTerm() {
			d.TimeAnswer(made.Began, d.Sched.Now(), vote.GetHeldMicros())
			d.Parent.HearPrimary(vote.GetTrouble(), vote.GetEndIndex())
		}
	}
	d.NoteContact(record, made, err)
	return vote, err
}

func (d *Detector) settleContact(verdict api.Contact) {
	c := &d.contact
	c.verdict, c.suspicion, c.settled = verdict, nil, d.Sched.Now()
	d.suspicionEnded.Broadcast()
}

// NoteContact takes the outcome of a call to a record's primary as evidence.
func (d *Detector) NoteContact(record *api.Record, made peer.Call, err error) {
	if record.GetTerm() != d.Promise.Record().GetTerm() {
		return
	}
	c, now := &d.contact, d.Sched.Now()
	was, forewarned := c.verdict, d.Forewarned()
	switch {
	case err == nil && made.Lane.IsBulk():
		// It may have been sent before the heartbeat under way, so a suspicion only starts again.
		if c.verdict = api.Contact_CONTACT_OK; c.suspicion != nil {
			c.suspicion.restart(now)
		}
	case err == nil, api.Refused(err, api.Code_CODE_BUSY):
		d.settleContact(api.Contact_CONTACT_OK)
	case errors.Is(err, transport.ErrDown), api.Refused(err, api.Code_CODE_WRONG_IDENTITY):
		d.settleContact(api.Contact_CONTACT_DOWN)
	case api.Refused(err, api.Code_CODE_NOT_LEADING):
		d.settleContact(api.Contact_CONTACT_NOT_LEADING)
	case !errors.Is(err, transport.ErrSilent), made.Began.Before(c.settled):
	case made.Lane != transport.Prompt:
		// Bulk data may only be slow, and a recheck is too brief to accuse anyone.
	default:
		if c.verdict == api.Contact_CONTACT_SILENT && now.Sub(made.Began) > made.Timeout+d.Timing.Overrun() {
			c.verdict = api.Contact_CONTACT_UNKNOWN // this process was paused, so what it knew is old
		}
		d.Suspect(record)
	}
	if c.verdict != was && c.verdict == api.Contact_CONTACT_DOWN && !d.Promise.InOpenTerm() {
		d.greetFollowers(record)
	}
	if c.verdict != was || forewarned != d.Forewarned() {
		d.Parent.Publish()
	}
}
