package plan

import (
	"cmp"
	"fmt"
	"slices"

	"cellmend/api"
	"cellmend/internal/config"
	"cellmend/internal/shard"
)

// State is what is known of a fleet.
type State struct {
	Specs    []*api.Spec
	Records  []*api.Record
	Replicas []*api.Registration
	// Excess is as in Options.
	Excess map[string]int
	// Cells are the fleet's, as last listed.
	Cells []string
	// Epoch is the global store's. It is Unsettled from its founding or a reopening until an apply has accounted for every shard.
	Epoch     uint64
	Unsettled bool
	// Gone are the hosts whose lease has run out.
	Gone []*api.Host
	// Unheard names the configuration's hosts that are gone, or have never registered.
	Unheard []string
	// Unlisted names those of them that have not registered since their cell's store was emptied or restored, or ever.
	Unlisted []string
	// Foreign are those of Replicas that belong to another fleet of the same name.
	Foreign []*api.Registration
	// Outdated names the agents and hosts that run a release which signs and shows no placements.
	Outdated []string
	// Uncertified names those that run a release which knows nothing of clients' certificates.
	Uncertified []string
	// PlainLocale says that some agent or host runs a release whose new shards have kind.PlainLocale.
	PlainLocale bool
	// Locales are those that some groups' new shards take from the older ones, by group.
	Locales map[string]string
	// Proofless names those that run a release which knows no proof of the password.
	Proofless []string
	// Lost names the members that must be replaced for their shard to get its first record.
	Lost []string
	Told Recollection
	// Held says that some hold is in force, so that a new shard may be meant for an adoption.
	Held bool
	// GiveUp and Retire are as in Options.
	GiveUp, Retire []string
	// NewID is a random id, for a fleet that has none yet.
	NewID uint64
}

// Plan is every shard of a fleet file, and what each needs.
type Plan struct {
	Shards   []Shard
	Warnings []string
	// Withdraw are the replicas of shards that were never created, which an earlier apply left behind.
	Withdraw []*api.Registration
	// Undone says, once the plan is carried out, which of those could not be withdrawn, and which cells could not be told of a mode.
	Undone []string
	// removed are the specs of removed shards that the stores have lost, and removals names those whose last record is lost too.
	removed  []*api.Spec
	removals []string
	fleetID  uint64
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
	// observing names those of Place that are observers now.
	observing []string
	// astray is set if its primary stays where it is, outside the preferred cells.
	astray bool
	// was is its stored spec, or nil.
	was *api.Spec
	// record is its newest, or nil.
	record *api.Record
	// block is the key of its engine's settings in the fleet file, and the word in Changes for a new declaration.
	block string
}

// beforeSpec is Place, but with each observer left one. Agents retire a replica that is neither an observer nor in the cohort
// of its generation, and another apply may yet take that generation.
func (s *Shard) beforeSpec() (all []*api.Registration) {
	for _, r := range s.Place {
		if slices.Contains(s.observing, r.GetMember().GetId()) {
			kept := r.CloneVT()
			kept.Member, kept.Observer = r.GetMember(), true
			r = kept
		}
		all = append(all, r)
	}
	return all
}

// afterSpec is the rest of Place.
func (s *Shard) afterSpec() []*api.Registration {
	return slices.DeleteFunc(slices.Clone(s.Place), func(r *api.Registration) bool { return !slices.Contains(s.observing, r.GetMember().GetId()) })
}

// planner holds the running totals that spread one shard's choices over the fleet.
type planner struct {
	cfg      *config.Config
	specs    map[string]*api.Spec
	records  map[string]*api.Record
	replicas map[string][]*api.Registration // by shard
	load     *load
	lost     map[string]bool
	// foreign has those of the lost that belong to another fleet.
	foreign map[string]bool
	epoch   uint64
	// checksHosts is set if a new shard is to serve only the hosts that it is placed on.
	checksHosts bool
	outdated    []string
	// recovering is set if the stores have lost a spec.
	recovering bool
	removals   []string
	held       bool
	giveUp     []string
	locales    map[string]string
	// added has each group's addedCells.
	added map[config.Word][]string
}

// Make plans the changes from a state to a checked file. It leaves where they
// are all the replicas that it can.
func Make(cfg *config.Config, file File, state State) (*Plan, error) {
	p := &planner{
		cfg: cfg, specs: map[string]*api.Spec{}, records: map[string]*api.Record{},
		replicas: map[string][]*api.Registration{}, load: newLoad(cfg, file, state), lost: map[string]bool{}, foreign: map[string]bool{}, epoch: state.Epoch,
	}
	p.checksHosts, p.outdated = state.checksHosts(), state.Outdated
	p.locales, p.held, p.giveUp = state.Locales, state.Held, state.GiveUp
	for _, id := range state.Lost {
		p.lost[id] = true
	}
	for _, replica := range state.Foreign {
		id := replica.GetMember().GetId()
		p.lost[id], p.foreign[id] = true, true
	}
	for _, record := range state.Records {
		p.records[record.GetShard()] = record
	}
	for _, replica := range state.Replicas {
		p.replicas[replica.GetShard()] = append(p.replicas[replica.GetShard()], replica)
	}
	for _, spec := range state.Specs {
		p.specs[spec.GetShard()] = spec
	}
	numbers, err := p.roster(file, state)
	if err != nil {
		return nil, err
	}
	// Groups with no choice of cells go first, so that the others can even out the load.
	groups := slices.Clone(file.Groups)
	forced := func(g Group) bool { return len(g.Placement) > 0 || g.Size()%len(g.cells(cfg)) == 0 }
	slices.SortStableFunc(groups, func(a, b Group) int { return shard.Prefer(forced(a), forced(b)) })
	shards := map[config.Word][]Shard{}
	p.added = map[config.Word][]string{}
	for _, g := range groups {
		p.added[g.Name] = p.addedCells(g, state.Retire)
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
	plan := &Plan{Warnings: cellWarnings(cfg, state.Cells), removals: p.removals}
	for _, spec := range p.sortedSpecs() {
		if plan.fleetID = cmp.Or(plan.fleetID, spec.GetOriginId()); spec.GetRevision() == 0 && shard.Removed(p.records[spec.GetShard()]) {
			spec.Revision = p.after(0)
			plan.removed = append(plan.removed, spec)
		}
	}
	for _, r := range state.Replicas {
		spec := p.specs[r.GetShard()]
		if p.records[r.GetShard()] == nil && (spec.GetEngine() != r.GetEngine() || slices.Contains(state.Foreign, r)) {
			plan.Withdraw = append(plan.Withdraw, r)
		}
	}
	for _, g := range file.Groups {
		if err := cmp.Or(p.checkNeverPromote(g, shards[g.Name]), g.checkOverrides(shards[g.Name])); err != nil {
			return nil, err
		}
		plan.Shards = append(plan.Shards, shards[g.Name]...)
		own := shards[g.Name]
		plan.Warnings = slices.Concat(plan.Warnings, warnings(g, own), astrayWarning(g, own), promotedWarning(g, own))
	}
	plan.Warnings = append(plan.Warnings, portWarning(cfg, len(plan.Shards))...)
	return plan, nil
}

// after returns the revision or generation that follows one. As a term is, it is above any that the stores lost before they were reopened.
func (p *planner) after(count uint64) uint64 { return max(count, shard.EpochStart(p.epoch)) + 1 }

// checkNeverPromote catches a misspelt name, which would forbid nothing.
func (p *planner) checkNeverPromote(g Group, shards []Shard) error {
	for _, name := range texts(g.NeverPromote) {
		_, cellErr := p.cfg.Cell(name)
		_, _, hostErr := p.cfg.Host(name)
		if cellErr != nil && hostErr != nil && !slices.ContainsFunc(shards, func(s Shard) bool {
			return slices.ContainsFunc(s.Replicas, func(r *api.Registration) bool { return r.GetMember().GetId() == name }) ||
				slices.ContainsFunc(p.records[s.Spec.GetShard()].GetHeirs(), func(h *api.Heir) bool { return h.GetOf() == name })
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
