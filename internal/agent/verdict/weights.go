package verdict

import (
	"cmp"
	"slices"
	"time"

	"cellmend/api"
	"cellmend/internal/fault"
	"cellmend/internal/weight"
)

const (
	// A replica can crowd a machine if it takes at least hotShare of its processors, and hotWeight times what is usual in the cell.
	hotShare  = 1.0 / 8
	hotWeight = 4
	// roomyPercent is the idle time that most machines must have before a full one's primaries are moved to them.
	roomyPercent = 40
)

// heft sums up the measured costs of one machine's replicas.
type heft struct {
	// excess is how much they weigh beyond one each.
	excess int
	// hot is the one that takes the most, if that is enough to crowd the others.
	hot string
}

// Millicores returns the thousandths of a processor that a replica of the agent's cell takes, or nil if that is not measured.
func (ms *Machines) Millicores(replica *api.Member) *uint32 {
	if cost, measured := ms.machine(replica.GetHost()).costs.GetMillicores()[replica.GetId()]; measured {
		return &cost
	}
	return nil
}

// Outgrown reports whether a replica of the agent's cell is hot, and shares a process.
func (ms *Machines) Outgrown(replica *api.Member) bool {
	return slices.Contains(ms.machine(replica.GetHost()).costs.GetOutgrown(), replica.GetId())
}

// Excess is how much the replicas of a machine of the agent's cell weigh beyond one each.
func (ms *Machines) Excess(host string) int { return ms.machine(host).heft.excess }

// weigh sums up the costs of the cell's machines, about as often as they are measured.
func (ms *Machines) weigh(now time.Time) {
	if now.Sub(ms.weighed) < ms.Timing.Machine().Weigh() {
		return
	}
	ms.weighed = now
	var uses []weight.Use
	for _, v := range ms.own {
		for _, cost := range ms.machine(v.GetHost()).costs.GetMillicores() {
			uses = append(uses, weight.Use{Millicores: cost})
		}
	}
	scale := weight.ScaleOf(uses)
	for _, v := range ms.own {
		m := ms.machine(v.GetHost())
		m.heft = heftOf(m.costs.GetMillicores(), scale, v.GetLoad().GetCapacity().GetProcessors())
	}
}

func heftOf(costs map[string]uint32, scale weight.Scale, processors uint32) (h heft) {
	for id, cost := range costs {
		weighs := scale.Busy(weight.Use{Millicores: cost})
		h.excess += int(weighs) - 1
		crowds := weighs >= hotWeight && float64(cost) >= 1000*hotShare*float64(processors)
		if crowds && cmp.Or(cmp.Compare(cost, costs[h.hot]), cmp.Compare(id, h.hot)) > 0 {
			h.hot = id
		}
	}
	return h
}

// roomy reports whether most of some machines are well, with much idle time.
func roomy(fleet []*api.Machine) bool {
	with := slices.DeleteFunc(slices.Clone(fleet), func(m *api.Machine) bool { return m.GetLoad().GetIdlePercent() < roomyPercent })
	return 2*len(with) > len(fleet)
}

// crowdedBy names the replica that has kept a machine full for long, if its neighbours would do better elsewhere.
// The wait begins again whenever another replica becomes the hot one, so a load that wanders moves nothing.
func (ms *Machines) crowdedBy(m *machine, fleetIsRoomy bool, now time.Time) string {
	t, v := ms.Timing.Machine(), m.verdict
	if m.heft.hot != m.past.hot {
		m.past.hot, m.past.crowded = m.heft.hot, spell{}
	}
	full := v.GetState() == api.MachineState_MACHINE_FULL && fault.Busy(v) && !fault.Stolen(v)
	if m.past.crowded.note(full && m.heft.hot != "", now, t.FullLingers()); fleetIsRoomy && m.past.crowded.lasted(t.CrowdedAfter(), now) {
		return m.heft.hot
	}
	return ""
}
