package sim

import (
	"slices"
	"strings"
	"time"

	"cellmend/api"
	"cellmend/internal/agent"
	"cellmend/internal/shard"
)

func (s strike) asOperator() (undo func()) {
	const by = operatorName
	switch s.Action {
	case Switchover:
		to := nth([]string{"", nth(s.replicas, s.Pick).id()}, s.Variant)
		nth(s.agents, s.Pick).command(func(a *agent.Agent) (*api.Repair, error) { return a.Switchover(firstShard, to, by, 0) })
	case Failover:
		s.a.command(func(a *agent.Agent) (*api.Repair, error) { return a.Failover(firstShard, by, nil) })
	case Replace:
		s.a.command(func(a *agent.Agent) (*api.Repair, error) { return a.Replace(s.r.id(), by) })
	case ChangePolicy, ChangeCohort:
		s.changeSpec()
	case AcceptLoss:
		s.a.acceptLoss()
	case Hold, Drain:
		return s.giveOrder()
	case ChangeMode:
		s.setMode(nth([]api.Mode{api.Mode_MODE_OBSERVE_ONLY, api.Mode_MODE_REPLICAS_ONLY}, s.Variant))
		return func() {
			s.noteWithheld()
			s.setMode(api.Mode_MODE_EVERYTHING)
		}
	default:
	}
	return nil
}

// changeSpec applies a new policy, or moves a replica into or out of the cohort.
func (s strike) changeSpec() {
	record, spec := s.judge.newest(), s.spec.CloneVT()
	spec.Revision, spec.Generation = spec.Revision+1, spec.Generation+1
	moved := nth(s.present(), s.Pick)
	leaves := shard.Member(record, moved.id()) != nil
	switch {
	case s.Action == ChangePolicy:
		spec.Policy = &api.Policy{K: uint32(1 + s.Variant%2), Durability: api.Durability(s.Variant / 2 % 2), Reads: api.Reads(min(s.Variant/4, 1))}
		spec.Policy.Regions = s.spec.GetPolicy().GetRegions()
	case leaves:
		spec.Cohort = slices.DeleteFunc(spec.Cohort, func(m *api.Member) bool { return m.GetId() == moved.id() })
	default:
		spec.Cohort = append(spec.Cohort, moved.member())
	}
	var cells strings.Builder
	for _, m := range spec.Cohort {
		cells.WriteString(m.GetCell())
	}
	k := spec.Policy.GetK()
	replacing := slices.ContainsFunc(s.replicas, func(r *replica) bool { return r.doomed() || r.registration.GetReplaces() != "" })
	if record.GetGeneration() != s.spec.GetGeneration() || replacing || len(spec.Cohort) > 7 || s.lostDisks() > int(k) || !workable(cells.String(), k, spec.Policy.GetDurability()) {
		return
	}
	if s.tolerated = min(s.tolerated, int(k)); s.Action == ChangeCohort && !leaves {
		s.joining = moved
	}
	s.applySpec(spec)
}

// applySpec runs `apply` again until it succeeds.
func (sh *simShard) applySpec(spec *api.Spec) {
	sh.spec = spec
	sh.operator.Go(func() {
		for ; sh.spec == spec; sh.operator.Sleep(500 * time.Millisecond) {
			if r := sh.joining; r != nil {
				placed, err := sh.place(r.machine, r.id(), false, spec.Generation)
				if err != nil {
					continue
				}
				sh.joining = nil
				spec.Cohort[slices.IndexFunc(spec.Cohort, func(m *api.Member) bool { return m.GetId() == r.id() })] = placed.GetMember()
			}
			if sh.admin().PutSpecs([]*api.Spec{spec}) == nil {
				return
			}
		}
	})
}
