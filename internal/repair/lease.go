package repair

import (
	"slices"
	"time"

	"cellmend/api"
	"cellmend/internal/sched"
	"cellmend/internal/shard"
)

// oldLease is how long the old primary may still answer reads without asking its followers. A write quorum gave
// it that lease, and the answers to a fence have a member of every write quorum, so one of them knows its end.
type oldLease struct {
	until time.Time
	// stopped says that the old primary has answered the fence, or that its host has seen it exit.
	stopped bool
	changed sched.Signal
}

// hear takes an answer to the fence.
func (l *oldLease) hear(now time.Time, status *api.Status, ofPrimary bool) {
	if until := now.Add(time.Duration(status.GetLeaseLeftMs()) * time.Millisecond); until.After(l.until) {
		l.until = until
	}
	if ofPrimary {
		l.stop()
	}
}

func (l *oldLease) stop() {
	l.stopped = true
	l.changed.Broadcast()
}

// outlastLease comes before step 5, so that no read on the old primary misses a write of the new term.
// A refused connection is no proof of an exit, since a firewall can give one too.
func (c *termChange) outlastLease() {
	old, l := shard.Primary(c.plan.Record), &c.lease
	left := func() time.Duration { return l.until.Sub(c.Sched.Now()) }
	over := func() bool { return old == nil || l.stopped || left() <= 0 }
	if over() {
		return
	}
	defer c.watch.lap("lease")
	if i := slices.IndexFunc(c.Hosts, func(h *api.Host) bool { return h.GetName() == old.GetHost() }); i >= 0 {
		c.Sched.Go(func() {
			for ; !over(); c.Sched.Sleep(c.grace() / 10) {
				request, process := &api.ProcessRequest{Target: shard.Identity(c.Fleet, c.plan.Shard, old)}, new(api.Process)
				if c.Net.Call(HostEndpoint(c.Hosts[i]), request, process, left()) == nil && runEnded(c.plan.Record, process) {
					l.stop()
				}
			}
		})
	}
	for !over() {
		sched.Until(c.Sched, &l.changed, left(), over)
	}
}

// runEnded reports whether a host knows that the run which a record names as its primary is over. No other run leads in that term.
// The next run is often started at once, and stores its own boot id only when it has loaded its data.
func runEnded(record *api.Record, process *api.Process) bool {
	named := func(bootID uint64) bool { return shard.Synced(record, record.GetPrimary(), bootID) }
	latest, ended := process.GetPromise().GetBootId(), process.GetEndedBootId()
	return !process.GetRunning() || latest != 0 && !named(latest) || ended != 0 && named(ended)
}
