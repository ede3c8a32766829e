package agent

import (
	"slices"

	"cellmend/api"
	"cellmend/internal/fault"
	"cellmend/internal/shard"
)

// A mode limits what agents do unasked. An operator's order takes several repairs to carry out, and a mode stops none of those.

// ordered reports whether a remedy for the replica is a step of an operator's order.
func (r *repairer) ordered(observed *fault.Replica, finding *fault.Finding, remedy fault.Remedy) bool {
	reg := r.registration
	switch {
	case remedy == fault.Replace:
		return false
	case remedy == fault.Retire:
		return r.dismissed(observed.Record)
	case finding.Ordered && remedy == finding.Remedy, finding.Name == fault.NotAsDeclared && observed.AwaitsDeclaration():
		return true
	case r.mayHaveJoined(observed):
		return false
	}
	newcomer := reg.GetObserver() && r.yetToWork(observed) && (reg.GetReplaces() == "" || reg.GetRequested())
	if remedy == fault.Mend && observed.Advancing() {
		newcomer = false // it gets proven unaided, perhaps before the mend arrives
	}
	joiner := observed.Joining && shard.Member(observed.Record, r.member().GetId()) == nil
	return newcomer || joiner || fault.Ordered(reg, observed.Record)
}

// mayHaveJoined reports whether a term that fenced the replica may have been committed, though the agent has no record of it.
// The order that it was to join would then have been carried out. Only the global store can say that a term has no record,
// and only of the terms that it has given out since it last went back.
func (r *repairer) mayHaveJoined(observed *fault.Replica) bool {
	global := r.shard.agent.Global
	return observed.Open() && (!global.Health().GetUp() || shard.Epoch(observed.Promised().GetTerm()) != global.Epoch())
}

// yetToWork reports whether the replica is known never to have worked. A whole run can pass between two looks at it,
// so one that is down counts only if it was never given a record, or the replica that it replaces is still there.
func (r *repairer) yetToWork(observed *fault.Replica) bool {
	switch {
	case !r.placed || r.worked:
		return false
	case observed.Status != nil:
		return !observed.Status.GetProven()
	default:
		return observed.Process.GetPromise().GetRecord() == nil || r.shard.replica(r.registration.GetReplaces()) != nil
	}
}

// dismissed reports whether it was an operator's `replace` or `apply` that took the replica's place away.
func (r *repairer) dismissed(record *api.Record) bool {
	replaced := false
	for _, other := range r.shard.replicas {
		if other.registration.GetReplaces() == r.member().GetId() {
			if replaced = true; other.registration.GetRequested() {
				return true
			}
		}
	}
	return !replaced && !shard.Removed(record) && record.GetGeneration() > r.registration.GetGeneration()
}

// ordered reports whether a term change is a step of an operator's order.
func (seen *inspection) ordered(finding *fault.Finding) bool {
	unasked := func(reg *api.Registration) bool { return !reg.GetRequested() }
	return finding.Ordered || finding.Remedy == fault.ChangeCohort && !slices.ContainsFunc(seen.Joiners(), unasked)
}
