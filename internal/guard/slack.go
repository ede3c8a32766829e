package guard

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
	// queue is as the kernel had it at read.
	queue cpu.Queue
	read  time.Time
	// wait is the mean of recent waits. It rises at once, and fades.
	wait time.Duration
	// slack is what that adds to the policy's Pause.
	slack time.Duration
}

// keepPace brings the timing into line with the waits for a processor. It does not yield.
func (g *Guard) keepPace() {
	s, p, now := &g.shortage, g.opts.Timing, g.s.Now()
	age := now.Sub(s.read)
	if g.opts.Queue == nil || age < p.ShortageLook() {
		return
	}
	queue := g.opts.Queue()
	faded := time.Duration(float64(s.wait) * math.Exp2(-float64(age)/float64(p.ShortageFades())))
	// One long wait is a pause, and only a shortage goes on. So the mean can rise only step by step.
	s.wait = max(faded, min(queue.MeanSince(s.queue), 4*max(s.wait, p.FreeWait())))
	s.queue, s.read, s.slack = queue, now, p.Slack(s.wait)
	g.t = g.usual.Slowed(s.slack)
}
