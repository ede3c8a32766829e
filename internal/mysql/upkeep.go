package mysql

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"time"

	"cellmend/api"
	"cellmend/internal/disk"
	"cellmend/internal/engine"
	"cellmend/internal/mysql/home"
	"cellmend/internal/mysql/pages"
	"cellmend/internal/mysql/server"
	"cellmend/internal/sched"
)

const (
	pulseEvery = 500 * time.Millisecond
	// auditRest lets a statement commit before its effect is looked for, and a run of them be looked at once.
	auditRest = time.Second

	markEvery              = 4 * time.Second
	markShare, quietRounds = 20, 4
)

// keepPulse tries the disk, which the server won't report on: on a stalled or a full one it only waits.
func (e *Engine) keepPulse(ctx context.Context) error {
	for sched.Rest(ctx, untilBeat(pulseEvery)) {
		err := e.pulse.Take(func() (err error) {
			stopped := e.opts.Sched.Enter(func() { err = disk.SyncByte(e.opts.Disk, e.home.Path(home.Pulse)) })
			return errors.Join(stopped, err)
		})
		if errors.Is(err, os.ErrNotExist) {
			return fmt.Errorf("the data directory has been taken away: %w", err)
		}
		free, unknown := disk.FreeSpace(e.home.Path())
		full := disk.IsFull(e.noteDisk(err)) || unknown == nil && free < home.LeastFree
		if full {
			e.noteFullDisk()
		}
		e.checkLog()
		e.announce(func() {
			switch {
			case e.disk == api.Disk_DISK_DAMAGED:
			case full:
				e.disk = api.Disk_DISK_FULL
			default:
				e.disk = api.Disk_DISK_OK
			}
		})
	}
	return nil
}

// hasRoom does not go by the last pulse alone, since the disk may have filled since.
func (e *Engine) hasRoom() (roomy bool) {
	free, err := disk.FreeSpace(e.home.Path())
	e.get(func() { roomy = e.disk == api.Disk_DISK_OK && (err != nil || free >= home.LeastFree) })
	return roomy
}

func (e *Engine) noteFullDisk() {
	_ = pages.NoteFullDisk(e.home.Path(home.CurrentData)) // A replica may have no data yet, and the next pulse tries again.
}

// untilBeat lets the process's periodic work share its wake-ups.
func untilBeat(period time.Duration) time.Duration {
	return time.Until(sched.BeatAfter(time.Now(), period))
}

// checkLog finds a log that has been deleted, to which appends would go on succeeding.
func (e *Engine) checkLog() {
	if !e.changing.TryLock() {
		return
	}
	defer e.changing.Unlock()
	if log := e.currentLog(); log != nil {
		log.DropOutrunSpool()
		_ = e.noteDisk(log.CheckPresent()) // Only damage matters.
	}
}

// keepTrimming frees old log and binlogs each time that a segment's worth has been written.
func (r *run) keepTrimming() {
	for r.trimDue.await(r.ctx) {
		if err := r.trim(); err != nil && r.ctx.Err() == nil {
			r.e.opts.Log.Warn("old log could not be freed", "error", r.e.noteDisk(err))
		}
	}
}

func (r *run) trim() error {
	e := r.e
	executed, err := r.process.Executed(r.ctx)
	if err != nil {
		return err
	}
	flushed, known := r.log.State().Reach(executed)
	if !known {
		return nil // A flush would make a stray GTID last.
	}
	if err := r.process.Flush(r.ctx); err != nil {
		return err
	}
	// This is asked before the role, since a promotion that begins later reads from this file or a later one.
	kept, err := r.process.BinlogEnd(r.ctx)
	if err != nil {
		return err
	}
	size := server.Size(e.home.Path(home.CurrentData))
	var unneeded uint64
	e.set(func() {
		if e.files.bytes, e.files.flushed = size, max(e.files.flushed, flushed); e.files.copying == 0 {
			unneeded = min(e.files.flushed, e.commit)
		}
		if r.intake != nil {
			kept = r.intake.acknowledged
			r.intake.witness.Restate()
		} else if r.promoted {
			kept.File = ""
		}
	})
	if kept.File != "" {
		err = r.process.PurgeBinlogs(r.ctx, kept.File)
	}
	return errors.Join(err, r.trimLog(r.spareAbsent(unneeded, size)))
}

// spareAbsent lowers the index up to which the log is trimmed, for a member that lacks some of that and can still catch up.
func (r *run) spareAbsent(unneeded, data uint64) uint64 {
	e := r.e
	have := e.members.Have()
	free, err := e.opts.FreeSpace(e.home.Path())
	if err != nil || have == 0 || have < r.log.State().Start {
		return unneeded
	}
	return min(unneeded, max(have, r.log.Trimmable(unneeded, engine.LogForAbsent(e.opts.KeepLog, data, free))))
}

func (r *run) trimLog(unneeded uint64) error {
	if gone := r.log.Trimmable(unneeded, r.e.opts.KeepLog); gone > r.branches.UpTo {
		branches, err := r.branches.At(r.ctx, r.log, gone, func() {})
		// With none to keep, the trim itself outdates the file. So a full disk does not prevent it.
		if err == nil && len(branches.Open) > 0 {
			err = r.e.note(home.CurrentBranches).Store(branches)
		}
		if err != nil {
			return err
		}
		r.branches = branches
	}
	return r.log.Trim(min(unneeded, r.branches.UpTo), r.e.opts.KeepLog)
}

// keepMarking runs rounds from a write until the server has had time to flush it.
func (r *run) keepMarking() {
	for r.marksDue.await(r.ctx) {
		for quiet, rest := 0, markEvery; quiet < quietRounds && sched.Rest(r.ctx, rest); quiet++ {
			began := time.Now()
			busy, err := r.marks.Round()
			r.noteFileCheck(err)
			// With very many tables a round takes long, and gets only a small share of the time.
			if rest = max(markEvery, markShare*time.Since(began)); busy {
				quiet = 0
			}
		}
	}
}

// keepVerifying looks at each file that comes, goes or is closed by a writer.
func (r *run) keepVerifying() {
	for due := true; due; due = r.marks.AwaitNews(r.ctx) {
		r.noteFileCheck(r.marks.VerifyNews())
		r.noteFileCheck(r.marks.MarkNew())
	}
}

// keepScrubbing reads every page once a day, and after a gap in the redo log. A pass first waits until a start or a burst is over.
func (r *run) keepScrubbing() {
	const delay, every = time.Minute, 24 * time.Hour
	for sched.Rest(r.ctx, delay+rand.N(delay)) {
		r.noteFileCheck(r.marks.Scrub(r.ctx))
		select {
		case <-r.ctx.Done():
		case <-time.After(every):
		case <-r.marks.Gaps():
			r.e.opts.Log.Warn("a part of the redo log was missed, so every page is read: if this recurs, raise innodb_redo_log_capacity")
		}
	}
}

func (r *run) noteFileCheck(err error) {
	if errors.Is(err, server.ErrDamaged) {
		r.end(err)
	} else if err != nil && r.ctx.Err() == nil {
		r.e.opts.Log.Warn("the tables' files could not be checked", "error", err)
	}
}

// keepSurveying reads the definitions after a start, and those that a follower's DDL has changed. With many tables that takes
// seconds, for which every client would otherwise wait after a failover.
func (r *run) keepSurveying() {
	for sched.Rest(r.ctx, auditRest) {
		_ = r.screen.CatchUp(r.ctx) // A client that needs them asks again, and hears the error.
		if !r.surveyDue.await(r.ctx) {
			return
		}
	}
}

// keepAuditing looks for what to alert about once a server is promoted, and after each statement that changes no rows.
func (r *run) keepAuditing() {
	for r.auditDue.await(r.ctx) && sched.Rest(r.ctx, auditRest) {
		alerts, err := r.process.Alerts(r.ctx)
		if err == nil {
			r.e.announce(func() { r.alerts = alerts })
		} else if r.ctx.Err() == nil {
			r.e.opts.Log.Warn("the accounts and events could not be checked", "error", err)
		}
	}
}
