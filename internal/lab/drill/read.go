package drill

import (
	"cmp"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"cellmend/internal/config"
	"cellmend/internal/lab"
	"cellmend/internal/lab/check"
	"cellmend/internal/lab/floor"
	"cellmend/internal/lab/history"
	"cellmend/internal/lab/load"
	"cellmend/internal/plan"
)

// Limits on a drill.
const (
	maxLength     = 7 * 24 * time.Hour
	maxRate       = 10_000_000
	maxKeys       = 1 << 20
	maxSkew       = 4
	maxSteps      = 1000
	maxPerSecond  = 10_000
	maxStandard   = 100_000
	maxValueSizes = 100
	maxPreloaded  = 1 << 25
)

// Drill is a file that has been checked, at one size.
type Drill struct {
	Name, About, Size string
	Seed              uint64
	Topology          lab.Topology
	// Length is how long the load runs.
	Length time.Duration

	profile load.Profile
	// preload is the data for each shard, by group.
	preload       map[string][]load.Bulk
	steps         []*step
	expect, goals []history.Bound
}

// Overrides change a file from the command line. A zero field changes nothing.
type Overrides struct {
	Size string
	Seed *uint64
	// Shards is the number of standard shards. Whatever the file counts
	// for each size follows it in proportion, as the load does unless Rate is set.
	Shards int
	Rate   float64
	Engine string
	Packed bool
	// Hosts and Agents are for each cell.
	Hosts, Agents int
	// Length stretches the streams and repeats that would run to the drill's end.
	Length time.Duration
	// Agent is a program and its arguments to run in place of the agents.
	Agent []string
}

// Read reads a drill. An error names the file, the line and the cause.
func Read(path string, overrides Overrides) (*Drill, error) {
	var f file
	source, err := config.Decode(path, &f)
	if err != nil {
		return nil, err
	}
	return compile(path, &f, source, overrides)
}

// Parse is Read, for a file that is already in memory.
func Parse(name string, data []byte, overrides Overrides) (*Drill, error) {
	var f file
	source, err := config.DecodeBytes(name, data, &f)
	if err != nil {
		return nil, err
	}
	return compile(name, &f, source, overrides)
}

// reader turns a file into a Drill.
type reader struct {
	*config.Source
	*Drill
	file      *file
	overrides Overrides
	size      int
	// fleetScale is what the overrides do to the file's number of shards.
	fleetScale float64
	// names has the kind of everything that a target can name, replicas apart.
	names map[string]string
	// sets has the step that chooses each named set.
	sets map[string]*step
}

func compile(path string, f *file, source *config.Source, overrides Overrides) (*Drill, error) {
	r := &reader{Source: source, file: f, overrides: overrides, fleetScale: 1, sets: map[string]*step{}, Drill: &Drill{
		Name: strings.TrimSuffix(filepath.Base(path), filepath.Ext(path)), About: strings.TrimSpace(f.About),
		Size: cmp.Or(overrides.Size, Sizes()[0].Name), Seed: f.Seed, preload: map[string][]load.Bulk{},
	}}
	if overrides.Seed != nil {
		r.Seed = *overrides.Seed
	}
	if min(overrides.Shards, overrides.Hosts, overrides.Agents) < 0 || !(overrides.Rate >= 0) || overrides.Length < 0 {
		return nil, errors.New("the shards, hosts, agents, rate and length may not be negative")
	}
	var err error
	if r.size, err = sizeNamed(strings.ToLower(r.Size)); err != nil {
		return nil, err
	}
	for _, part := range []func() error{r.readFleet, r.readLoad, r.readTimeline} {
		if err := part(); err != nil {
			return nil, err
		}
	}
	if r.expect, err = r.readBounds("expect", f.Expect); err != nil {
		return nil, err
	}
	if r.goals, err = r.readBounds("goals", f.Goals); err != nil {
		return nil, err
	}
	return r.Drill, nil
}

func (r *reader) readFleet() error {
	f, t, size := r.file.Fleet, &r.Topology, Sizes()[r.size]
	t.Engine = cmp.Or(r.overrides.Engine, string(f.Engine), lab.Simdb)
	t.Packed, t.AgentCommand = f.Packed.or(r.size, size.Packed) || r.overrides.Packed, r.overrides.Agent
	t.GuardsPerNode, t.CoresPerHost = f.GuardsPerNode.or(r.size, 0), f.CoresPerHost.or(r.size, 0)
	if len(f.Cells) == 0 {
		f.Cells = []cellSection{{Name: "a"}, {Name: "b"}, {Name: "c"}, {Name: "d"}}
	}
	r.names = map[string]string{}
	for i, cell := range f.Cells {
		if err := config.CheckName(string(cell.Name)); err != nil || r.names[string(cell.Name)] != "" {
			return r.Errorf(fmt.Sprintf("fleet.cells[%d].name", i), "each cell needs a name of its own, in letters, digits and dashes")
		}
		r.names[string(cell.Name)] = kindCell
		t.Cells = append(t.Cells, lab.Cell{
			Name:         string(cell.Name),
			Region:       string(cell.Region),
			Hosts:        cmp.Or(r.overrides.Hosts, cell.Hosts.or(r.size, f.Hosts.or(r.size, 0))),
			SpareHosts:   cell.SpareHosts.or(r.size, f.SpareHosts.or(r.size, 0)),
			NewHosts:     cell.NewHosts.or(r.size, f.NewHosts.or(r.size, 0)),
			Agents:       cmp.Or(r.overrides.Agents, cell.Agents.or(r.size, f.Agents.or(r.size, 0))),
			StoreMembers: cell.StoreMembers.or(r.size, f.StoreMembers.or(r.size, 0)),
			Gateways:     cell.Gateways.or(r.size, f.Gateways.or(r.size, 0)),
		})
	}
	for i, cell := range f.Global {
		if err := r.named(fmt.Sprintf("fleet.global-store[%d]", i), cell, kindCell); err != nil {
			return err
		}
		t.Global = append(t.Global, string(cell))
	}
	if err := r.readGroups(); err != nil {
		return err
	}
	for _, part := range t.Parts() {
		r.names[part.Name] = string(part.Kind)
	}
	for _, shard := range t.Shards() {
		r.names[shard.Name] = kindShard
	}
	return nil
}

func (r *reader) readGroups() error {
	f, t := r.file.Fleet, &r.Topology
	standard := Sizes()[r.size].Shards
	if len(f.Groups) > 0 {
		standard = 0
	}
	if standard = f.Shards.or(r.size, standard); r.overrides.Shards > 0 && standard > 0 {
		r.fleetScale, standard = float64(r.overrides.Shards)/float64(standard), r.overrides.Shards
	}
	if standard > maxStandard {
		return r.Errorf("fleet.shards", "%d shards are more than the limit of %d", standard, maxStandard)
	}
	if f.Standard != nil {
		if f.Standard.Shards != 0 || standard == 0 {
			return r.Errorf("fleet.standard-group", "give the number of its shards as fleet.shards")
		}
		t.Groups = []plan.Group{*f.Standard}
		t.Groups[0].Shards = standard
	} else if standard > 0 {
		uniform, err := lab.Uniform(len(t.Cells), standard, min(standard*10/3, standard*len(t.Cells)))
		if err != nil {
			return r.Errorf("fleet.shards", "%v", err)
		}
		t.Groups = uniform.Groups
	}
	for i, group := range f.Groups {
		for _, field := range []string{"k", "cohort"} {
			if path := fmt.Sprintf("fleet.groups[%d].%s", i, field); r.Has(path) && (field == "k" && group.K == 0 || field == "cohort" && group.Cohort == 0) {
				return r.Errorf(path, "%s can't be 0; leave it out for the default", field)
			}
		}
	}
	// A group is at fault if the fleet is sound up to it.
	whole := *t
	if whole.Groups = append(slices.Clone(t.Groups), f.Groups...); whole.Validate() == nil {
		*t = whole
		return nil
	}
	for i := 0; i < min(len(f.Groups), maxSteps) && (len(t.Groups) == 0 || t.Validate() == nil); i++ {
		t.Groups = append(t.Groups, f.Groups[i])
		if err := t.Validate(); err != nil {
			return r.Errorf(fmt.Sprintf("fleet.groups[%d]", i), "%v", err)
		}
	}
	return r.Errorf("fleet", "%v", whole.Validate())
}

// named checks that a name, if given, is that of a thing of one kind.
func (r *reader) named(path string, name config.Word, kind string) error {
	if name != "" && r.names[string(name)] != kind {
		return r.Errorf(path, "the fleet has no %s called %q", kind, name)
	}
	return nil
}

func (r *reader) group(path string, name config.Word) error {
	var names []string
	for _, group := range r.Topology.Groups {
		names = append(names, string(group.Name))
	}
	if !slices.Contains(names, string(name)) {
		return r.Errorf(path, "the fleet has no group called %q; it has %s", name, strings.Join(names, ", "))
	}
	return nil
}

func (r *reader) readLoad() error {
	f, p := r.file.Load, &r.profile
	*p = load.Profile{
		Rate: f.Rate.or(r.size, Sizes()[r.size].Rate), ShardSkew: *cmp.Or(f.ShardSkew, new(0.7)), KeySkew: *cmp.Or(f.KeySkew, new(0.99)),
		HotFor: cmp.Or(f.HotFor.D(), 10*time.Second), Keys: cmp.Or(f.Keys, 8192),
		Reads: float64(*cmp.Or(f.Reads, new(share(0.02)))), Idle: float64(f.Idle), Clinging: float64(f.Clinging),
	}
	scale := r.fleetScale
	if r.overrides.Rate > 0 && p.Rate > 0 {
		scale = r.overrides.Rate / p.Rate
	}
	p.Rate = cmp.Or(r.overrides.Rate, p.Rate*scale)
	switch {
	case p.Rate > maxRate:
		return r.Errorf("load.rate", "the rate is more than the limit of %d writes a second", maxRate)
	case !(p.ShardSkew >= 0 && p.ShardSkew <= maxSkew):
		return r.Errorf("load.shard-skew", "a skew is from 0 to %d", maxSkew)
	case !(p.KeySkew >= 0 && p.KeySkew <= maxSkew):
		return r.Errorf("load.key-skew", "a skew is from 0 to %d", maxSkew)
	case p.Keys < 1 || p.Keys > maxKeys:
		return r.Errorf("load.keys", "a shard has 1 to %d keys", maxKeys)
	case p.HotFor < 100*time.Millisecond:
		return r.Errorf("load.hot-moves-every", "the hot keys stay for 100ms at least")
	case len(f.Values) > maxValueSizes:
		return r.Errorf("load.values", "there are more than the limit of %d sizes", maxValueSizes)
	}
	free := time.Duration(0)
	for i, c := range f.Changes {
		path := fmt.Sprintf("load.changes[%d]", i)
		rate, given := c.Rate.at(r.size)
		change := load.Change{At: c.At.or(r.size, 0).D(), Over: c.Over.D(), Rate: rate * scale}
		if !given || change.Rate > maxRate {
			return r.Errorf(path+".rate", "give a rate of up to %d writes a second", maxRate)
		}
		if change.At < free || max(change.At, change.Over) > maxLength {
			return r.Errorf(path+".at", "a change must come after the one before it has ended, and within %v", maxLength)
		}
		p.Changes, free = append(p.Changes, change), change.At+change.Over
	}
	for i, v := range f.Values {
		weight := *cmp.Or(v.Weight, new(1.0))
		if v.Size < load.MinValueBytes || v.Size > load.MaxValueBytes || !(weight >= 1e-9 && weight <= 1e9) {
			return r.Errorf(fmt.Sprintf("load.values[%d]", i), "a value has a size from %d bytes to 1MiB, and a weight above 0", load.MinValueBytes)
		}
		p.Values = append(p.Values, load.ValueSize{Bytes: int(v.Size), Weight: weight})
	}
	if len(p.Values) == 0 {
		p.Values = []load.ValueSize{{Bytes: 100, Weight: 1}}
	}
	cells := f.Cells.or(r.size, nil)
	for i, cell := range cells {
		if err := r.named(fmt.Sprintf("load.cells[%d]", i), cmp.Or(cell, " "), kindCell); err != nil {
			return err
		}
		p.Cells = append(p.Cells, string(cell))
	}
	for _, cell := range r.Topology.Cells {
		if len(cells) == 0 {
			p.Cells = append(p.Cells, cell.Name)
		}
	}
	for i, preload := range f.Preload {
		if err := r.group(fmt.Sprintf("load.preload[%d].group", i), preload.Group); err != nil {
			return err
		}
		bulk := load.Bulk{Bytes: int64(preload.Size.or(r.size, 0)), ValueBytes: int(cmp.Or(preload.ValueSize, 64<<10))}
		if bulk.ValueBytes < load.MinValueBytes || bulk.ValueBytes > load.MaxValueBytes || bulk.Bytes/int64(bulk.ValueBytes) > maxPreloaded {
			return r.Errorf(fmt.Sprintf("load.preload[%d]", i), "a preload has up to %d values, each from %d bytes to 1MiB", maxPreloaded, load.MinValueBytes)
		}
		r.preload[string(preload.Group)] = append(r.preload[string(preload.Group)], bulk)
	}
	return r.readConnections()
}

func (r *reader) readBounds(section string, written []boundSection) (bounds []history.Bound, err error) {
	for i, b := range written {
		path := fmt.Sprintf("%s[%d]", section, i)
		bound := history.Bound{Name: b.Name, Floor: string(b.Floor)}
		if _, err := floor.Named(bound.Floor); err != nil && bound.Floor != "" {
			return nil, r.Errorf(path+".floor", "%v", err)
		}
		if bound.Figure, err = r.figure(path+".figure", b.Figure); err != nil {
			return nil, err
		}
		if b.Times != "" {
			if bound.Times, err = r.figure(path+".times", b.Times); err != nil {
				return nil, err
			}
		}
		bound.AtMost, bound.AtLeast = r.limit(bound.Figure, b.AtMost), r.limit(bound.Figure, b.AtLeast)
		if b.AtMost.bySize == nil && b.AtLeast.bySize == nil {
			return nil, r.Errorf(path, "give at-most, at-least or both")
		}
		if (bound.AtMost != nil || bound.AtLeast != nil) && r.Length >= b.FromLength.D() {
			bounds = append(bounds, bound)
		}
	}
	return bounds, nil
}

func (r *reader) limit(figure string, written sized[float64]) *float64 {
	limit, given := written.at(r.size)
	switch {
	case !given:
		return nil
	case figure == "writes.per_second" || strings.HasSuffix(figure, ".count"):
		limit, _ = scaled(r, written)
	}
	return &limit
}

func (r *reader) figure(path string, written config.Word) (string, error) {
	figure := strings.Replace(string(written), "promises.p", "promises.P", 1)
	if err := check.ValidFigure(figure); err != nil {
		return "", r.Errorf(path, "%v", err)
	}
	if parts := strings.Split(figure, "."); parts[0] == "labels" && !slices.ContainsFunc(r.steps, func(s *step) bool { return s.label == parts[1] }) {
		return "", r.Errorf(path, "no step has the label %q", parts[1])
	}
	return figure, nil
}
