package plan

import (
	"fmt"
	"slices"

	"cellmend/api"
	"cellmend/internal/config"
	"cellmend/internal/shard"
)

// load counts replicas and primaries, those that exist and those planned so far.
type load struct {
	cells map[string]*cellLoad
	// primaries is by host.
	primaries map[string]int
	gone      map[string]bool
}

type cellLoad struct {
	// hosts are those that can take replicas.
	hosts     []*hostLoad
	replicas  int
	primaries int
	// doubtful counts the hosts that are gone, removed ones too. Each may hold a replica that is not registered.
	doubtful int
}

type hostLoad struct {
	name           string
	replicas, room int
	// excess is how much its replicas are measured to weigh beyond one each.
	excess int
	ports  config.PortRange
}

func (h *hostLoad) weight() int { return h.replicas + h.excess }

func newLoad(cfg *config.Config, file File, state State) *load {
	l := &load{cells: map[string]*cellLoad{}, primaries: map[string]int{}}
	held := map[string]int{}
	for _, replica := range state.Replicas {
		held[replica.GetMember().GetHost()]++
	}
	gone, doubtful := map[string]bool{}, map[string]int{}
	for _, h := range state.Gone {
		gone[h.GetName()] = true
		doubtful[h.GetCell()]++
	}
	l.gone = gone
	for _, cell := range cfg.Cells {
		c := &cellLoad{doubtful: doubtful[cell.Name]}
		l.cells[cell.Name] = c
		for _, h := range cell.Hosts {
			c.replicas += held[h.Name]
			if !gone[h.Name] && !slices.Contains(file.SpareHosts, config.Word(h.Name)) {
				c.hosts = append(c.hosts, &hostLoad{h.Name, held[h.Name], h.Ports.Pairs(), state.Excess[h.Name], h.Ports})
			}
		}
	}
	for _, spec := range state.Specs {
		if m := shard.Member(&api.Record{Cohort: spec.GetCohort()}, spec.GetFirstPrimary()); m != nil {
			l.addPrimary(m)
		}
	}
	return l
}

// perHost is a count in a cell divided among its hosts, and infinite if it has none.
func (c *cellLoad) perHost(count int) float64 { return (float64(count) + 0.5) / float64(len(c.hosts)) }

// addReplica chooses a host in a cell: one with the fewest of the shard's
// replicas, and then the one whose replicas weigh least.
func (l *load) addReplica(cell string, siblings []*api.Registration) (string, error) {
	c := l.cells[cell]
	var best *hostLoad
	bestShared := 0
	for _, h := range c.hosts {
		if h.replicas >= h.room || best != nil && bestShared == 0 && h.weight() >= best.weight() {
			continue
		}
		shared := 0
		for _, sibling := range siblings {
			if sibling.GetMember().GetHost() == h.name {
				shared++
			}
		}
		if best == nil || shared < bestShared || shared == bestShared && h.weight() < best.weight() {
			best, bestShared = h, shared
		}
	}
	if best == nil {
		return "", fmt.Errorf("no host of cell %s has room: each is spare, gone or out of ports (a replica takes two)", cell)
	}
	best.replicas++
	c.replicas++
	return best.name, nil
}

// checkObserverPorts refuses a shard's new observer on a host whose ports for that shard its other replicas have
// all taken. The host would refuse it only once the plan was half carried out.
func (l *load) checkObserverPorts(cell, host, name string, siblings []*api.Registration) error {
	hosts := l.cells[cell].hosts
	owned := len(hosts[slices.IndexFunc(hosts, func(h *hostLoad) bool { return h.name == host })].ports.OwnedPairs(name))
	there := slices.DeleteFunc(slices.Clone(siblings), func(r *api.Registration) bool { return r.GetMember().GetHost() != host })
	if owned == 0 || len(there) < owned {
		return nil
	}
	return fmt.Errorf("cell %s has no room for that many observers: %s has ports for %d of this shard's replicas, so add hosts, or ask for fewer", cell, host, owned)
}

func (l *load) addPrimary(m *api.Member) {
	l.primaries[m.GetHost()]++
	if c := l.cells[m.GetCell()]; c != nil {
		c.primaries++
	}
}
