package main

import (
	"strings"
	"testing"

	"cellmend/api"
)

func TestRemoveAsksWhichIsMeantOfAHostAndAShardOfOneName(t *testing.T) {
	fleet := &api.Placement{Hosts: []*api.PlacedHost{{Name: "s0001"}}, Shards: []*api.PlacedShard{{Name: "s0001"}}}
	if _, _, err := toRemove(fleet, "s0001", false, false); err == nil {
		t.Error("it chose one")
	}
	for _, wantHost := range []bool{true, false} {
		if host, shard, err := toRemove(fleet, "s0001", wantHost, !wantHost); err != nil || (host != nil) != wantHost || (shard != nil) == wantHost {
			t.Errorf("got %v, %v, %v", host, shard, err)
		}
	}
}

func TestRemoveNamesTheCellWhoseHostsItCannotSee(t *testing.T) {
	if _, _, err := toRemove(&api.Placement{StaleCells: []string{"b"}}, "b-host1", false, false); err == nil || !strings.Contains(err.Error(), "cell b") {
		t.Errorf("got %v", err)
	}
}
