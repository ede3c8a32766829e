package guard

import (
	"errors"
	"time"
)

// suspension is a fenced primary that expects to be chosen again, and whose
// engine may keep its clients waiting meanwhile.
type suspension struct {
	// wanted is set from a fence with keep until the replica leads again, or gives that up.
	wanted bool
	// inEngine is set from the engine's Suspend until its next Lead or Yield.
	inEngine bool
	// progressed is when it began, or last gave part of its log to another. A
	// term change that only fences again and again must not keep clients for ever.
	progressed time.Time
}

// noteFence decides whether a fence suspends this replica. It comes before the
// fence's promise, which ends the leadership.
func (g *Guard) noteFence(keep bool) {
	switch {
	case !keep:
		g.suspension.wanted = false
	case g.lead != nil:
		g.suspension.wanted, g.suspension.progressed = true, g.s.Now()
	}
}

// stopEngine has an engine that may be leading suspend or yield. The caller
// holds the work lock.
func (g *Guard) stopEngine() error {
	s := &g.suspension
	if s.wanted {
		if s.inEngine {
			return nil
		}
		s.inEngine = true
		err := g.engine.Suspend()
		if err == nil {
			return nil
		}
		g.report("suspending", err)
	}
	*s = suspension{}
	return g.engine.Yield()
}

// yieldSuspended comes before any change to the log or the settings, other than
// a promotion. The caller holds the work lock.
func (g *Guard) yieldSuspended() error {
	if !g.suspension.wanted && !g.suspension.inEngine {
		return nil
	}
	g.suspension.wanted = false
	// The database may have gone on writing what no client was told of.
	return errors.Join(g.stopEngine(), g.updateWitness())
}

// endSuspension lets waiting clients go. It does not yield.
func (g *Guard) endSuspension() {
	if g.suspension.wanted {
		g.suspension.wanted = false
		g.s.Go(func() { g.report("stepping down", g.settle()) })
	}
}
