package verdict

import (
	"cmp"
	"maps"
	"slices"
	"time"
)

// roomNeeded says how many thousandths of a processor a machine must have to spare before each of this one's primaries may go there.
//
// Agents do not know of each other's moves, and a destination's load shows a move only seconds later. So a primary needs room for
// itself and for every lighter one, as if all went the same way, and one that has just left still counts. The heaviest go last, or stay.
func (ms *Machines) roomNeeded(m *machine, now time.Time) map[string]uint32 {
	if !m.draining && m.verdict.GetCrowdedBy() == "" {
		m.leaving = nil
		return nil
	}
	if m.leaving == nil {
		m.leaving = map[string]leaver{}
	}
	for host, status := range ms.Parent.Answers() {
		if id := status.GetIdentity().GetReplica(); host == m.verdict.GetHost() && status.GetLeading() {
			m.leaving[id] = leaver{m.costs.GetMillicores()[id], now}
		}
	}
	maps.DeleteFunc(m.leaving, func(_ string, l leaver) bool { return now.Sub(l.led) > ms.Timing.Machine().Weigh() })
	return runningCosts(m.leaving, now)
}

// leaver is a replica that is to give up its primary, or just has. Its cost is the last that was measured while it led.
type leaver struct {
	millicores uint32
	led        time.Time
}

// runningCosts gives each that still leads the sum of its own cost, the lighter ones', and those of all that have left.
func runningCosts(leaving map[string]leaver, now time.Time) map[string]uint32 {
	order := slices.SortedFunc(maps.Keys(leaving), func(a, b string) int {
		x, y := leaving[a], leaving[b]
		return cmp.Or(x.led.Compare(y.led), cmp.Compare(x.millicores, y.millicores), cmp.Compare(a, b))
	})
	sums, sum := map[string]uint32{}, uint32(0)
	for _, id := range order {
		if sum += leaving[id].millicores; leaving[id].led.Equal(now) {
			sums[id] = sum
		}
	}
	return sums
}
