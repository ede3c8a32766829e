package console_test

import (
	"testing"
	"time"

	"cellmend/api"
	"cellmend/internal/console/text"
)

func TestFarReplicasShowTheirLagInBytesAndSeconds(t *testing.T) {
	f := newFleet(t, 1)
	f.records["s0001"].Policy.Regions = []*api.Region{{Name: "east", Cells: []string{"a", "b", "c"}}, {Name: "west", Cells: []string{"d"}}}
	f.outsiders = map[string][]*api.Member{}
	for id, vitals := range map[string]*api.Vitals{
		"s0001-d1": {LagBytes: 1 << 20, LagMicros: 200_000},
		"s0001-d2": {LagBytes: 2 << 20, LagMicros: 4_500_000, Feeder: "s0001-d1"},
	} {
		s := f.sightings["s0001-b1"].CloneVT()
		s.Member, s.Status.Vitals = &api.Member{Id: id, Cell: "d", Host: "d-host1"}, vitals
		f.sightings[id], f.outsiders["s0001"] = s, append(f.outsiders["s0001"], s.GetMember())
	}
	f.world.Run(3 * time.Second)
	wantText(t, text.Overview(f.overview("a-agent1")), "FURTHEST-BEHIND d 2 3.0MiB 4.5 s0001-d2")
	wantText(t, text.Explanation(f.shard("a-agent1", "s0001"), nil), "s0001-d1 1.0MiB 0.2 s0001-a1", "s0001-d2 2.0MiB 4.5 s0001-d1")
	_, body := f.serve("d-agent1").get(t, "/metrics?token="+token)
	wantText(t, body, "cellmend_far_lag_bytes 3.145728e+06", "cellmend_far_lag_seconds 4.5")
}
