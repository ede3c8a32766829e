package commitgate

import (
	"context"
	"log/slog"
	"sync"
	"time"

	"cellmend/internal/postgres/server"
	"cellmend/internal/postgres/wal"
	"cellmend/internal/readgate"
	"cellmend/internal/sched"
)

// These are the read gate's.
const (
	RenewEvery     = readgate.RenewEvery
	ConfirmTimeout = readgate.ConfirmTimeout
)

// Log is the replica's role and log at one instant. Nothing that it points to is modified later.
type Log struct {
	// Leading lasts from the start of a promotion to the end of the term. Led says that the server may have written WAL of its own.
	Leading, Led bool
	// Suspended keeps the server's WAL out of the log between two terms, and Resumed is when that last ended.
	Suspended bool
	Resumed   time.Time
	// Gated says that some sessions' commits wait only here, and not in the server.
	Gated bool
	// End is the last record in the log, Durable the last on this replica's disk, and Commit the last that has a write quorum.
	End, Durable, Commit wal.LSN
	// Received is how far the server's stream has got, which may be within the record after End.
	Received wal.LSN
	// Drawn is the last draw in the log, and Drawing has followed the log to its end.
	Drawn   wal.LSN
	Drawing wal.Drawing
	// Commits are those in the log that may lack a write quorum.
	Commits wal.Commits
}

// Replica is the engine as its gate sees it. The gate calls it with no lock held.
type Replica interface {
	// Process is the running server, or nil.
	Process() *server.Process
	// ServingChanged says that Serving may give another answer.
	ServingChanged()
	// DropClients ends every session at the port.
	DropClients()
	// Take adds to the log what read gives after its end, unless the log is to take nothing now, and makes the log durable.
	Take(read func(after wal.LSN) ([]byte, error)) error
}

// Slots is the keeper of the replication slots, whose changes are in no WAL of the server's own.
type Slots interface {
	// Cover puts the slots' present state in the log.
	Cover(context.Context) error
}

// Options are a Gate's surroundings.
type Options struct {
	Replica Replica
	Sched   *sched.Real
	Quorum  readgate.Quorum
	Slots   Slots
	// Session is the guard's lasting session on the server.
	Session *server.Session
	// Life ends when the engine is closed.
	Life context.Context
	// OpeningPatience is how long clients are kept while a term that keeps the server has no write quorum yet.
	OpeningPatience time.Duration
	Log             *slog.Logger
}

// Gate decides when a primary's answers may be heard.
type Gate struct {
	opts Options
	// Term holds answers for the lease and for confirmations.
	Term *readgate.Gate

	// mu guards the rest. It is taken under the engine's lock, and is never held across a call or I/O.
	mu      sync.Mutex
	waiters sched.Waiters
	log     Log
	flushes flushes
	pulls   pulls
	memory  memory
	settled settled
	// bulky is when the server was last seen to be over leastLead ahead of the write quorum.
	bulky time.Time
	// stirred wakes keepPace.
	stirred chan struct{}
}

// New returns the Gate of a replica that does not lead.
func New(opts Options) *Gate {
	g := &Gate{opts: opts, stirred: make(chan struct{}, 1)}
	g.pulls.wake = make(chan struct{}, 1)
	g.Term = readgate.New(readgate.Options{
		Sched: opts.Sched, Quorum: opts.Quorum, OpeningPatience: opts.OpeningPatience, DropClients: opts.Replica.DropClients,
		ServingChanged: func() { g.set(func() {}); opts.Replica.ServingChanged() },
	})
	return g
}

// Observe takes each new state of the log, in order. It does not wait.
func (g *Gate) Observe(log Log) {
	g.Term.Observe(readgate.Log{
		Leading: log.Leading, Suspended: log.Suspended, Resumed: log.Resumed, End: uint64(log.End), Commit: uint64(log.Commit),
		CommitsFollow: log.Gated,
	})
	if g.set(func() { g.log = log }); log.Received > log.Commit+stirringLead {
		sched.Nudge(g.stirred)
	}
}

// Serving reports whether the replica is a primary whose term a write quorum keeps confirming. It does not wait.
func (g *Gate) Serving() bool { return g.Term.Serving() }

// Run does the gate's background work on a primary, from its server's promotion until ctx ends.
// The files are that server's pg_wal.
func (g *Gate) Run(ctx context.Context, process *server.Process, files wal.Files) {
	var running sync.WaitGroup
	running.Go(func() { g.Term.Run(ctx) })
	g.keepMemory(ctx, process, files)
	running.Wait()
}

// set changes the fields under mu, and wakes whatever waits on them.
func (g *Gate) set(change func()) {
	g.mu.Lock()
	defer g.mu.Unlock()
	change()
	g.waiters.Review()
}

// now returns the log and the server's memory as they are.
func (g *Gate) now() (Log, memory) {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.log, g.memory
}

// await waits for a condition, which is tested under mu. One that holds already is no error, even if ctx has ended.
func (g *Gate) await(ctx context.Context, done func() bool) error {
	return g.waiters.Await(ctx, &g.mu, done)
}

// awaitCommit waits until the log up to goal has a write quorum.
func (g *Gate) awaitCommit(ctx context.Context, goal wal.LSN) error {
	return g.await(ctx, func() bool { g.pull(goal); return g.log.Commit >= goal })
}
