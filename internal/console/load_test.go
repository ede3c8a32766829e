package console_test

import (
	"slices"
	"strings"
	"testing"

	"cellmend/api"
	"cellmend/internal/console/text"
)

// measuredFleet has machines of four processors that are half busy. Each follower takes a tenth of a processor, and each primary two tenths.
func measuredFleet(t *testing.T) *fleet {
	f := newFleet(t, 8)
	f.machines = map[string][]*api.Machine{}
	for _, cell := range []string{"a", "b", "c", "d"} {
		load := &api.MachineLoad{IdlePercent: 50, Capacity: &api.Capacity{Processors: 4, DiskBytes: 100 << 30, FreeBytes: 40 << 30}}
		f.machines[cell] = []*api.Machine{{Host: cell + "-host1", Cell: cell, State: api.MachineState_MACHINE_WELL, Load: load}}
	}
	for _, s := range f.sightings {
		if s.Millicores, s.Status.DataBytes = new(uint32(100)), 1<<30; s.GetStatus().GetLeading() {
			s.Millicores, s.WriteRate = new(uint32(200)), &api.WriteRate{PerSecond: 100}
		}
	}
	return f
}

func TestStatusNamesTheBusiestFirst(t *testing.T) {
	f := measuredFleet(t)
	f.sightings["s0006-b1"].Millicores, f.machines["c"][0].Load.IdlePercent = new(uint32(1900)), 5
	overview := f.overview("a-agent1")
	for _, page := range []string{text.Overview(overview), text.Load(overview)} {
		words := strings.Join(strings.Fields(page), " ")
		for _, want := range []string{"DISK-FREE c-host1 95% 0% 4 40.0GiB/100.0GiB", "SIZE s0006 s0006-b1 100/s 1.90 1.0GiB"} {
			if !strings.Contains(words, want) {
				t.Errorf("%q is not in:\n%s", want, page)
			}
		}
	}
}

func TestThePlacementWeighsAHotShardAndMarksAFullHost(t *testing.T) {
	f := measuredFleet(t)
	f.sightings["s0006-b1"].Millicores, f.machines["c"][0].Load.IdlePercent = new(uint32(2000)), 5
	placement := report(f, "a-agent1", new(api.PlacementRequest), new(api.Placement))
	for _, s := range placement.GetShards() {
		if want := map[bool]uint32{false: 1, true: 10}[s.GetName() == "s0006"]; s.GetLeadWeight() != want || s.GetReplicas()[0].GetWeight() != want {
			t.Errorf("got %v", s)
		}
	}
	for _, h := range placement.GetHosts() {
		if h.GetNoSlack() != (h.GetName() == "c-host1") {
			t.Errorf("got %v", h)
		}
	}
}

func TestIfLostSaysWhetherTheSurvivorsCanCarryTheLoad(t *testing.T) {
	for want, change := range map[api.Carrying]func(*fleet){
		api.Carrying_CARRYING_ENOUGH:     func(*fleet) {},
		api.Carrying_CARRYING_OVERLOADED: func(f *fleet) { f.sightings["s0004-d1"].Millicores = new(uint32(1900)) },
		api.Carrying_CARRYING_UNKNOWN:    func(f *fleet) { f.sightings["s0004-d1"].Millicores = nil },
	} {
		f := measuredFleet(t)
		change(f)
		loss := report(f, "a-agent1", &api.LossRequest{Scope: "d"}, new(api.Loss))
		if !slices.Contains(loss.GetFailOver(), "s0004") || loss.GetCarrying() != want || !strings.Contains(text.Loss(loss), "carry the load") {
			t.Errorf("it is not %v: %v", want, loss)
		}
	}
}
