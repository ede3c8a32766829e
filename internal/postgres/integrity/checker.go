package integrity

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"sync"
	"time"

	"cellmend/internal/child"
	"cellmend/internal/postgres/server"
	"cellmend/internal/postgres/wal"
	"cellmend/internal/sched"
)

const (
	// LookEvery is the pause between two looks at the files.
	LookEvery = 500 * time.Millisecond
	// Patience is how long a question to the server may take, and how long Verify waits while nothing advances.
	Patience = 2500 * time.Millisecond
)

// ErrUnfit marks evidence that replay of the log would not make a server's data right. A server that starts
// and answers is no evidence to the contrary, so the data is checked before each start, and before a rewind.
var ErrUnfit = errors.New("its data does not fit its log")

// Snapshot is a replica's log and server at one instant.
type Snapshot struct {
	// Log is nil if the replica has none. End is where its last record ends.
	Log *wal.Log
	End wal.LSN
	// Tail is nil unless a primary has stopped. It then has the records from TailFrom to End, which its log has yet to take.
	Tail     *wal.Files
	TailFrom wal.LSN
	// Eras gives the term of the record that ends at an address. It is nil if the log is.
	Eras interface{ TermAt(end wal.LSN) uint64 }
	// Commit is how much of it is known to have a write quorum.
	Commit wal.LSN
	// Rewrites counts the cuts and copies, which void a read that they overlap.
	Rewrites int
	// Sound says that the server's data reflects some beginning of the log.
	Sound bool
	// Measured says that NoteMeasured has been called since the data and its log were last replaced together.
	Measured bool
	// HasLosses is what NoteLosses was last given.
	HasLosses bool
	// Up says that the server has answered, and CaughtUp that its catalog is as new as its files.
	Up, CaughtUp bool
	// Closed says that it replays, and takes no session. Stopped says that it has a fault.
	Closed, Stopped bool
	// Promoted says that it has left recovery, and Leading that the replica leads a term.
	Promoted, Leading bool
	// Redo is where its recovery would begin, and Replayed how far that has got.
	Redo, Replayed wal.LSN
	// Progress changes while it gets on with its recovery.
	Progress uint64
	// Unstartable is why it keeps failing to start, if the cause is in its data.
	Unstartable error
}

// judgeable reports whether the log and the catalog account for all that the server has done to its files.
func (s Snapshot) judgeable() bool { return s.Sound && s.CaughtUp }

// measurable reports whether the log does, though no catalog may be open.
func (s Snapshot) measurable() bool { return s.Sound && (s.CaughtUp || s.Closed) }

// Replica is what a Checker needs of its engine.
type Replica interface {
	Snapshot() Snapshot
	// Await returns once a condition holds. That must not block, and is tested again at each change and each Wake.
	Await(ctx context.Context, done func(Snapshot) bool) error
	// Wake tells the engine's waiters that the findings have changed, and Announce tells the guard too.
	Wake()
	Announce()
	// Drain returns once the log has all that a primary's server has flushed.
	Drain(ctx context.Context) error
	// Advance counts a step as the progress of whatever waits for the files: a start, a promotion or a copy.
	Advance()
	// NoteRedo gives the redo point of a server that can't be asked for it.
	NoteRedo(wal.LSN)
	// NoteMeasured durably notes, apart from the Checker's own files, that those exist.
	NoteMeasured() error
	// NoteLosses does the same for whether any losses are stored.
	NoteLosses(stored bool) error
	// DropClients ends every client's session.
	DropClients()
	// CheckSync returns its argument, and marks the log as damaged if that is a failed sync.
	CheckSync(error) error
}

// Options configure a Checker.
type Options struct {
	Replica Replica
	Home    *server.Home
	// Session is the guard's own.
	Session *server.Session
	// Data is the server's directory in the home. The Checker's files are beside it, so that a whole copy takes their place too.
	Data string
	Log  *slog.Logger
}

// Checker keeps what is known against a replica's files. It outlasts a run of the server.
type Checker struct {
	opts Options
	// onlyLooks says that the losses are not to be stored.
	onlyLooks bool
	// amending is held to change and store the losses. unstored says that the last attempt to store them failed.
	amending sync.Mutex
	unstored bool

	// stamping is held too for each change of a running server's extents or recent changes, and never across I/O. So CheckImages needs no other lock.
	stamping sync.Mutex

	// mu guards the rest, and is never held across I/O.
	mu       sync.Mutex
	findings Findings
	// accepted says that an operator wants the next promotion to go ahead all the same.
	accepted bool
	// waived says that the latest did so.
	waived bool
	// unasked says that the latest promotion could not ask its standby, and so has judged the files only up to their checkpoint.
	unasked bool
	// asked counts the requests for a thorough look at the files, and answered those that have had one.
	asked, answered uint64
	// rounds are those of the latest Check to run, or nil.
	rounds *child.Rounds
	// scrubber is that of the server that runs, or nil.
	scrubber *scrubber
	// earlier is for the next promotion.
	earlier earlierReading
	// forgiven is where the log ended when damage was last accepted, until the extents have stored that.
	forgiven wal.LSN
	// steps rises while the files are measured, and measurements counts the times that they have been.
	steps, measurements uint64
}

// Findings are what the latest looks have found.
type Findings struct {
	Losses Losses
	// Failing is the server's own complaint about its data, while that lasts, and Locked why it may not use a file that is there.
	Failing, Locked error
	// Alerts has one for each database that refuses the guard's logins. It is replaced, never modified.
	Alerts []string
	// LogNeeded is where the next look will begin to read the log.
	LogNeeded wal.LSN
}

// New returns a Checker that knows of nothing until Load is called.
func New(opts Options) *Checker { return &Checker{opts: opts} }

func (c *Checker) locked(use func()) {
	c.mu.Lock()
	defer c.mu.Unlock()
	use()
}

// Findings returns them as they are now.
func (c *Checker) Findings() (now Findings) {
	c.locked(func() { now = c.findings })
	return now
}

// Damage returns the evidence against the files of a replica in that state, or nil.
func (f Findings) Damage(s Snapshot) error {
	if why := f.Losses.why(); why != "" {
		return errors.New(why)
	}
	// No catalog can be asked until the server opens, which may be only at its promotion.
	if doubt := f.Losses.Doubt(); doubt != nil && s.Closed {
		return doubt
	}
	return cmp.Or(s.Unstartable, f.Failing)
}

// Accept forgets all that is known against the files, and lets the next promotion go ahead with no look at them.
func (c *Checker) Accept() error {
	end := c.opts.Replica.Snapshot().End
	c.locked(func() {
		if c.accepted = true; !c.findings.Losses.Empty() {
			c.forgiven = end
		}
	})
	return c.Forget()
}

// conclude returns the evidence against the server's files, after a new and thorough look. It waits for that only while the server's
// recovery or the measuring advances, since a lock on a catalog or a server that takes no session can hold a look up for ever.
// What no catalog has excused by then counts.
func (c *Checker) conclude(ctx context.Context) (damage error) {
	ctx, cancel := sched.WhileAdvancing(ctx, Patience, c.progress())
	defer cancel()
	looked := c.AskForLook()
	_ = c.opts.Replica.Await(ctx, func(s Snapshot) bool { // either way, what is known decides
		// In this order, the findings are no older than the look.
		done, findings := looked(), c.Findings()
		known := findings.Damage(s)
		damage = cmp.Or(known, findings.Losses.Doubt())
		return known != nil || s.Stopped || damage == nil && (done || !s.judgeable())
	})
	return damage
}

// AskForLook has a thorough look begin soon. The result reports whether that has ended.
func (c *Checker) AskForLook() (looked func() bool) {
	var mine uint64
	c.locked(func() {
		c.asked++
		if mine = c.asked; c.rounds != nil {
			c.rounds.Hurry()
		}
	})
	c.opts.Replica.Wake()
	return func() (done bool) {
		c.locked(func() { done = c.answered >= mine })
		return done
	}
}

// progress returns a position that moves with the server's recovery, and with the measuring until a new one has ended.
func (c *Checker) progress() (position func() uint64) {
	var steps, enough uint64
	c.locked(func() { steps, enough = c.steps, c.measurements+2 }) // one may be under way
	return func() uint64 {
		var moved bool
		if c.locked(func() { moved, steps = c.steps != steps && c.measurements < enough, c.steps }); moved {
			c.opts.Replica.Advance()
		}
		return c.opts.Replica.Snapshot().Progress
	}
}
