package check

import (
	"math"
	"slices"
	"testing"

	"cellmend/internal/lab/history"
)

func TestATimetableNamesTheLastMachinesAndDividesTheirTime(t *testing.T) {
	// Each of ten machines has two cores, and one repair from 20 s on. Machine n's takes n+1 seconds, but the last one's never ends.
	var dirs []string
	for n := range 10 {
		s := sound()
		s.begin.Machine, s.begin.Machines, s.begin.Timetable = n, 10, true
		stolen := float64(n)
		s.add(10_000, history.Event{Usage: &history.Usage{From: ms(0), Processors: history.Processors{Idle: 20}}})
		// The first five seconds of the phase have no sample.
		s.add(45_000, history.Event{Usage: &history.Usage{
			From: ms(25_000), Processors: history.Processors{Computing: 40 - stolen, Stolen: stolen}, Kinds: map[string]history.Threads{"simdb": {Running: 10, Wakes: 2000}},
		}})
		s.add(50_000, history.Event{Repair: &history.Repair{
			Label: "set", Began: ms(15_000), Ended: ms(21_000 + 1000*n), Healthy: n < 9, Stops: []history.Stop{{Reason: history.StillFaulty, From: ms(15_000), To: ms(20_000)}},
		}})
		dirs = append(dirs, s.write(t))
	}
	table := judged(t, dirs...).Timetable
	if len(table) != 1 {
		t.Fatalf("the timetable has %d phases, want 1", len(table))
	}
	p := table[0]
	if p.Name != "set: repairs" || p.Times.Count != 10 || p.Times.Unfinished != 1 || p.Half != 5000 || p.Ninety != 9000 || !math.IsInf(float64(p.Last), 1) || p.From != 20 || p.Until != 29 {
		t.Errorf("the phase is %+v", p)
	}
	near := func(got, want float64) bool { return math.Abs(got-want) < 1e-6 }
	if c, simdb := p.Processors, p.Kinds["simdb"]; !near(c.Stolen, 2.25) || !near(c.All(), 20) || c.Idle != 0 || !near(simdb.Running, 5) || !near(simdb.Wakes, 1000) {
		t.Errorf("the cores are %+v, of which simdb has %+v", c, simdb)
	}
	if !slices.EqualFunc(p.Slowest, []int{9, 8, 7}, func(m Straggler, n int) bool { return m.Machine == n && near(m.StolenPercent, 2.5*float64(n)) }) {
		t.Errorf("the last machines are %+v", p.Slowest)
	}
	if table := judged(t, sound().write(t)).Timetable; table != nil {
		t.Errorf("a run that recorded no usage has the timetable %+v", table)
	}
}
