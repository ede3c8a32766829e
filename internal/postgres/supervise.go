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
	"cellmend/internal/postgres/subscriptions"
	"cellmend/internal/postgres/wal"
)

// maxFailedStarts is how often a server may exit, or its replay get stuck, before it has answered
// for steadyAfter, until its data counts as damaged. That also takes evidence that the data is the cause.
const maxFailedStarts = 3

// The faults that leave a server stopped until a repair starts it again.
const (
	faultExited   = "server exited"
	faultHung     = "server hung"
	faultPromoted = "server promoted by hand"
	faultReceiver = "WAL receiver stuck"
	faultReplay   = "replay stuck"
	faultAhead    = "server ahead of its log"
)

// serverState is what is known of one run of the server.
type serverState struct {
	process *server.Process
	fault   string
	// up says that it has answered a query, and upSince when it first did.
	up      bool
	upSince time.Time
	// closed says that it has all the WAL that its data may reflect, and still takes no session. It then waits to
	// learn which transactions are running, which the primary can't say while one has over 64 subtransactions.
	closed bool
	// resumeAt is as far as an earlier run may have replayed.
	resumeAt wal.LSN
	// sent and flushed are how far its WAL receiver has been fed, and has got. By that receiver's word, replay has got to reported.
	sent, flushed, reported wal.LSN
	// promoting says that it has been told to promote, and heldUp that its WAL receiver or its replay has work and is not moving.
	promoting, heldUp bool
	// parting asks the supervisor for a clean shutdown when it is stopped.
	parting bool
	// relayFailures counts the failed attempts in a row to stream from it. relayRefusal is set if the last was locked out.
	relayFailures int
	relayRefusal  error
	// lockedOut is what the last probe found wrong with the guard's role, and could not put right.
	lockedOut     error
	subscriptions *subscriptions.Guard
	templates     *integrity.Templates
	symptoms
	reading
}

// awaitServer is await, but gives up on a server that has a fault.
func (e *Engine) awaitServer(ctx context.Context, done func() bool) error {
	var fault string
	err := e.await(ctx, func() bool { fault = e.server.fault; return fault != "" || done() })
	if fault != "" {
		return errors.New(fault)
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

// supervise keeps the server's data in line with the log, and runs the server on it.
func (e *Engine) supervise(ctx context.Context) {
	for {
		err := e.await(ctx, func() bool { return e.server.fault == "" })
		if err != nil || ctx.Err() != nil {
			return
		}
		if e.look().Data == lost {
			e.rebuilder.Rebuild(ctx)
			continue
		}
		fault, err := e.runOrFallBack(ctx)
		if err != nil && ctx.Err() == nil {
			e.opts.Log.Error("the server stopped", "fault", fault, "error", err)
		}
		if fault != "" {
			e.front.Drop()
		}
		e.announce(func() {
			steady := e.server.up && (fault != faultExited && fault != faultReplay || time.Since(e.server.upSince) > steadyAfter)
			if e.failedStarts++; steady || fault == "" {
				e.failedStarts = 0
			}
			if errors.Is(err, server.ErrDamaged) {
				e.failedStarts = maxFailedStarts // another try would show nothing new
			} else if fault == faultReplay && e.failedStarts >= maxFailedStarts {
				err = fmt.Errorf("%w: at each start, %w", server.ErrDamaged, err)
			}
			if e.server = (serverState{fault: fault}); fault != "" {
				e.health.failure = err
			}
		})
		if fault == "" && e.look().Data == diverged {
			e.rebuilder.Rebuild(ctx)
		}
	}
}

// runOrFallBack is run, with a diagnosis. A server that has now failed to start twice is tried with earlier copies of its settings.
// A promotion would end at the first failure, so it waits for no second.
func (e *Engine) runOrFallBack(ctx context.Context) (fault string, err error) {
	failsToStart := func(fallback *settings.Fallback) (again bool) {
		if fault, err = e.run(ctx, fallback); fault != faultExited {
			return false
		}
		err = e.diagnose(ctx, err)
		e.get(func() { again = !e.server.up && (e.failedStarts > 0 || e.leading) })
		return again && !blamesData(err)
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
func (e *Engine) diagnose(ctx context.Context, said error) error {
	var wasUp bool
	if e.get(func() { wasUp = e.server.up }); wasUp {
		if err := e.home.CheckFiles(currentData); errors.Is(err, server.ErrDamaged) {
			return err
		}
		return said
	}
	return cmp.Or(e.home.Diagnose(ctx, currentData), said)
}

// run runs the server until it has a fault or its data needs rebuilding. With
// no fault, diverged data has been shut down cleanly, as pg_rewind needs. The fallback may be nil.
func (e *Engine) run(ctx context.Context, fallback *settings.Fallback) (fault string, err error) {
	var failed bool
	if e.get(func() { failed = e.failedStarts > 0 }); failed || errors.Is(e.home.CheckFiles(currentData), fs.ErrPermission) {
		_ = e.home.RestoreModes(currentData) // the server says what is still wrong
	}
	if err := e.signalStandby(); err != nil {
		return faultExited, err
	}
	// Only a promotion removes this file.
	if _, err := e.home.Stat(filepath.Join(currentData, standbyFile)); errors.Is(err, fs.ErrNotExist) {
		return e.giveUpData(errors.New("its data is missing, or was promoted by hand"))
	}
	clones, err := e.rebuilder.ReadyForReplay(ctx)
	var files *integrity.Check
	if err == nil {
		if files, err = e.files.Begin(ctx); err == nil {
			defer files.Close()
		}
	}
	if errors.Is(err, integrity.ErrUnfit) {
		return e.giveUpData(err)
	}
	if err == nil {
		err = e.alignTimelines()
	}
	if err != nil {
		return faultExited, err
	}
	listener, err := e.home.Listen(server.FeedPort)
	if err != nil {
		return faultExited, err
	}
	process, err := e.settings.Start(ctx, fallback, e.opts.ServerLog, e.clearOutward)
	if err != nil {
		return faultExited, errors.Join(err, listener.Close())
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
	if len(process.Raised) > 0 {
		e.opts.Log.Warn("settings were raised to what a standby and its guard need", "settings", process.Raised)
	}
	// A promotion goes ahead once the server has been fed, and needs the process then.
	e.set(func() {
		e.server.templates = files.Templates
		e.server.process, e.server.subscriptions, e.server.resumeAt = process, subscriptions.NewGuard(e.home, e.session, e.opts.Log), e.exposed
	})
	helpers.start(ctx, func(ctx context.Context) { e.feed(ctx, listener, clones) }, func(ctx context.Context) { e.keepTrying(ctx, process) },
		func(ctx context.Context) { files.Run(ctx, process) }, process.Crowd.Run)

	fault, err = e.watch(ctx, process)
	var parting bool
	switch e.get(func() { parting = e.server.parting }); {
	case parting && fault == "":
		return "", process.Shutdown(e.life)
	case fault == faultPromoted:
		_, err = e.giveUpData(err)
		return fault, err
	case fault != "" || err != nil || e.look().Data != diverged:
		return fault, err
	}
	if err := process.Shutdown(ctx); err != nil && ctx.Err() == nil {
		return faultHung, err
	}
	return "", ctx.Err()
}

func (e *Engine) giveUpData(why error) (fault string, err error) {
	if err := e.amend(func(l *ledger) { l.Data = lost }); err != nil {
		return faultExited, errors.Join(why, err)
	}
	e.announce(func() {})
	return "", why
}
