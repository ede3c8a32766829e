package text

import (
	"cmp"
	"fmt"
	"slices"

	"cellmend/api"
	"cellmend/internal/console"
)

// fewHosts is how many hosts a summary of the load names.
const fewHosts = 5

// Load writes every host's load and every shard's, the busiest first.
func Load(o *api.Overview) string {
	var p page
	shards := slices.Clone(o.GetShards())
	console.SortByLoad(shards)
	p.table("HOST "+hostLoadTitles, hostLoads(o))
	p.table("SHARD "+shardLoadTitles, shardLoads(shards))
	if unseen := o.GetUnseenCells(); len(unseen) > 0 {
		p.gap()
		p.line("Some load in %s is UNKNOWN: no agent vouches for some replicas there.", list(unseen))
	}
	return p.String()
}

// busiest writes the first few lines of Load.
func (p *page) busiest(o *api.Overview) {
	hosts := slices.DeleteFunc(hostLoads(o), func(row []string) bool { return row[1] == "?" })
	p.table("BUSIEST-HOST "+hostLoadTitles, hosts[:min(len(hosts), fewHosts)])
	p.table("BUSIEST-SHARD "+shardLoadTitles, shardLoads(o.GetBusiestShards()))
}

const hostLoadTitles = "BUSY STOLEN PROCESSORS DISK-FREE"

func hostLoads(o *api.Overview) (rows [][]string) {
	var machines []*api.Machine
	for _, cell := range o.GetCells() {
		machines = append(machines, cell.GetMachines()...)
	}
	idle := func(m *api.Machine) uint32 {
		if m.GetLoad() == nil {
			return 101
		}
		return m.GetLoad().GetIdlePercent()
	}
	slices.SortStableFunc(machines, func(a, b *api.Machine) int { return cmp.Compare(idle(a), idle(b)) })
	for _, m := range machines {
		busy, stolen, processors, free := "?", "?", "?", "?"
		if load := m.GetLoad(); load != nil {
			busy, stolen = percent(100-load.GetIdlePercent()), percent(load.GetStolenPercent())
		}
		capacity := m.GetLoad().GetCapacity()
		if capacity != nil {
			processors = number(capacity.GetProcessors())
		}
		if all := capacity.GetDiskBytes(); all > 0 {
			free = size(capacity.GetFreeBytes()) + "/" + size(all)
		}
		rows = append(rows, []string{m.GetHost(), busy, stolen, processors, free})
	}
	return rows
}

const shardLoadTitles = "PRIMARY WRITES PROCESSORS SIZE"

func shardLoads(shards []*api.ShardLine) (rows [][]string) {
	for _, s := range shards {
		writes, processors, data := "?", "?", "?"
		if rate := s.GetWriteRate(); rate.GetBytes() {
			writes = size(uint64(rate.GetPerSecond())) + "/s"
		} else if rate != nil {
			writes = fmt.Sprintf("%.0f/s", rate.GetPerSecond())
		}
		if s.Millicores != nil {
			processors = fmt.Sprintf("%.2f", float64(s.GetMillicores())/1000)
		}
		if s.DataBytes != nil {
			data = size(s.GetDataBytes())
		}
		rows = append(rows, []string{s.GetName(), s.GetPrimary(), writes, processors, data})
	}
	return rows
}

func percent(n uint32) string { return number(n) + "%" }

// carrying says whether the hosts that survive a loss could carry its load.
func (p *page) carrying(l *api.Loss) {
	forecasts := l.GetForecasts()
	switch {
	case l.GetCarrying() == api.Carrying_CARRYING_OVERLOADED:
		over := slices.DeleteFunc(slices.Clone(forecasts), func(f *api.Forecast) bool { return !console.Overloaded(f) })
		p.line("The survivors could NOT carry the load: by estimate, %s would be OVERLOADED.", counted(len(over), "host"))
		var rows [][]string
		for _, f := range over {
			lacks := ""
			if f.GetLacksBytes() > 0 {
				lacks = size(f.GetLacksBytes())
			}
			rows = append(rows, []string{f.GetHost(), percent(f.GetBusyPercent()), percent(f.GetBusyAfterPercent()), lacks})
		}
		p.table("OVERLOADED BUSY-NOW BUSY-THEN DISK-LACKS", rows)
	case l.GetCarrying() == api.Carrying_CARRYING_UNKNOWN:
		p.line("It is not known whether the survivors could carry the load, since some of that is not measured.")
	case len(forecasts) > 0:
		p.line("The survivors could carry the load: by estimate, the busiest would be %s, at %s.", forecasts[0].GetHost(), percent(forecasts[0].GetBusyAfterPercent()))
	}
}
