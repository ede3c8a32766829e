package rebuild

import (
	"context"
	"errors"
	"fmt"
	"time"

	"cellmend/internal/postgres/wal"
	"cellmend/internal/sched"
)

// Replay of CREATE DATABASE with STRATEGY FILE_COPY copies the template again, as that is on disk by then. So no data may
// begin its replay before such a clone if it has a later change to the template. A standby makes a restartpoint before
// it is fed that change, and data that is in that state all the same is replaced.

const (
	// readBytes is about how much of the log is read at once.
	readBytes = 1 << 20
	// openPatience is how long a server that takes no session may stand still, before it is fed on with no restartpoint.
	openPatience = 2 * time.Second
)

// ErrCloneSpoiled is the error of data in that state.
var ErrCloneSpoiled = errors.New("its replay would clone a database again (STRATEGY FILE_COPY) from a template that has changed since")

// readClones moves clones on until it has passed goal, or is at a change to a template. It then returns where that template's clone was made.
func (r *Rebuilder) readClones(ctx context.Context, log *wal.Log, clones *wal.Clones, goal, end wal.LSN) (made wal.LSN, err error) {
	for clones.At < goal && made == 0 {
		records, err := log.Records(clones.At, end, readBytes)
		if err := errors.Join(err, ctx.Err()); err != nil {
			return 0, err
		}
		if made = clones.Read(log.Size, records); clones.At < goal {
			r.opts.Replica.Advance(1)
		}
	}
	return made, nil
}

// checkClones refuses copied data, which may have any change up to end, if replay from its start would spoil it.
func (r *Rebuilder) checkClones(ctx context.Context, data string, log *wal.Log, end wal.LSN) error {
	start, err := r.opts.Home.ReadStart(ctx, data)
	if err != nil {
		return err
	}
	clones, rewrites := &wal.Clones{At: start.Redo}, r.opts.Replica.Snapshot().Rewrites
	made, err := r.readClones(ctx, log, clones, end, end)
	if made != 0 {
		r.noteSpoilers(clones)
		return fmt.Errorf("%w, at %s", ErrCloneSpoiled, made)
	}
	if err == nil {
		r.swapChecked(checkedLog{log, rewrites, start.Redo, clones})
	}
	return err
}

// checkedLog is a search for clones that found none to be spoiled. The start after a rewind goes on with it, and need not read that log again.
type checkedLog struct {
	log      *wal.Log
	rewrites int
	from     wal.LSN
	clones   *wal.Clones
}

func (r *Rebuilder) swapChecked(next checkedLog) (last checkedLog) {
	r.mu.Lock()
	defer r.mu.Unlock()
	last, r.checked = r.checked, next
	return last
}

// searchFrom returns a search of a snapshot's log that began at an address.
func (r *Rebuilder) searchFrom(v Snapshot, from wal.LSN) *wal.Clones {
	if last := r.swapChecked(checkedLog{}); last.log == v.Log && last.rewrites == v.Rewrites && last.from == from {
		return last.clones
	}
	return &wal.Clones{At: from}
}

// passClones gets a standby's replay past any clone of a database before it gives a copy, which a term change may be waiting for.
// While the copy would spoil a clone, it ends the readers that hold replay up. Replay of a clone, and the restartpoint after it, each
// sync a whole database, so it waits as long as for a start. If replay stands still all the same, the copy is refused.
func (r *Rebuilder) passClones(ctx context.Context) {
	ctx, cancel := sched.WhileAdvancing(ctx, r.opts.Timing.Start(), r.progress)
	defer cancel()
	for ctx.Err() == nil {
		v := r.opts.Replica.Snapshot()
		s := v.Server
		if !s.replays() || s.Redo < v.Log.Start() {
			return
		}
		// The feed has a restartpoint made before it passes the change, and the backup makes another.
		clones := &wal.Clones{At: s.Redo}
		made, _ := r.readClones(ctx, v.Log, clones, v.ReplayLimit, v.ReplayLimit) // the copy is checked in the end
		if made == 0 || s.Replayed > clones.At {
			return
		}
		for s.replays() && s.Redo <= made && s.Replayed <= clones.At && sched.Rest(ctx, pollEvery) {
			if s = r.opts.Replica.Snapshot().Server; s.Yielding {
				_ = r.opts.Replica.EndReaders(ctx) // it is tried again
			}
		}
	}
}

// Feedable returns how far the server may be fed from at towards to, and readies its data for that.
func (r *Rebuilder) Feedable(ctx context.Context, log *wal.Log, clones *wal.Clones, at, to, until wal.LSN) (wal.LSN, error) {
	redo := r.opts.Replica.Snapshot().Server.Redo
	clones.Forget(redo)
	clones.Created.Forget(redo)
	to, err := r.beforeTemplateChange(ctx, log, clones, at, to, until)
	if err != nil {
		return 0, err
	}
	return r.clearRunning(ctx, &clones.Created, at, to)
}

// beforeTemplateChange is Feedable as far as clones go. At a change to a template, it first has the server make a restartpoint.
func (r *Rebuilder) beforeTemplateChange(ctx context.Context, log *wal.Log, clones *wal.Clones, at, to, until wal.LSN) (wal.LSN, error) {
	for {
		made, err := r.readClones(ctx, log, clones, to, until)
		if err != nil || made == 0 {
			return to, err
		}
		if clones.At > at {
			return min(to, clones.At), nil
		}
		if err := r.restartpoint(ctx, clones.At, made); ctx.Err() != nil {
			return 0, ctx.Err()
		} else if err != nil {
			r.opts.Log.Warn("the server has made no restartpoint since a database was cloned, "+
				"so its data is replaced if it stops before its next", "error", err)
		}
		clones.Forget(made + 1)
	}
}

// restartpoint returns once the server, which has been fed up to fed, would begin its recovery after made.
// It does not hold up a promotion, or wait long for a server that takes no session.
func (r *Rebuilder) restartpoint(ctx context.Context, fed, made wal.LSN) error {
	ctx, cancel := r.until(ctx, func(s Snapshot) bool { return s.Leading })
	defer cancel()
	starting, stop := sched.WhileAdvancing(ctx, openPatience, r.progress)
	defer stop()
	if err := r.opts.Replica.Await(starting, func(s Snapshot) bool { return s.Server.Up }); err != nil {
		return context.Cause(starting)
	}
	if err := r.opts.Replica.Await(ctx, func(s Snapshot) bool { return s.Server.Replayed >= fed }); err != nil {
		return err
	}
	// The lasting session is left free for the probes.
	session := r.opts.Home.NewSession()
	defer session.Close()
	query := fmt.Sprintf("checkpoint; select redo_lsn > '%s' from pg_control_checkpoint()", made)
	row, err := session.Row(ctx, query)
	if err == nil && row[0] != "t" {
		return errors.New("it declined to make one")
	}
	return err
}

// replays reports whether it is a standby that answers, and has not been paused.
func (s Server) replays() bool { return s.Up && !s.Promoted && !s.Paused }
