package shard_test

import (
	"slices"
	"testing"

	"cellmend/api"
	"cellmend/internal/shard"
)

func TestAfterAPrecautionAnyAnswersThatCoverTheRecordCanBeVouchedFor(t *testing.T) {
	proven, rebooted, old := &api.Status{Proven: true}, &api.Status{}, &api.Status{WentBack: true}
	for name, c := range map[string]struct {
		answers [3]*api.Status
		want    []string
	}{
		"all have rebooted":        {[3]*api.Status{rebooted, rebooted, rebooted}, []string{"a", "b", "c"}},
		"the followers are proven": {[3]*api.Status{nil, proven, proven}, []string{"b", "c"}},
		"one needs the word":       {[3]*api.Status{nil, proven, rebooted}, []string{"c"}},
		"one has gone back":        {[3]*api.Status{nil, proven, old}, nil},
		"too few answer":           {[3]*api.Status{nil, proven, nil}, nil},
	} {
		shown := &api.Inspection{Record: &api.Record{Term: 1, Primary: "a", Policy: &api.Policy{K: 1}}}
		for i, id := range []string{"a", "b", "c"} {
			member := &api.Member{Id: id, Cell: id}
			shown.Record.Cohort = append(shown.Record.Cohort, member)
			if c.answers[i] != nil {
				status := c.answers[i].CloneVT()
				status.Identity = &api.Identity{Replica: id}
				shown.Replicas = append(shown.Replicas, &api.Sighting{Member: member, Status: status})
			}
		}
		if got := shard.ToVouchAfterPrecaution(shown).Replicas(); !slices.Equal(got, c.want) {
			t.Errorf("%s: the word is for %v, not %v", name, got, c.want)
		}
	}
}
