package postgres

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"time"

	"cellmend/api"
	"cellmend/internal/postgres/sequences"
	"cellmend/internal/postgres/server"
	"cellmend/internal/postgres/supervisor"
	"cellmend/internal/postgres/wal"
)

// A primary's server that has crashed can be started again in the same term (docs/protocol.md, rule 4). It can't be started as a
// standby and promoted, since a term has only one timeline. So it recovers as a plain primary does, from a pg_wal that has first been
// made equal to the log. Clients then come in by the same steps as after a promotion.

// restartState is how far a primary has got with that.
type restartState uint8

const (
	// notRestarting is also the state after an attempt that may be repeated.
	notRestarting restartState = iota
	restarting
	// beyondRestart lasts until the replica yields.
	beyondRestart
)

// restartingDrift keeps the database reported as down during a recovery, so that a failover overtakes that whenever one can.
const restartingDrift = "server recovering from a crash"

// restartable is that of engine.State. The caller holds mu.
func (e *Engine) restartable() bool {
	crashed := e.server.fault == supervisor.Exited || e.server.fault == supervisor.Hung
	return crashed && e.leading && e.stage == termRelaying && e.restart == notRestarting && !e.relaying.suspended &&
		e.ledger.Data == sound && e.disk == api.Disk_DISK_OK && e.damage() == nil
}

// restarter is the engine as an engine.Restarter.
type restarter struct{ e *Engine }

// RestartServer implements engine.Restarter.
func (r restarter) RestartServer(term uint64) error {
	e := r.e
	return e.change("restarting the primary's server", func() error {
		var may bool
		if e.get(func() { may = e.restartable() }); !may {
			return nil
		}
		e.recovery.stop()
		e.front.Drop()
		e.leadership.stop()
		e.supervision.stop()
		v, err := r.takeWritten()
		if err != nil {
			e.announce(func() { e.restart = beyondRestart })
			return err
		}
		// The gate and the pools forget the last server, as they do between two terms.
		e.set(func() { e.leading, e.end, e.replayLimit, e.relaying = false, v.end, v.end, relaying{} })
		e.announce(func() { e.leading, e.stage, e.restart, e.opened = true, termPromoting, restarting, 0 })
		p := &promotion{e: e, term: term, from: v, opened: era{Term: term, Timeline: v.eraAt(v.end).Timeline, Begin: v.end}}
		e.recovery.start(e.life, p.recoverInPlace)
		return nil
	})
}

// takeWritten has the log take every record that the server wrote, since its data may reflect any of them. It returns the log after that.
func (r restarter) takeWritten() (view, error) {
	e, v := r.e, r.e.look()
	if standby, err := e.home.Exists(filepath.Join(currentData, standbyFile)); standby || err != nil || e.home.RanByHand(currentData) {
		return v, errors.Join(errors.New("its data has been started or changed by hand"), err)
	}
	run, err := runner{e}.refill(v)
	if err := errors.Join(err, v.log.Sync()); err != nil {
		return v, e.checkSync(err)
	}
	if why := e.files.Findings().Losses.Why; why != "" {
		return v, errors.New(why)
	}
	if v.log.End() < v.end { // a gated commit is offered to the followers before the log has written it
		return v, fmt.Errorf("the log ends at %s, and a follower may have it up to %s", v.log.End(), v.end)
	}
	v.end = v.log.End()
	return v, errors.Join(e.amend(func(l *ledger) { l.LastRun = run }), e.settings.EndTerm())
}

// errShortRecovery means that the server has begun to write at a place where the log has other records.
var errShortRecovery = errors.New("its recovery ended short of the log")

// recoverInPlace takes the place of promote. It is the engine's recovery task, which a Yield ends.
func (p *promotion) recoverInPlace(ctx context.Context) {
	e := p.e
	var err error
	var took []any
	for _, step := range []struct {
		name string
		take func(context.Context) error
	}{
		{"wal", p.alignWAL},
		{"quorum", p.awaitQuorum},
		{"archive", p.requeueSegments},
		{"recovery", p.awaitRecovery},
		{"files", e.files.VerifyForPromotion},
		{"ids", p.prepareForClients},
		{"settings", p.takeOver},
		{"open-slots", e.slots.Open},
		{"more-files", e.files.VerifyPromoted},
		{"relay", p.startLeading},
	} {
		began := time.Now()
		err = step.take(ctx)
		if took = append(took, step.name, time.Since(began).Round(100*time.Microsecond).String()); err != nil {
			break
		}
	}
	e.opts.Log.Info("the steps of the restart took", took...)
	if err == nil {
		e.announce(func() { e.restart = notRestarting })
		return
	}
	if ctx.Err() != nil {
		return // whoever ended it stops the server
	}
	e.opts.Log.Error("the server could not be restarted in its term", "error", err)
	e.front.Drop()
	e.leadership.stop()
	e.supervision.stop()
	if errors.Is(err, errShortRecovery) {
		err = errors.Join(err, watchedReplica{e}.MarkLost())
	}
	e.announce(func() {
		if e.server.fault == "" { // otherwise the server's own words say more
			e.server, e.starts.Failure = serverState{fault: supervisor.Exited}, err
		}
		e.restart, e.stage = notRestarting, termRelaying
	})
}

// alignWAL makes the stopped server's WAL end exactly where the log does. The log may have gated commits that were only in the server's memory.
// An unfinished record is written over, even if its head fills segments: the archive gets none that the log does not have whole.
func (p *promotion) alignWAL(ctx context.Context) error {
	e, v := p.e, p.from
	defer e.holdLog()()
	if err := completeStopped(ctx, e.home, v); err != nil {
		return err
	}
	return walDir{e.home.Dir}.dropUnfinished(stoppedWAL(e.home, v), v.end)
}

// awaitQuorum comes before the server starts, since its recovery makes every commit in the log visible at once.
func (p *promotion) awaitQuorum(ctx context.Context) error {
	return p.e.await(ctx, func() bool { return p.e.commit >= p.from.end })
}

// requeueSegments gives the archiver the segments that the server had finished, and had yet to queue.
func (p *promotion) requeueSegments(ctx context.Context) error {
	e, v := p.e, p.from
	written, size := stoppedWAL(e.home, v), v.SegmentSize
	for at := max(v.archived.Segment, v.log.Start()); v.archived.Kept() && at < size.Floor(v.end); at += wal.LSN(size) {
		present, err := e.home.Exists(filepath.Join(serverWALDir, written.Name(at)))
		if present && v.eraAt(at+wal.LSN(size)).Timeline == written.Timeline {
			err = e.archive.Enqueue(ctx, written.Name(at))
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// awaitRecovery starts the server, and returns once that has replayed all of the log.
func (p *promotion) awaitRecovery(ctx context.Context) error {
	e, end := p.e, p.from.end
	start, err := e.home.ReadStart(ctx, currentData)
	if err != nil {
		return err
	}
	// A recovery ends with a checkpoint, which is the first record that it writes. But a server that was shut down makes no recovery,
	// and has all of the log if that ends with its checkpoint.
	least := end
	if start.Redo == start.Checkpoint && start.Checkpoint < end {
		last, err := p.from.log.Records(start.Checkpoint, end, 1)
		if err != nil {
			return err
		}
		if start.Checkpoint+wal.LSN(len(last)) == end {
			least = start.Redo
		}
	}
	e.announce(func() { e.server = serverState{} })
	e.supervision.start(e.life, runner{e}.supervise)
	var s serverState
	if err := e.awaitServer(ctx, func() bool { s = e.server; return s.Up }); err != nil {
		return err
	}
	if p.process = s.process; !s.Promoted || s.Redo < least {
		return fmt.Errorf("%w: at %s, and not %s", errShortRecovery, s.Redo, end)
	}
	return nil
}

// beginRecovery is called with a server that has just been started to recover in place. Nobody
// enters a database of it until the sequences there have been passed over, as after a promotion.
func (r restarter) beginRecovery(process *server.Process) error {
	e := r.e
	pass := sequences.NewPass(promoted{e}, e.opts.Log)
	e.sequences.Store(pass)
	if early := process.HoldEntrance(timedEntrance{pass, e.logins.entrance}); len(early) > 0 {
		return errors.New("a background worker had entered a database before that could be held")
	}
	// It has all of its WAL, so its watcher must not take the checkpoint that ends a recovery for a stuck replay.
	e.get(func() { e.server.sent = e.replayLimit })
	return process.AllowPromotion()
}
