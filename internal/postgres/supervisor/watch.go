package supervisor

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"cellmend/internal/child"
	"cellmend/internal/postgres/server"
	"cellmend/internal/postgres/wal"
)

// watch is what Watch carries from one probe to the next.
type watch struct {
	Options
	status Status
	moving progress
	// clock runs while a stage is suspect. accounted says that its account of the present verdict has been logged.
	clock     *child.Clock
	accounted bool
	silences  child.Silences
	// fed is when a diverged server was last seen not to be waiting for WAL.
	pinged, fed time.Time
	armed       bool
	// replayed is how far a diverged server has got, and advanced when it got there.
	replayed wal.LSN
	advanced time.Time
	// sated is when a server that does not answer was first seen to wait with all the WAL that it needs.
	sated time.Time
	// served is when the server was last seen not to be a primary that lacks a write quorum.
	served time.Time
	// uncataloged says that the catalog may have changed since a probe last found it in order. calm says that the last left nothing in doubt.
	uncataloged, calm bool
	// glanced is the engine's state at the last glance.
	glanced Snapshot
}

// Watch probes the server until it has a fault, or ctx ends, or its data is ready to be rebuilt. It leaves the server running.
func (w *Watcher) Watch(ctx context.Context) (Fault, error) {
	state, process := &watch{Options: w.opts}, w.opts.Process
	var logged atomic.Bool
	var listener sync.WaitGroup
	defer listener.Wait()
	listening, stop := context.WithCancel(ctx)
	defer stop()
	listener.Go(func() { w.listen(listening, &logged) })
	for began, wait := time.Now(), ProbeEvery; ; wait = min(2*wait, ProbeEvery) {
		wasUp := state.status.Up
		if logged.Swap(false) {
			wait = soonest
		}
		state.uncataloged = state.uncataloged || w.probes.Heard(server.CatalogChanged)
		if routine := wait == ProbeEvery && !w.probes.Hurried(); !state.glance(routine) {
			if end := state.step(ctx); end != nil {
				return end.fault, end.why
			}
		}
		if !state.status.Up && time.Since(began) < usualStart {
			wait = min(wait, startingEvery)
		} else if state.status.Up && !wasUp {
			close(w.answered)
		}
		if !w.probes.Doze(ctx, wait, state.glanceEvery(), state.calm && wait == ProbeEvery) {
			return "", ctx.Err()
		}
		select {
		case <-process.Exited():
			return Exited, process.LastWords()
		default:
		}
	}
}

// listen hurries the probes when the server opens, ends or logs a change.
func (w *Watcher) listen(ctx context.Context, logged *atomic.Bool) {
	process := w.opts.Process
	var muted <-chan time.Time
	for changed := process.Changed(); ; w.ProbeNow() {
		select {
		case <-ctx.Done():
			return
		case <-process.Exited():
			w.ProbeNow()
			return
		case <-process.Announced():
		case <-changed:
			logged.Store(true)
			changed, muted = nil, time.After(ProbeEvery) // so a client that fills the log with false news can't cause many probes
		case <-muted:
			changed = process.Changed()
		}
	}
}

// ending is why a run of the server is to end. It has no fault if the data is to be rebuilt.
type ending struct {
	fault Fault
	why   error
}

func endWith(fault Fault, why error) *ending { return &ending{fault, why} }

// step probes once, publishes what that shows, and acts on it.
func (w *watch) step(ctx context.Context) *ending {
	// After a SIGTERM the server takes no login, and would wait for ever for the guard's own sessions to end.
	if w.Process.Stopping() {
		_ = w.Process.Shutdown(ctx) // whatever is left of it is killed
		if ctx.Err() != nil {
			return endWith("", ctx.Err())
		}
		return endWith(Exited, w.Process.LastWords())
	}
	r, err := w.examine(ctx)
	s := &w.status
	if s.LockedOut = server.LockedOut(err); err == nil {
		s.Reading, s.Up, s.UpSince, s.LockedOut = r, true, cmp.Or(s.UpSince, r.Asked), w.correct(ctx, r)
	} else if refusal := server.Refusal(err); refusal != nil && !s.Up {
		w.Replica.Refused(refusal)
	}
	var recovery server.Recovery
	if !w.armed || w.moving.slow() {
		recovery = w.Process.Recovery()
		_ = w.Process.Tether() // it has no segment at first, and arm reports a failure
		if err := w.Process.BarPromotion(); err != nil {
			w.Log.Warn("a promotion by hand would spoil the server's data", "error", err)
		}
	}
	w.endOrphans()
	excused := w.excused()
	now := w.Replica.Snapshot()
	if w.moving.note(observation{Status: *s, Snapshot: now, answered: err == nil, recovery: recovery, excused: excused}) {
		w.Replica.Advance()
	}
	s.HeldUp, s.Stall, s.Closed = w.moving.slow(), w.moving.stalled(), w.closed(now, recovery, err)
	if w.Replica.Probed(*s); s.HeldUp {
		w.Connector.DismissWaitingLogins()
	}
	if err == nil && r.cataloged {
		w.uncataloged = r.strayed || r.verifier != now.Secret.Verifier()
	}
	w.calm = err == nil && !w.uncataloged && !w.moving.busy && now.steady(r.Promoted)
	if s.Up && !w.armed {
		if err := w.arm(ctx); err != nil {
			return endWith(Exited, err)
		}
	}
	end := w.judge(now)
	w.account(end)
	return end
}

// judge says whether the run is to end.
func (w *watch) judge(now Snapshot) *ending {
	switch {
	case w.silences.Hung() != nil:
		w.Log.Warn("the server is taken for hung", "first_probe", w.silences[0], "second_probe", w.silences[1])
		return endWith(Hung, errors.New("it answered neither of two probes"))
	case w.status.Promoted && !now.Led:
		return endWith(PromotedByHand, errors.New("it left recovery with no term"))
	case now.Sound && w.status.Replayed > now.ReplayLimit:
		// The log has lost its tail, or an operator has given a held standby another source. The fault keeps the data until a repair is ordered.
		return endWith(AheadOfLog, errors.Join(errors.New("it has replayed WAL that it was not fed"), w.Replica.MarkLost()))
	case now.Diverged:
		return w.judgeDiverged(now)
	case !now.Sound:
		return endWith("", nil)
	}
	w.fed = time.Now()
	return w.moving.stuck()
}

// judgeDiverged ends the run of a server that has replayed the tail that was cut, which a rewind needs, or never will.
func (w *watch) judgeDiverged(now Snapshot) *ending {
	if now.Sent == 0 {
		w.fed = time.Now()
	}
	unfed, still := time.Since(w.fed), w.moving.recovery.still
	switch {
	case w.status.Up && w.replayedAll():
		return endWith("", nil)
	case !w.status.Up && w.Process.Consistent() && min(unfed, still) > closedAfter:
		return endWith("", nil) // it is closed, for a transaction that will never end in its WAL
	case unfed > starvedAfter && still > slowAfter:
		why := errors.New("it can't become consistent without the tail that was cut")
		if err := w.Replica.MarkLost(); err != nil {
			return endWith(Exited, errors.Join(why, err))
		}
		return endWith("", why)
	}
	return w.moving.stuck()
}

// replayedAll reports whether a diverged server has replayed all of its own WAL, or has stopped advancing. Such a server may answer
// long before then.
func (w *watch) replayedAll() bool {
	whole, _ := w.Replica.HasReplayedOwnWAL(w.status.Replayed) // it is asked again
	if w.status.Replayed != w.replayed {
		w.replayed, w.advanced = w.status.Replayed, time.Now()
	}
	return whole || time.Since(w.advanced) > starvedAfter
}

// closed works out Status.Closed, given why the last probe failed.
func (w *watch) closed(now Snapshot, recovery server.Recovery, unanswered error) bool {
	if w.status.Up || !now.Sound || server.Refusal(unanswered) != nil {
		return false
	}
	if w.sated.IsZero() && recovery.Asleep && now.Flushed >= min(now.ResumeAt, now.ReplayLimit) {
		w.sated = time.Now()
	}
	return !w.sated.IsZero() && time.Since(w.sated) > closedAfter
}

// excused returns how much of the time since the last call is not to be held against a suspect stage.
func (w *watch) excused() (excused time.Duration) {
	switch {
	case !w.moving.suspect():
		w.clock = nil
	case w.clock == nil:
		w.clock = child.NewClock(w.Process)
	default:
		excused = w.clock.Lap().Excused()
	}
	return excused
}

// account logs how the time was counted, once a suspect stage has led to a verdict.
func (w *watch) account(end *ending) {
	verdict := w.status.Stall
	if end != nil {
		verdict = end.why
	}
	if verdict != nil && w.clock != nil && !w.accounted {
		w.Log.Warn("the server stands still", "error", verdict, "account", w.clock.Total().String())
	}
	w.accounted = verdict != nil
}

// arm begins the watch on a server's commits and shared memory, once it has answered for the first time.
func (w *watch) arm(ctx context.Context) error {
	w.armed = true
	w.Process.ForgetWords()
	if _, err := w.Process.Abandoned(context.WithoutCancel(ctx)); err != nil {
		return fmt.Errorf("its commits can't be watched: %w", err)
	}
	if err := w.Process.Tether(); err != nil {
		w.Log.Warn("the server's shared memory may outlive it", "error", err)
	}
	return nil
}

// correct puts right what needs no repair's order. It returns what is wrong with the guard's role, if that stays so.
func (w *watch) correct(ctx context.Context, r Reading) error {
	now := w.Replica.Snapshot()
	if !r.Promoted && now.Leading && w.moving.slow() { // replay may be waiting for a reader
		if err := EndSessions(ctx, w.Session); err != nil && ctx.Err() == nil && !server.Blocked(err) {
			w.Log.Warn("a correction to the server failed, and will be tried again", "error", err)
		}
	}
	if !r.cataloged {
		return nil
	}
	return w.keepLogin(ctx, r, now)
}
