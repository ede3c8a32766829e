package upkeep

import (
	"errors"
	"testing"

	"cellmend/api"
)

func TestApplyWaitsForEachPrimaryThatServesAndIsNotHeld(t *testing.T) {
	const held, degraded = "there is a hold", api.Health_HEALTH_DEGRADED
	for name, test := range map[string]struct {
		restraint string
		health    api.Health
		primary   *api.PlacedReplica
		waits     bool
	}{
		"only a follower is held": {held, degraded, &api.PlacedReplica{Answers: true, Unrestrained: true}, true},
		"its agents are late":     {"", degraded, &api.PlacedReplica{}, true},
		"it is held":              {held, degraded, &api.PlacedReplica{Answers: true}, false},
		"it is dead":              {"", api.Health_HEALTH_DOWN, &api.PlacedReplica{}, false},
	} {
		test.primary.Id = "s1-a1"
		s := &api.PlacedShard{Name: "s1", Primary: "s1-a1", Restraint: test.restraint, Health: test.health, Replicas: []*api.PlacedReplica{test.primary, {Replaced: true}}}
		spread, err := spreadOf(&api.Placement{Shards: []*api.PlacedShard{s}}, map[string]*api.Spec{"s1": {Declaration: &api.Declaration{Revision: 2}}})
		if waits := errors.As(err, new(pending)); waits != test.waits || waits == (spread.Later == 1 && len(spread.LaterShards) == 1) {
			t.Errorf("%s: got %+v and %v", name, spread, err)
		}
	}
}
