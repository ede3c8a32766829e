package guard

import (
	"time"

	"cellmend/api"
)

// wakefulness finds out that this process was paused, which is evidence against no one.
type wakefulness struct {
	// since is the end of the latest pause, and due when the monitor should wake next.
	since, due time.Time
}

// awake returns how long the process has run without a pause since an instant.
func (g *Guard) awake(since time.Time) time.Duration {
	now := g.s.Now()
	return now.Sub(latest(since, g.clock.resumed(now)))
}

func (g *Guard) pausedSince(instant time.Time) bool { return g.clock.resumed(g.s.Now()).After(instant) }

// resumed returns when the latest pause ended, even if the monitor has not run since.
func (w *wakefulness) resumed(now time.Time) time.Time {
	if !w.due.IsZero() && now.Sub(w.due) > overrun {
		w.since, w.due = now, now
	}
	return w.since
}

// monitor notices what no event announces: a stalled or swapped disk, work that
// has stopped moving, and followers that have gone quiet. It never waits for the
// disk or the network itself.
func (g *Guard) monitor() {
	checked := g.s.Now()
	for nap := monitorEvery; ; {
		slept := g.s.Now()
		g.clock.due = slept.Add(nap)
		g.s.Sleep(nap)
		now, state := g.s.Now(), g.engine.State()
		nap = monitorEvery
		expired := func(since time.Time, timeout time.Duration) bool {
			left := timeout - g.awake(since)
			if left > 0 {
				nap = min(nap, left)
			}
			return left <= 0
		}
		g.clock.resumed(now)
		g.stalled = false
		for _, since := range [...]time.Time{state.BusySince, g.files.busySince, g.health.probingSince} {
			if !since.IsZero() && expired(since, diskStallAfter(g.health.syncs.usual())) {
				g.stalled, nap = true, min(nap, heartbeat)
			}
		}
		if l := g.lead; l != nil {
			l.forgetQuiet(now)
			l.callQuiet(now)
			l.cutOff = expired(l.quorumHeard(), stretched(silence, g.roundTrip()))
			l.watchDisk(now)
		}
		if g.suspension.wanted && expired(g.suspension.progressed, suspendFor) {
			g.endSuspension()
		}
		g.watchPort(now)
		g.closeIdleCopies(now, copyIdleLimit)
		g.dropIdleReads(now)
		g.judgeFlow()
		g.publish()
		if g.busySince(slept) || g.survey != nil || g.health.flow != api.Flow_FLOW_OK {
			nap = min(nap, busyEvery)
		}
		if now.Sub(checked) >= checkEvery || g.unsaved() {
			checked = now
			g.s.Go(g.checkFiles)
		}
	}
}
