package console

import (
	"cmp"
	"maps"
	"slices"

	"cellmend/api"
	"cellmend/internal/fault"
	"cellmend/internal/repair"
	"cellmend/internal/shard"
)

// burden is what a host would take on.
type burden struct {
	millicores, bytes float64
	// unlucky is the most that one shard could add to its expected share, since a primary goes to one host whole.
	unlucky float64
}

// forecast adds up what the hosts that survive a place would take on.
type forecast struct {
	place    string
	machines map[string]*api.Machine
	holds    repair.Holds
	burdens  map[string]*burden
	// unmeasured is set once a replica that would move has turned out to have no measurement.
	unmeasured bool
}

// judgeCarrying says whether the survivors could carry the load of a loss, whose failovers are known.
func (v *view) judgeCarrying(loss *api.Loss, holds repair.Holds) {
	f := forecast{place: loss.GetScope(), machines: v.machines(), holds: holds, burdens: map[string]*burden{}}
	for _, name := range loss.GetFailOver() {
		f.failOver(v.byName[name])
	}
	if lost := f.machines[f.place]; lost != nil { // Nothing replaces the replicas of a whole cell.
		neighbours := slices.DeleteFunc(slices.Collect(maps.Keys(f.machines)), func(host string) bool {
			return host == f.place || f.machines[host].GetCell() != lost.GetCell() || f.machines[host].GetState() == api.MachineState_MACHINE_SILENT
		})
		for _, s := range v.shards {
			f.replace(s, neighbours)
		}
	}
	if loss.Carrying = api.Carrying_CARRYING_ENOUGH; f.unmeasured || len(loss.GetUnknown()) > 0 {
		loss.Carrying = api.Carrying_CARRYING_UNKNOWN
	}
	overloaded := false
	for host, b := range f.burdens {
		load := f.machines[host].GetLoad()
		if load.GetCapacity().GetProcessors() == 0 {
			loss.Carrying = api.Carrying_CARRYING_UNKNOWN
			continue
		}
		busy, capacity := 100-load.GetIdlePercent(), load.GetCapacity()
		after := &api.Forecast{Host: host, BusyPercent: busy, BusyAfterPercent: busy + uint32((b.millicores+b.unlucky)/10/float64(capacity.GetProcessors()))}
		if capacity.GetDiskBytes() > 0 {
			after.LacksBytes = max(uint64(b.bytes), capacity.GetFreeBytes()) - capacity.GetFreeBytes()
		}
		loss.Forecasts, overloaded = append(loss.Forecasts, after), overloaded || Overloaded(after)
	}
	if overloaded {
		loss.Carrying = api.Carrying_CARRYING_OVERLOADED
	}
	slices.SortFunc(loss.Forecasts, func(a, b *api.Forecast) int {
		return cmp.Or(shard.Prefer(Overloaded(a), Overloaded(b)), cmp.Compare(b.GetBusyAfterPercent(), a.GetBusyAfterPercent()), cmp.Compare(a.GetHost(), b.GetHost()))
	})
}

// Overloaded reports whether a host would be full, or lack room on its disk.
func Overloaded(f *api.Forecast) bool {
	return f.GetBusyAfterPercent() >= 100-fault.BusyPercent || f.GetLacksBytes() > 0
}

// failOver spreads what leading adds to a replica over the members that could be chosen.
func (f *forecast) failOver(s *shardView) {
	leader, record := s.leader(), s.current().CloneVT()
	if leader == nil || leader.millicores == nil {
		f.unmeasured = true
		return
	}
	record.Cohort = slices.DeleteFunc(record.Cohort, func(m *api.Member) bool { r := s.replica(m.GetId()); return r.in(f.place) || !r.heard() })
	var hosts []string
	for _, m := range bestLeaders(record, s.spec, f.holds) {
		hosts = append(hosts, m.GetHost())
	}
	f.spread(hosts, max(float64(*leader.millicores)-float64(s.followerUse().Millicores), 0), 0)
}

// replace spreads a shard's replica on the lost host over the other hosts of its cell that have none.
func (f *forecast) replace(s *shardView, neighbours []string) {
	if s.count(f.place) > 0 {
		hosts := slices.DeleteFunc(slices.Clone(neighbours), func(host string) bool { return s.count(host) > 0 })
		f.spread(hosts, float64(s.followerUse().Millicores), float64(s.leader().use().DataBytes))
	}
}

func (f *forecast) spread(hosts []string, millicores, bytes float64) {
	for _, host := range hosts {
		b, share := cmp.Or(f.burdens[host], new(burden)), 1/float64(len(hosts))
		b.millicores, b.bytes, b.unlucky = b.millicores+share*millicores, b.bytes+share*bytes, max(b.unlucky, (1-share)*millicores)
		f.burdens[host] = b
	}
}
