package mysql

import (
	"context"
	"errors"
	"fmt"
	"os"
	"sync"

	"cellmend/internal/child"
	"cellmend/internal/disk"
	"cellmend/internal/mysql/home"
	"cellmend/internal/mysql/pages"
	"cellmend/internal/mysql/server"
	"cellmend/internal/mysql/txlog"
)

// The faults that end a run, in the words that a replica's status gives them. Any other end counts as an exit.
var (
	errExited      = errors.New(string(child.Exited))
	errHung        = errors.New(string(child.Hung))
	errApplyFailed = errors.New("applier failed")
)

// errYielded ends the run of a server whose term has ended. That is no fault.
var errYielded = errors.New("its term has ended")

// errStray ends the run of a follower whose next start will show whether its files are sound.
var errStray = errors.New("it has given a GTID to a client's statement")

// errBlocked ends the run of a follower that needs a lock which its primary did not. The outcome that would free that is later in the log.
// A start frees it too, since it gives a prepared transaction back only the locks on what that has written.
var errBlocked = errors.New("its applier waits for a lock of a prepared XA transaction")

// stop is how the last run of the server ended.
type stop struct {
	// fault keeps the server stopped until a repair starts it again. Why stays until one answers.
	fault, why error
	// failedAfter is one more than the index after which an applier last failed, or 0.
	failedAfter uint64
	// unappliable is the index of an entry that the replica passes over if it leads, or 0.
	unappliable uint64
}

// allowStart lets a server that has stopped start again, unless it has been this term's primary. The caller holds mu.
func (e *Engine) allowStart() {
	if !e.term.promoted {
		e.stop.fault = nil
	}
}

// supervise keeps a server running on the current data, as far as it is allowed to. The caller holds changing.
func (e *Engine) supervise(log *txlog.Log) {
	ctx, cancel := context.WithCancel(e.life)
	var running sync.WaitGroup
	e.stopSupervision = func() { cancel(); running.Wait() }
	mayStart := func() bool { return e.stop.fault == nil && e.files.damage == "" && e.files.reading == 0 }
	running.Go(func() {
		for e.await(ctx, mayStart) == nil && ctx.Err() == nil {
			reached, why := e.runServer(ctx, log)
			var promoted bool
			if e.get(func() { promoted = e.term.promoted }); (errors.Is(why, errStray) || errors.Is(why, errBlocked)) && !promoted {
				e.opts.Log.Warn("the server is started again", "error", why)
				continue
			}
			// The next start may have no way to find the same damage.
			if errors.Is(why, server.ErrDamaged) || ctx.Err() == nil && !errors.Is(why, errYielded) {
				e.noteStop(reached, e.passable(log, reached, why), why)
			}
		}
	})
}

// runServer returns once the server has gone, with how far it had got in the log.
func (e *Engine) runServer(ctx context.Context, log *txlog.Log) (reached uint64, why error) {
	marks, err := pages.Open(ctx, e.home.Path(home.CurrentData), e.note(home.Marks), e.opts.Booted())
	if err != nil {
		return 0, err
	}
	defer marks.Close()
	if err := marks.Store(); err != nil {
		e.opts.Log.Warn("what the server last wrote to its files could not be stored", "error", err)
	}
	if err := marks.Watch(); err != nil {
		e.opts.Log.Warn("the server's files can't be watched, and are polled: raise fs.inotify.max_user_instances", "error", err)
	}
	checked, err := e.home.TakeChecked()
	if err != nil {
		return 0, err
	}
	process, err := e.startServer(ctx)
	if err != nil && ctx.Err() == nil && e.settings.StartFailed(err) {
		e.opts.Log.Warn("the server did not start, and is tried with its earlier settings", "error", err)
		return e.runServer(ctx, log)
	}
	if err != nil {
		return 0, err
	}
	if err := e.settings.Started(); err != nil {
		e.opts.Log.Warn("the settings that the server started with could not be stored", "error", err)
	}
	r := newRun(ctx, e, log, process, marks)
	r.checked = checked
	why = r.serve()
	e.get(func() { reached = r.reached })
	return reached, why
}

func (e *Engine) startServer(ctx context.Context) (*server.Process, error) {
	return e.opts.Program.Start(ctx, server.StartOptions{
		Data: e.home.Path(home.CurrentData), Run: e.home.Path(home.Run),
		Settings: e.settings.ForStart(), Log: e.opts.Log, DiskStalled: e.pulse.Overdue, DiskFull: e.noteFullDisk,
	}, e.t.Start(), func() { e.steps.Add(1) })
}

// verifyFiles fails if any of the server's files has been put back. With no run, the caller must keep a server from starting.
func (e *Engine) verifyFiles(ctx context.Context, r *run) error {
	if r != nil {
		return r.marks.Sweep(ctx, func() {})
	}
	return pages.CheckStopped(ctx, e.home.Path(home.CurrentData), e.note(home.Marks), e.opts.Booted())
}

// noteStop decides what the end of a run means. Passable is as that method returns it.
func (e *Engine) noteStop(reached, passable uint64, why error) {
	e.opts.Log.Error("the server stopped", "error", e.noteDisk(why))
	var last stop
	e.get(func() { last = e.stop })
	roomy := e.hasRoom()
	next := stop{fault: errExited, why: why, failedAfter: last.failedAfter}
	switch {
	case errors.Is(why, errHung):
		next.fault = errHung
	case errors.Is(why, errApplyFailed) && roomy:
		// A failure that a new start does not cure shows that the data is not what the primary had.
		if next.fault, next.failedAfter = errApplyFailed, reached+1; last.failedAfter == next.failedAfter {
			if next.unappliable = passable; passable == 0 {
				next.why = fmt.Errorf("%w: at each start, its %w", server.ErrDamaged, why)
			}
		}
	}
	if errors.Is(next.why, server.ErrDamaged) {
		if err := e.setDamage(next.why.Error()); err != nil {
			e.opts.Log.Warn("the damage could not be stored, so the next start must find it again", "error", err)
		}
	}
	e.announce(func() {
		// No other primary would get further, so this one does not wait to be replaced.
		if e.stop = next; passable != 0 && roomy && e.term.leading() {
			e.allowStart()
		}
	})
}

func (e *Engine) setDamage(why string) error {
	e.set(func() {
		if e.files.damage = why; why != "" && e.run != nil {
			e.run.end(errors.New(why))
		}
	})
	return e.home.SetDamage(why)
}

// DistrustFiles implements engine.FileKeeper.
func (e *Engine) DistrustFiles(why string) error {
	if e.currentLog() == nil {
		return nil
	}
	return e.change("marking the server's files", func() error { return e.setDamage(why) })
}

func (e *Engine) damageAccepted() (accepted bool) {
	e.get(func() { accepted = e.files.accepted })
	return accepted
}

// AcceptDamage implements engine.FileKeeper. If the replica then leads, it passes over entries that it can't apply.
func (e *Engine) AcceptDamage() error {
	if e.currentLog() == nil {
		return nil
	}
	return e.change("accepting the damage", func() error {
		e.set(func() { e.files.accepted, e.files.waived = true, true })
		return errors.Join(pages.Begin(e.note(home.Marks)), e.dropDamagedBranches(), e.setDamage(""))
	})
}

func (e *Engine) dropDamagedBranches() error {
	if file := e.note(home.CurrentBranches); errors.Is(file.Load(new(any)), disk.ErrCorrupt) {
		return os.Remove(file.Path)
	}
	return nil
}
