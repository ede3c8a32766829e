package plan_test

import (
	"slices"
	"testing"

	"cellmend/api"
	"cellmend/internal/config"
	"cellmend/internal/plan"
)

func TestAShardThatHasYetToStartRemembersWhoLeftItsCohort(t *testing.T) {
	cfg := arrange(1, 1, 1, 1)
	cfg.Engines = map[string]config.Engine{"postgres": {Command: []string{"cellmend-postgres", "replica"}}}
	var state plan.State
	apply := func(places string, want ...string) {
		t.Helper()
		s := must(plan.Make(cfg, must(parse(cfg, "groups: [{name: x, shards: 1, engine: postgres, "+places+"}]")), state)).Shards[0]
		state.Specs, state.Replicas = []*api.Spec{s.Spec}, s.Replicas
		var got []string
		for _, m := range s.Spec.GetOutsiders() {
			got = append(got, m.GetCell())
		}
		if !slices.Equal(got, want) {
			t.Fatalf("with %s it remembers %q, not %q", places, got, want)
		}
	}
	apply("placement: {a: 1, b: 1, c: 1}, observers: {d: 1}")
	apply("placement: {b: 1, c: 1, d: 1}, observers: {a: 1}", "a")
	apply("placement: {b: 1, c: 1, d: 1}, observers: {a: 1}", "a")
	apply("placement: {b: 1, c: 1, d: 1}")
}
