package lab

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"cellmend/internal/config"
	"cellmend/internal/engine/kind"
	"cellmend/internal/plan"
)

// The engines that a lab can run.
const (
	Simdb    = "simdb"
	Postgres = "postgres"
	MySQL    = "mysql"
)

// Limits on a topology. The first three follow from how loopback addresses are shared out.
const (
	maxCells        = 26
	maxPartsPerCell = 1900
	maxGateways     = 64
	maxReplicas     = 500_000
)

// The replicas that a host gets when a cell does not say how many hosts it has.
// A packed host is bounded by the files that one process may have open.
const (
	replicasPerHost       = 50
	replicasPerPackedHost = 2000
)

// Topology describes a lab's fleet. A zero field takes its default.
type Topology struct {
	// Engine is Simdb, Postgres or MySQL.
	Engine string
	// Packed puts all of a host's replicas in one node, with one address and small buffers. It is off by default, since a freeze
	// is then only imitated. Turn it on to test the control plane with more replicas than fit as processes (journal/lab.md).
	Packed bool
	// GuardsPerNode is given to every host. If it is 0, they go by their environment.
	GuardsPerNode int `json:",omitempty"`
	// CoresPerHost gives each host and its replicas so many processors of their own, on one machine. If it is 0, all share all.
	CoresPerHost int `json:",omitempty"`
	Cells        []Cell
	// Global names the cell of each member of the global store. By default
	// there are three, in the first cells.
	Global []string
	Groups []plan.Group
	// AgentCommand takes the agents' place once the fleet is up. It is given
	// --config and --name, as `cellmend agent` is.
	AgentCommand []string
}

// Cell is one cell of a Topology.
type Cell struct {
	Name   string
	Region string `json:",omitempty"`
	// Hosts get the replicas. SpareHosts get only replacements.
	Hosts, SpareHosts    int
	Agents, StoreMembers int
	// NewHosts are machines that are no part of the fleet until the action Join.
	NewHosts int `json:",omitempty"`
	// Gateways is for PostgreSQL. With simdb, each cell has one.
	Gateways int `json:",omitempty"`
}

// Shard is a shard and its group.
type Shard struct {
	Name, Group string
}

// Uniform returns a fleet with the given totals, whose shards have cohorts as
// equal as can be, each spread over different cells.
func Uniform(cells, shards, replicas int) (Topology, error) {
	var t Topology
	fewest, most := plan.MinCohort*shards, min(cells, plan.MaxCohort)*shards
	switch {
	case cells < 2 || cells > maxCells:
		return t, fmt.Errorf("a lab has 2 to %d cells, not %d", maxCells, cells)
	case shards < 1 || shards > plan.MaxShards:
		return t, fmt.Errorf("a lab has 1 to %d shards, not %d", plan.MaxShards, shards)
	case replicas < fewest || replicas > most:
		return t, fmt.Errorf("%d shards in %d cells need %d to %d replicas in all, not %d: a shard has %d to %d, each in a different cell",
			shards, cells, fewest, most, replicas, plan.MinCohort, plan.MaxCohort)
	}
	for i := range cells {
		t.Cells = append(t.Cells, Cell{Name: string(rune('a' + i))})
	}
	size, larger := replicas/shards, replicas%shards
	for i, count := range []int{shards - larger, larger} {
		if count > 0 {
			t.Groups = append(t.Groups, plan.Group{Name: config.Word(fmt.Sprintf("cohort-of-%d", size+i)), Shards: count, Cohort: size + i})
		}
	}
	return t, nil
}

// Declare gives every group the same server settings, as its section in a fleet file would.
func (t Topology) Declare(settings map[string]string) {
	for i := range t.Groups {
		if t.Engine == MySQL {
			t.Groups[i].MySQL = &kind.MySQL{Settings: settings}
		} else {
			t.Groups[i].Postgres = &kind.Postgres{Settings: settings}
		}
	}
}

// Validate returns the first thing that is wrong with the topology, and starts nothing.
func (t Topology) Validate() error {
	_, err := newLayout(t, nil, 0)
	return err
}

// Parts lists every process that the lab itself starts, which is all but the
// replicas, by name, kind and cell. It is empty if the topology is not valid.
func (t Topology) Parts() []Process {
	l, err := newLayout(t, nil, 0)
	if err != nil {
		return nil
	}
	var parts []Process
	for _, p := range l.Parts {
		if p.Kind != Client {
			parts = append(parts, Process{Name: p.Name, Kind: p.Kind, Cell: p.Cell})
		}
	}
	return parts
}

// Shards lists the shards in the order of their slots.
func (t Topology) Shards() []Shard {
	var shards []Shard
	for _, group := range t.Groups {
		for range group.Shards {
			shards = append(shards, Shard{plan.ShardName(len(shards) + 1), string(group.Name)})
		}
	}
	return shards
}

// Replicas is the number of replicas that the fleet starts with.
func (t Topology) Replicas() int {
	total := 0
	for _, group := range t.Groups {
		total += group.Shards * (group.Size() + sum(group.Observers) + sum(group.Sites))
	}
	return total
}

func sum(counts map[string]int) int {
	total := 0
	for _, n := range counts {
		total += n
	}
	return total
}

// hasServers reports whether each replica runs a database server as its child.
func (t Topology) hasServers() bool { return t.Engine == Postgres || t.Engine == MySQL }

func (t Topology) check() error {
	switch {
	case t.Engine != "" && t.Engine != Simdb && !t.hasServers():
		return fmt.Errorf("the engine is %s, %s or %s, not %q", Simdb, Postgres, MySQL, t.Engine)
	case t.Packed && t.hasServers():
		return errors.New("only simdb's replicas can be packed")
	case len(t.Cells) < 1 || len(t.Cells) > maxCells:
		return fmt.Errorf("a lab has 1 to %d cells, not %d", maxCells, len(t.Cells))
	case t.CoresPerHost < 0:
		return errors.New("a host's number of cores may not be negative")
	case len(t.Groups) == 0:
		return errors.New("a lab needs at least one group of shards")
	case t.Replicas() > maxReplicas:
		return fmt.Errorf("a lab has at most %d replicas, not %d", maxReplicas, t.Replicas())
	}
	for _, c := range t.Cells {
		counts := []int{c.Hosts, c.SpareHosts, c.NewHosts, c.Agents, c.StoreMembers}
		if slices.Min(counts) < 0 || slices.Max(counts) > maxPartsPerCell || c.Hosts+c.SpareHosts+c.NewHosts+c.Agents+c.StoreMembers > maxPartsPerCell {
			return fmt.Errorf("cell %s: no count may be negative, and hosts, agents and store members may total %d", c.Name, maxPartsPerCell)
		}
		if c.Gateways != 0 && t.Engine != Postgres || c.Gateways < 0 || c.Gateways > maxGateways {
			return fmt.Errorf("cell %s: only PostgreSQL takes a number of gateways, from 0 to %d", c.Name, maxGateways)
		}
		if reserved(c.Name) {
			return fmt.Errorf("cell %s: that word already selects something else in a lab", c.Name)
		}
	}
	for _, name := range t.Global {
		if !slices.ContainsFunc(t.Cells, func(c Cell) bool { return c.Name == name }) {
			return fmt.Errorf("a member of the global store is in cell %q, which the fleet does not have", name)
		}
	}
	return nil
}

// defaultHosts is enough hosts for a cell's share of the replicas, and for no
// two of one shard to share a host.
func (t Topology) defaultHosts(cell string) int {
	perHost := replicasPerHost
	if t.Packed {
		perHost = replicasPerPackedHost
	}
	hosts := max(2, (t.Replicas()/len(t.Cells)+perHost-1)/perHost)
	for _, group := range t.Groups {
		spread := cmp.Or(len(group.Cells), len(t.Cells))
		hosts = max(hosts, group.Placement[cell]+(group.Cohort+spread-1)/spread+group.Observers[cell])
	}
	return min(hosts, maxPartsPerCell/2)
}

// RegionOf names a cell's region, if it has one.
func (t Topology) RegionOf(cell string) string {
	if i := slices.IndexFunc(t.Cells, func(c Cell) bool { return c.Name == cell }); i >= 0 {
		return t.Cells[i].Region
	}
	return ""
}
