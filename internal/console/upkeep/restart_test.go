package upkeep

import (
	"errors"
	"testing"
	"time"

	"cellmend/api"
)

func TestAShardThatIsOnlyShutToNewClientsCanSpareAFollower(t *testing.T) {
	for name, c := range map[string]struct {
		primary api.Condition
		shutOut string
		spares  bool
	}{
		"it is only shut":        {api.Condition_CONDITION_SERVING, "no such library", true},
		"it takes no write, too": {api.Condition_CONDITION_IDLE, "no such library", false},
		"it is down otherwise":   {api.Condition_CONDITION_SERVING, "", false},
	} {
		record := &api.Record{Primary: "a", Policy: &api.Policy{Durability: api.Durability_DURABILITY_CROSS_CELL, K: 1}}
		report := &api.ShardReport{Health: api.Health_HEALTH_DOWN, Inspection: &api.Inspection{Record: record}}
		for _, id := range []string{"a", "b", "c"} {
			member, status, condition := &api.Member{Id: id, Cell: id}, new(api.Status), api.Condition_CONDITION_FOLLOWING
			if id == record.GetPrimary() {
				status.ShutOut, condition = c.shutOut, c.primary
			}
			record.Cohort = append(record.Cohort, member)
			report.Inspection.Replicas = append(report.Inspection.Replicas, &api.Sighting{Member: member, Status: status})
			report.Conditions = append(report.Conditions, &api.Glance{Replica: id, Condition: condition})
		}
		if err := restartable(report, "b", false); (err == nil) != c.spares {
			t.Errorf("%s: got %v", name, err)
		}
	}
}

func TestARestartIsJudgedOnlyBySightingsSinceIt(t *testing.T) {
	run := restart{old: 2, build: "new"}
	for name, c := range map[string]struct {
		boot         uint64
		build        string
		ageMs        uint32
		waits, fails bool
	}{
		"the ended run":                        {boot: 2, build: "new", waits: true},
		"a run before it, of the old version":  {boot: 1, build: "old", ageMs: 1500, waits: true},
		"a run before it, of the same version": {boot: 1, build: "new", ageMs: 1500, waits: true},
		"the next run, of the old version":     {boot: 3, build: "old", ageMs: 500, fails: true},
		"the next run":                         {boot: 3, build: "new", ageMs: 500},
	} {
		seen := &api.Sighting{AgeMs: c.ageMs, Status: &api.Status{BootId: c.boot, Build: c.build, Streaming: true}}
		err := run.back(new(api.ShardReport), run.next(seen, time.Second))
		if waits := errors.As(err, new(pending)); waits != c.waits || (err != nil && !waits) != c.fails {
			t.Errorf("%s: got %v", name, err)
		}
	}
}
