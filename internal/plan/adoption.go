package plan

import (
	"cmp"
	"fmt"
	"slices"

	"cellmend/api"
	"cellmend/internal/shard"
)

// checkAdoptionsKept refuses to retire a replica that is adopting data for a shard which has yet to start, and would then start empty.
// Only its host can tell. If that does not answer, --retire is the operator's word that the replica has nothing, as `replace` is.
func (a *applier) checkAdoptionsKept(plan *Plan, state State) (first error) {
	retired := map[string]bool{}
	for _, s := range plan.Shards {
		for _, id := range s.Retire {
			retired[id] = s.record == nil && a.cfg.Kind(s.Spec.GetEngine()).Adopts
		}
	}
	replicas := slices.DeleteFunc(slices.Clone(state.Replicas), func(r *api.Registration) bool { return !retired[r.GetMember().GetId()] })
	silent := map[string]bool{}
	inParallel(a.sched, replicas, func(r *api.Registration) {
		m, process := r.GetMember(), new(api.Process)
		request := &api.ProcessRequest{Target: shard.Identity(a.cfg.Fleet, r.GetShard(), m), WantsAdoption: true}
		err := a.callHost(m.GetHost(), request, process, askTimeout, silent)
		if err == nil && process.GetAdoption() != "" {
			first = cmp.Or(first, fmt.Errorf("this would retire %s, which is adopting data, so %s could start empty, and nothing was changed: "+
				"keep it until the shard runs. To give the adoption up, stop `adopt`, and move %s away on %s",
				m.GetId(), r.GetShard(), process.GetAdoption(), m.GetHost()))
		}
	})
	return first
}
