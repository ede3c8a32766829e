package report

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"strings"

	"cellmend/internal/lab/check"
)

// kindsShown is how many kinds of process a timetable names for each phase. The JSON summary has them all.
const kindsShown = 6

// timetable has no rows unless the drill recorded its machines' usage.
func timetable(s *check.Summary) []*table {
	phases := &table{
		Title: "Timetable: phases, in ms",
		Head:  []string{"phase", "count", "typical", "slowest 1%", "half of the machines", "90%", "the last", "the last machines"},
	}
	machines := &table{
		Title: "Timetable: the machines' cores until 90% of a phase had ended, with rates a second and median ms",
		Head:  []string{"phase", "seconds", "computing", "interrupts", "on disk", "idle", "stolen", "switches", "forks", "packets", "disk writes", "round trip", "sync"},
	}
	kinds := &table{Title: "Timetable: the busiest kinds of process in that time", Head: []string{"phase", "kind", "cores", "threads queued", "wakes a second"}}
	tenths := func(v float64) float64 { return math.Round(v*10) / 10 }
	for _, p := range s.Timetable {
		if p.Times.Count > 0 {
			phases.add(p.Name, p.Times.Count, p.Times.P50, p.Times.P99, p.Half, p.Ninety, p.Last, stragglers(p))
		}
		cores, rates := p.Processors, p.Counts
		machines.add(p.Name, fmt.Sprintf("%.1f to %.1f", p.From, p.Until), tenths(cores.Computing), tenths(cores.Interrupts), tenths(cores.Disk), tenths(cores.Idle),
			tenths(cores.Stolen), int(rates.Switches), int(rates.Forks), int(rates.Packets), int(rates.DiskWrites), p.RoundTrips.P50, p.Syncs.P50)
		busiest := sorted(p.Kinds)
		slices.SortStableFunc(busiest, func(a, b string) int { return cmp.Compare(p.Kinds[b].Running, p.Kinds[a].Running) })
		for _, kind := range busiest[:min(len(busiest), kindsShown)] {
			threads := p.Kinds[kind]
			kinds.add(p.Name, kind, tenths(threads.Running), tenths(threads.Queued), int(threads.Wakes))
		}
	}
	return []*table{phases, machines, kinds}
}

func stragglers(p *check.Phase) string {
	var each []string
	for _, m := range p.Slowest {
		each = append(each, fmt.Sprintf("machine %d had %d, %.0f%% idle, %.0f%% stolen", m.Machine, m.Count, m.IdlePercent, m.StolenPercent))
	}
	return strings.Join(each, "; ")
}
