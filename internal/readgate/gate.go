package readgate

import (
	"context"
	"sync"
	"time"

	"cellmend/internal/sched"
)

// Log is the replica's role and log at one instant.
type Log struct {
	// Leading lasts from the start of a promotion to the end of the term.
	Leading bool
	// Suspended is set between two terms of the same primary, and Resumed is when that last ended.
	Suspended bool
	Resumed   time.Time
	// End is the last index in the log, and Commit the last that has a write quorum.
	// The gate must be told of an End before any follower can be given its entry.
	End, Commit uint64
	// CommitsFollow says that the database answers a write before its entry has committed, and that the port then waits for that.
	CommitsFollow bool
}

// Quorum is the guard's way to the followers. Its methods need the scheduler's turn, and are described in package engine.
type Quorum interface {
	ConfirmRead(timeout time.Duration) error
	ConfirmTerm(timeout time.Duration) error
	Lease() time.Duration
	AwaitLease(beyond time.Time, timeout time.Duration) time.Time
	ReadsOnLease() bool
	Distance() time.Duration
}

// Options are a Gate's surroundings. It calls the functions with no lock held.
type Options struct {
	Sched  *sched.Real
	Quorum Quorum
	// OpeningPatience is how long clients are kept while a term that keeps the primary has no write quorum yet.
	OpeningPatience time.Duration
	// ServingChanged says that Serving may give another answer.
	ServingChanged func()
	// DropClients ends every session at the port.
	DropClients func()
}

// Need is what an answer could get wrong if its primary had been replaced. An answer with several parts has the highest of theirs.
type Need uint8

const (
	// Provisional is an answer that promises nothing until its transaction ends, or that of a login.
	Provisional Need = iota
	// Read is one that tells of the database's state.
	Read
	// Commit is one that may acknowledge a write, even one that changed nothing. It is also right for an answer of unknown kind.
	Commit
)

// Gate decides whether a primary's term lets it answer.
type Gate struct {
	opts Options

	// mu guards the rest, and is never held across a call or I/O.
	mu    sync.Mutex
	moved sync.Cond
	log   Log
	// serving is the part of a term in which a write quorum keeps confirming it, and leased is when the latest lease ends.
	serving bool
	leased  time.Time
	// stood is when it asked the latest question to which a write quorum said that the term stands, though it gave no lease.
	stood time.Time
	// readsOnLease is the mode of the term that gave that lease.
	readsOnLease bool
	// asked says that a request has come since the lease was last extended.
	asked  bool
	rounds rounds
}

// New returns the Gate of a replica that does not lead.
func New(opts Options) *Gate {
	g := &Gate{opts: opts}
	g.moved.L, g.rounds.wake = &g.mu, make(chan struct{}, 1)
	return g
}

// Observe takes each new state of the log, in order. It does not wait.
func (g *Gate) Observe(log Log) {
	g.set(func() { g.log, g.serving = log, g.serving && log.Leading && !log.Suspended })
}

// Run keeps a primary's lease and runs its rounds, from its promotion until ctx ends.
func (g *Gate) Run(ctx context.Context) {
	var running sync.WaitGroup
	running.Go(func() { g.keepConfirming(ctx) })
	g.keepLease(ctx)
	running.Wait()
}

// Clear reports whether a primary may now give an answer to the request that has a ticket. It does not wait.
func (g *Gate) Clear(ticket Ticket, need Need) bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.holdsLease() && !g.owes(ticket, need)
}

// Await waits until the gate is Clear, or the replica does not lead, and says which.
// It looks at ctx only if it has to wait, so a caller that must not wait can give one that has ended.
func (g *Gate) Await(ctx context.Context, ticket Ticket, need Need) (leading bool, err error) {
	err = sched.Await(ctx, &g.moved, func() bool {
		leading = g.log.Leading
		return !leading || !g.want(ticket, need) && g.holdsLease()
	})
	return leading, err
}

// set changes the fields under mu, and wakes whatever waits on them.
func (g *Gate) set(change func()) {
	g.mu.Lock()
	defer g.mu.Unlock()
	change()
	g.moved.Broadcast()
}
