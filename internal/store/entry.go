package store

import (
	"iter"
	"maps"
	"slices"
	"strings"
	"time"

	"cellmend/api"
)

// Entries that are no longer in use are compressed every tidyEvery, and
// tidyBatch at a time, so that no repair waits long for the turn.
const (
	tidyEvery = time.Second
	tidyBatch = 64
)

// shardEntry is one shard in the directory.
type shardEntry struct {
	name         string
	record, spec fact
	// replicas is sorted by id.
	replicas []*api.Registration
	routing
	// kept is set while the agent watches the shard.
	kept bool
}

// routing is the part of a spec that goes into a route.
type routing struct {
	slot, slots, failoverAfterMs uint32
	proofOnly                    bool
}

// encoded is a message that has not been decoded since it was decompressed.
type encoded struct{ body []byte }

func (e *encoded) MarshalVT() ([]byte, error) { return e.body, nil }

func (e *encoded) UnmarshalVT(body []byte) error {
	e.body = body
	return nil
}

// bytesOf and decoded can't fail, since every value here has been decoded once.
func bytesOf(m message) (body []byte) {
	if m != nil {
		body, _ = m.MarshalVT()
	}
	return body
}

func decoded[T any, M messageOf[T]](value message) M {
	m, _ := value.(M)
	if e, ok := value.(*encoded); ok {
		m = new(T)
		_ = m.UnmarshalVT(e.body)
	}
	return m
}

// valueOf decodes a fact's value once.
func valueOf[T any, M messageOf[T]](f *fact) M {
	m := decoded[T, M](f.value)
	if m != nil {
		f.value = m
	}
	return m
}

func (f *fact) pack() *api.PackedFact {
	if f.value == nil {
		return nil
	}
	return &api.PackedFact{Value: bytesOf(f.value), Rank: f.rank, InCell: f.stored[cellSide], InGlobal: f.stored[globalSide]}
}

func unpackFact(key string, p *api.PackedFact) fact {
	f := fact{key: key, rank: p.GetRank(), stored: [sides]uint64{cellSide: p.GetInCell(), globalSide: p.GetInGlobal()}}
	if p != nil {
		f.value = &encoded{p.GetValue()}
	}
	return f
}

func (e *shardEntry) pack() []byte {
	p := &api.PackedShard{Record: e.record.pack(), Spec: e.spec.pack(), Slot: e.slot, Slots: e.slots, FailoverAfterMs: e.failoverAfterMs, ProofOnly: e.proofOnly}
	for _, r := range e.replicas {
		p.Replicas = append(p.Replicas, bytesOf(r))
	}
	return bytesOf(p)
}

func unpackEntry(name string, body []byte) *shardEntry {
	p := decoded[api.PackedShard](&encoded{body})
	e := &shardEntry{
		name: strings.Clone(name), routing: routing{p.GetSlot(), p.GetSlots(), p.GetFailoverAfterMs(), p.GetProofOnly()},
		record: unpackFact(recordPrefix+name, p.GetRecord()), spec: unpackFact(specPrefix+name, p.GetSpec()),
	}
	for _, r := range p.GetReplicas() {
		e.replicas = append(e.replicas, decoded[api.Registration](&encoded{r}))
	}
	return e
}

// Shard is a shard as it was when it was looked up. It needs no turn.
type Shard struct {
	Name         string
	record, spec message
	routing
}

func (e *shardEntry) snapshot() Shard {
	return Shard{e.name, e.record.value, e.spec.value, e.routing}
}

// Record may return nil.
func (s Shard) Record() *api.Record { return decoded[api.Record](s.record) }

// Spec may return nil.
func (s Shard) Spec() *api.Spec { return decoded[api.Spec](s.spec) }

// Route decodes nothing.
func (s Shard) Route() *api.PackedRoute {
	return &api.PackedRoute{Shard: s.Name, Slot: s.slot, Slots: s.slots, Record: bytesOf(s.record), FailoverAfterMs: s.failoverAfterMs, ProofOnly: s.proofOnly}
}

func (s Shard) known() bool { return s.record != nil || s.spec != nil }

// entries holds every shard of the fleet. An agent watches a small part of a
// large fleet, so all but those that are in use are kept compressed.
type entries struct {
	// out holds the entries in use, whose compressed copies are out of date.
	out        map[string]*shardEntry
	compressed compressedMap
}

// peek returns a shard's entry, empty if it is unknown, for reading only.
func (t *entries) peek(name string) *shardEntry {
	if e := t.out[name]; e != nil {
		return e
	}
	return unpackEntry(name, t.compressed.get(name))
}

// take returns a shard's entry, which is good until the next yield.
func (t *entries) take(name string) *shardEntry {
	e := t.peek(name)
	t.out[e.name] = e
	return e
}

func (e *shardEntry) inUse() bool { return e.kept || e.record.inTransit() || e.spec.inTransit() }

// putBack compresses an entry, unless it is in use.
func (t *entries) putBack(name string) {
	if e := t.out[name]; e != nil && !e.inUse() {
		t.compressed.put(e.name, e.pack())
		delete(t.out, name)
	}
}

// idle names, in order, the entries that could be put back.
func (t *entries) idle() (names []string) {
	for name, e := range t.out {
		if !e.inUse() {
			names = append(names, name)
		}
	}
	slices.Sort(names)
	return names
}

// each visits every entry, in an order that a seed can replay. visit must not yield.
func (t *entries) each(visit func(*shardEntry)) {
	for _, name := range slices.Sorted(maps.Keys(t.out)) {
		visit(t.out[name])
	}
	for name, body := range t.compressed.all() {
		if t.out[name] == nil {
			e := unpackEntry(name, body)
			t.out[e.name] = e
			visit(e)
			t.putBack(name)
		}
	}
}

// snapshot lists the shards that have a record or a spec, by name.
func (t *entries) snapshot() iter.Seq[Shard] {
	compressed, out := t.compressed.all(), make([]Shard, 0, len(t.out))
	for _, e := range t.out {
		out = append(out, e.snapshot())
	}
	return func(yield func(Shard) bool) {
		slices.SortFunc(out, func(a, b Shard) int { return strings.Compare(a.Name, b.Name) })
		rest, more := out, true
		offer := func(s Shard) { more = more && (!s.known() || yield(s)) }
		for name, body := range compressed {
			superseded := false
			for ; len(rest) > 0 && rest[0].Name <= name; rest = rest[1:] {
				superseded = rest[0].Name == name
				offer(rest[0])
			}
			if !superseded {
				offer(unpackEntry(name, body).snapshot())
			}
			if !more {
				return
			}
		}
		for _, s := range rest {
			offer(s)
		}
	}
}

// tidy compresses the entries that are no longer in use.
func (d *directory) tidy() {
	for {
		d.s.Sleep(tidyEvery)
		idle := d.shards.idle()
		for batch := range slices.Chunk(idle, tidyBatch) {
			for _, name := range batch {
				d.shards.putBack(name)
			}
			d.s.Sleep(time.Millisecond)
		}
		if len(idle) > len(d.shards.out) {
			d.shards.out = maps.Collect(maps.All(d.shards.out)) // a map never shrinks
		}
	}
}
