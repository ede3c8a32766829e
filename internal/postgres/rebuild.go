package postgres

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"time"

	"cellmend/internal/postgres/server"
	"cellmend/internal/postgres/wal"
	"cellmend/internal/sched"
)

const (
	// barrierTimeout is how long rebuilt data waits for the log to catch up with it.
	barrierTimeout = 5 * time.Minute
	// Each try that gets as far as a program costs the primary a checkpoint and a segment
	// of WAL, so the pause after one doubles, for as long as the source stays the same.
	rebuildRetry, maxRebuildRetry = 250 * time.Millisecond, 16 * time.Second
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

// rebuildFrom names the program that it used, if it got as far as one.
func (e *Engine) rebuildFrom(ctx context.Context, source string) (how string, err error) {
	defer func() {
		if how != "" {
			e.get(func() { e.rebuildFailure = err })
		}
	}()
	defer e.holdLog()()
	v := e.look()
	term := v.eraAt(v.end).Term
	// The programs would say only that their connection was closed.
	trial, err := e.dialPeer(ctx, source)
	if err != nil {
		return "", err
	}
	_ = trial.Close()
	listener, err := e.home.Listen(server.TunnelPort)
	if err != nil {
		return "", err
	}
	var tunnel task
	tunnel.start(ctx, func(ctx context.Context) { e.tunnel(ctx, listener, source) })
	defer tunnel.stop()
	conninfo := server.Tunnelled(fmt.Sprint(rebuilder, term))
	conn, err := e.home.Connect(ctx, conninfo)
	if err != nil {
		return "", err
	}
	defer conn.Close(ctx)

	data := currentData
	if how = "pg_basebackup"; v.Data == diverged {
		how = "pg_rewind"
		// Before version 16, pg_rewind takes the source's timeline from its last checkpoint.
		var database []string
		if database, err = server.Row(ctx, conn, "select current_database(); checkpoint"); err != nil {
			return "", err
		}
		err = e.rewind(ctx, conninfo+" dbname="+database[0])
	} else {
		data += ".new"
		defer e.home.RemoveAll(data) //nolint:errcheck // the next attempt removes it too
		if err = e.home.MakeData(data); err == nil {
			err = e.home.Run(ctx, nil, "pg_basebackup", "--dbname", conninfo, "--pgdata", e.home.Arg(data),
				"--wal-method", "none", "--checkpoint", "fast", "--no-manifest", "--no-sync", "--no-password")
		}
	}
	if err == nil {
		err = e.prepareCopied(data, v.log.Start())
	}
	if err != nil {
		return how, err
	}
	// The pages may hold changes that have no write quorum, but none after this
	// record. Once the log has it, they are as sound as if they had been fed that far.
	row, err := server.Row(ctx, conn, "select pg_catalog.pg_logical_emit_message(true, 'cellmend', 'rebuilt')")
	if err != nil {
		return "", err
	}
	barrier, err := wal.ParseLSN(row[0])
	if err == nil {
		err = e.passBarrier(ctx, barrier, term)
	}
	if err != nil {
		return "", err
	}
	return how, e.install(data, v, barrier)
}

func (e *Engine) rewind(ctx context.Context, conninfo string) error {
	// An interrupted rewind leaves data that nothing can use.
	if err := e.amend(func(l *ledger) { l.Data = lost }); err != nil {
		return err
	}
	return e.home.Run(ctx, nil, "pg_rewind", "--target-pgdata", e.home.Arg(currentData), "--source-server", conninfo,
		"--no-ensure-shutdown", "--no-sync")
}

// prepareCopied makes copied data a standby that takes all its WAL from the log.
func (e *Engine) prepareCopied(data string, logStart wal.LSN) error {
	// pg_rewind writes no label if it finds nothing to rewind.
	label, err := e.home.ReadFile(filepath.Join(data, "backup_label"))
	if err == nil {
		if start, err := server.BackupStart(label); err != nil || start < logStart {
			return errors.Join(fmt.Errorf("the data needs WAL from %s, and the log starts at %s", start, logStart), err)
		}
	} else if !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if err := e.home.MakeData(filepath.Join(data, "pg_wal")); err != nil {
		return err
	}
	return errors.Join(e.home.Put(filepath.Join(data, standbyFile), nil), e.home.SyncTree(data))
}

// passBarrier polls, since a follower's appends wake nobody.
func (e *Engine) passBarrier(ctx context.Context, barrier wal.LSN, term uint64) error {
	ctx, cancel := context.WithTimeout(ctx, barrierTimeout)
	defer cancel()
	for {
		switch v := e.look(); {
		case v.eraAt(min(barrier, v.end)).Term != term:
			return errors.New("the term changed meanwhile")
		case v.end >= barrier:
			return nil
		case !sched.Rest(ctx, promotePoll):
			return ctx.Err()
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
	}
	err := e.amend(func(l *ledger) {
		if e.rewrites == v.rewrites {
			l.Data, e.exposed, e.failedStarts = sound, max(e.exposed, barrier), 0
		}
	})
	e.announce(func() {})
	return errors.Join(err, e.unchanged(v))
}
