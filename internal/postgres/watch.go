package postgres

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"cellmend/internal/child"
	"cellmend/internal/postgres/server"
	"cellmend/internal/postgres/subscriptions"
	"cellmend/internal/postgres/wal"
)

// ahead reports whether data that is taken to be sound has gone past the log, as
// it has if the log lost its tail. The caller holds mu.
func (e *Engine) ahead() bool { return e.ledger.Data == sound && e.server.replayed > e.exposed }

// watcher is what watch carries from one probe to the next.
type watcher struct {
	e       *Engine
	process *server.Process
	moving  progress
	// clock runs while a stage is suspect.
	clock *child.Clock
	// silences has the errors of the probes in a row that got no answer. Each accounts for the server's time.
	silences []error
	// fed is when a diverged server was last seen not to be waiting for WAL.
	pinged, fed time.Time
	armed       bool
	// accounted says that the present verdict has been logged.
	accounted bool
	// replayed is how far a diverged server has got, and advanced when it got there.
	replayed wal.LSN
	advanced time.Time
	// sated is when a server that does not answer was first seen to wait with all the WAL that it needs.
	sated time.Time
	// served is when the server was last seen not to be a primary that lacks a write quorum.
	served time.Time
}

// watch probes the server until it has a fault, or is ready to be rebuilt.
func (e *Engine) watch(ctx context.Context, process *server.Process) (fault string, err error) {
	w := &watcher{e: e, process: process}
	for wait := probeEvery; ; {
		up, end := w.step(ctx)
		if end != nil {
			return end.fault, end.why
		}
		if !up {
			wait = startingEvery
		}
		var changed <-chan struct{}
		if wait == probeEvery { // so a client that fills the log with false news can't cause many probes
			changed = process.Changed()
		}
		select {
		case <-ctx.Done():
			return "", ctx.Err()
		case <-process.Exited():
			return faultExited, process.LastWords()
		case <-e.probeNow:
		case <-changed:
			wait = soonest
		case <-time.After(wait):
			wait = min(2*wait, probeEvery)
		}
	}
}

// ending is why a run of the server is to end. It has no fault if the data is to be rebuilt.
type ending struct {
	fault string
	why   error
}

func endWith(fault string, why error) *ending { return &ending{fault, why} }

// step probes once, and acts on the answer.
func (w *watcher) step(ctx context.Context) (up bool, end *ending) {
	e := w.e
	ping := len(w.silences) > 0 || time.Since(w.pinged) > pingEvery
	if ping {
		w.pinged = time.Now()
	}
	r, silent, err := w.examine(ctx, ping)
	if w.silences = append(w.silences, err); !silent {
		w.silences = nil
	}
	login := lockedOut(err)
	if err == nil {
		login = w.correct(ctx, r)
	}
	var recovery server.Recovery
	if !w.armed || w.moving.slow() {
		recovery = w.process.Recovery()
		_ = w.process.Tether() // it has no segment at first, and arm reports a failure
		if err := w.process.BarPromotion(); err != nil {
			e.opts.Log.Warn("a promotion by hand would spoil the server's data", "error", err)
		}
	}
	w.endOrphans()
	excused := w.excused()
	var now serverState
	var book *ledger
	var ahead bool
	e.announce(func() {
		if err == nil {
			e.server.up, e.server.upSince, e.server.reading = true, cmp.Or(e.server.upSince, r.asked), r
			e.health.failure = nil
			e.rebuilder.ForgetFailure()
		} else if refusal := server.Refusal(err); refusal != nil && !e.server.up {
			e.health.failure = refusal
		}
		if w.moving.note(e.observe(err == nil, recovery, excused)) {
			e.health.recovered++
		}
		e.server.lockedOut, e.server.heldUp, e.server.stall = login, w.moving.slow(), w.moving.stalled()
		e.server.closed = w.closed(recovery, err)
		now, book, ahead = e.server, e.ledger, e.ahead()
	})
	if now.up && !w.armed {
		if err := w.arm(ctx); err != nil {
			return true, endWith(faultExited, err)
		}
	}
	if now.sent == 0 || book.Data == sound {
		w.fed = time.Now()
	}
	switch {
	case len(w.silences) >= 2:
		e.opts.Log.Warn("the server is taken for hung", "first_probe", w.silences[0], "second_probe", w.silences[1])
		end = endWith(faultHung, errors.New("it answered neither of two probes"))
	case now.promoted && !book.Led:
		end = endWith(faultPromoted, errors.New("it left recovery with no term"))
	case ahead:
		// The fault keeps the data until a repair is ordered. An operator may have given a held standby another source on purpose.
		_, why := e.giveUpData(errors.New("it has replayed WAL that it was not fed"))
		end = endWith(faultAhead, why)
	case book.Data == lost || book.Data == diverged && now.up && w.replayedAll(now):
		end = endWith("", nil)
	case book.Data == diverged && !now.up && w.process.Consistent() && time.Since(w.fed) > closedAfter && w.moving.recovery.still > closedAfter:
		end = endWith("", nil) // it is closed, for a transaction that will never end in its WAL
	case book.Data == diverged && time.Since(w.fed) > starvedAfter && w.moving.recovery.still > slowAfter:
		end = endWith(e.giveUpData(errors.New("it can't become consistent without the tail that was cut")))
	default:
		end = w.moving.stuck()
	}
	w.account(now.stall, end)
	return now.up, end
}

// closed works out serverState.closed, given why the last probe failed. The caller holds mu.
func (w *watcher) closed(recovery server.Recovery, unanswered error) bool {
	e, s := w.e, &w.e.server
	if s.up || e.ledger.Data != sound || server.Refusal(unanswered) != nil {
		return false
	}
	if w.sated.IsZero() && recovery.Asleep && s.flushed >= min(s.resumeAt, e.exposed) {
		w.sated = time.Now()
	}
	return !w.sated.IsZero() && time.Since(w.sated) > closedAfter
}

// replayedAll reports whether a diverged server has replayed the tail that was cut, which a rewind needs, or never will.
// It may answer long before that.
func (w *watcher) replayedAll(now serverState) bool {
	whole, _ := w.e.rebuilder.HasReplayedOwnWAL(now.replayed) // it is asked again
	if now.replayed != w.replayed {
		w.replayed, w.advanced = now.replayed, time.Now()
	}
	return whole || time.Since(w.advanced) > starvedAfter
}

// excused returns how much of the time since the last call is not to be held against a suspect stage.
func (w *watcher) excused() (excused time.Duration) {
	switch {
	case !w.moving.suspect():
		w.clock = nil
	case w.clock == nil:
		w.clock = child.NewClock(w.process)
	default:
		excused = w.clock.Lap().Excused()
	}
	return excused
}

// account logs how the time was counted, once a suspect stage has led to a verdict.
func (w *watcher) account(stall error, end *ending) {
	verdict := stall
	if end != nil {
		verdict = end.why
	}
	if verdict != nil && w.clock != nil && !w.accounted {
		w.e.opts.Log.Warn("the server stands still", "error", verdict, "account", w.clock.Total())
	}
	w.accounted = verdict != nil
}

// arm is for a server that has just answered for the first time.
func (w *watcher) arm(ctx context.Context) error {
	w.armed = true
	w.process.ForgetWords()
	if _, err := w.process.Abandoned(context.WithoutCancel(ctx)); err != nil {
		return fmt.Errorf("its commits can't be watched: %w", err)
	}
	if err := w.process.Tether(); err != nil {
		w.e.opts.Log.Warn("the server's shared memory may outlive it", "error", err)
	}
	return nil
}

// evictQuery ends the clients' sessions. One whose client has left goes on until its statement ends.
const evictQuery = `select count(pg_terminate_backend(pid)) from pg_stat_get_activity(null)
	where backend_type in ('client backend', 'walsender') and usesysid <> session_user::text::regrole`

func (e *Engine) evict(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	_, err := e.session.Row(ctx, server.Briefly+evictQuery)
	return err
}

// correct puts right what needs no repair's order. It returns what is wrong with the guard's role, if that stays so.
func (w *watcher) correct(ctx context.Context, r reading) error {
	e := w.e
	var leading, led bool
	e.get(func() { leading, led = e.leading, e.ledger.Led })
	var err error
	switch {
	case r.promoted && led && r.asynchronous:
		err = subscriptions.MakeSynchronous(ctx, e.session, e.opts.Log)
	case !r.promoted && leading && w.moving.slow(): // replay may be waiting for a reader
		err = e.evict(ctx)
	}
	if err != nil && ctx.Err() == nil && !server.Blocked(err) {
		e.opts.Log.Warn("a correction to the server failed, and will be tried again", "error", err)
	}
	if !r.cataloged {
		return nil
	}
	return e.keepLogin(ctx, r)
}
