package check

import (
	"testing"

	"cellmend/internal/lab/history"
)

func TestOnlyTheKernelsCountExcusesADrain(t *testing.T) {
	type steal struct {
		host              string
		from, to, percent int
	}
	for name, c := range map[string]struct {
		cause   string
		steals  []steal
		excused bool
	}{
		"a sick machine":           {"machine-sick", []steal{{"b", 44, 50, 40}, {"c", 40, 50, 6}}, true},
		"the agent's word alone":   {"machine-sick", nil, false},
		"a move that is no drain":  {"primary-slow", []steal{{"b", 44, 50, 40}}, false},
		"a shortage that passes":   {"machine-sick", []steal{{"b", 48, 50, 90}}, false},
		"little steal":             {"machine-sick", []steal{{"b", 30, 50, 10}}, false},
		"steal long before":        {"machine-sick", []steal{{"b", 25, 41, 40}}, false},
		"steal afterward":          {"machine-sick", []steal{{"b", 50, 70, 40}}, false},
		"steal on another machine": {"machine-sick", []steal{{"a", 44, 50, 40}}, false},
		"a destination as sick":    {"machine-sick", []steal{{"b", 44, 50, 40}, {"c", 44, 50, 40}}, false},
	} {
		t.Run(name, func(t *testing.T) {
			s := sound()
			s.changeTerm(50_000, 3, "c")
			for _, e := range s.events {
				if e.Revision != nil && e.Revision.Record != nil {
					e.Revision.Record.Host, e.Revision.Record.Cause = e.Revision.Record.Primary, c.cause
				}
			}
			for _, one := range c.steals {
				for second := one.from; second < one.to; second++ {
					s.add(1000*second+1000, history.Event{Steal: &history.Steal{Hosts: []string{one.host}, From: ms(1000 * second), Percent: one.percent}})
				}
			}
			got := judged(t, s.write(t))
			if got.SickMachineMoves+got.NeedlessFailovers != 1 || (got.SickMachineMoves == 1) != c.excused {
				t.Errorf("%d moves were excused, and %d needless", got.SickMachineMoves, got.NeedlessFailovers)
			}
		})
	}
}

func TestDrainBeforeTheHistoryIsJudgedByTheStealOfItsOwnTime(t *testing.T) {
	const begins = 200_000
	early := thefts{}
	for second := int64(40); second < 50; second++ {
		early.add(ms(begins), &history.Steal{Hosts: []string{"b"}, From: ms(0) + second*1e9, Until: ms(0) + (second+1)*1e9, Percent: 40})
	}
	for committed, excused := range map[int64]bool{ms(30_000): false, ms(41_000): false, ms(47_000): true, ms(120_000): false} {
		was, is := &history.Record{Host: "b"}, &history.Record{Host: "c", Cause: "machine-sick", Committed: committed}
		if early.drains(was, is, ms(begins)) != excused {
			t.Errorf("a drain at %d is not judged to be excused=%t", committed, excused)
		}
	}
}

func TestEveryNeedlessFailoverIsCountedWithWhatTheDrillMeasured(t *testing.T) {
	const moves = 2 * maxFindings
	s := sound()
	for i := range moves {
		s.changeTerm(50_000+100*i, uint64(3+i), []string{"c", "b"}[i%2])
	}
	for _, e := range s.events {
		if e.Revision != nil && e.Revision.Record != nil {
			e.Revision.Record.Host, e.Revision.Record.Cause = e.Revision.Record.Primary, "primary-silent"
		}
	}
	for second := 38; second < 56; second++ {
		s.add(1000*second+1000, history.Event{Steal: &history.Steal{Hosts: []string{"b"}, From: ms(1000 * second), Percent: 40}})
	}
	s.add(49_000, history.Event{Steal: &history.Steal{Hosts: []string{"c"}, From: ms(47_000), Disk: true}})
	got := judged(t, s.write(t))
	b, c := got.Needless.Machines["b"], got.Needless.Machines["c"]
	if got.Passed || got.NeedlessFailovers != moves || got.Needless.Causes["primary-silent"] != moves || b == nil || c == nil {
		t.Fatalf("of %d, %d are counted: %+v", moves, got.NeedlessFailovers, got.Needless)
	}
	if b.Count != moves/2 || b.StealPercent < 39 || b.StealPercent > 41 || b.WorstStealPercent != 40 || b.AfterStall != 0 {
		t.Errorf("the robbed machine has %+v", b)
	}
	if c.Count != moves/2 || c.StealPercent != 0 || c.AfterStall != moves/2 || c.LongestStall != 2000 {
		t.Errorf("the stalled machine has %+v", c)
	}
}
