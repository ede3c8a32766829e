package console_test

import (
	"errors"
	"strings"
	"testing"
	"time"

	"cellmend/api"
	"cellmend/internal/console"
	"cellmend/internal/console/text"
	"cellmend/internal/store"
	"cellmend/internal/transport"
)

func wantNoText(t *testing.T, got, part string) {
	t.Helper()
	if strings.Contains(strings.Join(strings.Fields(got), " "), part) {
		t.Errorf("want no %q in:\n%s", part, got)
	}
}

// at puts a replica's log, and all that it has heard of its primary's, at an index.
func at(index uint64) func(*api.Sighting) {
	return func(s *api.Sighting) {
		s.Status.Position.Index, s.Status.AppliedIndex, s.Status.SourceIndex = index, index, index
	}
}

// addOutsider gives the first shard a replica in cell d, which follows and is in no record.
func (f *fleet) addOutsider() string {
	m := &api.Member{Id: "s0001-d1", Cell: "d", Host: "d-host1"}
	f.outsiders = map[string][]*api.Member{"s0001": {m}}
	f.sightings[m.GetId()] = &api.Sighting{Shard: "s0001", Member: m, Status: f.sightings["s0001-c1"].GetStatus()}
	return m.GetId()
}

func (f *fleet) restartAgent(name string) {
	f.agents[name].process.Stop()
	f.start(f.agents[name].self)
}

func TestALagIsKnownOnlyOnPresentWordOfThePrimarysLog(t *testing.T) {
	f := newFleet(t, 1)
	f.breakReplica("s0001-a1", nil, at(119))
	f.breakReplica("s0001-b1", nil, at(119))
	f.breakReplica("s0001-c1", nil, orphaned)
	wantText(t, text.Shard(f.shard("b-agent1", "s0001")), "follower 1 1/119 0 following", "follower 1 1/40 79 following")
	_, parted := f.serve("c-agent1").get(t, "/metrics/shards?token="+token)
	wantNoText(t, parted, "cellmend_replica_lag_seconds{")

	f.breakReplica("s0001-a1", nil, dead)
	wantText(t, text.Shard(f.shard("b-agent1", "s0001")), "1/119 0 following", "1/40 79 following")
	f.breakReplica("s0001-b1", nil, orphaned)
	wantText(t, text.Shard(f.shard("b-agent1", "s0001")), "1/119 unknown", "1/40 79+", "its primary is out of its followers' reach")
}

func TestALogOfAnEarlierTermIsNotLevelForBeingAsLong(t *testing.T) {
	f := newFleet(t, 1)
	f.records["s0001"].Term = 2
	for _, id := range []string{"s0001-a1", "s0001-b1"} {
		f.sightings[id].Status.Position.Term = 2
	}
	f.breakReplica("s0001-c1", nil, at(45))
	wantText(t, text.Shard(f.shard("b-agent1", "s0001")), "follower 1 2/40 0", "follower 1 1/45 unknown")
}

func TestAFarCellsLagIsUnknownIfAnyOfItsReplicasIs(t *testing.T) {
	f := newFleet(t, 1)
	f.records["s0001"].Policy.Regions = []*api.Region{{Name: "east", Cells: []string{"a", "b", "c"}}, {Name: "west", Cells: []string{"d"}}}
	f.records["s0001"].Term = 2
	for _, s := range f.sightings {
		s.Status.Position.Term = 2
	}
	a := f.agents["a-agent1"]
	f.world.Do(a.process, func() { a.session.Directory().Learn(f.records["s0001"]) })
	far := f.addOutsider()
	expect := func(vitals *api.Vitals, ofCell, ofReplica string) {
		t.Helper()
		f.breakReplica(far, nil, func(s *api.Sighting) { s.Status.Vitals = vitals })
		f.world.Run(2 * time.Second)
		wantText(t, text.Overview(f.overview("a-agent1")), "FURTHEST-BEHIND d "+ofCell)
		wantText(t, text.Shard(f.shard("a-agent1", "s0001")), "FED-BY s0001-d1 "+ofReplica)
	}
	expect(&api.Vitals{CompleteMicros: 500_000}, "1 0.0KiB 0.0", "0.0KiB 0.0")
	expect(&api.Vitals{LagBytes: 30, LagMicros: 20_000}, "1 0.1KiB 0.1", "0.1KiB 0.1")
	expect(&api.Vitals{LagMicros: 300_000, LagUnknown: true}, "1 unknown 0.3+", "unknown 0.3+")
	f.breakReplica("s0001-a1", nil, at(41))
	expect(&api.Vitals{CompleteMicros: 500_000}, "1", "0.0KiB 0.5")
	f.breakReplica(far, nil, func(s *api.Sighting) { dead(s); s.Wanted = true })
	expect(nil, "0 unknown unknown", "unknown unknown")
}

func TestAShardsOwnReportAgreesWithTheOverviewWhenACellHasNoAgent(t *testing.T) {
	f := newFleet(t, 1)
	f.stopAgents("c")
	tile, panel := f.overview("a-agent1").GetShards()[0].GetHealth(), f.shard("a-agent1", "s0001").GetHealth()
	if tile != api.Health_HEALTH_DEGRADED || panel != tile {
		t.Errorf("the overview says %v, and the shard's report %v", tile, panel)
	}
}

func TestAReplacedReplicaIsNotCountedButADeadObserverIs(t *testing.T) {
	f := newFleet(t, 1)
	id, site := f.addOutsider(), f.serve("d-agent1")
	f.breakReplica(id, nil, func(s *api.Sighting) { dead(s); s.Wanted = true })
	wantText(t, text.Overview(f.overview("a-agent1")), "1 degraded", "d 2/2 0/1")
	wantText(t, text.Shard(f.shard("a-agent1", "s0001")), "s0001-d1 d d-host1 observer")

	f.breakReplica(id, nil, func(s *api.Sighting) { s.Wanted = false })
	wantText(t, text.Overview(f.overview("a-agent1")), "1 healthy", "d 2/2 0/0")
	wantText(t, text.Shard(f.shard("a-agent1", "s0001")), "s0001-d1 d d-host1 replaced")
	wantText(t, f.loss("a-agent1", "d"), "with its 0 replicas")
	_, metrics := site.get(t, "/metrics?token="+token)
	wantText(t, metrics, `cellmend_replicas{condition="unreachable"} 0`)
}

func TestARestartedAgentKnowsTheObserversOfACellThatIsLost(t *testing.T) {
	f := newFleet(t, 1)
	id := f.addOutsider()
	f.world.Run(time.Minute)
	f.stopAgents("d")
	f.restartAgent("a-agent1")
	f.world.Run(5 * time.Second)
	wantText(t, text.Overview(f.overview("a-agent1")), "1 degraded", "d 0/2 ?/1 0")
	wantText(t, text.Shard(f.shard("a-agent1", id)), "s0001-d1 d d-host1 observer")

	f.stopAgents("a", "b", "c")
	f.start(f.agents["a-agent1"].self)
	f.world.Run(5 * time.Second)
	wantText(t, text.Overview(f.overview("a-agent1")), "d 0/2 ?/0+")
	_, err := f.call(transport.RoleViewer, "a-agent1", &api.ShardRequest{Name: id}, new(api.ShardReport))
	if err == nil || !strings.Contains(err.Error(), "unless it is an observer in b or c or d") {
		t.Errorf("got %v", err)
	}
}

func TestAnAgentThatHasReadNoStoreShowsAShardThatTheOthersKnow(t *testing.T) {
	f := newFleet(t, 2)
	f.stores[console.GlobalStore].SetCondition(store.Down)
	f.stores["a"].SetCondition(store.Down)
	f.stopAgents("a")
	all := f.shards
	f.shards = nil // so that it learns no record
	f.start(f.agents["a-agent1"].self)
	f.shards = all
	f.world.Run(5 * time.Second)
	for _, name := range []string{"s0002", "s0002-d1"} {
		wantText(t, text.Shard(f.shard("a-agent1", name)), "shard s0002 is healthy", "s0002-d1 d d-host1 follower")
	}
}

func TestAShardHasTheOneFaultThatWasLastSeen(t *testing.T) {
	for _, newer := range []string{"s0001-b1", "s0001-c1"} {
		f := newFleet(t, 1)
		for _, id := range []string{"s0001-b1", "s0001-c1"} {
			fault := &api.Fault{Name: "primary-dead", Scope: api.Scope_SCOPE_SHARD, EvidenceAgeMs: 9000}
			if id == newer {
				fault.Name, fault.EvidenceAgeMs = "primary-restarted", 8000
			}
			f.breakReplica(id, fault, orphaned)
		}
		if faults := f.overview("a-agent1").GetFaults(); len(faults) != 1 || faults[0].GetFault().GetName() != "primary-restarted" {
			t.Errorf("got %v", faults)
		}
	}
}

func TestAStoreIsNotUpWithMostOfItsMembersDown(t *testing.T) {
	f := newFleet(t, 1)
	for _, m := range f.config.Global.Members {
		f.members[m.Addr] = errors.New("connection refused")
	}
	wantText(t, text.Overview(f.overview("a-agent1")), "global UNKNOWN", "It is unknown whether failovers can run")

	f.stores[console.GlobalStore].SetCondition(store.Down)
	f.world.Run(5 * time.Second)
	wantText(t, text.Overview(f.overview("a-agent1")), "global DOWN")
	clear(f.members)
	f.stores[console.GlobalStore].SetCondition(store.Up)
	for range 100 {
		f.world.Run(50 * time.Millisecond)
		wantNoText(t, text.Overview(f.overview("a-agent1")), "members DOWN")
	}
	wantText(t, text.Overview(f.overview("a-agent1")), "global up")
}

func TestThePrimaryCheckNeedsRecentWordOfAWriteQuorum(t *testing.T) {
	f := newFleet(t, 1)
	f.listen("s0001")
	f.breakReplica("s0001-a1", nil, func(s *api.Sighting) { s.Status.Vitals = &api.Vitals{UnheardMs: 4500} })
	_, body := f.serve("d-agent1").get(t, "/primary/s0001/s0001-a1")
	wantText(t, body, "it still leads, but has had no recent word")
}
