package commitgate

import (
	"context"
	"time"

	"cellmend/internal/sched"
)

// confirmRetry is the pause after a confirmation that requests wait for has failed.
const confirmRetry = 10 * time.Millisecond

// noTicket is what a session has before its first request. Every confirmation satisfies it, and so does none at all.
const noTicket = 0

// confirmations let a primary answer a request only once a write quorum has confirmed its term since the request came.
// The lease can't show that, since a paused machine may resume with no clock advanced. One runs at a time, beside
// the server's work on the requests, and serves all that came before it began.
type confirmations struct {
	// begun and confirmed are the numbers of the latest to have begun, and to have succeeded.
	begun, confirmed uint64
	wanted           chan struct{}
}

// Ticket is told that a request has come, and returns the number of the confirmation that its answer needs. It does not wait.
func (g *Gate) Ticket() uint64 {
	g.mu.Lock()
	ticket := g.confirmations.begun + 1
	g.mu.Unlock()
	select {
	case g.confirmations.wanted <- struct{}{}:
	default:
	}
	return ticket
}

// ticketFor returns the confirmation that an answer needs. What the server sends to another server needs a new one.
// A login needs only the lease, unless its answer has a value from the database.
func (g *Gate) ticketFor(answer Answer) uint64 {
	if answer.To == nil || answer.Values && answer.To.Ticket() == noTicket {
		return g.Ticket()
	}
	return answer.To.Ticket()
}

// keepConfirming runs the confirmations that requests want.
func (g *Gate) keepConfirming(ctx context.Context) {
	c := &g.confirmations
	for {
		select {
		case <-c.wanted:
		case <-ctx.Done():
			return
		}
		number, confirmed := g.confirmTerm(ctx)
		for ; !confirmed; number, confirmed = g.confirmTerm(ctx) {
			if !sched.Rest(ctx, confirmRetry) {
				return
			}
		}
		g.set(func() { c.confirmed = number })
	}
}

// confirmTerm takes its number only once it has the turn, so that it serves as many requests as it can.
func (g *Gate) confirmTerm(ctx context.Context) (number uint64, confirmed bool) {
	number, _ = sched.Ask(ctx, g.opts.Sched, func() uint64 {
		g.mu.Lock()
		g.confirmations.begun++
		begun := g.confirmations.begun
		g.mu.Unlock()
		if g.opts.Quorum.ConfirmTerm(ConfirmTimeout) != nil {
			return noTicket
		}
		return begun
	})
	return number, number != noTicket
}
