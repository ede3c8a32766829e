package postgres

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"path/filepath"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
	"golang.org/x/sync/errgroup"

	"cellmend/internal/postgres/server"
	"cellmend/internal/postgres/wal"
	"cellmend/internal/sched"
)

func retryPause(last time.Duration) time.Duration {
	return min(max(2*last, rebuildRetry), maxRebuildRetry)
}

// rebuild makes the stopped server's data sound again from the primary's, by
// pg_rewind if that will do. It returns once that is done, or ctx ends.
func (e *Engine) rebuild(ctx context.Context) {
	var reported, tried string
	var pause time.Duration
	var ended time.Time
	for ; ctx.Err() == nil; sched.Rest(ctx, rebuildRetry) {
		var source string
		if e.await(ctx, func() bool { source = e.wanted.GetSource(); return source != "" }) != nil {
			return
		}
		if source != tried {
			tried, pause = source, 0
		}
		if time.Since(ended) < pause {
			continue
		}
		began := time.Now()
		how, err := e.rebuildFrom(ctx, source)
		if how != "" {
			ended, pause = time.Now(), retryPause(pause)
		}
		if err == nil {
			e.opts.Log.Info("rebuilt the server's data", "by", how, "source", source, "took", time.Since(began))
			return
		}
		if ctx.Err() == nil && err.Error() != reported {
			reported = err.Error()
			e.opts.Log.Warn("rebuilding the server's data failed", "source", source, "error", err)
		}
	}
}

// withPrimary gives use a session, and the way to others, on the server at source, if that leads the last term in v.
func (e *Engine) withPrimary(ctx context.Context, source string, v view, use func(conninfo string, conn *pgconn.PgConn) error) error {
	// The programs would say only that their connection was closed.
	trial, err := e.dialPeer(ctx, source)
	if err != nil {
		return err
	}
	_ = trial.Close()
	version, err := e.home.ProgramsVersion(ctx) // this replica may have no data to tell it by
	if err != nil {
		return err
	}
	listener, err := e.home.Listen(server.TunnelPort)
	if err != nil {
		return err
	}
	var tunnel task
	tunnel.start(ctx, func(ctx context.Context) { e.tunnel(ctx, listener, source) })
	defer tunnel.stop()
	conninfo := server.Tunnelled(fmt.Sprint(rebuilder, v.eraAt(v.end).Term), version)
	// A session that is a WAL sender leaves the last of the clients' connections to pg_rewind.
	conn, err := e.home.Connect(ctx, conninfo+server.AsSender)
	if server.Full(err) {
		conn, err = e.home.Connect(ctx, conninfo)
	}
	if err != nil {
		return err
	}
	defer conn.Close(ctx)
	return use(conninfo, conn)
}

// rebuildFrom names the means that it used, if it got as far as one. Data that is damaged is not rewound.
func (e *Engine) rebuildFrom(ctx context.Context, source string) (how string, err error) {
	defer func() {
		if how != "" {
			e.get(func() { e.rebuildFailure = err })
		}
	}()
	defer e.holdLog()()
	// A primary that is frozen or gone may never close the connection.
	ctx, cancel := context.WithCancel(ctx)
	var watcher task
	var wanted string
	e.get(func() { wanted = e.wanted.GetSource() })
	watcher.start(ctx, func(ctx context.Context) {
		_ = e.await(ctx, func() bool { now := e.wanted.GetSource(); return e.leading || now != "" && now != wanted })
		cancel()
	})
	defer watcher.stop()
	v, data := e.look(), currentData+".new"
	defer e.home.RemoveAll(data) //nolint:errcheck // the next attempt removes it too
	err = e.withPrimary(ctx, source, v, func(conninfo string, conn *pgconn.PgConn) (err error) {
		_, release := e.holdTemplates(ctx, conninfo)
		defer release()
		var damaged bool
		e.get(func() { damaged = e.damage() != nil || !e.files.Findings().Losses.Empty() })
		if how = "a base backup"; v.Data == diverged && !damaged && e.home.Vacant(ctx) && e.rewindable(ctx) {
			how, data = "pg_rewind", currentData
			err = e.rewind(ctx, conninfo, conn)
		} else {
			err = e.fetch(ctx, conninfo, data)
		}
		if err == nil {
			err = e.prepareCopied(ctx, data, v.ledger, v.log)
		}
		if err != nil {
			return err
		}
		how, err = e.finishRebuild(ctx, conninfo, conn, how, data, v)
		return err
	})
	return how, err
}

// finishRebuild installs data once it is safe to. It returns how, unless it failed before the data was tried.
func (e *Engine) finishRebuild(ctx context.Context, conninfo string, conn *pgconn.PgConn, how, data string, v view) (string, error) {
	// A file that the primary lost meanwhile was passed over. Its port looks at its files before each login, and so before the server can be full.
	if again, err := e.home.Connect(ctx, conninfo+" connect_timeout=0 "+wholeLook+"=on"); err == nil {
		_ = again.Close(ctx) // it has shown what it had to
	} else if !server.Full(err) {
		return how, err
	}
	// The pages may hold changes that have no write quorum, but none after this
	// record. Once the log has it, they are as sound as if they had been fed that far.
	row, err := e.askSource(ctx, conninfo, conn, "select pg_catalog.pg_logical_emit_message(true, 'cellmend', 'rebuilt')")
	if err != nil {
		return "", err
	}
	barrier, err := wal.ParseLSN(row[0])
	if err == nil {
		err = e.passBarrier(ctx, barrier, v.eraAt(v.end).Term)
	}
	if err != nil {
		return "", err
	}
	if err := e.checkCopied(ctx, data, v.log, barrier); err != nil {
		return how, err
	}
	return how, e.install(data, v, barrier)
}

// fetch puts a base backup in data.
func (e *Engine) fetch(ctx context.Context, conninfo, data string) error {
	if err := e.home.MakeData(data); err != nil {
		return err
	}
	ctx, cancel := e.whileSourceWorks(ctx, conninfo)
	defer cancel()
	reader, writer := io.Pipe()
	var extractor errgroup.Group
	extractor.Go(func() error {
		err := e.extract(reader, data)
		reader.CloseWithError(err)
		return err
	})
	err := e.home.Backup(ctx, conninfo, io.MultiWriter(writer, arrivals{e}))
	writer.CloseWithError(err)
	if failed := extractor.Wait(); err != nil || failed != nil {
		return cmp.Or(context.Cause(ctx), err, failed)
	}
	return e.home.Give(data)
}

// checkpointing says whether a server is at work on a checkpoint, and not just resting within one.
const checkpointing = `select exists (select from pg_stat_get_activity(null)
	where backend_type = 'checkpointer' and coalesce(wait_event, '') !~ '^Checkpoint(erMain|WriteDelay)')`

// whileSourceWorks returns a context that ends once nothing has arrived for long. The primary sends
// nothing during a checkpoint, which may be long, so another session asks about that. Its own guard judges one that hangs.
func (e *Engine) whileSourceWorks(ctx context.Context, conninfo string) (context.Context, context.CancelFunc) {
	var arrived, excuses uint64
	heard := time.Now()
	asking, stopAsking := context.WithCancel(ctx)
	ctx, stop := sched.WhileAdvancing(ctx, e.t.Transfer(0), func() uint64 {
		if count := e.recovered(); count != arrived {
			arrived, heard = count, time.Now()
		} else if time.Since(heard) > e.t.Transfer(0)/3 {
			if heard = time.Now(); e.sourceIsCheckpointing(asking, conninfo) {
				excuses++
			}
		}
		return arrived + excuses
	})
	return ctx, func() { stopAsking(); stop() }
}

func (e *Engine) sourceIsCheckpointing(ctx context.Context, conninfo string) bool {
	ctx, cancel := context.WithTimeout(ctx, e.t.Transfer(0)/3)
	defer cancel()
	conn, err := e.home.Connect(ctx, conninfo)
	if err != nil {
		return server.Full(err) // it can't be told
	}
	defer conn.Close(ctx)
	row, err := server.Row(ctx, conn, checkpointing)
	return err == nil && row[0] == "t"
}

// askSource is server.Row, for as long as the source works.
func (e *Engine) askSource(ctx context.Context, conninfo string, conn *pgconn.PgConn, sql string) ([]string, error) {
	ctx, cancel := e.whileSourceWorks(ctx, conninfo)
	defer cancel()
	row, err := server.Row(ctx, conn, sql)
	if err != nil {
		err = cmp.Or(context.Cause(ctx), err)
	}
	return row, err
}

// arrivals counts a copy's bytes as recovery.
type arrivals struct{ e *Engine }

func (a arrivals) Write(p []byte) (int, error) {
	a.e.get(func() { a.e.health.recovered += uint64(len(p)) })
	return len(p), nil
}

func (e *Engine) rewind(ctx context.Context, conninfo string, conn *pgconn.PgConn) error {
	// Before version 16, pg_rewind takes the source's timeline from its last checkpoint.
	database, err := e.askSource(ctx, conninfo, conn, "select current_database(); checkpoint")
	if err != nil {
		return err
	}
	if err := e.settings.SaveOverrides(ctx, e.look().System); err != nil {
		return err
	}
	// An interrupted rewind leaves data that nothing can use.
	if err := e.amend(func(l *ledger) { l.Data = lost }); err != nil {
		return err
	}
	program, err := e.home.Begin(ctx, "pg_rewind", "--target-pgdata", e.home.Arg(currentData), "--source-server", conninfo+server.InDatabase(database[0]),
		"--no-ensure-shutdown", "--no-sync")
	if err != nil {
		return err
	}
	var size uint64
	e.get(func() { size = e.dataBytes })
	working, cancel := sched.WhileAdvancing(ctx, e.t.Transfer(size), func() uint64 {
		if program.Worked() {
			e.get(func() { e.health.recovered++ })
		}
		return e.recovered()
	})
	defer cancel()
	return program.Wait(working)
}

// prepareCopied makes copied data a standby that takes all its WAL from the log.
func (e *Engine) prepareCopied(ctx context.Context, data string, book *ledger, log *wal.Log) error {
	// pg_rewind writes no label if it finds nothing to rewind.
	label, err := e.home.ReadFile(filepath.Join(data, "backup_label"))
	if err == nil {
		if start, err := server.BackupStart(label); err != nil || start < log.Start() {
			return errors.Join(fmt.Errorf("the data needs WAL from %s, and the log starts at %s", start, log.Start()), err)
		}
	} else if !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if err := e.home.MakeData(filepath.Join(data, "pg_wal")); err != nil {
		return err
	}
	return errors.Join(e.settings.RestoreOverrides(ctx, data, book.System), e.home.Put(filepath.Join(data, standbyFile), nil), e.home.SyncTree(data))
}

// checkCopied refuses data, which may have any change up to end, if replay from its start would spoil it.
func (e *Engine) checkCopied(ctx context.Context, data string, log *wal.Log, end wal.LSN) error {
	start, err := e.home.ReadStart(ctx, data)
	if err != nil {
		return err
	}
	return e.checkClones(ctx, log, start.Redo, end)
}

// passBarrier polls, since a follower's appends wake nobody.
func (e *Engine) passBarrier(ctx context.Context, barrier wal.LSN, term uint64) error {
	ctx, cancel := sched.WhileAdvancing(ctx, e.t.Gain(), func() uint64 { return uint64(e.look().end) })
	defer cancel()
	for {
		switch v := e.look(); {
		case v.eraAt(min(barrier, v.end)).Term != term:
			return errors.New("the term changed meanwhile")
		case v.end >= barrier:
			return nil
		case !sched.Rest(ctx, promotePoll):
			return context.Cause(ctx)
		}
	}
}

// install makes data the server's, unless the log was cut since v.
func (e *Engine) install(data string, v view, barrier wal.LSN) error {
	if data != currentData {
		if err := e.amend(func(l *ledger) { l.Data = lost }); err != nil {
			return err
		}
		if err := e.home.Replace(data, currentData); err != nil {
			return err
		}
		e.get(func() { e.health.failure = nil })
		if err := e.files.Forget(); err != nil {
			return err
		}
	}
	if err := e.settings.ForgetOverrides(); err != nil {
		return err
	}
	err := e.amend(func(l *ledger) {
		if e.rewrites == v.rewrites {
			l.Data, e.exposed, e.failedStarts = sound, max(e.exposed, barrier), 0
		}
	})
	e.announce(func() {})
	return errors.Join(err, e.unchanged(v))
}
