package guard

import (
	"errors"
	"fmt"
	"strings"
	"time"

	"cellmend/api"
	"cellmend/internal/sched"
	"cellmend/internal/shard"
	"cellmend/internal/transport"
)

var (
	errOldConfirmation = errors.New("the confirmation took too long")
	errCancelled       = errors.New("the confirmation was cancelled")
)

// confirmation shows that a record's term was the newest committed at some
// instant after asked.
type confirmation struct {
	grant grant
	asked time.Time
	began time.Time // when its last round of questions went out
}

func (g *Guard) fresh(c *confirmation) bool {
	return c != nil && g.check(c.grant) == nil && g.s.Now().Sub(c.began) <= confirmationLife+g.shortage.slack
}

// ballot is one round of questions to a record's cohort.
type ballot struct {
	record  *api.Record
	yes     map[string]*api.Vote
	no      map[string]error
	arrived sched.Signal
}

func (b *ballot) provenQuorum() bool {
	return shard.HasQuorum(b.record, func(id string) bool { return b.yes[id].GetProven() })
}

func (b *ballot) unanimous() bool { return len(b.yes) == len(b.record.GetCohort()) }

func (b *ballot) decided() bool {
	if b.provenQuorum() || b.unanimous() {
		return true
	}
	mayCount := func(id string) bool { return b.no[id] == nil && (b.yes[id] == nil || b.yes[id].GetProven()) }
	return len(b.no) > 0 && !shard.HasQuorum(b.record, mayCount)
}

// failure says who stood in the way.
func (b *ballot) failure() error {
	var reasons []string
	for _, m := range b.record.GetCohort() {
		if err := b.no[m.GetId()]; err != nil {
			reasons = append(reasons, fmt.Sprintf("%s: %v", m.GetId(), err))
		}
	}
	return fmt.Errorf("can't confirm %s as primary of term %s (%s)",
		b.record.GetPrimary(), shard.FormatTerm(b.record.GetTerm()), strings.Join(reasons, "; "))
}

// confirm is rule 2. The record is that of the promised term. It gives up early
// once wanted is false.
func (g *Guard) confirm(record *api.Record, asked time.Time, wanted func() bool) (*confirmation, error) {
	if record.GetPrimary() == g.id() {
		return nil, fmt.Errorf("an earlier run of this replica was the primary of term %s", shard.FormatTerm(record.GetTerm()))
	}
	confirmed := &confirmation{grant: g.grant(), asked: asked, began: g.s.Now()}
	first := g.poll(record, wanted)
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
	confirmed.began = g.s.Now()
	second := g.poll(record, wanted)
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
func (g *Guard) poll(record *api.Record, wanted func() bool) *ballot {
	b := &ballot{record: record, yes: map[string]*api.Vote{}, no: map[string]error{}}
	askEach := func(chosen func(id string) bool) {
		for _, m := range record.GetCohort() {
			if chosen(m.GetId()) {
				g.s.Go(func() {
					if vote, err := g.ask(record, m, 0); err != nil {
						b.no[m.GetId()] = err
					} else {
						b.yes[m.GetId()] = vote
					}
					b.arrived.Broadcast()
				})
			}
		}
	}
	near := func(id string) bool { return id == g.id() || id == record.GetPrimary() }
	askEach(near)
	if g.isProven() && shard.HasQuorum(record, near) {
		sched.Until(g.s, &b.arrived, g.t.Suspect()+g.roundTrip(), func() bool { return len(b.no) > 0 || len(b.yes) == 2 })
	}
	if !b.provenQuorum() {
		askEach(func(id string) bool { return !near(id) })
	}
	// A change that has been overtaken keeps the replica from following until it ends.
	for !b.decided() && wanted() {
		g.s.Wait(&b.arrived, g.t.BusyLook())
	}
	return b
}

// ask returns a member's vote if it is a yes to the record, and otherwise why not.
func (g *Guard) ask(record *api.Record, m *api.Member, wait time.Duration) (*api.Vote, error) {
	return g.askBy(record, m, g.beginCall(wait))
}

func (g *Guard) askBy(record *api.Record, m *api.Member, made call) (*api.Vote, error) {
	term, ofPrimary := record.GetTerm(), m.GetId() == record.GetPrimary()
	if m.GetId() == g.id() {
		vote := g.vote(term)
		return vote, judge(vote, term, ofPrimary)
	}
	request, vote := g.question(m), new(api.Vote)
	request.Term, request.OfPrimary, request.WaitMs = term, ofPrimary, millis(made.wait)
	var err error
	if ofPrimary {
		err = g.callPrimary(record, made, request, vote)
	} else {
		err = g.opts.Net.Call(endpointOf(m).By(made.lane), request, vote, made.timeout)
	}
	if err == nil {
		err = judge(vote, term, ofPrimary)
		g.checkMarks(vote.GetHeard())
		g.adopt(vote.GetRecord())
		if held := vote.GetHeldMicros(); held > 0 {
			g.distances.note(m.GetId(), g.s.Now().Sub(made.began)-fromMicros(held))
		}
		if ofPrimary && term == g.record().GetTerm() {
			g.contact.timeAnswer(made.began, g.s.Now(), vote.GetHeldMicros())
			g.hearPrimary(vote.GetTrouble(), vote.GetEndIndex())
		}
	}
	if ofPrimary {
		g.noteContact(record, made, err)
	}
	return vote, err
}

// question asks a member where it stands.
func (g *Guard) question(m *api.Member) *api.ConfirmRequest {
	return &api.ConfirmRequest{Target: g.identityOf(m), From: g.id(), Term: g.record().GetTerm(), Heard: g.memory.marksOf(m.GetId())}
}

// judge says why a vote is not a yes to the record of term.
func judge(vote *api.Vote, term uint64, ofPrimary bool) error {
	if higher := max(vote.GetPromisedTerm(), vote.GetRecord().GetTerm()); higher > term {
		return api.Refuse(api.Code_CODE_NOT_LEADING, "it has moved on to term %s", shard.FormatTerm(higher))
	}
	if ofPrimary && (!vote.GetLeading() || vote.GetPromisedTerm() != term) {
		return errNotLeading()
	}
	return nil
}

func errNotLeading() error { return api.Refuse(api.Code_CODE_NOT_LEADING, "it does not lead") }

func (g *Guard) vote(term uint64) *api.Vote {
	return &api.Vote{
		BootId:       g.promise.GetBootId(),
		PromisedTerm: g.term(),
		Leading:      g.lead != nil,
		Proven:       g.isProven(),
		LostData:     g.lost,
		Record:       g.newerRecord(term),
	}
}

func (g *Guard) serveConfirm(_ transport.Peer, request *api.ConfirmRequest) (*api.Vote, error) {
	if err := g.addressed(request.GetTarget()); err != nil {
		return nil, err
	}
	arrived := g.s.Now()
	g.checkMarks(request.GetHeard())
	g.adopt(request.GetRecord())
	if request.GetDoubts() && request.GetTerm() == g.record().GetTerm() {
		g.suspect(g.record())
	}
	if request.GetPortFailed() && request.GetTerm() == g.record().GetTerm() {
		g.beginPortRound(1)
	}
	if request.GetOfPrimary() {
		g.holdQuestion(request)
	}
	vote := g.vote(request.GetTerm())
	vote.HeldMicros, vote.Heard, vote.Trouble = g.heldSince(arrived), g.memory.marksOf(request.GetFrom()), g.trouble()
	vote.BenchFloor, vote.StalenessMicros = g.forgetBench(request), g.stalenessMicros(request)
	if g.lead != nil {
		vote.EndIndex, vote.ReportsSlots = g.lead.end, true
	}
	return vote, nil
}

// holdQuestion waits for a promotion that is on its way, and then for as long as the asker wants.
func (g *Guard) holdQuestion(request *api.ConfirmRequest) {
	term := request.GetTerm()
	sched.Until(g.s, &g.changed, g.t.Change(), func() bool {
		mayBePromoted := g.inOpenTerm() || g.record().GetTerm() == term && g.namedPrimary(g.record())
		return g.lead != nil || g.term() != term || !mayBePromoted
	})
	if l := g.lead; l != nil && l.term == term {
		l.heardFrom(l.follower(request.GetFrom()))
		sched.Until(g.s, &g.changed, min(waitOf(request.GetWaitMs()), g.t.Heartbeat()), func() bool { return g.lead != l })
		if f := l.follower(request.GetFrom()); f != nil {
			f.heard = g.s.Now()
		}
	}
}
