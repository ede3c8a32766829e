package supervisor

import (
	"log/slog"
	"time"

	"cellmend/internal/child"
	"cellmend/internal/postgres/server"
	"cellmend/internal/postgres/wal"
)

// Fault is why a server stays stopped until a repair starts it again. It is empty for one that has none.
type Fault = child.Fault

// The faults, in the words that a replica's status gives them.
const (
	Exited         Fault = child.Exited
	Hung           Fault = child.Hung
	PromotedByHand Fault = "server promoted by hand"
	ReceiverStuck  Fault = "WAL receiver stuck"
	ReplayStuck    Fault = "replay stuck"
	AheadOfLog     Fault = "server ahead of its log"
)

// Snapshot is what the engine has done with the server, and expects of it, at one instant.
type Snapshot struct {
	// Sound data reflects some beginning of the log, and Diverged data a tail that was cut. Data that is neither is lost.
	Sound, Diverged bool
	// Led says that the replica has begun a term with this server, and Promoting that the server has been told so.
	// Leading says that the term goes on, and Unserved that its port has no write quorum to serve clients with.
	Led, Promoting, Leading, Unserved bool
	// ReplayLimit is the end of what a standby may be fed, and ResumeAt as far as an earlier run may have replayed.
	ReplayLimit, ResumeAt wal.LSN
	// Sent and Flushed are how far its WAL receiver has been fed, and has got. Applied is how far replay has, by its word or a probe's.
	Sent, Flushed, Applied wal.LSN
	// Withheld says that the guard is leaving the WAL after Sent for later.
	Withheld bool
	// Received is how far a primary's streams have got, and Commit how much of that has a write quorum.
	// Both are 0 unless commits should return. They do not depend on whether a stream is open just now.
	Received, Commit wal.LSN
	// RelaySteps rises while the guard, and not the server, holds that stream up.
	RelaySteps uint64
	// Secret is the guard's password.
	Secret server.Secret
}

// expected returns how far a standby should replay.
func (s Snapshot) expected() wal.LSN {
	if s.Withheld {
		return min(s.Sent, s.ReplayLimit)
	}
	return s.ReplayLimit
}

// steady reports whether the engine expects no change of a server in that role.
func (s Snapshot) steady(promoted bool) bool {
	return s.Sound && s.Led == promoted && s.Leading == promoted && !s.Unserved
}

// Status is what the probes have shown.
type Status struct {
	// Reading is the latest answer.
	Reading
	// Up says that it has answered, and UpSince when it first did.
	Up      bool
	UpSince time.Time
	// Closed says that it has all the WAL that its data may reflect, and still takes no session. It then waits to
	// learn which transactions are running, which the primary can't say while one has over 64 subtransactions.
	Closed bool
	// HeldUp says that its WAL receiver or its replay has work and is not moving.
	HeldUp bool
	// Stall is why its commits do not return, if that is its own doing.
	Stall error
	// LockedOut is what the last probe found wrong with the guard's role, and could not put right.
	LockedOut error
}

// Replica is what a Watcher needs of its engine.
type Replica interface {
	Snapshot() Snapshot
	// Probed and Tried publish what each job has found.
	Probed(Status)
	Tried(Trials)
	// Refused says why a server that has yet to answer refuses the guard.
	Refused(why error)
	// Advance counts a step of the server's recovery as progress, for whatever waits for it.
	Advance()
	// HasReplayedOwnWAL reports whether a server that has replayed so far has no change left in its pg_wal.
	HasReplayedOwnWAL(at wal.LSN) (bool, error)
	// MarkLost stores that the server's data can only be replaced.
	MarkLost() error
}

// Options configure a Watcher.
type Options struct {
	Replica   Replica
	Connector *server.Connector
	// Session is the guard's lasting one.
	Session *server.Session
	Process *server.Process
	Lull    *child.Lull
	Log     *slog.Logger
}

// Watcher is that of one run of a server.
type Watcher struct {
	opts   Options
	probes *child.Rounds
	// answered is closed at the server's first answer.
	answered chan struct{}
}

// New returns the Watcher of a server that has just been started.
func New(opts Options) *Watcher {
	return &Watcher{opts: opts, probes: opts.Lull.Rounds(server.ProbeLoop, server.CatalogChanged), answered: make(chan struct{})}
}

// ProbeNow has the next probe begin without its pause.
func (w *Watcher) ProbeNow() { w.probes.Hurry() }
