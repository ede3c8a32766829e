package peer

import (
	"time"

	"cellmend/api"
	"cellmend/internal/guard/env"
	"cellmend/internal/guard/staleness"
	"cellmend/internal/shard"
)

// Question asks a member where it stands.
func (p *Peers) Question(m *api.Member) *api.ConfirmRequest {
	return &api.ConfirmRequest{Target: p.IdentityOf(m), From: p.ID(), Term: p.Promise.Record().GetTerm(), Heard: p.Memory.MarksOf(m.GetId())}
}

// Vote is where this replica stands, for an asker that has the record of a term.
func (p *Peers) Vote(term uint64) *api.Vote {
	return &api.Vote{
		BootId:       p.Promise.BootID(),
		PromisedTerm: p.Promise.Term(),
		Leading:      p.Parent.Leading(),
		Proven:       p.Promise.Proven(),
		LostData:     p.Promise.Lost(),
		Record:       p.Promise.NewerRecord(term),
	}
}

// Ask returns the vote of a member that is not the record's primary, and why it is not a yes to the record.
func (p *Peers) Ask(record *api.Record, m *api.Member) (*api.Vote, error) {
	made, request, vote := p.BeginCall(0), p.Question(m), new(api.Vote)
	request.Term = record.GetTerm()
	if err := p.Call(m, made.Lane, request, vote, made.Timeout); err != nil {
		return vote, err
	}
	p.Learn(m, made, vote)
	return vote, Judge(vote, record.GetTerm(), false)
}

// Learn takes what a vote that has just come says of this replica, of the shard and of the link. It does not yield.
func (p *Peers) Learn(m *api.Member, made Call, vote *api.Vote) {
	p.Memory.Check(vote.GetHeard())
	p.Parent.Adopt(vote.GetRecord())
	if held := vote.GetHeldMicros(); held > 0 {
		p.Distances.Note(m.GetId(), p.Sched.Now().Sub(made.Began)-env.FromMicros(held))
	}
}

// Judge says why a vote is not a yes to the record of term.
func Judge(vote *api.Vote, term uint64, ofPrimary bool) error {
	if higher := max(vote.GetPromisedTerm(), vote.GetRecord().GetTerm()); higher > term {
		return api.Refuse(api.Code_CODE_NOT_LEADING, "it has moved on to term %s", shard.FormatTerm(higher))
	}
	if ofPrimary && (!vote.GetLeading() || vote.GetPromisedTerm() != term) {
		return NotLeading()
	}
	return nil
}

// NotLeading is the refusal of a replica that is not the primary which it was taken for.
func NotLeading() error { return api.Refuse(api.Code_CODE_NOT_LEADING, "it does not lead") }

// AskStaleness returns what a member's history says of an index. It is a staleness.Ask.
func (p *Peers) AskStaleness(m *api.Member, applied uint64) (time.Duration, error) {
	request, vote, made := p.Question(m), new(api.Vote), p.BeginCall(0)
	request.AppliedIndex = applied
	err := p.Call(m, made.Lane, request, vote, made.Timeout)
	if age := vote.GetStalenessMicros(); age < uint64(staleness.Unknown.Microseconds()) {
		return time.Duration(age) * time.Microsecond, err
	}
	return staleness.Unknown, err
}
