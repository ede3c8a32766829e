package agent

import (
	"time"

	"cellmend/api"
	"cellmend/internal/shard"
)

// ailing is one clock for all the faults that keep a replica from working where it is. A dying disk shows as one fault
// after another, or as one that comes and goes, and none of those need last. Only real progress sets the clock back.
type ailing struct {
	// since is zero while the replica is not known to ail.
	since time.Time
	// stuck is set if it has found its disk full or stalled, with its log ending at position.
	stuck    bool
	position shard.Position
	// thisRun is how much of its data a process that does not answer has read, and earlierRuns the most that one did before it was restarted.
	thisRun, earlierRuns uint64
}

// hear takes the replica's own word.
func (a *ailing) hear(status *api.Status, now time.Time) {
	position := shard.PositionOf(status.GetPosition())
	bad := status.GetDisk() == api.Disk_DISK_FULL || status.GetDisk() == api.Disk_DISK_STALLED
	hasWork := position.Index < status.GetSourceIndex() && !status.GetReseeding()
	if a.stuck && position != a.position || !bad && (!a.stuck || !hasWork) {
		*a = ailing{}
	}
	if bad {
		a.begin(now)
		a.stuck, a.position = true, position
	}
}

// begin starts the clock, unless it runs.
func (a *ailing) begin(now time.Time) {
	if a.since.IsZero() {
		a.since = now
	}
}

// loads notes that a process which does not answer yet has read more of its data since an instant. Until it has clearly
// read more than its earlier runs did, that only stops the clock. Otherwise each restart would begin the wait again.
func (a *ailing) loads(progress uint64, since, now time.Time) {
	switch a.thisRun = progress; {
	case a.since.IsZero():
	case progress > a.earlierRuns+a.earlierRuns/8 || since.Before(a.since):
		a.since = now
	default:
		a.since = a.since.Add(now.Sub(since))
	}
}

// ailingSince is zero also while a want of processors may be what keeps the replica from answering.
func (r *replicaWatch) ailingSince() time.Time {
	a := r.shard.agent
	starved := r.process.GetRunning() && a.verdicts.Of(r.member().GetHost()).GetStarved()
	if !r.answering() && (r.process.GetProcessorUse().GetRunnable() || starved || a.delay.ChangeSlack() > 0) {
		return time.Time{}
	}
	return r.ailing.since
}
