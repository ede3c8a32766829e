package plan

import (
	"cmp"
	"fmt"
	"slices"

	"cellmend/api"
	"cellmend/internal/repair"
	"cellmend/internal/shard"
)

// trackAdoptions notes in the spec of a shard that has yet to start where it may have adopted data, besides in its cohort.
func (d *draft) trackAdoptions() {
	if d.record != nil || !d.cfg.Kind(d.group.engine()).Adopts {
		return
	}
	// Agents start a shard that nothing holds back, so nobody means to adopt into it. Replicas that outlasted its spec may show otherwise.
	mayAdopt := func(r *api.Registration) bool { return !r.GetNoAdoption() }
	unheld := !d.held && d.Spec.GetMode() == api.Mode_MODE_EVERYTHING && !slices.ContainsFunc(d.replicas[d.Spec.GetShard()], mayAdopt)
	d.Spec.NoAdoption = d.stored.GetNoAdoption() || d.isNew() && unheld
	for _, m := range repair.Union(d.stored.GetOutsiders(), d.stored.GetCohort(), d.stored.GetDropped()) {
		switch i := slices.IndexFunc(d.Replicas, func(r *api.Registration) bool { return r.GetMember().GetId() == m.GetId() }); {
		case i < 0:
			d.Spec.Dropped = append(d.Spec.Dropped, m)
		case d.Replicas[i].GetObserver():
			d.Spec.Outsiders = append(d.Spec.Outsiders, m)
		}
	}
	for _, m := range repair.Union(d.Spec.GetCohort(), d.Spec.GetOutsiders(), d.Spec.GetDropped()) {
		if id := m.GetId(); slices.Contains(d.giveUp, id) || slices.Contains(d.stored.GetGivenUp(), id) {
			d.Spec.GivenUp = append(d.Spec.GivenUp, id)
		}
	}
}

// checkAdoptionsKept refuses to drop a replica that may be adopting data for a shard which has yet to start. The agents would not start that shard.
func (a *applier) checkAdoptionsKept(plan *Plan) (first error) {
	type dropped struct {
		*api.Member
		spec *api.Spec
	}
	var queue []dropped
	for _, s := range plan.Shards {
		for _, m := range s.Spec.GetDropped() {
			if slices.Contains(s.Retire, m.GetId()) {
				queue = append(queue, dropped{m, s.Spec})
			}
		}
	}
	silent := map[string]bool{}
	inParallel(a.sched, queue, func(d dropped) {
		process := new(api.Process)
		request := &api.ProcessRequest{Target: shard.Identity(a.cfg.Fleet, d.spec.GetShard(), d.Member), WantsAdoption: true}
		err := a.callHost(d.GetHost(), request, process, askTimeout, silent)
		if why := repair.AdoptionAtRisk(d.spec, d.Member, process, err); why != "" {
			first = cmp.Or(first, fmt.Errorf("this would retire %s, so %s could start empty, and nothing was changed: %s", d.GetId(), d.spec.GetShard(), why))
		}
	})
	return first
}
