package server

import (
	"time"

	"cellmend/internal/command"
	"cellmend/internal/sched"
)

const (
	// A request weighs 1, and 1 more for each weightBytes.
	weightBytes = 512
	// A weight of alwaysAdmitted may wait for its quorum however slow that is, so that batches stay worth their sync.
	alwaysAdmitted = 4 * command.MaxPending
	// Beyond that, a request may wait twice as long as one with little ahead of it, within
	// these bounds, and twice that in a burst. All are within simdb.Options.Timeout.
	leastWait, mostWait = 500 * time.Millisecond, 2 * time.Second
)

// A replica has one processor. Clients that could all run at once would keep it from its
// followers, for long enough to be deposed, so past a weight of mostAdmitted a batch waits
// its turn. One of under smallBatch goes ahead.
const mostAdmitted, smallBatch = 32 * command.MaxPending, 64

// admission keeps a primary from taking more than it can answer in time. It needs the turn.
type admission struct {
	s sched.Scheduler
	// running is the weight of the requests that have been admitted and not answered.
	running int
	backlog command.Backlog
	// unloaded is how long the latest batch took that had little ahead of it.
	unloaded time.Duration
	// door is held by the large batch that is next, which freed wakes.
	door  *sched.Limiter
	freed sched.Signal
}

func newAdmission(s sched.Scheduler) *admission {
	return &admission{s: s, door: sched.NewLimiter(s, 1)}
}

// ticket admits the first n requests of a batch.
type ticket struct {
	n, weight, ahead int
	issued           time.Time
}

func weightOf(r *command.Request) int { return 1 + (len(r.Key)+len(r.Value))/weightBytes }

func weightOfAll(requests []command.Request) (weight int) {
	for i := range requests {
		weight += weightOf(&requests[i])
	}
	return weight
}

// admit says how many of the requests may run. If any, the caller must call done. It may yield.
func (a *admission) admit(requests []command.Request) ticket {
	wait := min(max(2*a.unloaded, leastWait), mostWait)
	if weightOfAll(requests) >= smallBatch && !a.awaitTurn(wait) {
		return ticket{}
	}
	t := ticket{ahead: a.running, issued: a.s.Now()}
	for ; t.n < len(requests) && (a.running < alwaysAdmitted || a.backlog.Admits(a.running, 2*wait, wait)); t.n++ {
		a.running += weightOf(&requests[t.n])
	}
	t.weight = a.running - t.ahead
	return t
}

func (a *admission) awaitTurn(wait time.Duration) bool {
	began := a.s.Now()
	if !a.door.Acquire(wait) {
		return false
	}
	defer a.door.Release()
	return sched.Until(a.s, &a.freed, wait-a.s.Now().Sub(began), func() bool { return a.running < mostAdmitted })
}

func (a *admission) done(t ticket, answered bool) {
	now := a.s.Now()
	a.freed.Broadcast()
	if answered && t.ahead+t.weight < command.MaxPending {
		a.unloaded = now.Sub(t.issued)
	}
	if a.running -= t.weight; a.running < command.MaxPending {
		// With few waiting, the pace is that of the clients, and says nothing of what the shard can do.
		a.backlog = command.Backlog{}
	} else if answered {
		a.backlog.Answered(t.weight, now)
	}
}

// shedWrites remembers the last write with an ID that a connection had declined.
type shedWrites struct{ session, seq uint64 }

// blocks reports whether a write was sent before its client knew of that refusal. A
// session's writes apply in order, so it could only take up room in the log.
func (s shedWrites) blocks(id command.ID) bool {
	return id.Session != 0 && id.Session == s.session && id.Pending > 0 && id.Seq-id.Pending <= s.seq
}
