package store

import (
	"cmp"
	"iter"
	"slices"
	"strings"

	"cellmend/api"
	"cellmend/internal/sched"
	"cellmend/internal/shard"
)

// fact is something that the global store and every cell's store hold a copy
// of. The copy with the highest rank wins, wherever it comes from.
type fact struct {
	key   string
	rank  uint64
	value message
	// stored is the highest rank that each store is known to have.
	stored [sides]uint64
	// queued is set while it waits to be written to a store, and writing while it is.
	queued, writing [sides]bool
}

func (f *fact) inTransit() bool { return f.queued != [sides]bool{} || f.writing != [sides]bool{} }

// table is a map that lists its values in the order of their names.
type table[V any] struct {
	byName map[string]V
	names  []string
}

func (t *table[V]) set(name string, v V) {
	if t.byName == nil {
		t.byName = map[string]V{}
	}
	if i, found := slices.BinarySearch(t.names, name); !found {
		t.names = slices.Insert(t.names, i, name)
	}
	t.byName[name] = v
}

func (t *table[V]) remove(name string) {
	if i, found := slices.BinarySearch(t.names, name); found {
		t.names = slices.Delete(t.names, i, i+1)
		delete(t.byName, name)
	}
}

func (t *table[V]) values() []V {
	all := make([]V, len(t.names))
	for i, name := range t.names {
		all[i] = t.byName[name]
	}
	return all
}

// directory implements Directory.
type directory struct {
	s     sched.Scheduler
	self  *api.Agent
	sides [sides]*side

	shards entries
	// inhabited is set once any shard has a record or a spec.
	inhabited bool
	// epoch is the highest of any record.
	epoch uint64
	// fleetID is the id that the fleet's shards are made with, or 0 if no spec has one.
	fleetID uint64

	holds, agents table[*fact]
	cells         fact
	// corrections counts the times that this agent has overruled its own entry.
	corrections int

	proofs *proofs
	hosts  table[*HostState]
	peers  table[*api.Agent]
	// listed is set once the cell's store has been, and loaded once nothing else is waited for.
	listed, loaded bool
	// briefed is set once every store that could tell of a hold or a mode has been asked.
	briefed bool
	// heardCell is set once the orders have been read from another cell's store, or from this cell's while it lacked none.
	heardCell bool
	// keptSpecs has, by shard, the specs that only hosts have kept.
	keptSpecs map[string]*api.Spec

	subscribers     []func(shard string)
	holdSubscribers []func(*api.Hold)
	holdReplaced    sched.Signal
	// stirred is set while a change that belongs to no shard is still to be announced.
	stirred bool
}

func newDirectory(self *api.Agent, local, remote *link) *directory {
	d := &directory{s: local.s, self: self, shards: entries{out: map[string]*shardEntry{}}, cells: fact{key: cellsKey}, keptSpecs: map[string]*api.Spec{}}
	d.sides = [sides]*side{
		cellSide:   {d: d, index: cellSide, link: local},
		globalSide: {d: d, index: globalSide, link: remote},
	}
	d.raise(factIn(&d.agents, agentPrefix+self.GetName()), 1, self)
	return d
}

func factIn(t *table[*fact], key string) *fact {
	f := t.byName[key]
	if f == nil {
		f = &fact{key: key}
		t.set(key, f)
	}
	return f
}

func valuesOf[M message](t *table[*fact]) []M {
	all := make([]M, 0, len(t.names))
	for _, key := range t.names {
		if m, ok := t.byName[key].value.(M); ok {
			all = append(all, m)
		}
	}
	return all
}

// eachFact visits every fact, in an order that a seed can replay.
func (d *directory) eachFact(visit func(*fact)) {
	for _, f := range slices.Concat(d.holds.values(), d.agents.values(), []*fact{&d.cells}) {
		visit(f)
	}
	d.shards.each(func(e *shardEntry) {
		visit(&e.record)
		visit(&e.spec)
	})
}

// raise keeps a newer copy of a fact, and passes it on to the stores that lack it.
func (d *directory) raise(f *fact, rank uint64, value message) {
	f.rank, f.value = rank, value
	for _, side := range d.sides {
		side.offer(f)
	}
}

func (d *directory) shardChanged(e *shardEntry) {
	d.settleKeptSpec(e)
	if spec, ok := e.spec.value.(*api.Spec); ok {
		e.routing = routing{spec.GetSlot(), spec.GetSlots(), spec.GetFailoverAfterMs(), spec.GetProofOnly()}
		d.fleetID = cmp.Or(d.fleetID, spec.GetOriginId())
	}
	// A record's origin never changes, so no key moves if a spec is lost, or written wrongly by 0.2.
	if origin := valueOf[api.Record](&e.record).GetOrigin(); origin.GetGroup() != "" {
		e.slot, e.slots = origin.GetSlot(), origin.GetSlots()
	}
	d.inhabited = d.inhabited || e.snapshot().known()
	d.epoch = max(d.epoch, shard.Epoch(e.record.rank))
	d.notify(e.name)
}

func (d *directory) notify(name string) {
	for _, changed := range d.subscribers {
		changed(name)
	}
}

// settle announces what has stirred, once for a whole batch of changes.
func (d *directory) settle() {
	if d.stirred {
		d.stirred = false
		d.notify("")
	}
}

func (d *directory) used() (bool, uint64) { return d.inhabited, d.epoch }

// cellNames is nil until the list of cells is known.
func (d *directory) cellNames() []string {
	if list, ok := d.cells.value.(*cellList); ok {
		return *list
	}
	return nil
}

// Loaded implements Directory.
func (d *directory) Loaded() bool { return d.loaded }

// Shards implements Directory.
func (d *directory) Shards() (names []string) {
	for s := range d.Fleet() {
		names = append(names, s.Name)
	}
	return names
}

// Fleet implements Directory.
func (d *directory) Fleet() iter.Seq[Shard] { return d.shards.snapshot() }

// Shard implements Directory.
func (d *directory) Shard(name string) Shard { return d.shards.peek(name).snapshot() }

// Keep implements Directory.
func (d *directory) Keep(name string, keep bool) { d.shards.take(name).kept = keep }

// Record implements Directory.
func (d *directory) Record(name string) *api.Record {
	return valueOf[api.Record](&d.shards.peek(name).record)
}

// Learn implements Directory.
func (d *directory) Learn(record *api.Record) {
	if record.GetTerm() == 0 {
		return
	}
	if e := d.shards.take(record.GetShard()); record.GetTerm() > e.record.rank && !d.foreign(record) {
		d.raise(&e.record, record.GetTerm(), record)
		d.shardChanged(e)
	}
}

// Spec implements Directory.
func (d *directory) Spec(name string) *api.Spec {
	return cmp.Or(valueOf[api.Spec](&d.shards.peek(name).spec), d.keptSpecs[name])
}

// Replicas implements Directory.
func (d *directory) Replicas(name string) []*api.Registration {
	e := d.shards.peek(name)
	return d.believed(e, slices.Clone(e.replicas))
}

// Hosts implements Directory.
func (d *directory) Hosts() []HostState {
	all := make([]HostState, 0, len(d.hosts.names))
	for _, name := range d.hosts.names {
		if h, ok := d.Host(name); ok {
			all = append(all, h)
		}
	}
	return all
}

// Host implements Directory.
func (d *directory) Host(name string) (HostState, bool) {
	if h := d.hosts.byName[name]; h != nil && h.Host != nil {
		return *h, true
	}
	return HostState{}, false
}

// Peers implements Directory.
func (d *directory) Peers() []*api.Agent { return d.peers.values() }

// Agents implements Directory.
func (d *directory) Agents() []*api.Agent { return valuesOf[*api.Agent](&d.agents) }

// Holds implements Directory.
func (d *directory) Holds() []*api.Hold {
	holds := valuesOf[*api.Hold](&d.holds)
	slices.SortStableFunc(holds, func(a, b *api.Hold) int { return strings.Compare(a.GetScope(), b.GetScope()) })
	return holds
}

// Hold implements Directory.
func (d *directory) Hold(kind api.HoldKind, scope string) *api.Hold {
	if len(d.holds.names) == 0 {
		return nil
	}
	if f := d.holds.byName[holdKey(kind, scope)]; f != nil {
		return valueOf[api.Hold](f)
	}
	return nil
}

// LearnHold implements Directory.
func (d *directory) LearnHold(hold *api.Hold) {
	if hold == nil {
		return
	}
	if f := factIn(&d.holds, holdKey(hold.GetKind(), hold.GetScope())); f.value == nil || hold.GetVersion() > f.rank {
		d.raise(f, hold.GetVersion(), hold)
		d.holdChanged(f)
	}
}

func (d *directory) holdChanged(f *fact) {
	d.timeHold(f)
	for _, changed := range d.holdSubscribers {
		changed(valueOf[api.Hold](f))
	}
}

// SubscribeHolds implements Directory.
func (d *directory) SubscribeHolds(changed func(*api.Hold)) {
	d.holdSubscribers = append(d.holdSubscribers, changed)
}

// Subscribe implements Directory.
func (d *directory) Subscribe(changed func(shard string)) {
	d.subscribers = append(d.subscribers, changed)
}
