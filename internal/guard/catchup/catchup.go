// Package catchup brings a replica's data up to another's, outside the ordinary stream, and is that other's side too.
//
// A sync is step 3 of a term change: the replica pulls entries from a fenced source, or takes a whole copy if entries won't do.
// A reseed is a repair: it takes a whole copy from a running peer. Neither ever moves a sound log backward, and each
// stops as soon as a higher token overtakes the one that began it.
package catchup

import (
	"time"

	"cellmend/internal/guard/copying"
	"cellmend/internal/guard/database"
	"cellmend/internal/guard/env"
	"cellmend/internal/guard/health"
	"cellmend/internal/guard/promise"
	"cellmend/internal/guard/transfer"
	"cellmend/internal/sched"
	"cellmend/internal/shard"
)

// Parent is the guard as this package sees it.
type Parent interface {
	// Changed says that the engine's state may be different. It does not yield.
	Changed()
	// TookCopy says that a whole copy has replaced the log. It does not yield.
	TookCopy()
	// Reboot begins a new run. It does not yield.
	Reboot()
	// RestartFollowing ends any stream, and follows afresh if the replica may. It does not yield.
	RestartFollowing()
	// WriteTime is how long a commit takes now, or a sync if the replica follows. It does not yield.
	WriteTime() time.Duration
	// Mend makes the replica what its record says that it is.
	Mend(promise.Grant) error
}

// Catchup runs one replica's syncs and reseeds, and serves those of others.
type Catchup struct {
	*env.Env
	Promise  *promise.Keeper
	DB       *database.Database
	Disk     *health.Disk
	Sender   *transfer.Sender
	Receiver *transfer.Receiver
	Limiter  *copying.Limiter
	Parent   Parent

	syncing *syncJob
	// reseed is the one under way, or one that was overtaken. reseedErr is the outcome of the latest to run to its end.
	reseed    *reseed
	reseedErr error
	// restoring is held while a whole copy is received, which taking then is, or while its leftovers are discarded.
	restoring *sched.Limiter
	taking    *copying.Taking
	leftovers leftovers
	outgoing  copying.Source
	// fromBackup is set while a reseed takes its data from one.
	fromBackup *backupReseed
	// progressed is when the open term's change last moved on here.
	progressed time.Time
}

// Start comes before any other method.
func (c *Catchup) Start() {
	c.restoring, c.outgoing = sched.NewLimiter(c.Sched, 1), copying.Source{Env: c.Env, Giver: giver{c}}
	c.NoteProgress()
}

// NoteProgress says that a term change has moved on.
func (c *Catchup) NoteProgress() { c.progressed = c.Sched.Now() }

// Idle is how long ago a term change last did. From that, agents tell that a change was abandoned.
func (c *Catchup) Idle() time.Duration { return c.Sched.Now().Sub(c.progressed) }

// PaceRebuild is engine.Gate's.
func (c *Catchup) PaceRebuild(bytes int) { c.Limiter.Pace(shard.Primary(c.Promise.Record()), bytes) }
