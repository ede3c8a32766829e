package env

import (
	"math"
	"time"

	"cellmend/internal/cpu"
)

// A replica that has to wait for a processor finds every answer late. If it kept to its usual timing, it would give
// up calls that are about to be answered, send more, and accuse a sound primary, and each of those adds to the load.
// So all of its timers slow down together, and its heartbeats and probes with them. Its promises do not change.

// shortage is what a replica has measured of its own waits for a processor.
type shortage struct {
	measure func() cpu.Queue
	// queue is as the kernel had it at read.
	queue cpu.Queue
	read  time.Time
	// wait is the mean of recent waits. It rises at once, and fades.
	wait time.Duration
	// slack is what that adds to the policy's Pause.
	slack time.Duration
	// queuedUntil is how long it counts as having spent much of its time in those waits.
	queuedUntil time.Time
}

// KeepPace brings the timing into line with the waits for a processor. It does not yield.
func (e *Env) KeepPace() {
	s, p, now := &e.shortage, e.policy, e.Sched.Now()
	age := now.Sub(s.read)
	if s.measure == nil || age < p.ShortageLook() {
		return
	}
	queue := s.measure()
	faded := time.Duration(float64(s.wait) * math.Exp2(-float64(age)/float64(p.ShortageFades())))
	// One long wait is a pause, and only a shortage goes on. So the mean can rise only step by step.
	s.wait = max(faded, min(queue.MeanSince(s.queue), 4*max(s.wait, p.FreeWait())))
	if !s.read.IsZero() && 2*(queue.Waited-s.queue.Waited) > age {
		s.queuedUntil = now.Add(p.ShortageFades())
	}
	s.queue, s.read, s.slack = queue, now, p.Slack(s.wait)
	e.Timing = e.usual.Slowed(s.slack)
}

// Slack is how much a shortage of processors adds to the policy's Pause.
func (e *Env) Slack() time.Duration { return e.shortage.slack }

// Queued reports whether the process has lately waited for a processor for over half of the time. Many short waits make no slack, but add up in every answer.
func (e *Env) Queued() bool { return e.Sched.Now().Before(e.shortage.queuedUntil) }
