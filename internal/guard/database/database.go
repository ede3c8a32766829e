// Package database is the guard's hold on its engine. It lets one change at a time reach the engine, keeps the witness
// in step with the log, and remembers the part of the engine's state that the guard reacts to.
//
// It decides nothing about who may make a change. Each caller brings a test, which is run again once its turn has come.
package database

import (
	"cellmend/api"
	"cellmend/internal/engine"
	"cellmend/internal/guard/env"
	"cellmend/internal/guard/health"
	"cellmend/internal/guard/promise"
	"cellmend/internal/sched"
)

// Parent is the guard as a Database sees it. None of its methods yields.
type Parent interface {
	Leading() bool
	// Changed says that the engine's state may be different.
	Changed()
}

// Database wraps one replica's engine.
type Database struct {
	*env.Env
	Promise *promise.Keeper
	Disk    *health.Disk
	Parent  Parent

	// Engine and Features are set by Open.
	Engine   engine.Engine
	Features engine.Features
	// Seen is the engine's state as the guard last took notice of it.
	Seen Facts

	// work is held across each call that changes the engine. Whoever takes it
	// checks its token again, so a higher token drains older work by taking it.
	work        *sched.Limiter
	suspension  suspension
	membersHave uint64
}

// MembersHave is how much of the log every member of the cohort was last known to have, or 0.
func (d *Database) MembersHave() uint64 { return d.membersHave }

// NoteMembersHave takes news of that, unless it is 0, and has the engine keep the rest. It does not yield.
func (d *Database) NoteMembersHave(index uint64) {
	if index == 0 || index == d.membersHave {
		return
	}
	if d.membersHave = index; d.Features.MemberKeeper != nil {
		d.Features.MemberKeeper.MembersHave(index)
	}
}

// Open opens the engine on its data.
func (d *Database) Open(open engine.Opener, gate engine.Gate) (err error) {
	if d.Engine, err = open(gate); err != nil {
		return err
	}
	d.Features, d.work = d.Engine.Features(), sched.NewLimiter(d.Sched, 1)
	return nil
}

// Exclusively runs a change to the engine, if allowed still holds when its turn comes.
func (d *Database) Exclusively(allowed, change func() error) error {
	d.work.Acquire(sched.Forever)
	err := allowed()
	if err == nil {
		err = change()
	}
	d.work.Release()
	return err
}

// Under is Exclusively for a change that may go ahead as long as a grant stands.
func (d *Database) Under(gr promise.Grant, change func() error) error {
	return d.Exclusively(func() error { return d.Promise.Check(gr) }, change)
}

// Locked is Exclusively for work that needs no authority.
func (d *Database) Locked(work func() error) error {
	return d.Exclusively(func() error { return nil }, work)
}

// Configure puts the engine's settings as given. The caller holds the work lock.
func (d *Database) Configure(settings *api.Settings) error {
	err := d.Engine.Configure(settings)
	d.Parent.Changed()
	return err
}

// ConfigureFollower gives the engine a follower's settings. With no source the replica is parked. The caller holds the work lock.
func (d *Database) ConfigureFollower(source string) error {
	if err := d.YieldSuspended(); err != nil {
		return err
	}
	return d.Configure(&api.Settings{Fetch: true, Apply: true, Ack: true, ReadOnly: true, Source: source})
}

// PrimarySettings are those that a primary should have.
func PrimarySettings() *api.Settings { return &api.Settings{Fetch: true, Apply: true, Ack: true} }

// Declared is nil if the engine takes no declaration.
func (d *Database) Declared() *api.Declared {
	if declarer := d.Features.Declarer; declarer != nil {
		return declarer.Declared()
	}
	return nil
}

// Declare passes a declaration on, if it is new or there is drift to put right. It reports whether it did, and so may have yielded.
// A failure must not hold up a failover, so it is only logged, and shows as drift.
func (d *Database) Declare(given *api.Declaration) bool {
	declarer := d.Features.Declarer
	if declarer == nil || given == nil {
		return false
	}
	if now := declarer.Declared(); given.GetRevision() <= now.GetRevision() && len(now.GetDrift()) == 0 {
		return false
	}
	if err := declarer.Declare(given); err != nil {
		d.Log.Warn("the declared settings could not be applied", "error", err)
	}
	return true
}
