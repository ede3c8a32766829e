package check

import (
	"testing"

	"cellmend/internal/lab/history"
)

// void adds a fault whose injection fails some time after it is announced.
func (s *story) void(announced, failed int, f history.Fault) {
	s.add(announced, history.Event{Fault: &f})
	s.add(failed, history.Event{Lift: &history.Lift{Fault: f.ID, Void: true}})
}

func TestAVoidFaultExcusesNoFailover(t *testing.T) {
	for _, test := range []struct {
		name   string
		fault  history.Fault
		failed int
	}{
		{"an instant one", history.Fault{ID: 3, Harmed: []string{"b"}, Probes: 1}, 49_010},
		{"a lasting one", history.Fault{ID: 3, Harmed: []string{"b"}, Lasts: true}, 49_010},
		{"one on both followers", history.Fault{ID: 3, Harmed: []string{"a", "c"}}, 49_010},
		{"one that fails long after the commit", history.Fault{ID: 3, Harmed: []string{"b"}}, 58_000},
	} {
		t.Run(test.name, func(t *testing.T) {
			s := sound()
			s.void(49_000, test.failed, test.fault)
			s.changeTerm(50_000, 3, "c")
			if got := verdicts(judged(t, s.write(t))); got != "needless" {
				t.Errorf("the verdicts are %q", got)
			}
		})
	}
}

func TestAVoidFaultLeavesAnothersExcuse(t *testing.T) {
	s := sound()
	s.add(48_000, history.Event{Fault: &history.Fault{ID: 3, Harmed: []string{"b"}}})
	s.void(49_000, 49_010, history.Fault{ID: 4, Harmed: []string{"b"}, Lasts: true})
	s.changeTerm(50_000, 3, "c")
	if got := verdicts(judged(t, s.write(t))); got != "" {
		t.Errorf("the verdicts are %q", got)
	}
}

func TestOnlyFaultsThatWereInjectedAreCounted(t *testing.T) {
	for name, change := range map[string]func(*story){
		"an instant one with no probe": func(s *story) { s.void(31_000, 31_010, history.Fault{ID: 4, Label: "x"}) },
		"one with a probe":             func(s *story) { s.void(31_000, 31_010, history.Fault{ID: 4, Label: "x", Probes: 1}) },
		"a lasting one":                func(s *story) { s.void(31_000, 31_010, history.Fault{ID: 4, Label: "x", Lasts: true}) },
		"one that was never announced": func(s *story) { s.add(31_010, history.Event{Lift: &history.Lift{Fault: 4, Void: true}}) },
	} {
		t.Run(name, func(t *testing.T) {
			s := sound()
			s.add(30_000, history.Event{Fault: &history.Fault{ID: 3, Label: "x"}})
			change(s)
			got := judged(t, s.write(t))
			if got.Faults != 3 || got.Labels["x"].Faults != 1 || got.Timeline.Faults.Total != 3 || !got.Passed {
				t.Errorf("%d faults are counted, %d under the label, and %d drawn; passed is %t", got.Faults, got.Labels["x"].Faults, got.Timeline.Faults.Total, got.Passed)
			}
		})
	}
}

func TestAVoidFaultThatMayHaveLandedIsJudgedButNotTimed(t *testing.T) {
	repair := func(ended int) func(*story) {
		return func(s *story) {
			s.add(ended, history.Event{Repair: &history.Repair{Fault: 3, Name: "ack-off", Replica: "c", Began: ms(30_000), Ended: ms(ended), Healthy: true}})
		}
	}
	outage := func(finished bool) func(*story) {
		return func(s *story) {
			s.add(31_000, history.Event{Outage: &history.Outage{Fault: 3, Cause: "read-only", Shard: "s1", Began: ms(30_000), Ended: ms(31_000), Finished: finished}})
		}
	}
	for _, test := range []struct {
		name, want string
		probe      func(*story)
	}{
		{"it is repaired in time", "passed", repair(31_000)},
		{"it is repaired too late", "failed", repair(60_001)},
		{"writes resume", "passed", outage(true)},
		{"writes never resume", "failed", outage(false)},
		{"its probe never reports", "inconclusive", func(*story) {}},
	} {
		t.Run(test.name, func(t *testing.T) {
			s := sound()
			s.add(30_000, history.Event{Fault: &history.Fault{ID: 3, Harmed: []string{"c"}, Lasts: true, Probes: 1}})
			s.add(30_010, history.Event{Lift: &history.Lift{Fault: 3, Void: true, Probed: true}})
			test.probe(s)
			got := judged(t, s.write(t))
			if got.Verdict != test.want || got.Faults != 2 || got.Repairs["ack-off"] != nil || got.Outages["read-only"] != nil {
				t.Errorf("it %s, with %d faults, the repairs %v and the outages %v", got.Verdict, got.Faults, got.Repairs, got.Outages)
			}
		})
	}
}
