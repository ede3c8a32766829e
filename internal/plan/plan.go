package plan

import (
	"cmp"
	"fmt"
	"slices"

	"cellmend/api"
	"cellmend/internal/config"
	"cellmend/internal/shard"
)

// State is what the stores hold.
type State struct {
	Specs    []*api.Spec
	Records  []*api.Record
	Replicas []*api.Registration
	// Gone names the hosts whose lease has run out.
	Gone []string
	// Lost names the members that must be replaced for their shard to get its first record.
	Lost []string
}

// Plan is every shard of a fleet file, and what each needs.
type Plan struct {
	Shards   []Shard
	Warnings []string
}

// Shard is one shard as it will be. A replica that is yet to be placed has no
// addresses; Apply fills them in, in Spec too.
type Shard struct {
	Spec *api.Spec
	// Replicas are its cohort and its observers.
	Replicas []*api.Registration
	// Place are the registrations to send to hosts: new ones, and changed ones.
	Place []*api.Registration
	// Retire names the replicas that agents will retire once the change is made.
	Retire []string
	// Changes says in words how Spec differs from the stored one. Empty if it doesn't.
	Changes []string
	// astray is set if its primary stays where it is, outside the preferred cells.
	astray bool
	// was is its stored spec, or nil.
	was *api.Spec
}

// planner holds the running totals that spread one shard's choices over the fleet.
type planner struct {
	cfg      *config.Config
	specs    map[string]*api.Spec
	records  map[string]*api.Record
	replicas map[string][]*api.Registration // by shard
	load     *load
	lost     map[string]bool
	slots    uint32
}

// Make plans the changes from a state to a checked file. It leaves where they
// are all the replicas that it can.
func Make(cfg *config.Config, file File, state State) (*Plan, error) {
	p := &planner{
		cfg: cfg, specs: map[string]*api.Spec{}, records: map[string]*api.Record{},
		replicas: map[string][]*api.Registration{}, load: newLoad(cfg, file, state), lost: map[string]bool{},
	}
	for _, id := range state.Lost {
		p.lost[id] = true
	}
	for _, record := range state.Records {
		p.records[record.GetShard()] = record
	}
	for _, replica := range state.Replicas {
		p.replicas[replica.GetShard()] = append(p.replicas[replica.GetShard()], replica)
	}
	for _, spec := range state.Specs {
		p.specs[spec.GetShard()] = spec
		p.slots = max(p.slots, spec.GetSlots())
	}
	numbers, err := p.number(file, state.Specs)
	if err != nil {
		return nil, err
	}
	// Groups with no choice of cells go first, so that the others can even out the load.
	groups := slices.Clone(file.Groups)
	forced := func(g Group) bool { return len(g.Placement) > 0 || g.Size()%len(g.cells(cfg)) == 0 }
	slices.SortStableFunc(groups, func(a, b Group) int { return shard.Prefer(forced(a), forced(b)) })
	shards := map[config.Word][]Shard{}
	for _, g := range groups {
		for _, n := range numbers[g.Name] {
			if shard.Removed(p.records[ShardName(n)]) {
				continue
			}
			s, err := p.shard(g, n)
			if err != nil {
				return nil, fmt.Errorf("group %s, shard %s: %w", g.Name, ShardName(n), err)
			}
			shards[g.Name] = append(shards[g.Name], s)
		}
	}
	plan := new(Plan)
	for _, g := range file.Groups {
		if err := checkNeverPromote(cfg, g, shards[g.Name]); err != nil {
			return nil, err
		}
		plan.Shards = append(plan.Shards, shards[g.Name]...)
		plan.Warnings = append(plan.Warnings, slices.Concat(warnings(g, shards[g.Name]), astrayWarning(g, shards[g.Name]))...)
	}
	plan.Warnings = append(plan.Warnings, portWarning(cfg, len(plan.Shards))...)
	return plan, nil
}

// ShardName names the shard with a number, from 1.
func ShardName(n int) string { return config.ShardName(n) }

// number gives each group its shards' numbers: those it has, then the lowest
// free ones. So a first apply that was cut short comes to the same names again.
func (p *planner) number(file File, specs []*api.Spec) (map[config.Word][]int, error) {
	numbers := map[config.Word][]int{}
	for _, spec := range specs {
		n := config.ShardNumber(spec.GetShard())
		if n == 0 {
			return nil, fmt.Errorf("shard %s was not made by apply", spec.GetShard())
		}
		name := config.Word(spec.GetGroup())
		if !slices.ContainsFunc(file.Groups, func(g Group) bool { return g.Name == name }) && !shard.Removed(p.records[spec.GetShard()]) {
			return nil, fmt.Errorf("the file leaves out group %s, which has shard %s: shards are never removed by apply, so put it back, or use `cellmend remove`", name, spec.GetShard())
		}
		numbers[name] = append(numbers[name], n)
	}
	next, total := 1, 0
	for _, g := range file.Groups {
		if have := len(numbers[g.Name]); have > g.Shards {
			return nil, fmt.Errorf("group %s has %d shards, and the file says %d: shards are never removed by apply, and those that `cellmend remove` took still count", g.Name, have, g.Shards)
		}
		for ; len(numbers[g.Name]) < g.Shards; next++ {
			if p.specs[ShardName(next)] == nil {
				numbers[g.Name] = append(numbers[g.Name], next)
			}
		}
		slices.Sort(numbers[g.Name])
		total += g.Shards
	}
	p.slots = cmp.Or(p.slots, uint32(total))
	for ; next <= int(p.slots); next++ {
		if p.specs[ShardName(next)] == nil {
			return nil, fmt.Errorf("the first apply divided the keys among %d shards, and this file leaves out %s", p.slots, ShardName(next))
		}
	}
	return numbers, nil
}

// checkNeverPromote catches a misspelt name, which would forbid nothing.
func checkNeverPromote(cfg *config.Config, g Group, shards []Shard) error {
	for _, name := range texts(g.NeverPromote) {
		_, cellErr := cfg.Cell(name)
		_, _, hostErr := cfg.Host(name)
		if cellErr != nil && hostErr != nil && !slices.ContainsFunc(shards, func(s Shard) bool {
			return slices.ContainsFunc(s.Replicas, func(r *api.Registration) bool { return r.GetMember().GetId() == name })
		}) {
			return fmt.Errorf("group %s: never-promote names %q, which is no cell, host or replica of the group", g.Name, name)
		}
	}
	return nil
}

// CheckRetirements refuses a plan that retires a replica which is not named,
// by itself, its shard or its group.
func (p *Plan) CheckRetirements(named []string) error {
	allowed := map[string]bool{}
	for _, name := range named {
		allowed[name] = true
	}
	for _, s := range p.Shards {
		for _, id := range s.Retire {
			if !allowed[id] && !allowed[s.Spec.GetShard()] && !allowed[s.Spec.GetGroup()] {
				return fmt.Errorf("this would retire %s, and nothing was changed: allow it with --retire and the name of the replica, its shard or its group (%s)", id, s.Spec.GetGroup())
			}
		}
	}
	return nil
}
