package database

import (
	"errors"
	"time"

	"cellmend/internal/guard/env"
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

// NoteFence decides whether a fence suspends this replica. It comes before the
// fence's promise, which ends the leadership.
func (d *Database) NoteFence(keep bool) {
	switch {
	case !keep:
		d.suspension.wanted = false
	case d.Parent.Leading():
		d.suspension.wanted, d.suspension.progressed = true, d.Sched.Now()
	}
}

// Settle waits for the engine to finish what it was doing, and for the witness
// to catch up. Unless the replica leads, its position then stays put.
func (d *Database) Settle() error {
	return d.Locked(func() error {
		if !d.Parent.Leading() {
			if err := d.stopEngine(); err != nil && !d.Promise.Damaged() {
				return err
			}
		}
		return d.Promise.UpdateWitness()
	})
}

// SettleLater begins a Settle that nothing waits for. It does not yield.
func (d *Database) SettleLater() { d.Sched.Go(func() { d.Report("stepping down", d.Settle()) }) }

// stopEngine has an engine that may be leading suspend or yield. The caller
// holds the work lock.
func (d *Database) stopEngine() error {
	s := &d.suspension
	if s.wanted {
		if s.inEngine {
			return nil
		}
		s.inEngine = true
		err := d.Engine.Suspend()
		if err == nil {
			return nil
		}
		d.Report("suspending", err)
	}
	*s = suspension{}
	return d.Engine.Yield()
}

// YieldSuspended comes before any change to the log or the settings, other than
// a promotion. The caller holds the work lock.
func (d *Database) YieldSuspended() error {
	if !d.Suspended() {
		return nil
	}
	d.suspension.wanted = false
	// The database may have gone on writing what no client was told of.
	return errors.Join(d.stopEngine(), d.Promise.UpdateWitness())
}

// EndSuspension lets waiting clients go. It does not yield.
func (d *Database) EndSuspension() {
	if d.suspension.wanted {
		d.suspension.wanted = false
		d.SettleLater()
	}
}

// Suspended reports whether the engine may be keeping its clients waiting.
func (d *Database) Suspended() bool { return d.suspension.wanted || d.suspension.inEngine }

// Resume forgets a suspension, since the engine is about to lead again.
func (d *Database) Resume() { d.suspension = suspension{} }

// ExtendSuspension notes that the term change advances, so that waiting clients are still worth keeping.
func (d *Database) ExtendSuspension() { d.suspension.progressed = d.Sched.Now() }

// WatchSuspension ends a suspension whose term change has stopped advancing. It does not yield.
func (d *Database) WatchSuspension(look *env.Look) {
	if d.suspension.wanted && look.Expired(d.suspension.progressed, d.Timing.Suspension()) {
		d.EndSuspension()
	}
}
