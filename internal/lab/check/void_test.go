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
