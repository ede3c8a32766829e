package postgres

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/jackc/pgx/v5/pgconn"

	"cellmend/internal/postgres/commitgate"
	"cellmend/internal/postgres/server"
	"cellmend/internal/postgres/stream"
	"cellmend/internal/postgres/supervisor"
	"cellmend/internal/postgres/wal"
	"cellmend/internal/sched"
	"cellmend/internal/shard"
)

// Lead implements guard.Engine. A standby's sessions end, and a kept primary's wait for the term's write quorum.
func (e *Engine) Lead(term uint64) error {
	waived := e.gate.Status().GetRecord().GetCause() == shard.WaivedCause
	return e.change("promoting the server", func() error {
		var suspended bool
		e.get(func() { suspended = e.relaying.suspended })
		if v := e.look(); v.ledger == nil || v.Led != suspended || v.Data != sound {
			return errors.New("it has no data that is ready")
		}
		ctx, cancel := sched.WhileAdvancing(e.life, e.t.Lead(), e.promotionProgress)
		defer cancel()
		open := func(ctx context.Context, term uint64) error { return e.promote(ctx, term, waived) }
		if suspended {
			open = e.resume
		}
		err := open(ctx, term)
		if err != nil {
			e.front.Drop() // before the answers that it holds back could pass for a standby's
			e.set(func() { e.leading = false })
			e.front.Drop()
			err = errors.Join(err, context.Cause(ctx), e.demote())
		}
		return err
	})
}

// promotionProgress is a count that moves while the server recovers, is fed or replays.
func (e *Engine) promotionProgress() (count uint64) {
	e.get(func() { count = e.steps + uint64(e.server.flushed+e.server.Replayed+e.end) })
	return count
}

// advance counts a step of a promotion as progress. On a slow disk, its steps together take longer than it may stand still.
func (e *Engine) advance() { e.get(func() { e.steps++ }) }

// promote opens a term with the record by which a standby's server ends recovery.
func (e *Engine) promote(ctx context.Context, term uint64, waived bool) error {
	v := e.look()
	// The server is about to replay entries that have no write quorum yet.
	e.set(func() { e.leading, e.exposed = true, v.end })
	e.endStandbySessions(ctx)
	e.advance()
	if err := e.plantSlots(ctx); err != nil {
		return err
	}
	process, err := e.awaitFed(ctx, v.end)
	if err != nil {
		return err
	}
	// A record that names this replica may be older than the news of its damage.
	if err := e.files.VerifyForPromotion(ctx); err != nil {
		return err
	}
	e.advance()
	added := v.promotion(term, v.end)
	if err := e.amend(func(l *ledger) { l.Eras, l.Led = append(l.erasUpTo(v.end), added...), true }); err != nil {
		return err
	}
	e.advance()
	opened := added[len(added)-1]
	// The server takes the first number that has no history file.
	if err := errors.Join(e.putHistories(e.look().ledger, added[0].Timeline, opened.Timeline-1), e.archive.BeforePromotion()); err != nil {
		return err
	}
	e.advance()
	// The relay logs in while the server makes its new timeline's first segment.
	var relay *pgconn.PgConn
	var login task
	login.start(ctx, func(ctx context.Context) { relay, _ = e.connectRelay(ctx, process.RelayName) }) // it is tried again
	if err = e.endRecovery(ctx, process, v.eraAt(v.end).Timeline, opened); err == nil {
		e.advance()
		e.prepareForClients(ctx)
		err = e.takeOver(ctx, waived)
	}
	if err == nil {
		err = e.slots.Open(ctx)
	}
	if err == nil {
		e.advance()
		login.done.Wait()
		err = e.startLeading(ctx, process, relay, opened)
		relay = nil
	}
	if login.stop(); relay != nil {
		_ = relay.Conn().Close() // it was never used
	}
	if server.LockedOut(err) != nil {
		err = errors.Join(err, e.restoreLogin(ctx, process))
	}
	return err
}

// prepareForClients fails no promotion. A server that gives out no transaction IDs, for fear of their wrapping around, must lead to be vacuumed.
func (e *Engine) prepareForClients(ctx context.Context) {
	if err := e.commits.PassOverTransactions(ctx, e.advance); err != nil {
		e.opts.Log.Warn("a transaction ID that was lost in a failover may be given out again", "error", err)
	}
	// The shard must not stay down for unlogged sequences.
	limited, cancel := context.WithTimeout(ctx, e.t.Lead()/2)
	defer cancel()
	if err := e.unlogged.ResetSequences(limited, e.advance); err != nil {
		e.opts.Log.Warn("a new unlogged sequence may give no value until the primary next moves or restarts", "error", err)
	}
	if err := e.home.RefuseTablespaces(currentData); err != nil {
		e.opts.Log.Warn("CREATE TABLESPACE will not be refused", "error", err)
	}
}

// endStandbySessions keeps a session that was opened on a standby from ever writing. Closing its
// connection is not enough, since its backend may have statements that it has yet to run.
func (e *Engine) endStandbySessions(ctx context.Context) {
	e.front.Drop()
	if err := supervisor.EndSessions(ctx, e.session); err != nil {
		e.opts.Log.Warn("the standby's backends are left to notice that their clients have gone", "error", err)
	}
}

// awaitFed waits until the server has the WAL up to end. It puts a wrong source
// right itself, since no repair may change a primary's settings.
func (e *Engine) awaitFed(ctx context.Context, end wal.LSN) (*server.Process, error) {
	for corrected := (time.Time{}); ; corrected = time.Now() {
		var s serverState
		err := e.awaitServer(ctx, func() bool {
			s = e.server
			return s.flushed >= end || s.Up && s.Conninfo != server.Conninfo && s.Asked.After(corrected)
		})
		if err != nil || s.flushed >= end {
			return s.process, err
		}
		if err := e.correct(ctx, s, true); err != nil {
			return nil, err
		}
	}
}

func (e *Engine) endRecovery(ctx context.Context, process *server.Process, parent uint32, opened era) error {
	e.holdDatabases(process)
	if err := process.Promote(); err != nil {
		return err
	}
	e.get(func() { e.server.promoting = e.server.process == process })
	for !e.leftRecovery(ctx) {
		sched.Rest(ctx, promotePoll)
		if err := errors.Join(ctx.Err(), e.awaitServer(ctx, func() bool { return true })); err != nil {
			return err
		}
	}
	// The server picks its timeline and where that begins. Both must be as planned.
	name := filepath.Join(serverWALDir, stream.HistoryName(opened.Timeline))
	history, err := e.home.ReadFile(name)
	for ; err != nil && !errors.Is(err, fs.ErrNotExist); history, err = e.home.ReadFile(name) {
		if !sched.Rest(ctx, relayRetry) {
			return err // that is no evidence against the data, which is checked before its next start
		}
	}
	if want := fmt.Sprintf("%d\t%s\t", parent, opened.Begin); err != nil || !strings.Contains("\n"+string(history), "\n"+want) {
		return errors.Join(fmt.Errorf("it did not open timeline %d at %s", opened.Timeline, opened.Begin), err,
			e.amend(func(l *ledger) { l.Led, l.Data = false, lost }))
	}
	return nil
}

// startLeading returns once the log has the promoted server's first record.
func (e *Engine) startLeading(ctx context.Context, process *server.Process, relay *pgconn.PgConn, opened era) error {
	e.leadership.start(e.life,
		e.sequences.Load().Run,
		func(ctx context.Context) { e.keepRelaying(ctx, relay, process.RelayName, opened) },
		func(ctx context.Context) { e.commits.Run(ctx, process, e.serverWAL(opened.Timeline)) },
		func(ctx context.Context) { e.archive.Lead(ctx, opened.Timeline, opened.Begin) },
		e.unlogged.Watch, e.keepRoom, e.slots.KeepPublishing, e.checkpoint)
	var refusal error
	err := e.awaitServer(ctx, func() bool { refusal = e.server.relayRefusal; return refusal != nil || e.durable() > opened.Begin })
	return errors.Join(err, refusal)
}

func (e *Engine) leftRecovery(ctx context.Context) bool {
	row, err := e.session.Row(ctx, "select pg_is_in_recovery()")
	if server.LockedOut(err) != nil {
		control, err := e.home.ReadControl(ctx, currentData)
		return err == nil && control.Primary
	}
	return err == nil && row[0] == "f"
}

// checkpoint hurries the one that follows a promotion. Until it is done,
// pg_rewind 15 takes this server to be on its old timeline, and can't rewind it.
func (e *Engine) checkpoint(ctx context.Context) {
	// The clients that have waited go first.
	if e.await(ctx, e.commits.Serving) != nil || !sched.Rest(ctx, commitgate.RenewEvery) {
		return
	}
	session := e.home.NewSession()
	defer session.Close()
	if _, err := session.Row(ctx, "checkpoint"); err != nil && ctx.Err() == nil {
		e.opts.Log.Warn("the checkpoint after promotion failed", "error", err)
	}
}

// Yield implements guard.Engine. A primary's server can't become a standby
// while it runs, so it is stopped, and recovers in the background.
func (e *Engine) Yield() error {
	var led bool
	if e.get(func() { led = e.ledger != nil && e.ledger.Led }); led {
		e.front.Drop() // before the answers that it holds back could pass for a standby's
	}
	e.set(func() {
		e.leading = false
		// A term change may need the server, and while it keeps trying no repair can start that.
		if !led && e.server.fault == supervisor.Exited {
			e.server.fault = ""
		}
	})
	if !led {
		return nil
	}
	e.front.Drop()
	return e.change("stopping the primary's server", e.demote)
}

func (e *Engine) demote() error {
	e.leadership.stop()
	if v := e.look(); !v.Led && v.Data == sound {
		return nil // it never left recovery
	}
	e.supervision.stop()
	return e.standBy()
}

// standBy starts the stopped server as a standby.
func (e *Engine) standBy() error {
	if v := e.look(); v.Led {
		if err := e.closeTerm(v); err != nil {
			return err
		}
	}
	e.set(func() { e.server = serverState{} })
	e.supervision.start(e.life, e.supervise)
	return nil
}

// closeTerm has the log take every record that the server wrote as a primary, since its data may reflect any of them.
// But a server that someone started by hand has written records of its own, where the followers may have others.
func (e *Engine) closeTerm(v view) error {
	written, foreign := e.serverWAL(v.Eras[len(v.Eras)-1].Timeline), e.home.RanByHand(currentData)
	if foreign {
		e.opts.Log.Error("a server was started by hand on this data, which will be replaced")
	} else if err := v.log.Refill(written); err != nil {
		return err
	}
	if err := v.log.Sync(); err != nil {
		return err
	}
	end := v.log.End()
	e.set(func() { e.end, e.exposed, e.relaying = end, end, relaying{} })
	// Data that is gone shows in the supervisor, and leaves the log usable.
	unsignalled := e.home.Put(filepath.Join(currentData, standbyFile), nil)
	if err := errors.Join(e.dropUnfinished(written, end), unsignalled); err != nil {
		e.opts.Log.Error("the server can't be made a standby yet", "error", e.checkSync(err))
	}
	return e.amend(func(l *ledger) {
		if l.Led, l.Sealed, l.Eras, l.Unsignalled = false, end, l.erasUpTo(end), unsignalled != nil; foreign {
			l.Data = lost
		}
	})
}

// signalStandby writes the file that closeTerm could not.
func (e *Engine) signalStandby() error {
	if !e.look().Unsignalled {
		return nil
	}
	if err := e.home.Put(filepath.Join(currentData, standbyFile), nil); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return e.checkSync(err)
	}
	return e.amend(func(l *ledger) { l.Unsignalled = false })
}

// dropUnfinished erases the head of a record that the server began at end. If the part that it wrote
// stops at a segment's end, it would ask only for the rest, and replay nothing while it waited for that.
func (e *Engine) dropUnfinished(written wal.Files, end wal.LSN) error {
	head, err := written.Read(end, end+wal.PageSize-end%wal.PageSize)
	if err != nil || len(wal.TrimZeros(head)) == 0 {
		return err
	}
	file, err := e.home.OpenFile(filepath.Join(serverWALDir, written.Name(end)), os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	_, err = file.WriteAt(make([]byte, len(head)), int64(end-written.Size.Floor(end)))
	return errors.Join(err, file.Sync(), file.Close())
}

// serverWAL is the server's own pg_wal.
func (e *Engine) serverWAL(timeline uint32) wal.Files {
	return wal.Files{Dir: e.home.Path(serverWALDir), Size: e.look().SegmentSize, Timeline: timeline}
}
