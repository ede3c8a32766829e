package postgres

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"time"

	"cellmend/internal/postgres/integrity"
	"cellmend/internal/postgres/server"
	"cellmend/internal/postgres/settings"
	"cellmend/internal/postgres/supervisor"
	"cellmend/internal/postgres/wal"
	"cellmend/internal/sched"
)

// serverState is what is known of one run of the server.
type serverState struct {
	process *server.Process
	watcher *supervisor.Watcher
	fault   supervisor.Fault
	supervisor.Status
	supervisor.Trials
	// resumeAt is as far as an earlier run may have replayed.
	resumeAt wal.LSN
	// sent and flushed are how far its WAL receiver has been fed, and has got. By that receiver's word, replay has got to reported.
	sent, flushed, reported wal.LSN
	feed                    feedPace
	// lockStuck is wal.Locks.Stuck, for as much as it has been fed.
	lockStuck wal.LSN
	// deposal is set for the first run after a term as the primary.
	deposal deposal
	// promoting says that it has been told to promote.
	promoting bool
	// parting asks the supervisor for a clean shutdown when it is stopped.
	parting bool
	// relayFailures counts the failed attempts in a row to stream from it. relayRefusal is set if the last was locked out.
	relayFailures int
	relayRefusal  error
	templates     *integrity.Templates
}

// awaitServer is await, but gives up on a server that has a fault.
func (e *Engine) awaitServer(ctx context.Context, done func() bool) error {
	var fault supervisor.Fault
	err := e.await(ctx, func() bool { fault = e.server.fault; return fault != "" || done() })
	if fault != "" {
		return errors.New(string(fault))
	}
	return err
}

// unready says why the log is not enough to make a primary. The caller holds mu.
func (e *Engine) unready() string {
	switch {
	case e.adoption != nil && e.adoption.Standby:
		return "it is to adopt a standby, once its primary has been"
	case e.ledger == nil:
		return ""
	case e.ledger.Data == diverged:
		return "its data is being rewound"
	case e.ledger.Data == lost:
		return "its data is being rebuilt"
	}
	return ""
}

// runner starts the server, stops it at a fault, and has its data rebuilt. It is the engine's supervision task.
type runner struct{ e *Engine }

// supervise keeps the server's data in line with the log, and runs the server on it.
func (r runner) supervise(ctx context.Context) {
	e := r.e
	for {
		err := e.await(ctx, func() bool { return e.server.fault == "" })
		if err != nil || ctx.Err() != nil {
			return
		}
		if e.look().Data == lost {
			e.rebuilder.Rebuild(ctx)
			continue
		}
		fault, err := r.runOrFallBack(ctx)
		if err != nil && ctx.Err() == nil {
			e.opts.Log.Error("the server stopped", "fault", fault, "error", err)
		}
		if fault != "" {
			e.front.Drop()
		}
		e.announce(func() {
			e.starts.Note(e.server.Status, fault, err)
			e.server = serverState{fault: fault}
		})
		if fault == "" && e.look().Data == diverged {
			e.rebuilder.Rebuild(ctx)
		}
	}
}

// runOrFallBack is run, with a diagnosis. A server that has now failed to start twice is tried with earlier copies of its settings.
// A promotion would end at the first failure, so it waits for no second.
func (r runner) runOrFallBack(ctx context.Context) (fault supervisor.Fault, err error) {
	e := r.e
	failsToStart := func(fallback *settings.Fallback) (again bool) {
		if fault, err = r.run(ctx, fallback); fault != supervisor.Exited {
			return false
		}
		err = r.diagnose(ctx, err)
		e.get(func() { again = !e.server.Up && (e.starts.Failed > 0 || e.leading) })
		return again && !supervisor.BlamesData(err)
	}
	if !failsToStart(nil) {
		return fault, err
	}
	for _, fallback := range e.settings.Fallbacks(err) {
		e.opts.Log.Warn("the server did not start, and is tried with an earlier copy of its settings", "error", err)
		if e.set(func() { e.server = serverState{} }); !failsToStart(fallback) {
			break
		}
	}
	return fault, err
}

// diagnose looks in the data for the reason that a server ended, and in the programs too if it never answered.
func (r runner) diagnose(ctx context.Context, said error) error {
	e := r.e
	var wasUp bool
	if e.get(func() { wasUp = e.server.Up }); wasUp {
		if err := e.home.CheckFiles(currentData); errors.Is(err, server.ErrDamaged) {
			return err
		}
		return said
	}
	if server.BlamesLibrary(said) && e.settings.HasRunWithItsLibraries(ctx) {
		return fmt.Errorf("%w: %w", server.ErrLibraryLost, said)
	}
	return cmp.Or(e.home.Diagnose(ctx, currentData), said)
}

// run runs the server until it has a fault or its data needs rebuilding. With
// no fault, diverged data is as pg_rewind needs it. The fallback may be nil.
func (r runner) run(ctx context.Context, fallback *settings.Fallback) (fault supervisor.Fault, err error) {
	e := r.e
	var failed, inPlace bool
	if e.get(func() { failed, inPlace = e.starts.Failed > 0, e.restart == restarting }); failed || errors.Is(e.home.CheckFiles(currentData), fs.ErrPermission) {
		_ = e.home.RestoreModes(currentData) // the server says what is still wrong
	}
	if err := r.signalStandby(); err != nil {
		return supervisor.Exited, err
	}
	// Only a promotion removes this file.
	if _, err := e.home.Stat(filepath.Join(currentData, standbyFile)); errors.Is(err, fs.ErrNotExist) && !inPlace {
		return e.giveUpData(errors.New("its data is missing, or was promoted by hand"))
	}
	clones, err := e.rebuilder.ReadyForReplay(ctx)
	var files *integrity.Check
	if err == nil {
		if files, err = e.files.Begin(ctx); err == nil {
			defer files.Close()
		}
	}
	if errors.Is(err, integrity.ErrUnfit) && !inPlace { // a primary's data is given up only once its term is over
		return e.giveUpData(err)
	}
	if err == nil && !inPlace && e.rebuilder.SpareReplay(ctx) {
		return "", nil
	}
	if err == nil {
		err = walDir{e.home.Dir}.alignTimelines(e.look())
	}
	if err != nil {
		return supervisor.Exited, err
	}
	if err := r.awaitFate(ctx); err != nil {
		return "", err
	}
	if err := r.checkLastRun(ctx); err != nil && ctx.Err() == nil {
		return supervisor.Exited, err
	} else if err != nil {
		return "", err
	}
	listener, err := e.home.Listen(server.FeedPort)
	if err != nil {
		return supervisor.Exited, err
	}
	e.home.RequireLimits(clones.Limits)
	process, err := e.settings.Start(ctx, fallback, e.opts.ServerLog, e.clearOutward)
	if err != nil {
		return supervisor.Exited, errors.Join(err, listener.Close())
	}
	var helpers task
	defer helpers.stop()
	// A server that may still be writing must not be taken for stopped.
	defer func() {
		for err := process.Kill(); err != nil; err = process.Kill() {
			e.opts.Log.Error("the server can't be stopped", "error", err)
			time.Sleep(time.Second)
		}
	}()
	if inPlace {
		if err := (restarter{e}).beginRecovery(process); err != nil {
			return supervisor.Exited, errors.Join(err, listener.Close())
		}
	}
	if len(process.Raised) > 0 {
		e.opts.Log.Warn("settings were raised to what a standby and its guard need", "settings", process.Raised)
	}
	watcher := supervisor.New(supervisor.Options{
		Replica: watchedReplica{e}, Connector: e.home.Connector, Session: e.session, Process: process, Lull: &e.home.Lull, Log: e.opts.Log,
	})
	// A promotion goes ahead once the server has been fed, and needs the process then.
	e.set(func() {
		e.news.catalog = e.end // any of the log that it has yet to replay may change the catalog
		e.server.watcher, e.server.templates, e.server.lockStuck = watcher, files.Templates, clones.Locks.Stuck
		e.server.process, e.server.resumeAt = process, e.replayLimit
	})
	watching, restart := context.WithCancelCause(ctx)
	defer restart(nil)
	helpers.start(ctx, func(ctx context.Context) { r.feed(ctx, listener, &source{e, clones, process, restart}) }, watcher.TryLogins,
		func(ctx context.Context) { files.Run(ctx, process) }, process.Crowd.Run,
		func(ctx context.Context) {
			e.spills.Run(ctx, spiller{e, process}, e.home.Lull.Rounds(server.SpillLoop, 0))
		})

	fault, err = watcher.Watch(watching)
	var parting bool
	switch e.get(func() { parting = e.server.parting }); {
	case parting && fault == "":
		return "", process.Shutdown(e.life)
	case fault == "" && errors.Is(context.Cause(watching), errOutgrown):
		e.opts.Log.Info("the server is restarted", "why", errOutgrown)
		defer r.keepAdvancing()()
		return "", process.Shutdown(ctx)
	case fault == supervisor.PromotedByHand:
		_, err = e.giveUpData(err)
		return fault, err
	case fault != "" || err != nil || e.look().Data != diverged:
		return fault, err
	}
	if err := process.Shutdown(ctx); err != nil && ctx.Err() == nil {
		return supervisor.Hung, err
	}
	return "", ctx.Err()
}

func (e *Engine) giveUpData(why error) (fault supervisor.Fault, err error) {
	if err := (watchedReplica{e}).MarkLost(); err != nil {
		return supervisor.Exited, errors.Join(why, err)
	}
	return "", why
}

// watchedReplica is the engine as the watcher of its server sees it.
type watchedReplica struct{ e *Engine }

func (r watchedReplica) Snapshot() (now supervisor.Snapshot) {
	e := r.e
	e.get(func() {
		s, book, serving := &e.server, e.ledger, e.commits.Serving()
		now = supervisor.Snapshot{
			Sound: book.Data == sound, Diverged: book.Data == diverged, Secret: book.Secret,
			Led: book.Led, Promoting: s.promoting, Leading: e.leading, Unserved: e.leading && !serving && !e.relaying.suspended,
			ReplayLimit: e.replayLimit, ResumeAt: s.resumeAt, Sent: s.sent, Flushed: s.flushed, Applied: s.Replayed, Withheld: s.feed.withholding,
		}
		if serving && !e.room.Holds() {
			now.Received, now.Commit, now.RelaySteps = e.relaying.received, e.streamedCommit(), e.relaying.steps
		}
	})
	return now
}

func (r watchedReplica) Probed(status supervisor.Status) {
	e := r.e
	e.announce(func() {
		if status.Asked.After(e.server.Asked) {
			e.starts.Failure = nil
			e.rebuilder.ForgetFailure()
		}
		if status.Promoted && e.ledger.Led {
			e.relaying.probed = server.Flush{To: status.Written, At: status.Asked}
		}
		// A closed server's redo point comes from its control file.
		status.Redo = max(status.Redo, e.server.Redo)
		// Its WAL receiver may have told of more since the probe.
		status.Replayed = max(status.Replayed, e.server.Replayed)
		e.server.Status = status
		newsroom{e}.followCatalog()
	})
}

func (r watchedReplica) Tried(trials supervisor.Trials) {
	r.e.announce(func() { r.e.server.Trials = trials })
}

func (r watchedReplica) Refused(why error) { r.e.get(func() { r.e.starts.Failure = why }) }

func (r watchedReplica) Advance() { r.e.advance() }

func (r watchedReplica) HasReplayedOwnWAL(at wal.LSN) (bool, error) {
	return r.e.rebuilder.HasReplayedOwnWAL(at)
}

func (r watchedReplica) MarkLost() error {
	defer r.e.announce(func() {})
	return r.e.amend(func(l *ledger) { l.Data = lost })
}

// shutDown stops the server cleanly, so that its next start has no files to sync, and the least WAL to replay.
func (r runner) shutDown() {
	defer r.keepAdvancing()()
	r.e.get(func() { r.e.server.parting = true })
	r.e.supervision.stop()
}

// keepAdvancing counts a shutdown as progress until the result is called. One that hangs gives up by itself.
func (r runner) keepAdvancing() (stop func()) {
	e := r.e
	var ticker task
	ticker.start(e.life, func(ctx context.Context) {
		for sched.Rest(ctx, supervisor.ProbeEvery) {
			e.advance()
		}
	})
	return ticker.stop
}

// signalStandby writes the file that closeTerm could not.
func (r runner) signalStandby() error {
	e := r.e
	if !e.look().Unsignalled {
		return nil
	}
	if err := e.home.Put(filepath.Join(currentData, standbyFile), nil); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return e.checkSync(err)
	}
	return e.amend(func(l *ledger) { l.Unsignalled = false })
}
