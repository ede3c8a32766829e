package check

import (
	"slices"
	"testing"

	"cellmend/internal/lab/history"
)

func TestStagesAreTakenFromTheirOwnRepair(t *testing.T) {
	const ms = 1_000_000
	act := func(kind, replica string, done int64, refused string) history.Event {
		return history.Event{Act: &history.Act{Kind: kind, Shard: "s1", Replica: replica, Done: done * ms, Refused: refused}}
	}
	remedy := func(replica string, began int64) history.Event {
		return history.Event{Remedy: &history.Remedy{Shard: "s1", Replica: replica, Began: began * ms, Steps: []history.Step{{Name: "lock", Micros: 1000}, {Name: "mend", Micros: 5000}}}}
	}
	summary, s := &Summary{Labels: map[string]*Label{}}, newStages()
	for _, e := range []history.Event{
		{Fault: &history.Fault{Label: "x", Shards: []string{"s1"}}},
		{Repair: &history.Repair{Label: "x", Replica: "b1", Began: 100 * ms, Ended: 109 * ms, Healthy: true}},
		{Outage: &history.Outage{Label: "x", Shard: "s1", Began: 200 * ms, Ended: 230 * ms, Finished: true}},
		act("mend", "b1", 50, ""), act("follow", "b1", 101, ""), act("mend", "b1", 104, "stale-token"), act("mend", "c1", 104, ""),
		act("mend", "b1", 105, ""), act("follow", "b1", 107, ""), act("promote", "b1", 220, ""), act("follow", "c1", 224, ""),
		remedy("b1", 48), remedy("b1", 102), remedy("", 210),
	} {
		s.event(e, summary)
	}
	s.close(summary.Labels)
	label := summary.Labels["x"]
	for stages, want := range map[*Stages][]int{&label.RepairStages: {2, 3, 5, 7, 9}, &label.OutageStages: {10, 11, 20, 24, 30}} {
		var got []int
		for _, times := range stages.InOrder() {
			got = append(got, int(times.P50+0.5))
		}
		if !slices.Equal(got, want) {
			t.Errorf("the stages are at %v ms, not %v", got, want)
		}
	}
}
