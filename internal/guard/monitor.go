package guard

import "time"

const (
	// monitorEvery is no more than the timeouts that the monitor watches, so it
	// sees each coming and wakes on time.
	monitorEvery = silence
	// checkEvery is how soon the guard notices a replaced data directory, if its engine does not.
	checkEvery = 5 * time.Second
	stallAfter = 2 * time.Second
	// suspendFor is how long a suspended primary's clients wait for a term change that does not advance.
	suspendFor = 10 * time.Second
	// overrun is how late a timer must be to show that this process was paused.
	overrun = 250 * time.Millisecond
)

// monitor notices what no event announces: a stalled or swapped disk, and
// followers that have gone quiet. It never waits for the disk itself.
func (g *Guard) monitor() {
	// Time spent paused is evidence against no one.
	awakeSince, checked := g.s.Now(), g.s.Now()
	for nap := monitorEvery; ; {
		before := g.s.Now()
		g.s.Sleep(nap)
		now := g.s.Now()
		if now.Sub(before) > nap+overrun {
			awakeSince = now
		}
		nap = monitorEvery
		expired := func(since time.Time, timeout time.Duration) bool {
			left := timeout - min(now.Sub(since), now.Sub(awakeSince))
			if left > 0 {
				nap = min(nap, left)
			}
			return left <= 0
		}
		g.stalled = false
		for _, since := range [...]time.Time{g.engine.State().BusySince, g.files.busySince} {
			if !since.IsZero() && expired(since, stallAfter) {
				g.stalled, nap = true, min(nap, heartbeat)
			}
		}
		if l := g.lead; l != nil {
			l.forgetQuiet(now)
			l.callQuiet(now)
			l.cutOff = expired(l.quorumHeard(), silence)
		}
		if g.suspension.wanted && expired(g.suspension.progressed, suspendFor) {
			g.endSuspension()
		}
		g.closeIdleCopies(now, copyIdleLimit)
		g.publish()
		if now.Sub(checked) >= checkEvery || g.unsaved() {
			checked = now
			g.s.Go(g.checkFiles)
		}
	}
}
