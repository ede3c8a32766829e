package guard

import (
	"time"

	"cellmend/api"
	"cellmend/internal/engine"
	"cellmend/internal/fault"
	"cellmend/internal/guard/database"
	"cellmend/internal/guard/env"
)

// trouble is what a primary finds wrong with itself. It tells its followers, so that other cells can act when its own can't.
type trouble struct {
	cause string
	flow  api.Flow
}

// ownTrouble names the worst that the record's primary knows of itself.
func (r *reporter) ownTrouble() trouble {
	stalled := func(cause string) trouble { return trouble{cause, api.Flow_FLOW_STALLED} }
	switch settings := r.db.Seen.Settings; {
	case r.promise.Record().GetPrimary() != r.ID() || r.promise.InOpenTerm():
		return trouble{}
	case r.diskState() == api.Disk_DISK_DAMAGED:
		return stalled("its disk is damaged")
	case r.diskState() == api.Disk_DISK_STALLED:
		return stalled("its disk has stalled")
	case r.diskState() == api.Disk_DISK_FULL:
		return stalled("its disk is full")
	case r.db.Seen.Why(engine.Stopped) != "":
		return stalled("its database has stopped: " + r.db.Seen.Why(engine.Stopped))
	case r.leader == nil:
		return trouble{}
	case r.db.Seen.Blocking(engine.Serve) != "":
		return stalled("its database is unusable: " + r.db.Seen.Blocking(engine.Serve))
	case r.leader.Serving() && (settings.GetReadOnly() || !settings.GetApply()):
		return stalled("its settings stop writes")
	case r.flow.Current() == api.Flow_FLOW_STALLED:
		return stalled("its commits have stalled")
	case r.standsStill():
		return trouble{"it commits nothing", api.Flow_FLOW_OVERDUE}
	case r.flow.Current() == api.Flow_FLOW_SLOW:
		return trouble{"its commits are slow", api.Flow_FLOW_SLOW}
	case r.leader.Serving() && !settings.EqualVT(database.PrimarySettings()):
		return trouble{cause: "its settings are wrong"}
	}
	return trouble{}
}

// trouble is what a primary tells its followers, or nil.
func (r *reporter) trouble() *api.Trouble {
	if r.own.cause == "" {
		return nil
	}
	return &api.Trouble{Cause: r.own.cause, Flow: r.own.flow, BatchBytes: uint32(wiring{r.Guard}.BatchBytes())}
}

// primaryTroubled reports whether this replica knows of anything that could get the primary moved.
func (r *reporter) primaryTroubled() bool {
	if r.leader != nil {
		return r.own.cause != "" || r.leader.PortClosed()
	}
	return r.follower.PrimaryTrouble() != nil || r.port.Closed() != ""
}

// A group may choose a long failover-after, to ride out pauses, and a shortage of processors lengthens
// any. That delays what is done about a primary that stands still. What is reported of it goes by the default wait.

// primaryOverdue reports whether a patient shard's primary would be in an outage under the default wait.
func (r *reporter) primaryOverdue() bool {
	if r.leader != nil {
		return r.own.flow == api.Flow_FLOW_OVERDUE
	}
	since, suspected := r.detector.SuspectedSince()
	silent := r.Patient() && suspected && r.Awake(since) >= r.ReportTiming().Silence(r.peers.RoundTrip())
	return silent || r.follower.PrimaryTrouble().GetFlow() == api.Flow_FLOW_OVERDUE
}

// standsStill reports whether a patient primary's commits, its disk or its write quorum are overdue.
func (r *reporter) standsStill() bool {
	if !r.Patient() || !r.leader.Serving() {
		return false
	}
	longest := max(r.leader.StillFor(), r.Waited(r.db.Engine.State().BusySince), r.Waited(r.disk.ProbingSince()))
	usual := r.ReportTiming()
	return longest >= usual.Stretched(usual.Stalled(r.disk.Usual()), r.peers.RoundTrip())
}

// halt is this run's knowledge of when its shard stopped taking writes. It only feeds the history, and no decision.
type halt struct {
	// served means that this run has seen its shard take writes. Otherwise it can't know when they stopped.
	served bool
	// since is zero while they go on.
	since time.Time
}

// noteHalt takes the status that is being published.
func (r *reporter) noteHalt(status *api.Status) {
	follows := r.detector.Verdict() == api.Contact_CONTACT_OK && !r.promise.InOpenTerm()
	serves := follows && r.follower.PrimaryTrouble().GetFlow() != api.Flow_FLOW_STALLED
	if r.leader != nil || r.promise.Record().GetPrimary() == r.ID() {
		serves = fault.Outage(status) == ""
	}
	if serves {
		r.halt = halt{served: true}
	} else if r.halt.served && r.halt.since.IsZero() {
		r.halt.since = r.lastSignOfLife()
	}
}

// lastSignOfLife dates a halt that has just been found, since finding it took time.
func (r *reporter) lastSignOfLife() time.Time {
	var since time.Time
	if r.leader != nil {
		since = r.leader.HaltedSince()
	} else if r.detector.Verdict() == api.Contact_CONTACT_SILENT {
		since = env.Latest(r.detector.Settled(), r.receiver.ReceivedAt())
	}
	if since.IsZero() {
		return r.Sched.Now()
	}
	return since
}

// haltedFor is 0 while writes go on, and if this run does not know when they stopped.
func (r *reporter) haltedFor() time.Duration {
	if r.halt.since.IsZero() {
		return 0
	}
	return max(r.Sched.Now().Sub(r.halt.since), time.Microsecond)
}
