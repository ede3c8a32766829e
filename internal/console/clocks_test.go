package console_test

import (
	"testing"
	"time"

	"cellmend/api"
)

func TestAFaultHasItsTrueAgeWhateverItsAgentsClockShows(t *testing.T) {
	f := newFleet(t, 1)
	for _, name := range []string{"c-agent1", "c-agent2"} {
		f.agents[name].process.StepClock(time.Hour)
	}
	since := f.agents["c-agent1"].process.Wall()
	f.faults = append(f.faults, &api.Fault{Name: "exited", Shard: "s0001", Replica: "s0001-c1", Cell: "c", Agent: "c-agent1", SinceUnixMs: since.UnixMilli()})
	f.world.Run(25 * time.Second)
	overview := f.overview("a-agent1")
	age := time.Duration(overview.GetNowUnixMs()-overview.GetFaults()[0].GetFault().GetSinceUnixMs()) * time.Millisecond
	if (age - 25*time.Second).Abs() > time.Second {
		t.Errorf("it is %v old", age)
	}
}

func TestTheHistorySaysHowFarBackANewEntryMayBeDated(t *testing.T) {
	f := newFleet(t, 1)
	slow := f.agents["c-agent1"].process
	slow.StepClock(-time.Minute)
	history := report(f, "a-agent1", new(api.HistoryRequest), new(api.History))
	if said := time.Unix(0, history.GetSlowestClockUnixNs()); slow.Wall().Sub(said).Abs() > time.Second {
		t.Errorf("it says %v, and the slowest clock shows %v", said, slow.Wall())
	}
}
