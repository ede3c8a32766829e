// Package confirm is rule 2 of docs/protocol.md: before a replica follows a primary, it asks the cohort whether that
// primary's term is still the newest. A record alone may be stale, and following it could give a deposed primary a write quorum.
package confirm

import (
	"errors"
	"fmt"
	"time"

	"cellmend/api"
	"cellmend/internal/guard/detector"
	"cellmend/internal/guard/env"
	"cellmend/internal/guard/peer"
	"cellmend/internal/guard/promise"
	"cellmend/internal/sched"
	"cellmend/internal/shard"
)

// life is how long a confirmation may wait to be used, beyond the guard's slack.
const life = time.Second

var (
	// ErrOld means that a confirmation was not used in time.
	ErrOld       = errors.New("the confirmation took too long")
	errCancelled = errors.New("the confirmation was cancelled")
)

// Confirmer makes one replica's confirmations.
type Confirmer struct {
	*env.Env
	Promise  *promise.Keeper
	Peers    *peer.Peers
	Detector *detector.Detector
}

// Confirmation shows that a record's term was the newest committed at some instant after Asked.
type Confirmation struct {
	grant promise.Grant
	Asked time.Time
	// began is when its last round of questions went out.
	began time.Time
}

// Fresh reports whether a confirmation, which may be nil, can still be acted on.
func (c *Confirmer) Fresh(done *Confirmation) bool {
	return done != nil && c.Promise.Check(done.grant) == nil && c.Sched.Now().Sub(done.began) <= life+c.Slack()
}

// Confirm asks the cohort of the promised term's record. It gives up early once wanted is false.
func (c *Confirmer) Confirm(record *api.Record, asked time.Time, wanted func() bool) (*Confirmation, error) {
	if record.GetPrimary() == c.ID() {
		return nil, fmt.Errorf("an earlier run of this replica was the primary of term %s", shard.FormatTerm(record.GetTerm()))
	}
	confirmed := &Confirmation{grant: c.Promise.Grant(), Asked: asked, began: c.Sched.Now()}
	first := c.poll(record, wanted)
	switch {
	case !wanted():
		return nil, errCancelled
	case first.provenQuorum():
		return confirmed, nil
	case !first.unanimous():
		return nil, first.failure()
	}

	// The answers came at different times, between which a member could have
	// been fenced and forgotten it. Asking again shows that at one instant none had.
	confirmed.began = c.Sched.Now()
	second := c.poll(record, wanted)
	switch {
	case !wanted():
		return nil, errCancelled
	case second.provenQuorum():
		return confirmed, nil
	case !second.unanimous():
		return nil, second.failure()
	}
	for _, m := range record.GetCohort() {
		if id := m.GetId(); first.yes[id].GetBootId() != second.yes[id].GetBootId() {
			return nil, fmt.Errorf("%s restarted during the confirmation", id)
		}
	}
	if lost := shard.Count(record.GetCohort(), func(id string) bool { return second.yes[id].GetLostData() }); lost > shard.K(record) {
		return nil, fmt.Errorf("%d members have lost data, and the policy survives only %d", lost, shard.K(record))
	}
	return confirmed, nil
}

// poll asks the members, and returns as soon as the rest can't matter or are not wanted. If this replica and the primary
// are a write quorum, the others are asked only once the primary has refused or is late. A follower
// seldom has a connection to another, and the handshake would take longer than the whole repair.
func (c *Confirmer) poll(record *api.Record, wanted func() bool) *ballot {
	b := &ballot{record: record, yes: map[string]*api.Vote{}, no: map[string]error{}}
	askEach := func(chosen func(id string) bool) {
		for _, m := range record.GetCohort() {
			if chosen(m.GetId()) {
				c.Sched.Go(func() {
					if vote, err := c.ask(record, m); err != nil {
						b.no[m.GetId()] = err
					} else {
						b.yes[m.GetId()] = vote
					}
					b.arrived.Broadcast()
				})
			}
		}
	}
	near := func(id string) bool { return id == c.ID() || id == record.GetPrimary() }
	askEach(near)
	if c.Promise.Proven() && shard.HasQuorum(record, near) {
		sched.Until(c.Sched, &b.arrived, c.Timing.Suspect()+c.Peers.RoundTrip(), func() bool { return len(b.no) > 0 || len(b.yes) == 2 })
	}
	if !b.provenQuorum() {
		askEach(func(id string) bool { return !near(id) })
	}
	// A change that has been overtaken keeps the replica from following until it ends.
	for !b.decided() && wanted() {
		c.Sched.Wait(&b.arrived, c.Timing.BusyLook())
	}
	return b
}

// ask returns a member's vote, and why it is not a yes to the record.
func (c *Confirmer) ask(record *api.Record, m *api.Member) (*api.Vote, error) {
	switch m.GetId() {
	case c.ID():
		vote := c.Peers.Vote(record.GetTerm())
		return vote, peer.Judge(vote, record.GetTerm(), m.GetId() == record.GetPrimary())
	case record.GetPrimary():
		return c.Detector.Ask(record, c.Peers.BeginCall(0))
	}
	return c.Peers.Ask(record, m)
}

// AskPrimary says why the record's primary is no yes, in a failed confirmation's words. The primary holds a yes for as long as wait.
func (c *Confirmer) AskPrimary(record *api.Record, wait time.Duration) error {
	if _, err := c.Detector.Ask(record, c.Peers.BeginCall(wait)); err != nil {
		if shard.Member(record, c.ID()) == nil && c.Promise.Record() == record {
			// No primary calls an observer, so it looks for a newer record itself.
			c.Sched.Go(func() { c.poll(record, func() bool { return c.Promise.Record() == record }) })
		}
		return (&ballot{record: record, no: map[string]error{record.GetPrimary(): err}}).failure()
	}
	return nil
}
