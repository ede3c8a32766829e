package postgres

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"strings"
	"time"

	"github.com/jackc/pgx/v5/pgconn"

	"cellmend/internal/cpu"
	"cellmend/internal/postgres/commitgate"
	"cellmend/internal/postgres/sequences"
	"cellmend/internal/postgres/server"
	"cellmend/internal/postgres/stream"
	"cellmend/internal/postgres/supervisor"
	"cellmend/internal/postgres/wal"
	"cellmend/internal/sched"
)

// promotePoll is the pause between two questions to a server that is about to change.
const promotePoll = 2 * time.Millisecond

// termStage is how far a replica that leads has got with opening its term.
type termStage int

const (
	// termPromoting lasts until the log takes the promoted server's WAL.
	termPromoting termStage = iota
	termRelaying
)

// promotion is one attempt to open a term, in the steps that promote lists. Its maker holds changing throughout.
type promotion struct {
	e    *Engine
	term uint64
	// waived says that an operator has accepted a loss.
	waived bool
	// lossy says that the log may lack acknowledged writes, whose positions this term would use again.
	lossy bool
	// from is the log before the term.
	from view

	// The steps fill in the rest. process is the server, once it has all of the log, and opened is the term's era.
	process *server.Process
	opened  era
	// login is the relay's, which is made while the server makes its new timeline's first segment. relay is its result, or nil.
	login task
	// warming is the other work that is done ahead of need meanwhile.
	warming task
	relay   *pgconn.PgConn
}

// promote opens the term with the record by which a standby's server ends recovery.
func (p *promotion) promote(ctx context.Context) (err error) {
	// The server is about to replay entries that have no write quorum yet.
	p.e.set(func() { p.e.leading, p.e.stage, p.e.replayLimit = true, termPromoting, p.from.end })
	var took []any
	for _, step := range []struct {
		name string
		take func(context.Context) error
	}{
		{"sessions", p.endStandbySessions},
		{"slots", p.restoreSlots},
		{"feed", p.awaitFed},
		{"files", p.e.files.VerifyForPromotion}, // a record that names this replica may be older than the news of its damage
		{"ledger", p.addEras},
		{"timeline", p.prepareTimeline},
		{"entrance", p.holdDatabases}, // after addEras, so that a failure restarts the server, which frees its entrance
		{"recovery", p.endRecovery},
		{"ids", p.prepareForClients},
		{"settings", p.takeOver},
		{"open-slots", p.e.slots.Open},
		{"relay", p.startLeading},
		{"more-files", p.e.files.VerifyPromoted},
	} {
		began := time.Now()
		err = step.take(ctx)
		if took = append(took, step.name, time.Since(began).Round(100*time.Microsecond).String()); err != nil {
			break
		}
		p.e.advance()
	}
	p.e.opts.Log.Info("the steps of the promotion took", took...)
	p.warming.stop()
	if p.login.stop(); p.relay != nil {
		_ = p.relay.Conn().Close() // it was never used
	}
	if server.LockedOut(err) != nil && p.opened.Timeline != 0 {
		err = errors.Join(err, p.restoreLogin())
	}
	return err
}

// openingQuery gives a term that keeps the server its first entry, in case no session has one waiting.
const openingQuery = `select set_config('synchronous_commit', 'local', true), pg_logical_emit_message(true, 'cellmend', 'term')`

// resume opens the term on the timeline of a suspended primary. Whatever its server
// has written meanwhile is the new term's, and needs that term's write quorum.
func (p *promotion) resume(ctx context.Context) error {
	e, end := p.e, p.from.end
	if p.lossy && p.from.slots.Set.AnyValid() {
		return errors.New("its logical slots must be made invalid, which takes a restart of the server")
	}
	kept := era{Term: p.term, Timeline: p.from.eraAt(end).Timeline, Begin: end, Kept: true}
	if err := e.amend(func(l *ledger) { l.Eras = append(l.erasUpTo(end), kept) }); err != nil {
		return err
	}
	e.set(func() { e.relaying.suspended, e.relaying.resumed = false, time.Now() })
	_, err := server.WriteRecord(ctx, e.session.Row, openingQuery)
	return errors.Join(err, e.awaitServer(ctx, func() bool { return err != nil || e.durable() > kept.Begin }))
}

// progress is a count that moves while the server recovers, is fed or replays.
func (p *promotion) progress() (count uint64) {
	e := p.e
	e.get(func() { count = e.steps + uint64(e.server.flushed+e.server.Replayed+e.end) })
	return count
}

// endStandbySessions keeps a session that was opened on a standby from ever writing. Closing its
// connection is not enough, since its backend may have statements that it has yet to run.
func (p *promotion) endStandbySessions(ctx context.Context) error {
	p.e.front.Drop()
	if err := supervisor.EndSessions(ctx, p.e.session, p.e.front.Pools.Idle()...); err != nil {
		p.e.opts.Log.Warn("the standby's backends are left to notice that their clients have gone", "error", err)
	}
	return nil
}

// restoreSlots gives a standby that is about to be promoted its shard's slots, which takes a restart. The caller holds changing.
func (p *promotion) restoreSlots(ctx context.Context) error {
	e := p.e
	if p.lossy {
		if err := e.slots.GiveUp(); err != nil {
			return err
		}
	}
	v := e.look()
	set := v.slots.Set
	if set == nil {
		return nil
	}
	if err := p.awaitReplay(ctx, v.end); err != nil || !e.slots.NeedsPlanting() {
		return err
	}
	runner{e}.shutDown()
	// The last probe may be from before much of the replay, and the shutdown may have removed that WAL.
	start, err := e.home.ReadStart(ctx, currentData)
	if replayed := max(start.Checkpoint, start.Reached); err == nil {
		err = v.restoreSlotWAL(e.home, set, replayed, func(string) error { e.advance(); return nil })
	}
	if err == nil {
		err = e.slots.Restore(v.soundRecords(e.home), e.advance)
	}
	return errors.Join(err, e.standBy())
}

// awaitReplay waits until the server has replayed the log, so that its shutdown makes the latest restartpoint.
// To replay older WAL again can invalidate a slot, or spoil a clone. If replay is stuck, the promotion finds that out.
func (p *promotion) awaitReplay(ctx context.Context, end wal.LSN) error {
	e := p.e
	if err := e.awaitServer(ctx, func() bool { return e.server.Up || e.server.Closed }); err != nil {
		return err
	}
	// One record can take long, as a clone's does on a slow disk. So replay is given up on only if there is a reason for it to stand still.
	err := e.awaitServer(ctx, func() bool {
		s := &e.server
		return s.Replayed >= end || !s.Up || s.Paused || s.Conninfo != server.Conninfo
	})
	if ctx.Err() != nil {
		return err
	}
	limited, cancel := sched.WhileAdvancing(ctx, supervisor.IdleLimit, p.progress)
	defer cancel()
	_ = e.awaitServer(limited, func() bool { return e.server.Replayed >= end })
	return nil
}

// awaitFed waits until the server has the whole log. It puts a wrong source
// right itself, since no repair may change a primary's settings.
func (p *promotion) awaitFed(ctx context.Context) error {
	end := p.from.end
	for corrected := (time.Time{}); ; corrected = time.Now() {
		var s serverState
		err := p.e.awaitServer(ctx, func() bool {
			s = p.e.server
			return s.flushed >= end || s.Up && s.Conninfo != server.Conninfo && s.Asked.After(corrected)
		})
		if err != nil || s.flushed >= end {
			p.process = s.process
			return err
		}
		if err := (corrector{p.e}).correct(ctx, s, true); err != nil {
			return err
		}
	}
}

// addEras stores the term in the ledger, before the server writes anything in it.
func (p *promotion) addEras(context.Context) error {
	added := p.from.promotion(p.term, p.from.end)
	if err := p.e.amend(func(l *ledger) { l.Eras, l.Led = append(l.erasUpTo(p.from.end), added...), true }); err != nil {
		return err
	}
	p.opened = added[len(added)-1]
	return nil
}

// prepareTimeline gives each number that the term skips a history file, since the server takes the first that has none.
func (p *promotion) prepareTimeline(ctx context.Context) error {
	e, first := p.e, p.from.eraAt(p.from.end).Timeline+1
	err := walDir{e.home.Dir}.putHistories(e.look().ledger, first, p.opened.Timeline-1)
	if err := errors.Join(err, e.archive.BeforePromotion()); err != nil {
		return err
	}
	p.login.start(ctx, func(ctx context.Context) { p.relay, _ = connectRelay(ctx, e.home.Connector, p.process.RelayName) }) // it is tried again
	return nil
}

// endRecovery returns once the server has opened the term's timeline.
func (p *promotion) endRecovery(ctx context.Context) error {
	e := p.e
	process, opened, parent := p.process, p.opened, p.from.eraAt(p.from.end).Timeline
	if err := process.Promote(); err != nil {
		return err
	}
	e.get(func() { e.server.promoting = e.server.process == process })
	p.warming.start(ctx, p.warmSession, func(context.Context) { process.FindTransactions() })
	for !p.leftRecovery(ctx) {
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

// warmSession has the guard's session load what the next steps and the first logins need, while the server is busy with its new timeline.
func (p *promotion) warmSession(ctx context.Context) {
	// Whoever needs these for real meets any failure again.
	_, _ = p.e.access.AskForLogin(ctx, server.Briefly+"do $$ begin perform 1; end $$")
	_, _ = p.e.access.AskForLogin(ctx, fmt.Sprintf(roleQuery, server.Superuser, server.UsualDatabase))
	_, _ = p.e.commitDefaults.WaitsForApply(ctx, server.Superuser, server.UsualDatabase)
}

// holdDatabases lets nobody enter a database of a server that is about to be promoted, until its sequences have been passed over.
func (p *promotion) holdDatabases(ctx context.Context) error {
	e := p.e
	pass := sequences.NewPass(promoted{e}, e.opts.Log)
	workers := p.process.HoldEntrance(timedEntrance{pass, e.logins.entrance})
	if e.sequences.Store(pass); len(workers) == 0 {
		return nil
	}
	if err := p.awaitReplay(ctx, p.from.end); err != nil {
		return err
	}
	return pass.EndWorkers(ctx, workers)
}

func (p *promotion) leftRecovery(ctx context.Context) bool {
	row, err := p.e.session.Row(ctx, "select pg_is_in_recovery()")
	if server.LockedOut(err) != nil {
		control, err := p.e.home.ReadControl(ctx, currentData)
		return err == nil && control.Primary
	}
	return err == nil && row[0] == "f"
}

// prepareForClients fails no promotion. A server that gives out no transaction IDs, for fear of their wrapping around, must lead to be vacuumed.
func (p *promotion) prepareForClients(ctx context.Context) error {
	e := p.e
	if err := e.commits.PassOverTransactions(ctx, e.advance); err != nil {
		e.opts.Log.Warn("a transaction ID that was lost in a failover may be given out again", "error", err)
	}
	if err := e.home.RefuseTablespaces(currentData); err != nil {
		e.opts.Log.Warn("CREATE TABLESPACE will not be refused", "error", err)
	}
	return nil
}

// takeOver is for a server that has just been promoted, and so has replayed the last primary's note.
// The standby may have been chosen before it had, and so before it knew that it sorts text in another order.
func (p *promotion) takeOver(ctx context.Context) error {
	e := p.e
	if _, primary, own, err := e.settings.Noted(ctx); err == nil {
		settingsReplica{e}.judgeCollation(ctx, primary, own, e.advance)
	}
	if mismatch := e.collation.Verdict().Mismatch; mismatch != "" && !p.waived {
		return errors.New(mismatch)
	}
	e.advance()
	e.settings.TakeOver(ctx)
	return nil
}

// startLeading returns once the log has the promoted server's first record.
func (p *promotion) startLeading(ctx context.Context) error {
	p.login.done.Wait()
	e, process, opened, relay := p.e, p.process, p.opened, p.relay
	p.relay = nil
	in, checkpointed := &intake{e: e, log: p.from.log}, make(chan struct{})
	e.leadership.start(e.life,
		e.sequences.Load().Run, e.objects.Run, e.backups.revokeAgain, e.settings.Debt.Pay,
		func(ctx context.Context) { in.keepRelaying(ctx, relay, process.RelayName, opened) },
		func(ctx context.Context) { e.commits.Run(ctx, process, e.serverWAL(opened.Timeline)) },
		func(ctx context.Context) { e.archive.Lead(ctx, opened.Timeline, opened.Begin) },
		func(ctx context.Context) { e.backups.taker.Lead(ctx, checkpointed) },
		func(ctx context.Context) { p.checkpoint(ctx); close(checkpointed) },
		e.unlogged.Watch, e.keepRoom, e.slots.KeepPublishing, p.keepOpening)
	var refusal error
	err := e.awaitServer(ctx, func() bool { refusal = e.server.relayRefusal; return refusal != nil || e.durable() > opened.Begin })
	return errors.Join(err, refusal)
}

// passOverOIDs draws two of the server's reservations. If it has stray files from a crash, their numbers are then given out no more. Its
// backups take those files along, and a server that replays the archive has no guard to empty them, as package rebuild does.
const passOverOIDs = server.Briefly + `select count(pg_nextoid('pg_catalog.pg_am', 'oid', 'pg_catalog.pg_am_oid_index')) from generate_series(1, 2 * 8192)`

// othersGoFirst is the longest that a swamped machine puts off the work that follows a promotion.
const othersGoFirst = 2 * time.Second

// checkpoint hurries the one that follows a promotion. Until it is done,
// pg_rewind 15 takes this server to be on its old timeline, and can't rewind it.
func (p *promotion) checkpoint(ctx context.Context) {
	e := p.e
	// The clients that have waited go first.
	if e.await(ctx, e.commits.Serving) != nil || !sched.Rest(ctx, commitgate.RenewEvery) {
		return
	}
	// So do the promotions of other shards, when a machine has many at once.
	swamped := cpu.Swamped()
	for began := time.Now(); time.Since(began) < othersGoFirst && swamped(); {
		if !sched.Rest(ctx, commitgate.RenewEvery) {
			return
		}
	}
	session := e.home.NewSession()
	defer session.Close()
	if _, err := session.Row(ctx, passOverOIDs); err != nil && ctx.Err() == nil {
		e.opts.Log.Warn("the number of a file that a crash left may be given out again", "error", err)
	}
	if _, err := session.Row(ctx, "checkpoint"); err == nil {
		e.sequences.Load().Checkpointed()
	} else if ctx.Err() == nil {
		e.opts.Log.Warn("the checkpoint after promotion failed", "error", err)
	}
}

// restoreLogin lets the guard back into a server that it has promoted and can't use. Only a primary can
// change a role, so this is the one chance. The change is an entry of this term, which the next one takes over.
func (p *promotion) restoreLogin() error {
	e := p.e
	// A shutdown and a start show no progress, and can take longer than a promotion may stand still.
	ctx, cancel := context.WithTimeout(e.life, 6*e.t.Lead())
	defer cancel()
	err := p.process.Shutdown(ctx)
	e.leadership.stop()
	if e.supervision.stop(); err != nil {
		return err
	}
	if err := p.process.RestoreRole(ctx, e.look().Secret); err != nil {
		return fmt.Errorf("putting the guard's role right: %w", err)
	}
	e.opts.Log.Warn("the guard's role had been altered, and was put right for the next term")
	return nil
}
