package readgate

import (
	"context"
	"math"
	"slices"
	"sync"
	"time"

	"cellmend/internal/sched"
	"cellmend/internal/shard"
	"cellmend/internal/timing"
)

// confirmRetry is the pause after a round has failed.
const confirmRetry = 10 * time.Millisecond

// Ticket marks the instant at which a request came. The zero Ticket is that of a login, and needs no confirmation.
type Ticket struct {
	// round is the first that had not begun, and end is where the log ended.
	round, end uint64
}

// Precedes reports whether the request came before an index had joined the log.
func (t Ticket) Precedes(index uint64) bool { return t != Ticket{} && t.end < index }

// rounds are the questions to the followers. One runs only if an answer wants it. They overlap only if the followers are far.
type rounds struct {
	// These are the numbers of the latest that is wanted, that has begun, and that has succeeded.
	wanted, begun, confirmed uint64
	wake                     chan struct{}
	// running is set while keepConfirming is there to call the waiters. A session has one at most.
	running bool
	waiters waiters
	// nextRequest, if set, is closed when one comes.
	nextRequest chan struct{}
}

type waiter struct {
	round  uint64
	resume func()
}

// Ticket is told that a request has come, before the database has it. It starts nothing, and does not wait.
func (g *Gate) Ticket() Ticket {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.asked = true
	if r := &g.rounds; r.nextRequest != nil {
		close(r.nextRequest)
		r.nextRequest = nil
	}
	return Ticket{round: g.rounds.begun + 1, end: g.log.End}
}

// owes reports whether an answer needs a confirmation that it does not have yet. The caller holds mu.
func (g *Gate) owes(ticket Ticket, need Need) bool {
	if need == Provisional || need == Read && g.readsOnLease && g.serving {
		return false
	}
	return g.rounds.confirmed < ticket.round && !shard.CommitConfirms(ticket.end, g.log.Commit)
}

// Want reports whether an answer would have to wait for a round, and if so has one run. A port that can
// foresee the answer calls it as the request comes, so that the round runs beside the database's work. It does not wait.
// It reports false for a write whose commit is still to come, since that will confirm it. Await has a round run if it does not.
func (g *Gate) Want(ticket Ticket, need Need) bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	return (need != Commit || !g.log.CommitsFollow) && g.want(ticket, need)
}

// want is Want for a caller that holds mu.
func (g *Gate) want(ticket Ticket, need Need) bool {
	if !g.log.Leading || !g.owes(ticket, need) {
		return false
	}
	if r := &g.rounds; r.wanted < ticket.round {
		r.wanted = ticket.round
		r.rouse()
	}
	return true
}

// Notify reports whether an answer has to wait for a round, and if so calls resume once that has ended, well or badly, or Run has.
// It does not wait. Nor may resume, which is called with no lock held, and should ask whether the gate is Clear.
func (g *Gate) Notify(ticket Ticket, need Need, resume func()) bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	if !g.rounds.running || !g.want(ticket, need) {
		return false
	}
	g.rounds.waiters = append(g.rounds.waiters, waiter{ticket.round, resume})
	return true
}

// keepConfirming runs the rounds that answers want.
func (g *Gate) keepConfirming(ctx context.Context) {
	r := &g.rounds
	var telling sync.WaitGroup
	defer telling.Wait()
	telling.Go(func() { g.tellOfRequests(ctx) })
	g.set(func() { r.running = true })
	sched.Ask(ctx, g.opts.Sched, func() struct{} {
		(&askers{Gate: g, count: 1}).keepAsking(ctx, true)
		return struct{}{}
	})
	g.set(func() { r.running = false })
	due, _ := g.endRound(math.MaxUint64, false)
	due.resume()
}

// askers are the coroutines that run rounds, each one at a time. The scheduler's turn guards the counts.
type askers struct {
	*Gate
	count, busy int
}

// keepAsking starts another asker whenever all are busy and the followers are far. Any but the first ends when they no longer are.
func (a *askers) keepAsking(ctx context.Context, first bool) {
	r, s := &a.rounds, a.opts.Sched
	for most := a.count; ctx.Err() == nil && (first || a.count <= most); {
		// A round takes its number only once it has the turn, so that it serves as many requests as it can.
		number, wanted := a.beginRound()
		if !wanted {
			s.Outside(func() {
				select {
				case <-r.wake:
				case <-ctx.Done():
				case <-s.Done():
				}
			})
			continue
		}
		if a.busy, most = a.busy+1, timing.Overlapping(a.opts.Quorum.Distance()); a.busy == a.count && a.count < most {
			a.count++
			s.Go(func() { a.keepAsking(ctx, false) })
		}
		confirmed := a.opts.Quorum.ConfirmTerm(ConfirmTimeout) == nil
		// Giving the answers takes as long as a round, so the next does not wait for that.
		if due, again := a.endRound(number, confirmed); again {
			s.Go(func() { s.Outside(due.resume) })
		} else {
			s.Outside(due.resume)
		}
		if !confirmed {
			s.Sleep(confirmRetry)
		}
		a.busy--
	}
	// Another asker, or the next Run, may be waiting for a wake-up that this one took.
	a.count--
	r.rouse()
}

func (r *rounds) rouse() {
	select {
	case r.wake <- struct{}{}:
	default:
	}
}

func (g *Gate) beginRound() (number uint64, wanted bool) {
	g.mu.Lock()
	defer g.mu.Unlock()
	r := &g.rounds
	if wanted = r.wanted > r.begun; wanted {
		r.begun++
	}
	return r.begun, wanted
}

// endRound returns all that waited for a round, or for an earlier one, and whether another is wanted.
func (g *Gate) endRound(number uint64, confirmed bool) (due waiters, again bool) {
	g.set(func() {
		r := &g.rounds
		if confirmed {
			r.confirmed = max(r.confirmed, number)
		} else if number >= r.begun && r.wanted > r.confirmed {
			r.wanted = r.begun + 1
		}
		due, again = make(waiters, 0, len(r.waiters)), r.wanted > r.begun
		r.waiters = slices.DeleteFunc(r.waiters, func(w waiter) bool {
			if w.round <= number {
				due = append(due, w)
			}
			return w.round <= number
		})
	})
	return due, again
}

type waiters []waiter

func (due waiters) resume() {
	for _, w := range due {
		w.resume()
	}
}
