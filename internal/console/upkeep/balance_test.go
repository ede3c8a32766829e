package upkeep

import (
	"fmt"
	"maps"
	"math"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"cellmend/api"
)

func drawFleet(t *rapid.T) *api.Placement {
	fleet := new(api.Placement)
	for i := range 6 {
		fleet.Hosts = append(fleet.Hosts, &api.PlacedHost{Name: fmt.Sprint("h", i), Cell: fmt.Sprint(i % 2), Alive: true})
	}
	for i := range rapid.IntRange(1, 8).Draw(t, "shards") {
		s := &api.PlacedShard{Name: fmt.Sprint("s", i), Health: api.Health_HEALTH_HEALTHY, Primary: fmt.Sprint("s", i, "-0")}
		if rapid.IntRange(0, 5).Draw(t, "held") == 0 {
			s.Restraint = "a hold"
		}
		for j, host := range rapid.Permutation(fleet.GetHosts()).Draw(t, "hosts")[:3] {
			leads := j == 1 || rapid.Bool().Draw(t, "leads")
			s.Replicas = append(s.Replicas, &api.PlacedReplica{Id: fmt.Sprint("s", i, "-", j), Host: host.GetName(), ShouldLead: leads})
		}
		fleet.Shards = append(fleet.Shards, s)
	}
	return fleet
}

func unevenness(load map[string]int) (squares int) {
	for _, n := range load {
		squares += n * n
	}
	return squares
}

// leastUnevenness tries every choice of primaries.
func leastUnevenness(shards []*api.PlacedShard, load map[string]int) int {
	if len(shards) == 0 {
		return unevenness(load)
	}
	least := math.MaxInt
	for i, r := range shards[0].GetReplicas() {
		if held := shards[0].GetRestraint() != ""; held && i == 0 || !held && r.GetShouldLead() {
			load[r.GetHost()]++
			least = min(least, leastUnevenness(shards[1:], load))
			load[r.GetHost()]--
		}
	}
	return least
}

func TestPrimariesEndAsEvenAsTheyCanBe(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		fleet, load := drawFleet(t), map[string]int{}
		want := leastUnevenness(fleet.GetShards(), map[string]int{})
		for _, s := range fleet.GetShards() {
			load[s.GetReplicas()[0].GetHost()]++
		}
		for _, m := range planPrimaries(fleet) {
			s := FindShard(fleet, m.Shard)
			if s.GetRestraint() != "" || !slices.ContainsFunc(s.GetReplicas(), func(r *api.PlacedReplica) bool { return r.GetId() == m.Replica && r.GetShouldLead() }) {
				t.Fatalf("%+v is not allowed", m)
			}
			s.Primary = m.Replica
			load[m.From]--
			load[m.To]++
		}
		if again := planPrimaries(fleet); unevenness(load) != want || len(again) > 0 {
			t.Fatalf("%v, where the least sum of squares is %d, and then %v", load, want, again)
		}
	})
}

func TestEachReplicaMovedEvensOutItsCell(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		fleet, load := drawFleet(t), map[string]int{}
		for _, s := range fleet.GetShards() {
			for _, r := range s.GetReplicas() {
				load[r.GetHost()]++
			}
		}
		for moves := planReplicas(fleet, []string{"h5"}); len(moves) > 0; moves = planReplicas(fleet, []string{"h5"}) {
			if len(shardsOf(moves)) != len(moves) {
				t.Fatalf("a shard moves twice at once: %v", moves)
			}
			for _, m := range moves {
				s, hosts := FindShard(fleet, m.Shard), map[string]*api.PlacedReplica{}
				for _, r := range s.GetReplicas() {
					hosts[r.GetHost()] = r
				}
				if s.GetRestraint() != "" || hosts[m.To] != nil || m.To == "h5" || m.From == "h5" || load[m.From] < load[m.To]+2 || FindHost(fleet, m.From).GetCell() != FindHost(fleet, m.To).GetCell() {
					t.Fatalf("%+v is not allowed, with %v and %v", m, load, slices.Collect(maps.Keys(hosts)))
				}
				hosts[m.From].Host = m.To
				load[m.From]--
				load[m.To]++
			}
		}
	})
}

func TestNothingMovesToASlowDisk(t *testing.T) {
	for slow, want := range map[bool]int{false: 1, true: 0} {
		fleet := &api.Placement{Hosts: []*api.PlacedHost{{Name: "a1", Cell: "a", Alive: true}, {Name: "a2", Cell: "a", Alive: true}}}
		add := func(name string, hosts ...string) {
			s := &api.PlacedShard{Name: name, Health: api.Health_HEALTH_HEALTHY, Primary: name + hosts[0]}
			for _, host := range hosts {
				s.Replicas = append(s.Replicas, &api.PlacedReplica{Id: name + host, Host: host, ShouldLead: true, SlowDisk: slow && host == "a2"})
			}
			fleet.Shards = append(fleet.Shards, s)
		}
		add("s1", "a1", "a2")
		add("s2", "a1")
		add("s3", "a1")
		if primaries, replicas := planPrimaries(fleet), planReplicas(fleet, nil); len(primaries) != want || len(replicas) != want {
			t.Errorf("with a slow disk %v: %v and %v", slow, primaries, replicas)
		}
		if hosts := passedOver(fleet); len(hosts) != 1-want {
			t.Errorf("with a slow disk %v, these were passed over: %v", slow, hosts)
		}
	}
}
