package console

import (
	"net"
	"slices"
	"strings"

	"cellmend/api"
	"cellmend/internal/config"
)

// Overview reports on the whole fleet. Callers may share the report, so they must not change it.
func (c *Console) Overview(request *api.OverviewRequest) (*api.Overview, error) {
	work := &c.overviews[0]
	if request.GetWithShards() {
		work = &c.overviews[1]
	}
	return work.do(c.Sched, func() (*api.Overview, error) { return c.overview(request) })
}

func (c *Console) overview(request *api.OverviewRequest) (*api.Overview, error) {
	v, err := c.look("")
	if err != nil {
		return nil, err
	}
	overview := &api.Overview{
		Fleet:     c.Config.Fleet,
		Agent:     c.Self.GetName(),
		NowUnixMs: c.Sched.Wall().UnixMilli(),
		Counts:    &api.ShardCounts{},
		Faults:    v.faults,
		Holds:     c.Holds(),
		Gateways:  c.GatewayLines(),
	}
	c.Sched.Outside(func() {
		overview.Cells, overview.Stores, overview.Groups = v.cellLines(c.latest()), v.storeLines(c.latest()), v.groupLines(overview.GetNowUnixMs())
		overview.Builds, overview.Failovers = v.buildLines(c.latest()), v.failovers(c.latest(), overview.GetHolds())
		overview.OldConfigurations = v.oldConfigurations(c.latest())
		for _, cell := range overview.GetCells() {
			if cell.GetUnknownReplicas() > 0 || !v.watched[cell.GetName()] {
				overview.UnseenCells = append(overview.UnseenCells, cell.GetName())
			}
		}
		lines := make([]*api.ShardLine, len(v.shards))
		for i, s := range v.shards {
			line := v.line(s)
			lines[i] = line
			count(overview.Counts, line.GetHealth())
			for _, r := range s.replicas {
				if len(r.declared.GetAwaitsRestart()) > 0 {
					overview.AwaitingRestart++
				}
				if r.fresh && r.status.GetClientsWait() != "" {
					overview.KeepingClientsWaiting = append(overview.KeepingClientsWaiting, r.id)
				}
			}
			if line.GetExposed() {
				overview.Exposed = append(overview.Exposed, s.name)
			}
		}
		if overview.BusiestShards = busiest(lines); request.GetWithShards() {
			overview.Shards = lines
		}
	})
	return overview, nil
}

func count(counts *api.ShardCounts, health api.Health) {
	counts.Total++
	switch health {
	case api.Health_HEALTH_HEALTHY:
		counts.Healthy++
	case api.Health_HEALTH_DEGRADED:
		counts.Degraded++
	case api.Health_HEALTH_DOWN:
		counts.Down++
	default:
		counts.Unknown++
	}
}

// cellNames lists the cells in the configuration's order.
func (v *view) cellNames() []string {
	var names []string
	for _, agent := range v.agents {
		names = append(names, agent.cell)
	}
	return slices.Compact(names)
}

// spokesman returns the cell's agent whose account is the best, or nil if none has ever answered.
func (v *view) spokesman(cell string) *agentReport {
	var best *agentReport
	for _, a := range v.agents {
		if a.cell != cell || a.said == nil {
			continue
		}
		if best == nil || !best.current() && (a.current() || a.given.After(best.given)) {
			best = a
		}
	}
	return best
}

// current reports whether the agent answered, from a view that its store keeps up to date.
func (t *agentReport) current() bool { return t != nil && t.fresh() && t.said.GetCellStore().GetUp() }

// ready reports whether the agent answered, and knows which replicas to watch.
func (t *agentReport) ready() bool { return t.fresh() && t.said.GetReady() }

func (v *view) anyAgent(cell string, test func(*agentReport) bool) bool {
	return slices.ContainsFunc(v.agents, func(a *agentReport) bool { return a.cell == cell && test(a) })
}

func (v *view) cellLines(cfg *config.Config) []*api.CellLine {
	var lines []*api.CellLine
	byName := map[string]*api.CellLine{}
	agents := v.agents // in the configuration's order
	for _, cell := range cfg.Cells {
		spokesman := v.spokesman(cell.Name)
		line := &api.CellLine{Name: cell.Name, Stale: !spokesman.current()}
		line.Incomplete = !v.anyAgent(cell.Name, func(a *agentReport) bool { return a.said.GetReady() })
		if spokesman != nil {
			line.AsOfUnixMs, line.HostsDown = spokesman.given.UnixMilli(), spokesman.said.GetHostsDown()
		}
		if spokesman != nil && spokesman.fresh() {
			line.Machines = spokesman.said.GetMachines()
		}
		for _, own := range cell.Agents {
			line.Agents = append(line.Agents, &api.AgentLine{Name: own.Name, Unreachable: agents[0].unreachable, Http: pageAddress(own), Build: agents[0].build()})
			agents = agents[1:]
		}
		for _, host := range cell.Hosts {
			line.Hosts = append(line.Hosts, host.Name)
		}
		lines, byName[cell.Name] = append(lines, line), line
	}
	for _, s := range v.shards {
		term, primary := s.newest()
		for r := range s.present {
			if line := byName[r.cell]; line != nil {
				s.tally(line, r, r.fresh && r.working(term) && !troubled(r.status), r.id == primary)
				line.FarLag = AddFarLag(line.GetFarLag(), s.farLag(&r, term))
			}
		}
	}
	return lines
}

// pageAddress is where a browser finds an agent's HTTP port, which may listen on every interface.
func pageAddress(agent config.Agent) string {
	machine, port, _ := net.SplitHostPort(agent.HTTP) // the configuration has been validated
	if machine == "" || net.ParseIP(machine).IsUnspecified() {
		return net.JoinHostPort(machineOf(agent.Addr), port)
	}
	return agent.HTTP
}

// tally adds a replica to its cell's line. A shard-wide fault counts in its primary's cell.
func (s *shardView) tally(line *api.CellLine, r replicaView, working, primary bool) {
	line.Replicas++
	if !r.fresh {
		line.Stale = true
		line.UnknownReplicas++
	}
	if primary {
		line.Primaries++
	}
	for _, open := range s.faults {
		switch faulty := open.GetFault().GetReplica(); {
		case faulty == r.id:
			line.Faults++
			working = false
		case faulty == "" && primary:
			line.Faults++
		}
	}
	if working {
		line.HealthyReplicas++
	}
}

func (v *view) groupLines(nowMs int64) []*api.GroupLine {
	var lines []*api.GroupLine
	byName := map[string]*api.GroupLine{}
	for _, s := range v.shards {
		if s.spec == nil {
			continue
		}
		line := byName[s.spec.GetGroup()]
		if line == nil {
			line = &api.GroupLine{Name: s.spec.GetGroup(), Mode: s.spec.GetMode(), Policy: s.spec.GetPolicy(), PreferredCells: s.spec.GetPreferredCells()}
			lines, byName[line.GetName()] = append(lines, line), line
		}
		line.Shards++
		if s.record.GetSite() != nil {
			line.Promoted++
		}
		s.countBackups(line, nowMs)
	}
	slices.SortFunc(lines, func(a, b *api.GroupLine) int { return strings.Compare(a.GetName(), b.GetName()) })
	return lines
}

// unreachedCells lists the cells from which no agent answered.
func (v *view) unreachedCells() []string {
	return slices.DeleteFunc(v.cellNames(), func(cell string) bool { return v.anyAgent(cell, (*agentReport).fresh) })
}
