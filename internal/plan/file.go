// Package plan turns what an operator wants into a fleet: Init writes its
// configuration and secrets, and Apply places its shards.
//
// A plan is a pure function of the fleet file and of what the stores hold, and
// each step of carrying it out can be repeated. So an Apply that was cut short
// is finished by running it again.
package plan

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"
	"time"

	"cellmend/api"
	"cellmend/internal/config"
	"cellmend/internal/engine/kind"
	"cellmend/internal/repair"
	"cellmend/internal/timing"
)

// The limits of a fleet file.
const (
	MinCohort    = repair.MinCohort
	MaxCohort    = repair.MaxCohort
	MaxObservers = 64
	MaxShards    = 100_000
)

// File is a fleet file.
type File struct {
	// SpareHosts are left empty, for replacements.
	SpareHosts []config.Word `yaml:"spare-hosts,omitempty"`
	Groups     []Group       `yaml:"groups"`
}

// Group is a number of shards that are alike.
type Group struct {
	Name   config.Word `yaml:"name"`
	Shards int         `yaml:"shards"`
	// Cohort replicas are spread evenly over Cells, or over all cells. The
	// default, K+2, gives any primary a follower to spare.
	Cohort int           `yaml:"cohort,omitempty"`
	Cells  []config.Word `yaml:"cells,omitempty"`
	// Placement gives the cohort by cell, in place of Cohort and Cells.
	Placement map[string]int `yaml:"placement,omitempty"`
	Observers map[string]int `yaml:"observers,omitempty"`
	// Regions are where the cohort is, in place of Cells. The default is PrimaryRegions, unless the policy is cross-region.
	Regions []config.Word `yaml:"regions,omitempty"`
	// PrimaryRegions are where a primary may be. The default is wherever the cohort is.
	PrimaryRegions []config.Word `yaml:"primary-regions,omitempty"`
	// Sites gives observers by region. They are spread evenly over its cells.
	Sites map[string]int `yaml:"sites,omitempty"`
	// Policy is cross-cell, cross-region or any. With any, a follower in the primary's own cell can acknowledge, which saves a write the round
	// trip between cells. It is not the default, since losing that cell then stops the shard until a waiver gives up writes.
	// Choose it for a fleet of one cell. It is a matter of safety, so no journal entry times it; docs/protocol.md has the rule.
	Policy      config.Word   `yaml:"policy,omitempty"`
	K           int           `yaml:"k,omitempty"`
	PreferCells []config.Word `yaml:"prefer-cells,omitempty"`
	// NeverPromote names cells, hosts or replicas.
	NeverPromote []config.Word `yaml:"never-promote,omitempty"`
	// Mode is everything, replicas-only or observe-only.
	Mode config.Word `yaml:"mode,omitempty"`
	// ReplaceAfter delays the replacement of a lost host's replicas, which saves copying them if it returns. It is unset by
	// default, since the shard has a member fewer meanwhile. Set it where a copy takes longer than a reboot (journal/ladders.md).
	ReplaceAfter config.Duration `yaml:"replace-after,omitempty"`
	// FailoverAfter is how long a primary may stand still before it is replaced. At 200ms a silent primary costs 0.25 s of writes
	// and not 1.1 s. That is not the default, since it replaces six times as many primaries that had only paused, and multiplies idle
	// heartbeats by seven. Lower it on machines that never pause, and raise it where they often do (journal/failure-detector.md).
	FailoverAfter *config.Duration `yaml:"failover-after,omitempty"`
	// Reads is confirmed or lease. With lease a replica answers reads by its own clock, which saves each a round trip between cells.
	// It is not the default, since a machine that was paused with its clocks stopped may then give stale rows for up to 1.35 s.
	// Choose it where machines are never paused like that, or such reads do no harm (journal/statement-cost.md).
	Reads config.Word `yaml:"reads,omitempty"`
	// TrustReboots lets a majority of a shard's members go on after a power cut, without the rest. It is off by default, since
	// a disk that was put back from an image looks the same, and acknowledged writes could then be lost. Turn it on where nobody
	// restores or clones disks, and they keep what they have synced (journal/vouching.md).
	TrustReboots bool        `yaml:"trust-reboots,omitempty"`
	Engine       config.Word `yaml:"engine,omitempty"`
	// Blocks holds the settings of its engine, under the name of the engine's kind.
	kind.Blocks `yaml:",inline"`
}

// Load reads a fleet file, and checks it against the configuration.
func Load(path string, cfg *config.Config) (File, error) {
	var file File
	source, err := config.Decode(path, &file)
	if err != nil {
		return file, err
	}
	if err := CheckAt(source, "", file, cfg); err != nil {
		return file, err
	}
	return file, file.readSecrets(source, path, cfg)
}

// Check checks a File that was built in memory.
func Check(file File, cfg *config.Config) error { return CheckAt(nil, "", file, cfg) }

// CheckAt checks a File that was decoded from source, where its keys have the
// given prefix, such as "fleet.".
func CheckAt(source *config.Source, prefix string, file File, cfg *config.Config) error {
	for i, name := range file.SpareHosts {
		if _, _, err := cfg.Host(string(name)); err != nil {
			return source.Errorf(fmt.Sprintf("%sspare-hosts[%d]", prefix, i), "%v", err)
		}
	}
	if len(file.Groups) == 0 {
		return source.Errorf(prefix+"groups", "there must be at least one group of shards")
	}
	total, names := 0, map[config.Word]bool{}
	for i, g := range file.Groups {
		path := fmt.Sprintf("%sgroups[%d].", prefix, i)
		key, err := g.check(cfg)
		total += g.Shards
		switch {
		case err != nil:
		case names[g.Name]:
			key, err = "name", fmt.Errorf("there is another group by this name")
		case total > MaxShards:
			key, err = "shards", fmt.Errorf("a fleet may have %d shards at most", MaxShards)
		case g.K == 0 && source.Has(path+"k"):
			key, err = "k", fmt.Errorf("k must be at least 1: a write is never acknowledged by the primary alone")
		case g.Cohort == 0 && source.Has(path+"cohort"):
			key, err = "cohort", fmt.Errorf("a cohort has %d to %d replicas", MinCohort, MaxCohort)
		}
		if err != nil {
			return source.Errorf(path+key, "group %s: %v", cmp.Or(string(g.Name), fmt.Sprint(i+1)), err)
		}
		names[g.Name] = true
	}
	return nil
}

// check returns the first error, and the key that it is at.
func (g Group) check(cfg *config.Config) (string, error) {
	if err := config.CheckName(string(g.Name)); err != nil {
		return "name", err
	}
	if key, err := g.checkCells(cfg); err != nil {
		return key, err
	}
	if key, err := g.checkRegions(cfg); err != nil {
		return key, err
	}
	_, knownMode := g.mode()
	_, knownEngine := cfg.Engines[g.engine()]
	switch size := g.Size(); {
	case g.Shards < 1 || g.Shards > MaxShards:
		return "shards", fmt.Errorf("shards must be from 1 to %d", MaxShards)
	case len(g.Placement) > 0 && (len(g.Cells) > 0 || g.Cohort != 0 && g.Cohort != size):
		return "placement", fmt.Errorf("placement already says where the cohort is: leave out cohort and cells")
	case g.K < 0 || g.K >= MaxCohort:
		return "k", fmt.Errorf("k must be from 1 to %d", MaxCohort-1)
	case size < MinCohort || size > MaxCohort:
		return "cohort", fmt.Errorf("a cohort has %d to %d replicas, not %d", MinCohort, MaxCohort, size)
	case size <= g.k():
		return "k", fmt.Errorf("k is %d, and a cohort of %d has only %d followers", g.k(), size, size-1)
	case g.durability() < 0:
		return "policy", fmt.Errorf("the policy is cross-region, cross-cell or any, not %q", g.Policy)
	case g.reads() < 0:
		return "reads", fmt.Errorf("reads is confirmed or lease, not %q", g.Reads)
	case !knownMode:
		return "mode", fmt.Errorf("the mode is everything, replicas-only or observe-only, not %q", g.Mode)
	case !knownEngine && len(cfg.Engines) > 0:
		return "engine", fmt.Errorf("the configuration has no engine %q, only %q", g.engine(), slices.Sorted(maps.Keys(cfg.Engines)))
	case g.ReplaceAfter != 0 && (g.ReplaceAfter.D() < time.Millisecond || g.ReplaceAfter.D().Milliseconds() > math.MaxUint32):
		return "replace-after", fmt.Errorf("replace-after must be from 1ms to 49 days")
	case g.FailoverAfter != nil && (g.FailoverAfter.D() < timing.LeastFailoverAfter || g.FailoverAfter.D() > timing.MostFailoverAfter):
		return "failover-after", fmt.Errorf("failover-after must be from %v to %gs, not %v", timing.LeastFailoverAfter, timing.MostFailoverAfter.Seconds(), g.FailoverAfter.D())
	}
	if key, err := g.checkBlocks(cfg); err != nil {
		return key, err
	}
	return g.checkQuorum(cfg)
}

func (g Group) checkCells(cfg *config.Config) (string, error) {
	for _, list := range []struct {
		key   string
		cells []config.Word
	}{{"cells", g.Cells}, {"prefer-cells", g.PreferCells}} {
		for i, cell := range list.cells {
			_, err := cfg.Cell(string(cell))
			if slices.Index(list.cells, cell) < i {
				err = fmt.Errorf("cell %s is listed twice", cell)
			}
			if err != nil {
				return fmt.Sprintf("%s[%d]", list.key, i), err
			}
		}
	}
	for _, table := range []struct {
		key    string
		counts map[string]int
		most   int
	}{{"placement", g.Placement, MaxCohort}, {"observers", g.Observers, MaxObservers}} {
		for _, cell := range slices.Sorted(maps.Keys(table.counts)) {
			_, err := cfg.Cell(cell)
			if n := table.counts[cell]; n < 0 || n > table.most {
				err = fmt.Errorf("the count for cell %s must be from 0 to %d", cell, table.most)
			}
			if err != nil {
				return table.key + "." + cell, err
			}
		}
	}
	return "", nil
}

// checkQuorum refuses a cohort in which no primary could have k followers in other cells.
func (g Group) checkQuorum(cfg *config.Config) (string, error) {
	if g.durability() == api.Durability_DURABILITY_ANY {
		return "", nil
	}
	if g.spansRegions() {
		return "policy", g.checkSpan(cfg)
	}
	smallest := max(1, g.Size()/len(g.cells(cfg)))
	if len(g.Placement) > 0 {
		smallest = g.Size()
		for _, cell := range g.cells(cfg) {
			smallest = min(smallest, g.Placement[cell])
		}
	}
	if others := g.Size() - smallest; others < g.k() {
		return "policy", fmt.Errorf("a primary needs %d in other cells under cross-cell, and would have %d: use more cells, or policy any", g.k(), others)
	}
	return "", nil
}

func (g Group) k() int { return cmp.Or(g.K, 1) }

func (g Group) engine() string { return cmp.Or(string(g.Engine), kind.Default) }

// Size is the number of replicas in each shard's cohort.
func (g Group) Size() int {
	if len(g.Placement) == 0 {
		return cmp.Or(g.Cohort, min(g.k()+2, MaxCohort))
	}
	size := 0
	for _, n := range g.Placement {
		size += n
	}
	return size
}

// cells lists where the cohort may be, in the configuration's order.
func (g Group) cells(cfg *config.Config) []string {
	var cells []string
	for _, cell := range cfg.Cells {
		anywhere := len(g.Placement) == 0 && len(g.Cells) == 0 && allows(g.cohortRegions(), cell.Region)
		if anywhere || g.Placement[cell.Name] > 0 || slices.Contains(g.Cells, config.Word(cell.Name)) {
			cells = append(cells, cell.Name)
		}
	}
	return cells
}

func (g Group) policy(cfg *config.Config) *api.Policy {
	return &api.Policy{Durability: g.durability(), K: uint32(g.k()), Reads: g.reads(), Regions: cfg.Regions()}
}

// durability is negative for a word that it does not know.
func (g Group) durability() api.Durability {
	return api.Durability(slices.Index([]config.Word{"cross-cell", "any", "cross-region"}, cmp.Or(g.Policy, "cross-cell")))
}

// reads is negative for a word that it does not know.
func (g Group) reads() api.Reads {
	return api.Reads(slices.Index([]config.Word{"confirmed", "lease"}, cmp.Or(g.Reads, "confirmed")))
}

func (g Group) mode() (api.Mode, bool) {
	i := slices.Index([]config.Word{"everything", "replicas-only", "observe-only"}, cmp.Or(g.Mode, "everything"))
	return api.Mode(i), i >= 0
}

func texts(words []config.Word) []string {
	var all []string
	for _, word := range words {
		all = append(all, string(word))
	}
	return all
}
