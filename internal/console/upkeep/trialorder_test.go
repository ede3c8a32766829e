package upkeep

import (
	"testing"

	"cellmend/api"
)

func TestAChangeIsTriedOnAShardThatReliesOnItsDeclaration(t *testing.T) {
	shard := func(name string, relies bool) *api.PlacedShard {
		return &api.PlacedShard{Name: name, Replicas: []*api.PlacedReplica{{Id: name + "1", Declared: &api.Declared{ReliedOn: relies}}}}
	}
	for earlier, want := range map[string]string{"": "bac", "c1": "cba"} {
		shards := []*api.PlacedShard{shard("a", false), shard("b", true), shard("c", false)}
		sortForTrial(shards, earlier)
		if got := shards[0].GetName() + shards[1].GetName() + shards[2].GetName(); got != want {
			t.Errorf("after a trial on %q, the order is %s, not %s", earlier, got, want)
		}
	}
}
