package console_test

import (
	"slices"
	"testing"
	"time"

	"cellmend/api"
	"cellmend/internal/store"
	"cellmend/internal/transport"
)

func TestAReportForARestoreHasTheReplicasThatNoAgentSpeaksFor(t *testing.T) {
	f := newFleet(t, 1)
	observer := &api.Registration{Shard: "s0001", Observer: true, Member: &api.Member{Id: "s0001-d1", Cell: "d", Host: "d-host1"}}
	f.agents["d-agent1"].process.Stop()
	f.agents["d-agent2"].process.Stop()
	f.world.Do(f.operator, func() {
		f.check(store.NewRegistrar(store.RegistrarOptions{
			Sched: f.operator, Fleet: f.config.Fleet, Host: &api.Host{Name: "d-host1", Cell: "d"},
			KV: f.stores["d"].Client(f.operator, "d-host1"), Replicas: []*api.Registration{observer},
		}).Flush(5 * time.Second))
	})
	look := func() (listed bool, unlisted []string) {
		got := new(api.ShardReport)
		_, err := f.call(transport.RoleOperator, "a-agent1", &api.ShardRequest{Name: "s0001", WithRegistered: true}, got)
		f.check(err)
		silentObserver := func(s *api.Sighting) bool { return s.GetMember().GetId() == "s0001-d1" && s.GetUnreachable() != "" }
		return slices.ContainsFunc(got.GetInspection().GetReplicas(), silentObserver), got.GetUnlistedCells()
	}
	if listed, unlisted := look(); !listed || unlisted != nil {
		t.Errorf("with its agents down, the observer is listed: %t, and %v are not", listed, unlisted)
	}
	f.isolate("d", true)
	if _, unlisted := look(); !slices.Equal(unlisted, []string{"d"}) {
		t.Errorf("with its cell cut off, %v are not listed", unlisted)
	}
}
