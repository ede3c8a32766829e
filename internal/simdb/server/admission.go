package server

import (
	"time"

	"cellmend/internal/command"
	"cellmend/internal/overload"
	"cellmend/internal/sched"
)

// A request weighs 1, and 1 more for each weightBytes.
const weightBytes = 512

// oneCommit is about the weight of small requests that one sync and one fetch carry. To refuse any of so few would make no answer quicker.
const oneCommit = 4 * command.MaxPending

// A replica has one processor. Clients that could all run at once would keep it from its
// followers, for long enough to be deposed, so past a weight of mostAdmitted a batch waits
// its turn. One of under smallBatch goes ahead.
const mostAdmitted, smallBatch = 32 * command.MaxPending, 64

// admission keeps a primary from taking more than it can answer in time. It needs the turn.
type admission struct {
	s     sched.Scheduler
	limit overload.Limit
	// door is held by the large batch that is next, which freed wakes.
	door  *sched.Limiter
	freed sched.Signal
}

func newAdmission(s sched.Scheduler) *admission {
	return &admission{s: s, limit: overload.Limit{Least: smallBatch, Together: oneCommit}, door: sched.NewLimiter(s, 1)}
}

// ticket admits the first n requests of a batch.
type ticket struct {
	n int
	overload.Ticket
}

func weightOf(r *command.Request) int { return 1 + (len(r.Key)+len(r.Value))/weightBytes }

func weightOfAll(requests []command.Request) (weight int) {
	for i := range requests {
		weight += weightOf(&requests[i])
	}
	return weight
}

// admit says how many requests of some age may run. If any, the caller must call done. It may yield.
func (a *admission) admit(requests []command.Request, age time.Duration) ticket {
	arrived := a.s.Now().Add(-age)
	if weightOfAll(requests) >= smallBatch && !a.awaitTurn(a.limit.Bound()) {
		return ticket{}
	}
	now, n, weight := a.s.Now(), 0, 0
	for ; n < len(requests) && a.limit.Admits(now.Sub(arrived), weight); n++ {
		weight += weightOf(&requests[n])
	}
	return ticket{n, a.limit.Take(weight, now)}
}

func (a *admission) awaitTurn(wait time.Duration) bool {
	began := a.s.Now()
	if !a.door.Acquire(wait) {
		return false
	}
	defer a.door.Release()
	return sched.Until(a.s, &a.freed, wait-a.s.Now().Sub(began), func() bool { return a.limit.Running() < mostAdmitted })
}

func (a *admission) done(t ticket, answered bool) {
	a.freed.Broadcast()
	a.limit.Done(t.Ticket, answered, a.s.Now())
}

// shedWrites remembers the last write with an ID that a connection had declined.
type shedWrites struct{ session, seq uint64 }

// blocks reports whether a write was sent before its client knew of that refusal. A
// session's writes apply in order, so it could only take up room in the log.
func (s shedWrites) blocks(id command.ID) bool {
	return id.Session != 0 && id.Session == s.session && id.Pending > 0 && id.Seq-id.Pending <= s.seq
}
