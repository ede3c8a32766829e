package plan

import (
	"slices"

	"cellmend/api"
	"cellmend/internal/shard"
	"cellmend/internal/transport"
	"cellmend/internal/version"
)

// requireProofs tells simdb's clients never to send the password itself, once every part of the fleet takes a proof in its place.
// The word then stays, and goes to new shards too, so that no host can get the password by saying that it runs an old release.
func (a *applier) requireProofs(plan *Plan, state State) {
	var lacking []*Shard
	for i := range plan.Shards {
		if s := &plan.Shards[i]; a.cfg.Kind(s.Spec.GetEngine()).OwnsKeys {
			if s.Spec.ProofOnly = s.was.GetProofOnly(); !s.Spec.GetProofOnly() {
				lacking = append(lacking, s)
			}
		}
	}
	if len(lacking) == 0 || !slices.ContainsFunc(state.Specs, (*api.Spec).GetProofOnly) && !a.allTakeProofs(state) {
		return
	}
	for _, s := range lacking {
		s.Spec.ProofOnly, s.Spec.Revision = true, max(s.Spec.GetRevision(), s.was.GetRevision()+1, shard.EpochStart(state.Epoch)+1)
	}
}

// allTakeProofs asks the replicas, since one goes on running when its host is upgraded. A silent one may be cut off, and still old.
func (a *applier) allTakeProofs(state State) bool {
	all := len(state.Proofless) == 0 && (len(state.Unlisted) == 0 || len(state.Specs) == 0)
	inParallel(a.sched, state.Replicas, func(r *api.Registration) {
		if m, status := r.GetMember(), new(api.Status); all && a.cfg.Kind(r.GetEngine()).OwnsKeys {
			err := a.net.Call(transport.Replica(m), &api.StatusRequest{Target: shard.Identity(a.cfg.Fleet, r.GetShard(), m)}, status, askTimeout)
			if err != nil || status.GetLevel() < version.PasswordProofs {
				all = false
			}
		}
	})
	return all
}
