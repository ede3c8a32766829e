package mysql

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"cellmend/api"
	"cellmend/internal/child"
	"cellmend/internal/mysql/binlog"
	"cellmend/internal/mysql/brake"
	"cellmend/internal/mysql/replay"
	"cellmend/internal/mysql/server"
)

// The durations by which a server is judged. It is on this machine, so none depends on the network.
const (
	// An exit, a stopped applier and a changed source are learned from events. Only a hang or a changed variable waits for a probe.
	idleProbeEvery, sweepEvery = 500 * time.Millisecond, 3 * time.Second
	// A follower that has entries to apply is probed more often. After an event the waits begin at soonest, and grow.
	busyProbeEvery, soonest = 100 * time.Millisecond, 500 * time.Microsecond
	// slowAfter is how long an applier may stand still before the server is asked why.
	slowAfter = 500 * time.Millisecond
	// maxStuckProbes is about ten seconds' worth.
	maxStuckProbes = 100
	// maxStandstill is how long a primary's binlog may lie unread.
	maxStandstill = 5 * time.Second
	// readersPatience is for how many times its bound on staleness a follower lets readers hold its applier up.
	readersPatience = 6
)

// reading is what the latest probe has shown.
type reading struct {
	// asked is when it began.
	asked time.Time
	// lacking are the settings of its role that the server does not have.
	lacking []string
	// channel is what it follows. Wanted is what it should follow.
	channel, wanted server.Channel
	// heldUp says that it has entries to apply and is not moving, and applierBusy that it is in the midst of one.
	heldUp, applierBusy bool
	maxConnections      int
	version             string
	// roomUntil is the index beyond which its backlog would be too long, or 0.
	roomUntil uint64
}

func (r reading) drifted() bool { return len(r.lacking) > 0 || r.channel != r.wanted }

// watcher probes one run of a server, and makes every change to its role and settings.
type watcher struct {
	*run
	silences child.Silences
	// failingSince is when the first failure in a row was.
	failingSince time.Time
	// advanced is when the server was last seen to move, or to have nothing to apply.
	advanced time.Time
	// swept is when it was last asked about its channel.
	swept time.Time
	// stuckProbes counts those in a row that have found no reason why it stands still, and steps is the engine's count at the first.
	stuckProbes int
	steps       uint64
	// blockedProbes counts those in a row that have found its applier waiting for a prepared transaction.
	blockedProbes int
	// standstill is how long its binlog has been seen to lie unread, and stirs is the intake's count from before that.
	standstill time.Duration
	stirs      uint64
	// undeclared are the declared settings that it does not have.
	undeclared []string
	// pause is the last wait between probes.
	pause time.Duration
	gauge brake.Gauge
}

// watch returns why the run must end.
func (w *watcher) watch() error {
	timer := time.NewTimer(0)
	defer timer.Stop()
	for {
		select {
		case <-w.ctx.Done():
			return context.Cause(w.ctx)
		case <-w.process.Exited():
			return w.process.LastWords()
		case <-w.process.News():
			// A thread says that it stops a moment before it has.
			w.pause = soonest
		case <-w.wake:
			w.pause = soonest
		case <-timer.C:
		}
		if err := w.judge(w.process.Unfrozen(w.step)); err != nil {
			return err
		}
		timer.Reset(w.nextWait())
	}
}

func (w *watcher) nextWait() time.Duration {
	longest := idleProbeEvery
	w.e.get(func() {
		switch behind := !w.promoted && w.applied() < w.e.commit; {
		case behind && w.e.term.leading() && !w.heldUp:
			longest = feedEvery
		case behind || !w.failingSince.IsZero():
			longest = busyProbeEvery
		}
	})
	if w.pause = min(2*cmp.Or(w.pause, soonest), idleProbeEvery); w.pause >= longest {
		return untilBeat(longest)
	}
	return w.pause
}

// judge says whether the outcome of a step ends the run.
func (w *watcher) judge(failure error) error {
	if damage := w.process.Damage(); damage != nil && !w.e.damageAccepted() {
		return damage
	}
	if w.process.AwaitsRoom() && w.e.hasRoom() {
		return fmt.Errorf("%w: it sleeps on a disk that has room again", errHung)
	}
	switch {
	case failure == nil:
		w.silences, w.failingSince = nil, time.Time{}
		return nil
	case errors.Is(failure, binlog.ErrTagged):
		return replay.ErrErrant
	case errors.Is(failure, server.ErrDamaged), errors.Is(failure, errApplyFailed), errors.Is(failure, errHung), errors.Is(failure, errStray),
		errors.Is(failure, errBlocked):
		return failure
	case errors.Is(failure, context.DeadlineExceeded):
		if w.silences.Note(failure, true); w.silences.Hung() != nil {
			return fmt.Errorf("%w: it answered neither of two probes: %w", errHung, failure)
		}
	case !w.failingSince.IsZero() && time.Since(w.failingSince) > 2*child.ProbeTimeout:
		return fmt.Errorf("%w: it keeps refusing its guard: %w", errHung, failure)
	}
	w.failingSince = cmp.Or(w.failingSince, time.Now())
	return nil
}

// timed gives some work child.ProbeTimeout of the server's own time.
func (w *watcher) timed(work func(context.Context) error) error {
	ctx, cancel := child.WithTimeout(w.ctx, w.process, child.ProbeTimeout)
	defer cancel()
	err := work(ctx)
	if err != nil && ctx.Err() != nil {
		return context.Cause(ctx)
	}
	return err
}

// step probes once, and acts on what that shows.
func (w *watcher) step() error {
	e := w.e
	if err := w.timed(w.probe); err != nil {
		return err
	}
	var ordered, opening, ready bool
	var now reading
	e.get(func() {
		now, ordered, w.mendOrdered = w.reading, w.mendOrdered, false
		opening = e.term.leading() && !w.writable && e.run == w.run
		if ready = opening && min(e.commit, w.applied()) >= e.term.marker && !e.term.suspended && w.feeding == 0; ready {
			w.promoted, e.term.promoted = true, true
		}
	})
	switch {
	case ready:
		// The disk's time is not the server's, so a slow one does not make that count as hung.
		if err := w.marks.Sweep(w.ctx, func() { e.steps.Add(1) }); err != nil {
			return err
		}
		return w.promote()
	case opening && now.heldUp && !now.drifted():
		// The applier may be waiting for a reader.
		return w.timed(w.process.EndClients)
	case (ordered || opening) && (now.drifted() || len(w.undeclared) > 0):
		// A correction may wait for a client's statement, which is no fault of the server's.
		if err := w.timed(func(ctx context.Context) error { return w.correct(ctx, now) }); err != nil && w.ctx.Err() == nil {
			e.opts.Log.Warn("the server's settings could not be put right", "error", err)
		} else {
			w.wake.ring()
		}
	case now.applierBusy && e.opts.MaxStaleness > 0 && now.asked.Sub(w.advanced) > readersPatience*e.opts.MaxStaleness:
		return w.timed(w.endReaders)
	}
	return nil
}

// endReaders frees a follower that takes no new reader, since an earlier one keeps it stale. The server may not say which has the lock.
func (w *watcher) endReaders(ctx context.Context) error {
	var clients int
	if w.e.get(func() { clients = w.service.Clients() }); clients == 0 {
		return nil
	}
	if waits, err := w.process.AwaitsLock(ctx); !waits {
		return err
	}
	w.e.opts.Log.Warn("its sessions are ended, since one of them has long kept it from applying the log")
	return w.process.EndClients(ctx)
}

// probe asks the server how it stands, and publishes that. The first probe makes this the engine's run.
func (w *watcher) probe(ctx context.Context) error {
	e := w.e
	var promoted, writable bool
	var was, commit uint64
	var last reading
	e.get(func() { promoted, writable, was, commit, last = w.promoted, w.writable, w.reached, e.commit, w.reading })
	if err := e.settings.Apply(ctx, w.process.Session); err != nil {
		return err
	}
	now, role := reading{asked: time.Now()}, server.RoleSettings(promoted)
	seen, err := w.process.Compare(ctx, slices.Concat(role, e.settings.Watched()))
	if err != nil {
		return err
	}
	history := w.log.State().History
	// A primary whose semi-synchronous replication is off commits ahead of the log. The port then holds its answers.
	reached, known := history.Reach(seen.Executed)
	if !known && !promoted {
		return stray(seen)
	}
	w.undeclared = nil
	for _, setting := range seen.Lacking {
		if !slices.Contains(role, setting) {
			w.undeclared = append(w.undeclared, setting)
		} else if promoted == writable {
			now.lacking = append(now.lacking, setting)
		}
	}
	if reached > was || history.PastMarkers(reached) >= commit || promoted {
		w.advanced = now.asked
	}
	// Every change of a channel is logged, so an idle server is seldom asked about it.
	if idle := w.pause == idleProbeEvery && w.advanced.Equal(now.asked) && !last.drifted(); idle && time.Since(w.swept) < sweepEvery {
		now.channel, now.wanted = last.channel, last.wanted
	} else if err := w.probeApplier(ctx, &now, promoted); err != nil {
		return err
	}
	if room := w.gauge.Note(now.asked, history.PastMarkers(max(was, reached)), commit); !now.heldUp && !promoted {
		now.roomUntil = room
	}
	if now.maxConnections, now.version = seen.MaxConnections, last.version; now.version == "" {
		now.version, _ = w.process.Show(ctx, "version") // The next probe asks again.
	}
	e.settings.NoteDrift(w.undeclared)
	var clients int
	e.announce(func() {
		clients = w.service.Clients()
		if w.reading, w.reached = now, max(w.reached, reached); w.ctx.Err() == nil {
			e.run, e.stop.why = w.run, nil
		}
	})
	w.crowd.Expect(clients)
	if now.channel.Failure != "" && now.channel.Source == now.wanted.Source {
		on, err := w.process.FailedOn(ctx)
		return cmp.Or[error](err, &applyFailure{now.channel.Failure, on})
	}
	// A longer gap between probes is a pause of the guard's own.
	return w.probeIntake(min(now.asked.Sub(last.asked), idleProbeEvery))
}

// probeIntake finds a primary that answers its probes while all of its commits wait for the guard.
func (w *watcher) probeIntake(elapsed time.Duration) error {
	var in *intake
	var roomy bool
	if w.e.get(func() { in, roomy = w.intake, w.e.disk == api.Disk_DISK_OK }); in == nil {
		return nil
	}
	if stirs := in.stirs.Load(); stirs != w.stirs || !roomy || w.process.DiskStalled() || !in.behind() {
		w.stirs, w.standstill = stirs, 0
	} else if w.standstill += elapsed; w.standstill > maxStandstill {
		return fmt.Errorf("%w: its commits wait, and its binlog can't be read", errHung)
	}
	return nil
}

// stray says what it means that a follower has a GTID which its log lacks. A read-only server gives one to some statements that it
// refuses. InnoDB records a GTID only with a change, so the next start either lacks it or finds the damage.
func stray(seen server.Comparison) error {
	if slices.Contains(seen.Lacking, server.SuperReadOnly+"=1") {
		return replay.ErrErrant
	}
	return errStray
}

func (w *watcher) probeApplier(ctx context.Context, now *reading, promoted bool) (err error) {
	if !promoted {
		now.wanted = server.Channel{Source: w.source.Addr(), Fetching: true, Applying: true}
	}
	if now.channel, err = w.process.Channel(ctx); err != nil {
		return err
	}
	w.advanced, w.swept = cmp.Or(w.advanced, now.asked), now.asked
	if now.heldUp = now.asked.Sub(w.advanced) > idleProbeEvery+slowAfter; now.heldUp && now.channel.Applying {
		if w.process.RelayLogLoops() {
			return fmt.Errorf("%w: its applier can't get past a relay log that was deleted", errHung)
		}
		now.applierBusy, err = w.process.ApplierBusy(ctx)
		now.applierBusy = now.applierBusy || w.checking.Load() > 0
	}
	if steps := w.e.steps.Load(); !now.heldUp || now.applierBusy || now.drifted() || steps != w.steps {
		w.steps, w.stuckProbes = steps, 0
	} else if w.stuckProbes++; w.stuckProbes > maxStuckProbes {
		return fmt.Errorf("%w: its applier is idle, though it has been given entries", errHung)
	}
	return cmp.Or(err, w.probeLocks(ctx, now.applierBusy))
}

// probeLocks returns errBlocked once several probes in a row have shown that.
func (w *watcher) probeLocks(ctx context.Context, waits bool) (err error) {
	const enough = 5
	if waits {
		waits, err = w.process.AwaitsBranch(ctx)
	}
	if !waits {
		w.blockedProbes = 0
	} else if w.blockedProbes++; w.blockedProbes >= enough {
		// A transaction that is not on disk would be prepared again, with the same locks.
		return cmp.Or(w.process.SyncEngine(ctx), errBlocked)
	}
	return err
}

// correct puts right what a reading says is wrong.
func (w *watcher) correct(ctx context.Context, now reading) (err error) {
	// Some of the settings can be changed only while nothing is applied.
	onlyWritable := slices.Equal(now.lacking, []string{server.SuperReadOnly + "=1"})
	detach := now.channel.Source != now.wanted.Source || now.wanted.Applying && len(now.lacking) > 0 && !onlyWritable
	if detach {
		err = w.process.Unfollow(ctx)
	}
	for _, setting := range slices.Concat(now.lacking, w.undeclared) {
		err = errors.Join(err, w.process.Set(ctx, setting))
	}
	switch {
	case !now.wanted.Applying:
		return err
	case detach:
		return errors.Join(err, w.process.Follow(ctx, w.source.Addr(), w.source.Password))
	}
	return errors.Join(err, w.process.Resume(ctx))
}
