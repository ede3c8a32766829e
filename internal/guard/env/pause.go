package env

import (
	"time"

	"cellmend/internal/sched"
)

// pauseDetector finds out that this process was paused, from how late the guard's monitor wakes.
type pauseDetector struct {
	// since is the end of the latest pause, and due when the monitor should wake next.
	since, due time.Time
	// roused wakes the monitor before then.
	roused sched.Signal
}

// Awake returns how long the process has run without a pause since an instant.
func (e *Env) Awake(since time.Time) time.Duration {
	now := e.Sched.Now()
	return now.Sub(Latest(since, e.Resumed(now)))
}

// Waited is how long something has been under way, or zero if its start is.
func (e *Env) Waited(since time.Time) time.Duration {
	if since.IsZero() {
		return 0
	}
	return e.Awake(since)
}

// PausedSince reports whether the process has been paused after an instant.
func (e *Env) PausedSince(instant time.Time) bool { return e.Resumed(e.Sched.Now()).After(instant) }

// Resumed returns when the latest pause ended, even if the monitor has not run since.
func (e *Env) Resumed(now time.Time) time.Time {
	w := &e.pauses
	if !w.due.IsZero() && now.Sub(w.due) > e.Timing.Overrun() {
		w.since, w.due = now, now
	}
	return w.since
}

// LookWithin makes sure that the monitor runs within a time.
func (e *Env) LookWithin(limit time.Duration) {
	if e.pauses.due.Sub(e.Sched.Now()) > limit {
		e.pauses.roused.Broadcast()
	}
}

// Look is one round of the guard's monitor, which notices what no event announces.
type Look struct {
	env *Env
	Now time.Time
	// Next is how soon the next round is due.
	Next time.Duration
}

// AwaitLook yields until the next round is due, or is asked for sooner. Only the monitor calls it.
func (e *Env) AwaitLook(within time.Duration) *Look {
	e.pauses.due = e.Sched.Now().Add(within)
	e.Sched.Wait(&e.pauses.roused, within)
	e.KeepPace()
	look := &Look{env: e, Now: e.Sched.Now(), Next: e.Timing.Look()}
	e.Resumed(look.Now)
	return look
}

// AgainWithin brings the next round forward, if need be.
func (l *Look) AgainWithin(limit time.Duration) { l.Next = min(l.Next, limit) }

// Expired reports whether a timeout has run out. If it has not, there will be a round when it does.
func (l *Look) Expired(since time.Time, timeout time.Duration) bool {
	left := timeout - l.env.Awake(since)
	if left > 0 {
		l.AgainWithin(left)
	}
	return left <= 0
}

// Reminder has the monitor run after a time, unless it is stopped.
type Reminder struct {
	timer sched.Timer
	// due is zero once it has been put off.
	due time.Time
}

// Set starts the wait again.
func (r *Reminder) Set(e *Env, wait time.Duration) {
	if r.timer == nil {
		r.timer = e.Sched.NewTimer(func() {
			if !r.due.IsZero() && e.Sched.Now().Sub(r.due) > e.Timing.Suspect() {
				r.due = time.Time{}
				r.timer.Set(e.Timing.Suspect()) // what it waits for may have come while this process stood still
				return
			}
			e.pauses.roused.Broadcast()
		})
	}
	r.due = e.Sched.Now().Add(wait)
	r.timer.Set(wait)
}

// Stop cancels the wait.
func (r *Reminder) Stop() {
	if r.timer != nil {
		r.timer.Stop()
	}
}
