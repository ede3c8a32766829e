package postgres

import (
	"context"

	"cellmend/internal/postgres/rebuild"
	"cellmend/internal/postgres/server"
	"cellmend/internal/postgres/supervisor"
	"cellmend/internal/postgres/wal"
)

// rebuiltReplica is the engine as its rebuilder sees it.
type rebuiltReplica struct{ e *Engine }

func newRebuilder(e *Engine) *rebuild.Rebuilder {
	return rebuild.New(rebuild.Options{
		Replica: rebuiltReplica{e}, Overrides: e.settings,
		Tunnel: rebuild.Tunnel{Creds: e.opts.Creds, Admit: e.admitHost, Pace: rebuiltReplica{e}.pace},
		Home:   e.home, Data: currentData, Timing: e.t, Log: e.opts.Log,
	})
}

func (r rebuiltReplica) pace(bytes int) {
	_ = r.e.opts.Sched.Enter(func() { r.e.gate.PaceRebuild(bytes) }) // a stop ends the tunnel too
}

// TermAt implements rebuild.Eras.
func (l *ledger) TermAt(end wal.LSN) uint64 { return l.eraAt(end).Term }

// snapshot needs mu.
func (r rebuiltReplica) snapshot() rebuild.Snapshot {
	e, s := r.e, &r.e.server
	now := rebuild.Snapshot{
		Log: e.log, End: e.end, ReplayLimit: e.replayLimit, Rewrites: e.rewrites,
		Leading: e.leading, Source: e.wanted.GetSource(), DataBytes: e.dataBytes, Progress: e.steps,
		Server: rebuild.Server{
			Up: s.Up, Promoted: s.Promoted, Paused: s.Paused, Yielding: s.Yielding, Redo: s.Redo, Replayed: s.Replayed, Reported: max(s.Replayed, s.reported),
		},
	}
	if book := e.ledger; book != nil {
		now.Eras, now.System, now.Led = book, book.System, book.Led
		now.Sound, now.Diverged = book.Data == sound, book.Data == diverged
	}
	return now
}

func (r rebuiltReplica) Snapshot() (now rebuild.Snapshot) {
	r.e.get(func() { now = r.snapshot() })
	return now
}

func (r rebuiltReplica) Await(ctx context.Context, done func(rebuild.Snapshot) bool) error {
	return r.e.await(ctx, func() bool { return done(r.snapshot()) })
}

func (r rebuiltReplica) Advance(steps uint64) { r.e.get(func() { r.e.steps += steps }) }

func (r rebuiltReplica) Announce() { r.e.announce(func() {}) }

func (r rebuiltReplica) HoldLog() (release func()) { return r.e.holdLog() }

func (r rebuiltReplica) EndReaders(ctx context.Context) error {
	return supervisor.EndSessions(ctx, r.e.session)
}

func (r rebuiltReplica) FilesSuspect() (suspect bool) {
	r.e.get(func() { suspect = r.e.damage() != nil || !r.e.files.Findings().Losses.Empty() })
	return suspect
}

func (r rebuiltReplica) PagesBeyond(ctx context.Context, end wal.LSN) ([]server.PageAhead, error) {
	e, run := r.e, r.e.look().LastRun
	if !run.Unchecked && run.End <= end {
		return nil, nil // a standby's control file bounds all that it has written itself
	}
	return e.home.PagesAhead(ctx, currentData, end, run.Flush, e.advance)
}

func (r rebuiltReplica) ForgetFiles() error {
	r.e.get(func() { r.e.starts.Failure = nil })
	return r.e.files.Forget()
}

func (r rebuiltReplica) MarkLost() error { return r.e.amend(func(l *ledger) { l.Data = lost }) }

func (r rebuiltReplica) MarkSound(since rebuild.Snapshot, barrier wal.LSN) error {
	e := r.e
	defer e.announce(func() {})
	return e.amend(func(l *ledger) {
		if e.rewrites == since.Rewrites {
			l.LastRun = lastRun{}
			l.Data, e.replayLimit, e.starts.Failed = sound, max(e.replayLimit, barrier), 0
		}
	})
}
