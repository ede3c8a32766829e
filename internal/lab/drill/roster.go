package drill

import (
	"cmp"
	"slices"

	"cellmend/api"
	"cellmend/internal/lab"
	"cellmend/internal/plan"
)

// roster is the fleet as it was at the start, which every machine sees alike.
type roster struct {
	// all is in order of name.
	all      []lab.Process
	byName   map[string]lab.Process
	byShard  map[string][]lab.Process
	byHost   map[string][]lab.Process
	byKind   map[lab.Kind][]lab.Process
	shards   []lab.Shard
	groups   map[string]*plan.Group // by shard
	cells    []string
	machines int
}

func newRoster(topology lab.Topology, processes []lab.Process) *roster {
	r := &roster{
		all: processes, byName: map[string]lab.Process{}, byShard: map[string][]lab.Process{}, byHost: map[string][]lab.Process{},
		byKind: map[lab.Kind][]lab.Process{}, shards: topology.Shards(), groups: map[string]*plan.Group{},
	}
	slices.SortFunc(r.all, func(a, b lab.Process) int { return cmp.Compare(a.Name, b.Name) })
	for _, p := range r.all {
		r.byName[p.Name], r.byKind[p.Kind], r.machines = p, append(r.byKind[p.Kind], p), max(r.machines, p.Machine+1)
		if p.Kind == lab.Replica {
			r.byShard[p.Shard], r.byHost[p.Host] = append(r.byShard[p.Shard], p), append(r.byHost[p.Host], p)
		}
	}
	for _, shard := range r.shards {
		r.groups[shard.Name] = &topology.Groups[slices.IndexFunc(topology.Groups, func(g plan.Group) bool { return string(g.Name) == shard.Group })]
	}
	for _, cell := range topology.Cells {
		r.cells = append(r.cells, cell.Name)
	}
	return r
}

// inCell lists a cell's processes of a kind other than replicas.
func (r *roster) inCell(kind lab.Kind, cell string) []lab.Process {
	return filter(r.byKind[kind], func(p lab.Process) bool { return p.Cell == cell })
}

// unit is one thing that a target can pick.
type unit struct {
	name, cell, host, shard string
	// selectors say the same as parts to the lab, which also knows of replacements.
	selectors []string
	parts     []lab.Process
	// machine is the one that acts on it, when only one does.
	machine int
}

// units lists all of a kind.
func (r *roster) units(kind string) (units []unit) {
	switch kind {
	case kindFleet:
		units = []unit{{name: kindFleet, selectors: []string{kindFleet}, parts: r.all}}
	case kindCell:
		for _, cell := range r.cells {
			units = append(units, unit{name: cell, cell: cell, selectors: []string{cell}, parts: filter(r.all, func(p lab.Process) bool { return p.Cell == cell })})
		}
	case string(lab.Client):
		for _, cell := range r.cells {
			units = append(units, unit{name: cell + "-client", cell: cell, selectors: []string{cell + "/" + kind}})
		}
	case kindShard:
		for _, shard := range r.shards {
			u := unit{name: shard.Name, shard: shard.Name, selectors: []string{shard.Name}, parts: r.byShard[shard.Name]}
			if len(u.parts) > 0 {
				u.machine = u.parts[0].Machine
			}
			units = append(units, u)
		}
	case kindMachine:
		for _, host := range r.byKind[lab.Host] {
			units = append(units, unit{
				name: host.Name, cell: host.Cell, host: host.Name, machine: host.Machine,
				selectors: []string{host.Name + "/all"}, parts: append([]lab.Process{host}, r.byHost[host.Name]...),
			})
		}
	default:
		for _, p := range r.byKind[lab.Kind(kind)] {
			u := unit{name: p.Name, cell: p.Cell, host: p.Host, shard: p.Shard, selectors: []string{p.Name}, parts: []lab.Process{p}, machine: p.Machine}
			if p.Kind == lab.Host {
				u.host = p.Name
			}
			units = append(units, u)
		}
	}
	// A machine that has yet to join can't be aimed at.
	return slices.DeleteFunc(units, func(u unit) bool { return u.name == u.host && r.byName[u.host].New })
}

// matching lists what a target matches by everything that never changes.
func (r *roster) matching(t *target, from []unit) []unit {
	return filter(from, func(u unit) bool {
		is := func(wanted, found string) bool { return wanted == "" || wanted == found }
		if t.kind == string(lab.Replica) && t.role != "" && u.parts[0].Observer != (t.role == roleObserver) {
			return false
		}
		inPlace := is(t.cell, u.cell) && (t.cells == nil || slices.Contains(t.cells, u.cell))
		return is(t.name, u.name) && inPlace && is(t.host, u.host) && is(t.shard, u.shard) &&
			(t.group == "" || string(r.groups[u.shard].Name) == t.group)
	})
}

func partsOf(units []unit) (parts []lab.Process) {
	for _, u := range units {
		parts = append(parts, u.parts...)
	}
	return parts
}

func selectorsOf(units []unit) (selectors []string) {
	for _, u := range units {
		selectors = append(selectors, u.selectors...)
	}
	return selectors
}

func namesOf(parts []lab.Process) map[string]bool {
	names := make(map[string]bool, len(parts))
	for _, p := range parts {
		names[p.Name] = true
	}
	return names
}

func filter[T any](all []T, keep func(T) bool) (kept []T) {
	for _, item := range all {
		if keep(item) {
			kept = append(kept, item)
		}
	}
	return kept
}

func isReplica(p lab.Process) bool { return p.Kind == lab.Replica }

func memberOf(p lab.Process) *api.Member {
	return &api.Member{Id: p.Name, Cell: p.Cell, Host: p.Host, Addr: p.APIAddr, DbAddr: p.Addr}
}

func processOf(shard string, m *api.Member) lab.Process {
	return lab.Process{Name: m.GetId(), Kind: lab.Replica, Shard: shard, Cell: m.GetCell(), Host: m.GetHost(), APIAddr: m.GetAddr(), Addr: m.GetDbAddr()}
}
