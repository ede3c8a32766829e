package plan_test

import (
	"maps"
	"testing"

	"cellmend/api"
	"cellmend/internal/plan"
	"cellmend/internal/shard"
)

func TestAnAddedCellTakesItsShareOnlyIfMembersMayBeRetired(t *testing.T) {
	cfg := arrange(1, 1, 1, 1)
	stateOf := func(p *plan.Plan, retire ...string) (state plan.State) {
		for _, s := range p.Shards {
			record := &api.Record{Shard: s.Spec.GetShard(), Term: 1, Primary: s.Spec.GetFirstPrimary(), Generation: s.Spec.GetGeneration(), Policy: s.Spec.GetPolicy(), Cohort: s.Spec.GetCohort()}
			state.Specs, state.Records, state.Replicas = append(state.Specs, s.Spec), append(state.Records, record), append(state.Replicas, s.Replicas...)
		}
		state.Retire = retire
		return state
	}
	spread := func(p *plan.Plan) map[string]int {
		members := map[string]int{}
		for _, s := range p.Shards {
			for _, m := range s.Spec.GetCohort() {
				members[m.GetCell()]++
			}
		}
		return members
	}
	first := fresh(cfg, "groups: [{name: x, shards: 8, cells: [a, b, c]}]")
	wider := must(parse(cfg, "groups: [{name: x, shards: 8, cells: [a, b, c, d]}]"))
	if got := spread(must(plan.Make(cfg, wider, stateOf(first)))); got["d"] > 0 {
		t.Errorf("with no --retire, the members are %v", got)
	}
	moved, even := must(plan.Make(cfg, wider, stateOf(first, "x"))), map[string]int{"a": 6, "b": 6, "c": 6, "d": 6}
	for i, s := range moved.Shards {
		if shard.Member(&api.Record{Cohort: s.Spec.GetCohort()}, first.Shards[i].Spec.GetFirstPrimary()) == nil {
			t.Errorf("%s lost its primary", s.Spec.GetShard())
		}
	}
	for _, p := range []*plan.Plan{moved, must(plan.Make(cfg, wider, stateOf(moved, "x")))} {
		if got := spread(p); !maps.Equal(got, even) {
			t.Errorf("the members are %v", got)
		}
	}
}
