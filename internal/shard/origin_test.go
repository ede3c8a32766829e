package shard_test

import (
	"testing"

	"cellmend/api"
	"cellmend/internal/shard"
)

func TestRecordsOfAnotherFleetAreUnrelated(t *testing.T) {
	bare := func(term uint64) *api.Record { return &api.Record{Shard: "s", Term: term} }
	with := func(term, id, since uint64) *api.Record {
		return &api.Record{Shard: "s", Term: term, Origin: &api.Origin{Id: id, Since: since}}
	}
	for name, c := range map[string]struct {
		a, b      *api.Record
		unrelated bool
	}{
		"one shard":                          {with(1, 7, 0), with(9, 7, 0), false},
		"two fleets":                         {with(1, 7, 0), with(9, 8, 0), true},
		"an older fleet with no ids":         {with(9, 7, 0), bare(1), true},
		"an older fleet that was upgraded":   {with(1, 7, 0), with(9, 8, 5), true},
		"no ids":                             {bare(1), bare(9), false},
		"from before the upgrade":            {with(9, 7, 5), bare(4), false},
		"no id, though later than one":       {with(5, 7, 5), bare(9), true},
		"an id given by a commit since lost": {with(5, 7, 5), with(9, 8, 9), false},
		"a removal by 0.2":                   {with(5, 7, 0), shard.Removal("s", 6), false},
		"no record":                          {with(5, 7, 0), nil, false},
	} {
		if shard.Unrelated(c.a, c.b) != c.unrelated || shard.Unrelated(c.b, c.a) != c.unrelated {
			t.Errorf("%s: want %v", name, c.unrelated)
		}
		identity := &api.Identity{Shard: "s"}
		_, err := shard.Admit(&api.Promise{Identity: identity, Record: c.a}, &api.Change{Target: identity, Token: &api.Token{Term: 10, Holder: "me"}, Record: c.b})
		if api.Refused(err, api.Code_CODE_WRONG_IDENTITY) != c.unrelated {
			t.Errorf("%s: Admit gave %v", name, err)
		}
	}
}
