// Package env is what every part of a guard shares: who the replica is, its scheduler, its log and its timers.
//
// It also knows when the process itself was paused or short of processors. A wait that was long for
// that reason is evidence against nobody, so parts measure their waits with [Env.Awake].
package env

import (
	"log/slog"
	"time"

	"cellmend/api"
	"cellmend/internal/cpu"
	"cellmend/internal/sched"
	"cellmend/internal/shard"
	"cellmend/internal/timing"
)

// Env is one replica's surroundings. Every method needs the scheduler's turn, and none yields.
type Env struct {
	Sched    sched.Scheduler
	Log      *slog.Logger
	Identity *api.Identity
	Member   *api.Member
	// Timing is the policy under the shard's failover-after, slowed by any shortage of processors. Only Env changes it.
	Timing timing.Guard
	// StatusChanged is broadcast when the version of the status rises, and when a change ends.
	StatusChanged sched.Signal

	policy timing.Policy
	// usual is Timing with no shortage.
	usual    timing.Guard
	shortage shortage
	pauses   pauseDetector
}

// Start sets the timers going. queue returns this process's waits for a processor so far, and may be nil.
func (e *Env) Start(policy timing.Policy, queue func() cpu.Queue) {
	e.policy, e.shortage.measure = policy, queue
	e.SetFailoverAfter(0)
	e.KeepPace()
}

// ID is the replica's.
func (e *Env) ID() string { return e.Identity.GetReplica() }

// Addressed refuses a request that is meant for another replica.
func (e *Env) Addressed(target *api.Identity) error { return shard.CheckIdentity(e.Identity, target) }

// IdentityOf returns the identity of another member of this replica's shard.
func (e *Env) IdentityOf(m *api.Member) *api.Identity {
	return shard.Identity(e.Identity.GetFleet(), e.Identity.GetShard(), m)
}

// Report logs the failure of work that no request waits for.
func (e *Env) Report(doing string, err error) {
	if err != nil {
		e.Log.Warn(doing+" failed", "error", err)
	}
}

// SetFailoverAfter takes the shard's failover-after, which is the default if it is zero.
func (e *Env) SetFailoverAfter(after time.Duration) {
	e.usual = e.policy.Guard(after)
	e.Timing = e.usual.Slowed(e.shortage.slack)
}

// DefaultTiming is the timing of a shard with the default failover-after, and no shortage.
func (e *Env) DefaultTiming() timing.Guard { return e.policy.Guard(0) }

// ReportTiming is the timing by which an outage is reported. A shortage of processors excuses a primary for
// many seconds, but its clients are without it all the same, so reports allow for little of that.
func (e *Env) ReportTiming() timing.Guard {
	return e.DefaultTiming().Slowed(min(e.Slack(), e.policy.ReportSlack()))
}

// Patient reports whether the shard waits longer to replace a primary than to report its outage, by choice or for want of processors.
func (e *Env) Patient() bool { return e.Timing.FailoverAfter() > e.ReportTiming().FailoverAfter() }
