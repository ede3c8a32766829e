package store

import (
	"cmp"

	"cellmend/api"
	"cellmend/internal/shard"
)

// Orders implements Directory.
func (d *directory) Orders(shards []string) *api.Orders {
	global := d.sides[globalSide].link
	orders := &api.Orders{OriginId: d.fleetID, Holds: d.Holds()}
	if known := newer(global.attested, global.seen); known.id != "" {
		orders.GlobalStore = bytesOf(&memory{id: known.id, epoch: known.epoch, home: known.home, latest: known.latest})
	}
	for _, name := range shards {
		if spec := d.Spec(name); spec != nil {
			orders.Specs, orders.OriginId = append(orders.Specs, spec), cmp.Or(orders.GetOriginId(), spec.GetOriginId())
		}
	}
	return orders
}

// LearnOrders implements Directory.
func (d *directory) LearnOrders(orders *api.Orders) bool {
	if shard.OtherFleet(d.fleetID, orders.GetOriginId()) {
		return false
	}
	var attested memory
	if attested.UnmarshalVT(orders.GetGlobalStore()) == nil {
		d.sides[globalSide].attest(attested)
	}
	for _, hold := range orders.GetHolds() {
		d.LearnHold(hold)
	}
	for _, spec := range orders.GetSpecs() {
		if name := spec.GetShard(); spec.GetRevision() > max(d.shards.peek(name).spec.rank, d.keptSpecs[name].GetRevision()) {
			d.keptSpecs[name], d.inhabited = spec, true
			d.shardChanged(d.shards.take(name))
		}
	}
	return true
}

// settleKeptSpec has a host's spec replace an older one in the stores. Where they have none, the agent only obeys
// it. Hosts keep no spec of a removed shard, so `apply` must still see that the stores have lost some, and ask.
func (d *directory) settleKeptSpec(e *shardEntry) {
	if kept := d.keptSpecs[e.name]; kept != nil && e.spec.value != nil {
		delete(d.keptSpecs, e.name)
		d.raiseSpec(e, kept)
	}
}

// attest takes a host's memory of the global store. If that is news, the store is checked against it at once.
func (s *side) attest(m memory) {
	l := s.link
	if newer(l.attested, m) == l.attested {
		return
	}
	if l.attested = m; newer(l.seen, m) == l.seen {
		return
	}
	l.hurry.Broadcast()
	if s.watcher != nil {
		s.watcher.Close() // the latest write is looked for before each watch
	}
}

// newer returns the memory that goes further, or the first if neither does.
func newer(a, b memory) memory {
	if a.id == "" || b.epoch > a.epoch || b.id == a.id && later(a.latest, b.latest) != a.latest {
		return b
	}
	return a
}
