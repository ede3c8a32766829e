package agent

import (
	"cellmend/api"
	"cellmend/internal/repair"
	"cellmend/internal/shard"
)

// An exclusion lets a failover count a follower that has rebooted, and so must be void before that follower counts again
// (docs/protocol.md, rule 3). The follower's cell keeps the note of that, since its store is all that both can rely on.

// stranded reports whether the replica waits for an exclusion to be revoked.
func (r *replicaWatch) stranded() bool {
	by := shard.Position{Term: r.status.GetRecord().GetTerm(), Index: r.status.GetStrandedBy()}
	return by.Index > 0 && shard.Revoked(r.status.GetRecall()).Before(by)
}

// needsRevocation reports whether the replica is stranded, or is a member that no primary is proving and that has yet to hear what the store says.
func (r *replicaWatch) needsRevocation() bool {
	if r.dropped || !r.answering() {
		return false
	}
	unproven := !r.status.GetProven() && !r.status.GetStreaming() && shard.Member(r.shard.record(), r.member().GetId()) != nil
	return r.stranded() || unproven && r.revokedFor != r.status.GetBootId()
}

// tendRevocation tells the replica what the cell's store says of its exclusions, for as long as it needs that. It does not yield.
func (r *replicaWatch) tendRevocation() {
	if r.revoking || !r.needsRevocation() {
		return
	}
	a, since := r.shard.agent, r.shard.agent.Sched.Now()
	r.revoking = true
	a.Sched.Go(func() {
		defer func() { r.revoking = false }()
		// Most that start are soon proven by their primary.
		for a.Sched.Sleep(a.Timing.Turn); r.needsRevocation(); a.Sched.Sleep(a.Timing.Turn) {
			// A term change comes first if there can be one, since it rests on no cell's store.
			if !r.stranded() || !a.globalUp || a.Sched.Now().Sub(since) >= a.Timing.Watch() {
				r.tellRevocation()
			}
		}
	})
}

func (r *replicaWatch) tellRevocation() {
	a, seen := r.shard.agent, r.status
	recall, err := a.Cell.RevokeExclusion(r.member().GetId(), seen.GetRecord().GetTerm(), seen.GetStrandedBy())
	if err != nil {
		return // it is tried again
	}
	recall.BootId = seen.GetBootId()
	status := new(api.Status)
	if a.Net.Call(repair.Endpoint(r.member()), &api.StatusRequest{Target: r.identity(), Recall: recall}, status, a.Timing.FirstAnswer()) == nil {
		r.revokedFor = recall.GetBootId()
		r.hear(status)
	}
}
