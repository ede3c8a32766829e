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
	}
	newcomer := reg.GetObserver() && r.yetToWork(observed) && (reg.GetReplaces() == "" || reg.GetRequested())
	if remedy == fault.Mend && observed.Advancing() {
		newcomer = false // it gets proven unaided, perhaps before the mend arrives
	}
	joiner := observed.Joining && shard.Member(observed.Record, r.member().GetId()) == nil
	readied := newcomer || joiner || fault.Ordered(reg, observed.Record)
	// No other mode stops a replica's repair, so none is worth the questions.
	return readied && (r.shard.spec().GetMode() != api.Mode_MODE_OBSERVE_ONLY || !r.mayHaveJoined(observed))
}

// mayHaveJoined reports whether a term that takes the replica in may have been committed, though the agent has no record of it.
// The order that it was to join would then have been carried out.
func (r *repairer) mayHaveJoined(observed *fault.Replica) bool {
	if r.shard.mayHaveRecord(observed.Promised().GetTerm()) {
		return true
	}
	w := r.askWitnesses()
	// A committed term is known to a write quorum, so to k members beside this one.
	unheard := w.silent >= max(int(r.shard.spec().GetPolicy().GetK()), 1)
	complete := observed.Record != nil && r.shard.agent.storeRemembers(observed.Record.GetTerm())
	return w.heard.IsZero() || r.shard.mayHaveRecord(w.promised) || unheard && !complete
}

// mayHaveRecord reports whether a term that is above the shard's known record may have a record of its own.
func (s *shardWatch) mayHaveRecord(term uint64) bool {
	return term > s.record().GetTerm() && !s.agent.storeRemembers(term)
}

// storeRemembers reports whether the global store is up, and has not gone back since it gave a term out.
func (a *Agent) storeRemembers(term uint64) bool {
	return a.Global.Health().GetUp() && shard.Epoch(term) == a.Global.Epoch()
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
