package postgres

import (
	"context"
	"errors"
	"fmt"

	"cellmend/internal/postgres/wal"
	"cellmend/internal/sched"
)

// Replay of CREATE DATABASE with STRATEGY FILE_COPY copies the template again, as that is on disk by then. So no data may
// begin its replay before such a clone if it has a later change to the template. A standby makes a restartpoint before
// it is fed that change, and data that is in that state all the same is replaced.

var errCloneSpoiled = errors.New("its replay would clone a database again (STRATEGY FILE_COPY) from a template that has changed since")

// readClones moves clones on until it has passed goal, or is at a change to a template. It then returns where that template's clone was made.
func (e *Engine) readClones(ctx context.Context, log *wal.Log, clones *wal.Clones, goal, end wal.LSN) (made wal.LSN, err error) {
	for clones.At < goal && made == 0 {
		records, err := log.Records(clones.At, end, feedBytes)
		if err := errors.Join(err, ctx.Err()); err != nil {
			return 0, err
		}
		if made = clones.Read(log.Size, records); clones.At < goal {
			e.get(func() { e.health.recovered++ })
		}
	}
	return made, nil
}

// checkClones is for a copy whose replay begins at start, and whose files may have any change up to end.
func (e *Engine) checkClones(ctx context.Context, log *wal.Log, start, end wal.LSN) error {
	clones := &wal.Clones{At: start}
	made, err := e.readClones(ctx, log, clones, end, end)
	if made != 0 {
		e.noteSpoilers(clones)
		return fmt.Errorf("%w, at %s", errCloneSpoiled, made)
	}
	return err
}

// passClones is for a standby that is to give a copy, which a term change may be waiting for. While the copy would
// spoil a clone, it ends the readers that hold replay up. Replay of a clone, and the restartpoint after it, each sync
// a whole database, so it waits as long as for a start. If replay stands still all the same, the copy is refused.
func (e *Engine) passClones(ctx context.Context) {
	ctx, cancel := sched.WhileAdvancing(ctx, e.t.Start(), e.recovered)
	defer cancel()
	for ctx.Err() == nil {
		var v view
		var s serverState
		if e.get(func() { v, s = e.view(), e.server }); !s.up || s.promoted || s.paused || s.redo < v.log.Start() {
			return
		}
		// The feed has a restartpoint made before it passes the change, and the backup makes another.
		clones := &wal.Clones{At: s.redo}
		made, _ := e.readClones(ctx, v.log, clones, v.exposed, v.exposed) // the copy is checked in the end
		if made == 0 || s.replayed > clones.At {
			return
		}
		for s.up && !s.promoted && !s.paused && s.redo <= made && s.replayed <= clones.At && sched.Rest(ctx, probeEvery) {
			if e.get(func() { s = e.server }); s.yielding {
				_ = e.evict(ctx) // it is tried again
			}
		}
	}
}

// feedable returns how far the server may be fed from at towards to. At a change to a template, it first has the server make a restartpoint.
func (e *Engine) feedable(ctx context.Context, v view, clones *wal.Clones, at, to, until wal.LSN) (wal.LSN, error) {
	e.get(func() { clones.Forget(e.server.redo) })
	for {
		made, err := e.readClones(ctx, v.log, clones, to, until)
		if err != nil || made == 0 {
			return to, err
		}
		if clones.At > at {
			return min(to, clones.At), nil
		}
		if err := e.restartpoint(ctx, clones.At, made); ctx.Err() != nil {
			return 0, ctx.Err()
		} else if err != nil {
			e.opts.Log.Warn("the server has made no restartpoint since a database was cloned, so its data is replaced if it stops before its next", "error", err)
		}
		clones.Forget(made + 1)
	}
}

// restartpoint returns once the server, which has been fed up to fed, would begin its recovery after made.
// It does not hold up a promotion, or wait long for a server that takes no session.
func (e *Engine) restartpoint(ctx context.Context, fed, made wal.LSN) error {
	ctx, cancel := context.WithCancel(ctx)
	var watcher task
	watcher.start(ctx, func(ctx context.Context) {
		_ = e.await(ctx, func() bool { return e.leading }) // either way the wait is over
		cancel()
	})
	defer watcher.stop()
	starting, stop := sched.WhileAdvancing(ctx, idleLimit, e.recovered)
	defer stop()
	if err := e.await(starting, func() bool { return e.server.up }); err != nil {
		return context.Cause(starting)
	}
	if err := e.await(ctx, func() bool { return e.server.replayed >= fed }); err != nil {
		return err
	}
	// The lasting session is left free for the probes.
	session := e.home.NewSession()
	defer session.Close()
	query := fmt.Sprintf("checkpoint; select redo_lsn > '%s' from pg_control_checkpoint()", made)
	row, err := session.Row(ctx, query)
	if err == nil && row[0] != "t" {
		return errors.New("it declined to make one")
	}
	return err
}
