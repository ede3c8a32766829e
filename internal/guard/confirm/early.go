package confirm

import (
	"errors"
	"time"

	"cellmend/api"
	"cellmend/internal/guard/promise"
	"cellmend/internal/sched"
)

// Early is a confirmation that runs while its request's token is being made durable. Rule 2 asks only
// that its questions go out after the request arrived, and nothing is done on it until both have ended.
type Early struct {
	confirmed *Confirmation
	why       error
	ended     bool
	// tentative is set if the other members may not have stored the record, so that a refusal settles nothing.
	tentative bool
	changed   sched.Signal
}

// BeginEarly begins to confirm the record that the replica is to follow. It does not yield.
//
// It returns nil unless the replica has stored that record already, or is proven in its term. A new record proves
// the members that it lists only once they have stored it, so an early question would otherwise find too few.
func (c *Confirmer) BeginEarly(gr promise.Grant, asked time.Time) *Early {
	record := c.Promise.Record()
	stored, fenced := c.Promise.Kept().GetRecord().GetTerm() == record.GetTerm(), c.Promise.PromisedToRecord() && c.Promise.Proven()
	follows := record != nil && !c.Promise.InOpenTerm() && !c.Promise.NamedPrimary(record)
	if !follows || !stored && !fenced {
		return nil
	}
	e := new(Early)
	e.tentative = !stored
	c.Sched.Go(func() {
		e.confirmed, e.why = c.Confirm(record, asked, func() bool { return c.Promise.Check(gr) == nil })
		e.ended = true
		e.changed.Broadcast()
	})
	return e
}

// Finish returns the outcome of an early confirmation, which may be nil, if that settles the matter. Otherwise it confirms afresh.
func (c *Confirmer) Finish(early *Early, record *api.Record, gr promise.Grant, asked time.Time) (*Confirmation, error) {
	// A refusal that came before a slow sync ended may be out of date.
	if early != nil && (!early.ended || early.why == nil) {
		sched.Until(c.Sched, &early.changed, sched.Forever, func() bool { return early.ended })
		if early.why == nil || !early.tentative || errors.Is(early.why, errCancelled) {
			return early.confirmed, early.why
		}
	}
	return c.Confirm(record, asked, func() bool { return c.Promise.Check(gr) == nil })
}
