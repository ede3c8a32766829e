package fault

import (
	"slices"

	"cellmend/api"
	"cellmend/internal/shard"
	"cellmend/internal/timing"
)

// Suspicion says whether one replica gives cause to inspect its shard, and who
// else has the same cause. The order is that of urgency.
type Suspicion uint8

// The suspicions.
const (
	// Calm: nothing points to a shard-wide fault.
	Calm Suspicion = iota
	// Incomplete: the primary misses a member, or another replica the primary. Another cell will nearly always see to it.
	Incomplete
	// Planned: a change that can wait, which every cell of the shard sees.
	Planned
	// KeptOut: a follower can't connect to the primary's database port.
	KeptOut
	// Slow: the primary commits, but slowly.
	Slow
	// Relayed: the primary has told of its trouble, which its own cell sees first.
	Relayed
	// Shared: the shard's other cells see it too, so agents take turns.
	Shared
	// Private: only this cell sees it, or sees it first.
	Private
)

// Chronic reports whether a whole fleet may be under the suspicion for long, so that looking must cost little.
func (s Suspicion) Chronic() bool { return s == Incomplete || s == KeptOut || s == Slow }

// PrimaryFirst reports whether the primary's own cell has the suspicion first, and can be expected to act.
func (s Suspicion) PrimaryFirst() bool { return s == Incomplete || s == Slow || s == Relayed }

// Suspect judges a shard from one of its replicas alone, which costs no request.
// planned says that the shard's record is not what the operator or the global store now asks for.
func Suspect(p timing.Policy, r *Replica, planned bool) Suspicion {
	status := r.Status
	switch {
	case status == nil && r.named() && (r.stopped() || r.Lost() != ""):
		return Shared
	case status == nil && (r.named() || r.member() && (r.Open() || r.Silence > p.Steady())) && r.Hung(p) != "":
		return Private
	case status == nil:
		return Calm
	case r.Record == nil || r.Open():
		return Shared
	case r.named() && (!status.GetLeading() || status.GetCutOff()):
		return Shared
	case r.named() && (status.GetDisk() != api.Disk_DISK_OK || misconfigured(status) != "" || status.GetUnusable() != "" || status.GetFlow() == api.Flow_FLOW_STALLED):
		return Private
	case joins(r.Registration, r.Record, status):
		return Private
	case !r.member() && r.Registration.GetReplaces() != "" && r.Registration.GetGeneration() > r.Record.GetGeneration() && status.GetStreaming():
		return Private // it stands in for one that a spec wants to join, which no other cell knows
	case !r.member() && accuses(status, r.Record):
		return Incomplete // the members' cells may have no agent
	case !r.member():
		return Calm
	case !r.named() && (accuses(status, r.Record) || status.GetUnconfirmed() != ""):
		return Shared
	case !r.named() && heardOfOutage(status, r.Record):
		return Relayed
	case r.named() && status.GetFlow() == api.Flow_FLOW_SLOW, status.GetPrimaryTrouble() != "":
		return Slow
	case status.GetPrimaryPort() != "", r.named() && len(status.GetVitals().GetLinks()) > 0: // a sound primary measures its links only then
		return KeptOut
	case planned:
		return Planned
	case r.named() && shard.Count(r.Record.GetCohort(), func(id string) bool { return Hears(status, id) }) < len(r.Record.GetCohort())-1:
		return Incomplete
	case !r.named() && !status.GetStreaming():
		return Incomplete // one that has forgotten its primary accuses nobody
	default:
		return Calm
	}
}

// SaysStalled reports whether a replica knows that the primary takes no writes, as that primary or from it.
func (r *Replica) SaysStalled() bool {
	return r.named() && (r.Status.GetFlow() == api.Flow_FLOW_STALLED || r.Status.GetCutOff()) || heardOfOutage(r.Status, r.Record)
}

// Hears reports whether a primary lists a replica among those that fetch from it.
func Hears(primary *api.Status, id string) bool {
	return slices.ContainsFunc(primary.GetFollowers(), func(f *api.Follower) bool { return f.GetMember().GetId() == id })
}
