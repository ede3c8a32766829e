package postgres

import (
	"context"

	"cellmend/internal/postgres/integrity"
	"cellmend/internal/postgres/wal"
)

// checkedReplica is the engine as the checker of its files sees it. It is also the engine.FileKeeper.
type checkedReplica struct{ e *Engine }

func newChecker(e *Engine) *integrity.Checker {
	return integrity.New(integrity.Options{Replica: checkedReplica{e}, Home: e.home, Session: e.session, Data: currentData, Log: e.opts.Log})
}

// snapshot needs mu.
func (r checkedReplica) snapshot() integrity.Snapshot {
	e, s := r.e, &r.e.server
	now := integrity.Snapshot{
		Log: e.log, End: e.end, Commit: e.commit, Rewrites: e.rewrites,
		Sound: e.ledger != nil && e.ledger.Data == sound, Measured: e.ledger != nil && e.ledger.Measured,
		Up: s.Up, CaughtUp: r.caughtUp(), Closed: s.Closed, Stopped: s.fault != "", Promoted: s.Promoted, Leading: e.leading,
		Redo: s.Redo, Replayed: s.Replayed, Progress: e.steps + uint64(min(s.Replayed, s.resumeAt)),
	}
	if e.ledger != nil {
		now.Eras, now.HasLosses = e.ledger, e.ledger.HasLosses
	}
	if !s.Up {
		now.Unstartable = e.starts.Hopeless()
	}
	return now
}

// caughtUp needs mu. A former primary may answer before it has replayed what it did to its files.
func (r checkedReplica) caughtUp() bool {
	s := &r.e.server
	return s.Up && (s.Promoted || s.Replayed >= min(s.resumeAt, r.e.replayLimit))
}

// damage is the evidence against the server's files, or nil. The caller holds mu.
func (e *Engine) damage() error { return e.files.Findings().Damage(checkedReplica{e}.snapshot()) }

func (r checkedReplica) Snapshot() (now integrity.Snapshot) {
	r.e.get(func() { now = r.snapshot() })
	return now
}

func (r checkedReplica) Await(ctx context.Context, done func(integrity.Snapshot) bool) error {
	return r.e.await(ctx, func() bool { return done(r.snapshot()) })
}

func (r checkedReplica) Wake()     { r.e.set(func() {}) }
func (r checkedReplica) Announce() { r.e.announce(func() {}) }
func (r checkedReplica) Advance()  { r.e.advance() }

func (r checkedReplica) Drain(ctx context.Context) error {
	// The log of a primary that is being restarted has all that its clients wrote, and no relay to bring it more.
	var whole bool
	if r.e.get(func() { whole = r.e.restart == restarting && r.e.relaying.intake == nil }); whole {
		return nil
	}
	_, err := r.e.commits.Drain(ctx)
	return err
}

func (r checkedReplica) NoteRedo(redo wal.LSN) {
	r.e.get(func() { r.e.server.Redo = max(r.e.server.Redo, redo) })
}

func (r checkedReplica) NoteMeasured() error {
	return r.e.amend(func(l *ledger) { l.Measured = true })
}

func (r checkedReplica) NoteLosses(stored bool) error {
	if v := r.e.look(); v.ledger == nil || v.HasLosses == stored {
		return nil
	}
	return r.e.amend(func(l *ledger) { l.HasLosses = stored })
}

func (r checkedReplica) DropClients()              { r.e.front.Drop() }
func (r checkedReplica) CheckSync(err error) error { return r.e.checkSync(err) }

// DistrustFiles implements engine.FileKeeper.
func (r checkedReplica) DistrustFiles(why string) error {
	return r.e.outside(func() error { return r.e.files.Distrust(why) })
}

// AcceptDamage implements engine.FileKeeper.
func (r checkedReplica) AcceptDamage() error {
	return r.e.outside(func() error {
		r.e.get(func() { r.e.starts.Failure = nil })
		return r.e.files.Accept()
	})
}
