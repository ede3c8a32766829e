package store

import (
	"cmp"
	"errors"
	"maps"
	"slices"
	"strings"
	"time"

	"cellmend/api"
	"cellmend/internal/sched"
)

// The stores that a directory follows.
const (
	cellSide = iota
	globalSide
	sides
)

// pageSize is the most keys that one request lists.
const pageSize = 2000

// side is a directory's dealings with one store: it lists the store's view once,
// watches it from then on, and sends it the facts that it lacks.
type side struct {
	d     *directory
	index int
	link  *link

	// mark is the one under which the view was listed, and revision is how far
	// it has been followed.
	mark     *storeIdentity
	revision int64
	watcher  Watcher

	// memory is a cell store's copy of what has been seen of the global store.
	memory memory
	// unconfirmed holds the keys of replicas that the latest listing lacked, and
	// absent lists them by host. They are kept until their host has registered
	// again, since a host that is gone never will, and its replicas need replacing.
	unconfirmed map[string]bool
	absent      map[string][]string
	stale       staleEntries

	outbox
}

// current reports whether the view has been listed under the store's present mark.
func (s *side) current() bool { return s.mark != nil && s.mark == s.link.mark }

func (s *side) linkChanged() {
	if s.watcher != nil && (!s.current() || !s.link.answers) {
		s.watcher.Close()
	}
	s.resume()
	s.d.notify("")
}

func (s *side) follow() {
	l := s.link
	compacted := false
	for {
		sched.Until(l.s, &l.changed, sched.Forever, func() bool { return l.answers })
		m := l.mark
		err := l.checkLatest(m) // a restore ends the watch, so each is followed by this
		if err == nil && (!s.current() || compacted) {
			err = s.load(m)
		}
		if err == nil {
			err = s.watch()
			compacted = errors.Is(err, ErrCompacted)
		}
		if err != nil && l.answers {
			l.log.Debug("following the store again", "error", err)
			l.s.Sleep(sched.Jitter(l.s, l.pace.retry/2))
		}
	}
}

func (s *side) watch() error {
	s.watcher = s.link.kv.Watch(viewPrefix, s.revision)
	defer s.watcher.Close()
	for s.current() && s.link.answers {
		events, revision, err := s.watcher.Next(time.Minute)
		if err != nil || !s.current() {
			return err
		}
		for _, e := range events {
			if err := s.vet(s.mark, e.Pair); err != nil {
				return err
			}
			s.apply(e)
			if !e.Deleted {
				s.link.sawPair(s.mark, e.Pair)
			}
		}
		s.revision = revision
		s.link.saw(s.mark, revision)
		s.d.settle()
	}
	return nil
}

// load lists the view, or the part of it that is not already known.
func (s *side) load(m *storeIdentity) error {
	d := s.d
	list := Get(viewPrefix).Prefix()
	switch {
	case s.index == globalSide && s.mark == nil && s.trustMirror(m):
		list.After = d.sides[cellSide].memory.mirrored
	case s.mark != m:
		d.eachFact(func(f *fact) { f.stored[s.index] = 0 })
		s.memory = memory{}
	case s.index == globalSide:
		list.After = s.revision // nothing is ever deleted there
	}
	s.absent, s.unconfirmed, s.stale = nil, nil, newStaleEntries(m)
	var local map[string]bool
	if s.index == cellSide && (d.listed || len(d.hosts.names)+len(d.peers.names) > 0) {
		local = map[string]bool{}
	}
	var refusal error
	revision, err := listPages(list, func(txn *Txn) (Result, error) { return s.link.do(m, txn) }, func(page []Pair) bool {
		// The whole page is vetted first, since holds and the list of cells come before the records.
		for _, p := range page {
			if refusal = s.vet(m, p); refusal != nil {
				return false
			}
		}
		for _, p := range page {
			s.apply(Event{Pair: p})
			s.link.sawPair(m, p)
			if local != nil && !strings.HasPrefix(p.Key, recordPrefix) && !strings.HasPrefix(p.Key, specPrefix) {
				local[p.Key] = true
			}
		}
		for _, name := range d.shards.idle() {
			d.shards.putBack(name)
		}
		return true
	})
	if err := cmp.Or(err, refusal); err != nil {
		return err
	}
	if local != nil {
		s.forgetMissing(local)
		d.s.Go(func() { s.registerAbsent(m) })
	}
	if s.index == cellSide {
		d.listed, d.stirred = true, true
	}
	s.begin(m, revision)
	return nil
}

// trustMirror reports whether the cell's mirror was whole as of one of the global store's revisions.
// Only what has changed since then need be listed, so that a start reads each record once.
func (s *side) trustMirror(m *storeIdentity) bool {
	local := s.d.sides[cellSide]
	if !local.hasHolds() || local.memory.id != m.id || local.memory.mirrored == 0 {
		return false
	}
	s.d.shards.each(func(e *shardEntry) {
		e.record.stored[globalSide], e.spec.stored[globalSide] = e.record.stored[cellSide], e.spec.stored[cellSide]
	})
	return true
}

func (s *side) begin(m *storeIdentity, revision int64) {
	s.mark, s.revision = m, revision
	s.d.eachFact(s.offer)
	s.resume()
	s.d.checkLoaded()
	s.d.settle()
	s.link.changed.Broadcast()
}

// forgetMissing drops what a new listing of the cell's store did not have.
func (s *side) forgetMissing(listed map[string]bool) {
	d := s.d
	for _, name := range slices.Clone(d.peers.names) {
		if !listed[peerPrefix+name] {
			d.peers.remove(name)
		}
	}
	s.unconfirmed, s.absent = map[string]bool{}, map[string][]string{}
	d.shards.each(func(e *shardEntry) {
		for _, r := range e.replicas {
			if key, host := replicaKey(r), r.GetMember().GetHost(); !listed[key] {
				s.unconfirmed[key] = true
				s.absent[host] = append(s.absent[host], key)
			}
		}
	})
	for _, name := range slices.Clone(d.hosts.names) {
		d.setAlive(d.host(name), listed[alivePrefix+name])
		if listed[hostPrefix+name] {
			s.hostRegistered(name)
		}
	}
}

// registerAbsent puts the hosts that an emptied store lacks back, as this agent
// last saw them. It writes as each host would, and stops if the host has written
// or does. A host that is running then finds what differs, and corrects it.
func (s *side) registerAbsent(m *storeIdentity) {
	for _, name := range slices.Sorted(maps.Keys(s.absent)) {
		host, known := s.d.Host(name)
		r := newRegistrar(s.link, host.Host)
		for _, key := range s.absent[name] {
			shard, _, _ := strings.Cut(strings.TrimPrefix(key, replicaPrefix), "/")
			for _, replica := range s.d.Replicas(shard) {
				if replicaKey(replica) == key {
					r.Put(replica)
				}
			}
		}
		for known && len(r.dirty) > 0 {
			known = r.write(m) == nil
		}
	}
}

// hostRegistered drops the replicas that a host has not listed again. A host
// writes its own key after all of theirs.
func (s *side) hostRegistered(host string) {
	for _, key := range s.absent[host] {
		if s.unconfirmed[key] {
			s.apply(Event{Pair: Pair{Key: key}, Deleted: true})
		}
	}
	delete(s.absent, host)
}

func replicaKey(r *api.Registration) string {
	return replicaPrefix + r.GetShard() + "/" + r.GetMember().GetId()
}

// listPages reads a range a page at a time, until take returns false. The pages
// may be of later revisions than the first one's, which it returns.
func listPages(list Op, run func(*Txn) (Result, error), take func([]Pair) bool) (int64, error) {
	if list.Limit == 0 {
		list.Limit = pageSize
	}
	var first int64
	for {
		result, err := run(&Txn{Then: []Op{list}, Listing: true})
		if err != nil {
			return 0, err
		}
		if first == 0 {
			first = result.Revision
		}
		page := result.Results[0]
		if !take(page.Pairs) || !page.More {
			return first, nil
		}
		list.Key = page.Pairs[len(page.Pairs)-1].Key + "\x00"
	}
}
