package upkeep

import (
	"fmt"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"cellmend/api"
)

// evenFleet has three hosts in each of two cells, and shards with a replica in each cell. Every host has as many replicas and primaries.
func evenFleet(perHost int) *api.Placement {
	fleet := new(api.Placement)
	for i := range 6 {
		fleet.Hosts = append(fleet.Hosts, &api.PlacedHost{Name: fmt.Sprint("h", i), Cell: fmt.Sprint(i % 2), Alive: true})
	}
	for i := range 6 * perHost {
		s := &api.PlacedShard{Name: fmt.Sprint("s", i), Health: api.Health_HEALTH_HEALTHY, Primary: fmt.Sprint("s", i, "-0")}
		for j, host := range []int{i % 6, (i + 1 + 2*(i/6)) % 6} {
			s.Replicas = append(s.Replicas, &api.PlacedReplica{Id: fmt.Sprint("s", i, "-", j), Host: fmt.Sprint("h", host), ShouldLead: true})
		}
		fleet.Shards = append(fleet.Shards, s)
	}
	return fleet
}

func TestAHotShardStaysAndItsNeighboursLeave(t *testing.T) {
	fleet := evenFleet(6)
	hot := fleet.GetShards()[0]
	hot.LeadWeight, hot.Replicas[0].Weight = 30, 30
	for kind, moves := range map[string][]Move{"primaries": planPrimaries(fleet), "replicas": planReplicas(fleet, nil)} {
		left := 0
		for _, m := range moves {
			if m.Shard == hot.GetName() || m.To == "h0" {
				t.Errorf("%s: %+v", kind, m)
			} else if m.From == "h0" {
				left++
			}
		}
		if want := map[string]int{"primaries": 5, "replicas": 11}[kind]; left != want {
			t.Errorf("%d %s left the hot shard's host, not %d", left, kind, want)
		}
	}
}

func TestTwoHotShardsAreParted(t *testing.T) {
	fleet := evenFleet(6)
	fleet.Shards[0].LeadWeight, fleet.Shards[6].LeadWeight = 30, 30
	parted := slices.DeleteFunc(planPrimaries(fleet), func(m Move) bool { return m.Shard != "s0" && m.Shard != "s6" })
	if len(parted) != 1 {
		t.Errorf("the hot shards' moves are %+v", parted)
	}
}

func TestNothingMovesToAHostWithNoSlackAndAPinnedReplicaStays(t *testing.T) {
	fleet := evenFleet(6)
	fleet.Shards[0].LeadWeight, fleet.Shards[0].Replicas[0].Weight = 30, 30
	fleet.Hosts[2].NoSlack, fleet.Hosts[3].NoSlack, fleet.Shards[6].Replicas[0].Pinned = true, true, true
	primaries, replicas := planPrimaries(fleet), planReplicas(fleet, nil)
	if len(primaries) == 0 || len(replicas) == 0 || slices.ContainsFunc(replicas, func(m Move) bool { return m.Replica == "s6-0" }) ||
		slices.ContainsFunc(slices.Concat(primaries, replicas), func(m Move) bool { return m.To == "h2" || m.To == "h3" }) {
		t.Errorf("the moves are %+v and %+v", primaries, replicas)
	}
}

func TestAWeighedPlanEndsAndLeavesNothingToDo(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		fleet := drawFleet(t)
		for _, s := range fleet.GetShards() {
			s.LeadWeight = rapid.SampledFrom([]uint32{0, 1, 1, 3, 10, 80}).Draw(t, "weight")
			for _, r := range s.GetReplicas() {
				r.Weight, r.StandingWeight = s.GetLeadWeight(), s.GetLeadWeight()/4
			}
		}
		for round := 0; ; round++ {
			first, moves := fleet.CloneVT(), planReplicas(fleet, nil)
			if len(moves) == 0 {
				break
			} else if round > 20 {
				t.Fatalf("replicas still move: %+v", moves)
			}
			for _, m := range moves {
				for _, r := range FindShard(fleet, m.Shard).GetReplicas() {
					if r.GetId() == m.Replica {
						r.Host, r.Weight = m.To, 0 // A new replica has not been measured.
					}
				}
			}
			keepWeights(fleet, first)
		}
		for _, m := range planPrimaries(fleet) {
			FindShard(fleet, m.Shard).Primary = m.Replica
		}
		if again := planPrimaries(fleet); len(again) > 0 {
			t.Fatalf("a second plan has %+v", again)
		}
	})
}
