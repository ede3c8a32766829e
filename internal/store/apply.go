package store

import (
	"slices"
	"strings"

	"cellmend/api"
)

// maxCorrections keeps two agents that were given one name from overruling each other for ever.
const maxCorrections = 3

// apply takes one key of a store's view into the directory.
func (s *side) apply(e Event) {
	d := s.d
	kind := e.Key[:len(viewPrefix)+strings.IndexByte(e.Key[len(viewPrefix):], '/')+1]
	name := e.Key[len(kind):]
	var err error
	switch {
	case kind == recordPrefix:
		entry := d.shards.take(name)
		err = absorb[api.Record](s, &entry.record, e, func() { d.shardChanged(entry) })
	case kind == specPrefix:
		entry := d.shards.take(name)
		err = absorb[api.Spec](s, &entry.spec, e, func() { d.shardChanged(entry) })
	case kind == holdPrefix:
		hold := factIn(&d.holds, e.Key)
		err = absorb[api.Hold](s, hold, e, func() { d.holdChanged(hold) })
	case kind == agentPrefix:
		err = s.absorbAgent(name, e)
	case e.Key == cellsKey:
		err = absorb[cellList](s, &d.cells, e, func() {})
	case s.index == cellSide:
		err = d.applyLocal(kind, name, e)
	}
	if err != nil {
		s.link.log.Error("ignoring a value", "error", err)
	}
}

// absorb takes a store's copy of a fact, and decodes it only if it is newer.
func absorb[T any, M messageOf[T]](s *side, f *fact, e Event, changed func()) error {
	if e.Deleted {
		f.stored[s.index] = 0
		s.offer(f)
		return nil
	}
	rank, err := decodeRank(e.Key, e.Value)
	if err != nil {
		return err
	}
	f.stored[s.index] = max(f.stored[s.index], rank)
	if rank <= f.rank {
		return nil
	}
	m, err := decodeMessage[T, M](e.Key, e.Value)
	if err != nil {
		return err
	}
	s.d.raise(f, rank, m)
	changed()
	return nil
}

// absorbAgent also corrects this agent's own entry, if its address has changed.
func (s *side) absorbAgent(name string, e Event) error {
	d := s.d
	f := factIn(&d.agents, e.Key)
	if name == d.self.GetName() && !e.Deleted && d.corrections < maxCorrections {
		rank, _ := decodeRank(e.Key, e.Value) // decodeMessage reports the same error
		if listed, err := decodeMessage[api.Agent](e.Key, e.Value); err == nil && rank >= f.rank && !listed.EqualVT(d.self) {
			d.corrections++
			d.raise(f, rank+1, d.self)
		}
	}
	return absorb[api.Agent](s, f, e, func() { d.stirred = true })
}

// applyLocal takes a key that only a cell's store has.
func (d *directory) applyLocal(kind, name string, e Event) error {
	switch {
	case kind == replicaPrefix:
		return d.applyReplica(name, e)
	case kind == alivePrefix:
		if d.setAlive(d.host(name), !e.Deleted); e.Deleted {
			d.sides[cellSide].release(name)
		}
	case kind == peerPrefix && e.Deleted:
		d.peers.remove(name)
		d.stirred = true
	case e.Deleted:
	case kind == peerPrefix:
		peer, err := decodeMessage[api.Agent](e.Key, e.Value)
		if err != nil {
			return err
		}
		d.peers.set(name, peer)
		d.stirred = true
	case kind == hostPrefix:
		host, err := decodeMessage[api.Host](e.Key, e.Value)
		if err != nil {
			return err
		}
		d.host(name).Host, d.stirred = host, true
		if e.Revision > d.sides[cellSide].stale.since {
			d.sides[cellSide].release(name)
		}
		d.sides[cellSide].hostRegistered(name)
	case e.Key == memoryKey:
		told, err := decodeMessage[memory](e.Key, e.Value)
		if err != nil {
			return err
		}
		d.sides[cellSide].memory = *told
		d.sides[globalSide].link.hear(*told)
	}
	return nil
}

func (d *directory) host(name string) *HostState {
	h := d.hosts.byName[name]
	if h == nil {
		h = &HostState{Since: d.s.Now()}
		d.hosts.set(name, h)
	}
	return h
}

func (d *directory) setAlive(h *HostState, alive bool) {
	if h.Alive != alive {
		h.Alive, h.Since, d.stirred = alive, d.s.Now(), true
	}
}

func (d *directory) applyReplica(name string, e Event) error {
	shardName, id, _ := strings.Cut(name, "/")
	entry := d.shards.take(shardName)
	i, found := slices.BinarySearchFunc(entry.replicas, id, func(r *api.Registration, id string) int {
		return strings.Compare(r.GetMember().GetId(), id)
	})
	var replica *api.Registration
	if !e.Deleted {
		var err error
		if replica, err = decodeMessage[api.Registration](e.Key, e.Value); err != nil {
			return err
		}
	}
	if d.sides[cellSide].holdBack(e, replica) {
		return nil
	}
	delete(d.sides[cellSide].unconfirmed, e.Key)
	if found {
		if entry.replicas[i].EqualVT(replica) {
			return nil
		}
		d.host(entry.replicas[i].GetMember().GetHost()).Replicas--
		d.proofs.forget(entry.replicas[i])
		entry.replicas = slices.Delete(entry.replicas, i, i+1)
	}
	if replica != nil {
		d.host(replica.GetMember().GetHost()).Replicas++
		entry.replicas = slices.Insert(entry.replicas, i, replica)
	}
	d.shardChanged(entry)
	return nil
}
