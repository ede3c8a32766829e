package postgres

import (
	"context"

	"cellmend/internal/sched"
)

// confirmations let a primary answer a request only once a write quorum has confirmed its term since the request came.
// The lease can't show that, since a paused machine may resume with no clock advanced. One runs at a time, beside
// the server's work on the requests, and serves all that came before it began. The engine's mu guards the numbers.
type confirmations struct {
	begun, confirmed uint64
	wanted           chan struct{}
}

// Asked implements front.Replica. The ticket is the number of the next confirmation.
func (p port) Asked() (ticket uint64) {
	c := &p.e.confirmations
	p.e.get(func() { ticket = c.begun + 1 })
	select {
	case c.wanted <- struct{}{}:
	default:
	}
	return ticket
}

// ticket is the confirmation that an answer needs. What the server sends to another needs a new one.
// A login needs only the lease, unless its answer has a value from the database.
func (p port) ticket(values bool) uint64 {
	if p.session == nil || values && p.session.Ticket() == 0 {
		return p.Asked()
	}
	return p.session.Ticket()
}

// keepConfirming runs the confirmations that requests want.
func (e *Engine) keepConfirming(ctx context.Context) {
	c := &e.confirmations
	for {
		select {
		case <-c.wanted:
		case <-ctx.Done():
			return
		}
		var number uint64
		begin := func() bool {
			e.get(func() { c.begun++; number = c.begun })
			return e.gate.ConfirmTerm(confirmTimeout) == nil
		}
		for !askGate(ctx, e.opts.Sched, begin) {
			if !sched.Rest(ctx, confirmRetry) {
				return
			}
		}
		e.set(func() { c.confirmed = number })
	}
}

// askGate returns the answer to a question that needs the turn, or zero if ctx ends or the guard stops first.
func askGate[T any](ctx context.Context, s *sched.Real, ask func() T) (zero T) {
	answer := make(chan T, 1)
	// A coroutine can't be cancelled, so this one ends by its timeout.
	go func() {
		var said T
		_ = s.Enter(func() { said = ask() }) // a stop leaves it zero
		answer <- said
	}()
	select {
	case said := <-answer:
		return said
	case <-ctx.Done():
		return zero
	}
}
