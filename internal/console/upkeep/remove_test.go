package upkeep

import (
	"strings"
	"testing"

	"cellmend/api"
)

func TestAHostIsNotRemovedFromUnderAShardThatHasYetToStart(t *testing.T) {
	host := &api.PlacedHost{Name: "a-host1", Alive: true}
	fleet := &api.Placement{Hosts: []*api.PlacedHost{host}, Shards: []*api.PlacedShard{
		{Name: "started", Replicas: []*api.PlacedReplica{{Host: "a-host1"}, {Host: "b-host1", Member: true}}},
		{Name: "removed", Removed: true, Replicas: []*api.PlacedReplica{{Host: "a-host1"}}},
		{Name: "elsewhere", Replicas: []*api.PlacedReplica{{Host: "a-host2"}}},
		{Name: "unstarted", Replicas: []*api.PlacedReplica{{Host: "a-host1"}}},
	}}
	// The job has no client, so it can only pass by changing nothing.
	if _, err := new(Job).RemoveHost(t.Context(), fleet, host); err == nil || !strings.Contains(err.Error(), "a replica of unstarted") {
		t.Fatalf("got %v", err)
	}
}
