package plan

import (
	"cmp"
	"fmt"
	"slices"

	"cellmend/api"
	"cellmend/internal/config"
	"cellmend/internal/shard"
)

// scatter is about the most hosts with which one shares its shards. With fewer, the loss of a host or a cell would put its primaries
// on a few machines. With no bound, any two machines of a large fleet would share some shard, and their loss together would stop it.
const scatter = 24

// load counts replicas and primaries, those that exist and those planned so far.
type load struct {
	cells map[string]*cellLoad
	// primaries is by host.
	primaries map[string]int
	gone      map[string]bool
	// shared counts the shards that two hosts have in common.
	shared map[string]map[string]int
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
	l := &load{cells: map[string]*cellLoad{}, primaries: map[string]int{}, shared: map[string]map[string]int{}}
	held, byShard := map[string]int{}, map[string][]*api.Registration{}
	for _, replica := range state.Replicas {
		host, name := replica.GetMember().GetHost(), replica.GetShard()
		held[host]++
		l.share(host, byShard[name])
		byShard[name] = append(byShard[name], replica)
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

// addReplica chooses a host in a cell: one with the fewest of the shard's replicas, then the one whose
// replicas weigh least, and then the one that spreads the shards of its siblings' hosts best.
func (l *load) addReplica(cell string, siblings []*api.Registration) (string, error) {
	c := l.cells[cell]
	var best *hostLoad
	var least fit
	for _, h := range c.hosts {
		if h.replicas >= h.room || best != nil && least.siblings == 0 && h.weight() > best.weight() {
			continue
		}
		f := l.fitOf(h, siblings)
		if best == nil || f.compare(least) < 0 {
			best, least = h, f
		}
	}
	if best == nil {
		return "", fmt.Errorf("no host of cell %s has room: each is spare, gone or out of ports (a replica takes two)", cell)
	}
	best.replicas++
	c.replicas++
	l.share(best.name, siblings)
	return best.name, nil
}

// fit says how well a host suits a shard's next replica. Less is better, and each field outweighs those after it.
type fit struct {
	// siblings counts the shard's replicas that it has.
	siblings, weight int
	// strangers counts the siblings' hosts that would be new to it, though one of the two has its scatter already.
	strangers int
	// shared counts the shards that it has in common with the siblings' hosts.
	shared int
}

func (f fit) compare(other fit) int {
	return cmp.Or(f.siblings-other.siblings, f.weight-other.weight, f.strangers-other.strangers, f.shared-other.shared)
}

func (l *load) fitOf(h *hostLoad, siblings []*api.Registration) fit {
	f, partners := fit{weight: h.weight()}, l.shared[h.name]
	for _, sibling := range siblings {
		switch other := sibling.GetMember().GetHost(); {
		case other == h.name:
			f.siblings++
		case partners[other] == 0 && max(len(partners), len(l.shared[other])) >= scatter:
			f.strangers++
		default:
			f.shared += partners[other]
		}
	}
	return f
}

// share notes that a host has a replica of the same shard as some others.
func (l *load) share(host string, siblings []*api.Registration) {
	count := func(of, with string) {
		if l.shared[of] == nil {
			l.shared[of] = map[string]int{}
		}
		l.shared[of][with]++
	}
	for _, sibling := range siblings {
		count(host, sibling.GetMember().GetHost())
		count(sibling.GetMember().GetHost(), host)
	}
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
