package plan

import (
	"fmt"
	"slices"

	"cellmend/api"
	"cellmend/internal/shard"
	"cellmend/internal/transport"
	"cellmend/internal/version"
)

// checkCertificatesKnown refuses an authority for clients' certificates that some part would drop. No store lists the replicas'
// releases, so they are asked. One that does not run will start from its host's programs.
func (a *applier) checkCertificatesKnown(plan *Plan, state State) error {
	gaining := map[string]bool{}
	for _, s := range plan.Shards {
		if s.Spec.GetDeclaration().GetClientAuthority() != nil && s.was.GetDeclaration().GetClientAuthority() == nil {
			gaining[s.Spec.GetShard()] = true
		}
	}
	old := slices.Clone(state.Uncertified)
	replicas := slices.DeleteFunc(slices.Clone(state.Replicas), func(r *api.Registration) bool { return !gaining[r.GetShard()] })
	inParallel(a.sched, replicas, func(r *api.Registration) {
		m, status := r.GetMember(), new(api.Status)
		err := a.net.Call(transport.Replica(m), &api.StatusRequest{Target: shard.Identity(a.cfg.Fleet, r.GetShard(), m)}, status, askTimeout)
		if err == nil && status.GetLevel() < version.ClientCertificates {
			old = append(old, m.GetId())
		}
	})
	if len(gaining) == 0 || len(old) == 0 {
		return nil
	}
	return fmt.Errorf("%s runs a release that does not know the key client-certificates: finish the upgrade first, with `cellmend roll` for the replicas", old[0])
}
