package console_test

import (
	"testing"
	"time"

	"cellmend/api"
	"cellmend/internal/console"
	"cellmend/internal/store"
	"cellmend/internal/transport"
)

func TestAReplicaThatOnlyADeadAgentRemembersDegradesNoShard(t *testing.T) {
	f := newFleet(t, 1)
	retired := &api.Member{Id: "s0001-b-old", Cell: "b", Host: "b-host1"}
	f.outsiders = map[string][]*api.Member{"s0001": {retired}}
	f.sightings[retired.GetId()] = &api.Sighting{Shard: "s0001", Member: retired, Status: f.sightings["s0001-b1"].GetStatus()}
	f.overview("a-agent1")
	f.agents["b-agent1"].process.Stop()
	f.outsiders = nil
	f.world.Run(10 * time.Second)
	if overview := f.overview("a-agent1"); overview.GetCounts().GetHealthy() != 1 || overview.GetCells()[1].GetReplicas() != 1 {
		t.Errorf("got %v and %v", overview.GetCounts(), overview.GetCells()[1])
	}
}

func TestThePlacementSaysWhichDisksAreSlow(t *testing.T) {
	f := newFleet(t, 1)
	f.breakReplica("s0001-b1", nil, func(s *api.Sighting) { s.Status.Vitals = &api.Vitals{SyncMicros: 80_000} })
	for _, r := range report(f, "a-agent1", new(api.PlacementRequest), new(api.Placement)).GetShards()[0].GetReplicas() {
		if r.GetSlowDisk() != (r.GetId() == "s0001-b1") {
			t.Errorf("got %v", r)
		}
	}
}

func TestAnAgentThatStartsWithNoStoreDoesNotDenyThatShardsHavePrimaries(t *testing.T) {
	f := newFleet(t, 1)
	for _, name := range []string{console.GlobalStore, "a"} {
		f.stores[name].SetCondition(store.Down)
	}
	f.agents["a-agent1"].process.Stop()
	shards := f.shards
	f.shards = nil // so it learns no record
	f.start(f.agents["a-agent1"].self)
	f.shards = shards
	f.world.Run(3 * time.Second)
	wantText(t, f.overview("a-agent1").GetFailovers().GetSummary(), "It is unknown whether failovers can run: this agent has yet to read a store")
}

func TestAHostIsNotForgottenWhileItsWaivedReplicaAwaitsAReplacement(t *testing.T) {
	f := newFleet(t, 1)
	waived := &api.Member{Id: "s0001-d1", Cell: "d", Host: "d-host1"}
	f.outsiders = map[string][]*api.Member{"s0001": {waived}}
	f.sightings[waived.GetId()] = &api.Sighting{Shard: "s0001", Member: waived}
	f.loseHost("d", &api.Registration{Shard: "s0001", Member: waived})
	record := f.records["s0001"].CloneVT()
	record.Term, record.Waived = 2, []string{waived.GetId()}
	agent := f.agents["d-agent1"]
	f.world.Do(agent.process, func() { agent.session.Directory().Learn(record) })
	f.breakReplica(waived.GetId(), &api.Fault{Name: "host-gone"}, dead)
	if _, err := f.call(transport.RoleOperator, "d-agent1", &api.RemoveHostRequest{Asker: asker(1), Host: "d-host1"}, new(api.Empty)); !api.Refused(err, api.Code_CODE_BUSY) {
		t.Errorf("got %v", err)
	}
	for _, r := range report(f, "d-agent1", new(api.PlacementRequest), new(api.Placement)).GetShards()[0].GetReplicas() {
		if r.GetAwaitsReplacement() != (r.GetId() == waived.GetId()) {
			t.Errorf("got %v", r)
		}
	}
}
