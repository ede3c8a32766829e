package rebuild

import (
	"context"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"cellmend/internal/postgres/server"
	"cellmend/internal/postgres/wal"
	"cellmend/internal/timing"
)

// pollEvery is the pause between two looks at something that wakes no waiter.
const pollEvery = 100 * time.Millisecond

// Eras say what term and timeline each part of a log has.
type Eras interface {
	// TermAt and TimelineAt go by the record that ends at an address.
	TermAt(end wal.LSN) uint64
	TimelineAt(end wal.LSN) uint32
}

// Snapshot is a replica's log and server at one instant.
type Snapshot struct {
	// Log and Eras are nil if the replica is empty. System is the cluster's identifier.
	Log *wal.Log
	Eras
	System uint64
	// End is where the log's last record ends, and ReplayLimit bounds what the server's data may reflect.
	End, ReplayLimit wal.LSN
	// Rewrites counts the cuts and copies, which void a read that they overlap.
	Rewrites int
	// Sound data reflects some beginning of the log, and Diverged data a tail that was cut. Data that is neither is lost.
	Sound, Diverged bool
	// Led says that the server was told to promote, and Leading that its term goes on.
	Led, Leading bool
	// Source is the address of the primary that it is to follow, if it knows one.
	Source    string
	DataBytes uint64
	// Progress rises with each Advance, and while the server recovers.
	Progress uint64
	Server   Server
}

// Server is what is known of the server's present run.
type Server struct {
	// Up says that it has answered, and Promoted that it has left recovery.
	Up, Promoted bool
	// Paused says that its replay has been paused, and Yielding that it waits for a reader.
	Paused, Yielding bool
	// Redo is where its recovery would begin, and Replayed how far that has got.
	Redo, Replayed wal.LSN
	// Reported is Replayed, or more by the word of its WAL receiver, which speaks even while the server takes no session.
	Reported wal.LSN
}

// Replica is what a Rebuilder needs of its engine.
type Replica interface {
	Snapshot() Snapshot
	// Await returns once a condition holds. That must not block.
	Await(ctx context.Context, done func(Snapshot) bool) error
	// Advance counts steps of work as progress, for whatever waits for this replica.
	Advance(steps uint64)
	// Announce says that WantsCopy has changed.
	Announce()
	// HoldLog keeps the log from being trimmed until the result is called.
	HoldLog() (release func())
	// EndReaders ends the sessions that hold up replay.
	EndReaders(ctx context.Context) error
	// FilesSuspect reports whether anything is known against the server's files. ForgetFiles is for files that have been replaced.
	FilesSuspect() bool
	ForgetFiles() error
	// PagesBeyond returns the stopped server's pages that reflect a record after an address, which its control file does not go beyond.
	PagesBeyond(ctx context.Context, end wal.LSN) ([]server.PageAhead, error)
	// MarkLost stores that the data can only be replaced.
	MarkLost() error
	// MarkSound stores that the data reflects the log up to barrier at most, unless the log has been rewritten since a snapshot.
	MarkSound(since Snapshot, barrier wal.LSN) error
}

// Overrides keep a server's own ALTER SYSTEM settings through a rebuild, which would bring its source's.
type Overrides interface {
	SaveOverrides(ctx context.Context, system uint64) error
	RestoreOverrides(ctx context.Context, data string, system uint64) error
	ForgetOverrides() error
}

// Options configure a Rebuilder.
type Options struct {
	Replica   Replica
	Overrides Overrides
	Tunnel    Tunnel
	Home      *server.Home
	// Data is the server's directory in the home.
	Data   string
	Timing timing.Engine
	Log    *slog.Logger
}

// Rebuilder rewinds or replaces the data of one replica's server. It outlasts a run of the server.
type Rebuilder struct {
	opts Options
	// left is nil unless the present data has been a primary's since this process began.
	left atomic.Pointer[leftCheckpoint]
	// mu guards the rest, and is never held across I/O.
	mu       sync.Mutex
	failure  error
	spoilers spoilers
	checked  checkedLog
	wish     copyWish
}

// New returns one that does nothing until it is called.
func New(opts Options) *Rebuilder { return &Rebuilder{opts: opts} }

// Failure returns why the last rewind or base backup failed, until one succeeds or ForgetFailure is called.
func (r *Rebuilder) Failure() error {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.failure
}

// ForgetFailure clears the last rebuild's error, once the replica's data has become usable in another way.
func (r *Rebuilder) ForgetFailure() { r.noteFailure(nil) }

func (r *Rebuilder) noteFailure(err error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.failure = err
}

func (r *Rebuilder) progress() uint64 { return r.opts.Replica.Snapshot().Progress }

// unchanged returns an error if what was read of a snapshot's log can't be trusted.
func (r *Rebuilder) unchanged(s Snapshot) error {
	if r.opts.Replica.Snapshot().Rewrites != s.Rewrites {
		return wal.ErrRewritten
	}
	return nil
}

// until returns a context that ends once a condition holds.
func (r *Rebuilder) until(parent context.Context, done func(Snapshot) bool) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancel(parent)
	var watcher sync.WaitGroup
	watcher.Go(func() {
		defer cancel()
		_ = r.opts.Replica.Await(ctx, done) // either way the wait is over
	})
	return ctx, func() { cancel(); watcher.Wait() }
}
