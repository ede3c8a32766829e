package store

import (
	"slices"
	"strings"
	"time"

	"github.com/cespare/xxhash/v2"

	"cellmend/internal/sched"
	"cellmend/internal/shard"
)

// mirrorPack is the most facts in one request. One request is in flight at most, apart from those for locks.
const mirrorPack = 64

// outbox is the facts that a store may lack. A fact is queued once at most.
type outbox struct {
	// own is this agent's share, and others its peers'. Each is in order of due.
	own, others []parcel
	// notBefore holds everything back while a watch that has just begun catches up.
	notBefore time.Time
	// sending is set while the sender runs, and writing while its request is in flight.
	sending, writing bool
	added            sched.Signal
}

type parcel struct {
	fact *fact
	due  time.Time
}

func (s *side) delay() time.Duration {
	if s.index == globalSide {
		return s.link.pace.Store().WriteBack()
	}
	return s.link.pace.Store().Mirror()
}

func (s *side) lacks(f *fact) bool { return f.stored[s.index] < f.rank }

// offer queues a fact if the store lacks it. Listing the store offers them all.
func (s *side) offer(f *fact) {
	if !s.current() || !s.lacks(f) || f.queued[s.index] {
		return
	}
	f.queued[s.index] = true
	due := s.d.s.Now().Add(s.delay())
	if s.d.inShare(f) {
		if s.own = append(s.own, parcel{f, due}); len(s.own) == 1 {
			s.added.Broadcast()
		}
	} else {
		s.others = append(s.others, parcel{f, due.Add(s.link.pace.Store().PeerMirror())})
	}
	s.startSending()
}

func (d *directory) inShare(f *fact) bool {
	peers := d.peers.names
	return len(peers) == 0 || f.value == message(d.self) ||
		peers[xxhash.Sum64String(f.key)%uint64(len(peers))] == d.self.GetName()
}

func (s *side) resume() {
	s.notBefore = s.d.s.Now().Add(s.delay())
	s.startSending()
}

func (s *side) ready() bool { return s.current() && s.link.up() }

func (s *side) startSending() {
	if !s.sending && s.ready() && !s.drained() {
		s.sending = true
		s.d.s.Go(s.send)
	}
}

// drained reports whether nothing is queued, once the facts that others have
// delivered are dropped.
func (s *side) drained() bool {
	for _, queue := range []*[]parcel{&s.own, &s.others} {
		for len(*queue) > 0 && !s.lacks((*queue)[0].fact) {
			s.pop(queue)
		}
	}
	return len(s.own)+len(s.others) == 0
}

func (s *side) pop(queue *[]parcel) *fact {
	f := (*queue)[0].fact
	f.queued[s.index] = false
	if *queue = (*queue)[1:]; len(*queue) == 0 {
		*queue = nil
	}
	return f
}

func (s *side) send() {
	for s.ready() && !s.drained() {
		if batch, wait := s.takeDue(); len(batch) > 0 {
			s.write(batch)
		} else {
			s.d.s.Wait(&s.added, wait)
		}
	}
	s.sending = false
}

// takeDue returns the facts to send now, and how long it is until the next.
func (s *side) takeDue() (batch []*fact, wait time.Duration) {
	now := s.d.s.Now()
	if now.Before(s.notBefore) {
		return nil, s.notBefore.Sub(now)
	}
	wait = s.link.pace.Store().PeerMirror()
	for _, queue := range []*[]parcel{&s.own, &s.others} {
		for len(*queue) > 0 && len(batch) < mirrorPack {
			if due := (*queue)[0].due; due.After(now) {
				wait = min(wait, due.Sub(now))
				break
			}
			if f := s.pop(queue); s.lacks(f) {
				batch = append(batch, f)
			}
		}
	}
	return batch, wait
}

func (s *side) write(batch []*fact) {
	m := s.mark
	ops, ranks, impossible := make([]Op, len(batch)), make([]uint64, len(batch)), make([]bool, len(batch))
	for i, f := range batch {
		writes := []Op{Put(f.key, encodeMessage(f.rank, f.value))}
		f.writing[s.index] = true
		if name, ok := strings.CutPrefix(f.key, recordPrefix); ok && s.index == globalSide {
			// Only a commit writes a record of the present epoch, so the store can't
			// lack one. An older one is written back, which seizes the lock: whoever
			// has it started from a record that is out of date.
			writes = append(writes, Delete(LockPrefix+name))
			if impossible[i] = !shard.ReopenedSince(f.rank, m.epoch); impossible[i] {
				writes = nil
			}
		}
		ops[i], ranks[i] = unlessAtLeast(f.key, f.rank, writes...), f.rank
	}
	s.writing = true
	result, err := s.link.do(m, &Txn{Then: ops})
	s.writing = false
	for i, f := range batch {
		switch f.writing[s.index] = false; {
		case err != nil || s.link.mark != m:
		case impossible[i] && !result.Results[i].Succeeded:
			s.link.wentBackward(m, shard.Epoch(ranks[i]))
		default:
			f.stored[s.index] = max(f.stored[s.index], ranks[i])
		}
		s.offer(f)
	}
}

// remember keeps the cell's memory of the global store up to date, so that an
// agent that starts later can tell that it went backward.
func (d *directory) remember() {
	local, remote := d.sides[cellSide], d.sides[globalSide]
	for {
		d.s.Sleep(sched.Jitter(d.s, local.link.pace.probe))
		next, stored := remote.link.seen, local.memory
		if !local.ready() || next.id == "" || next.epoch < stored.epoch {
			continue
		}
		next.left = stored.leftFor(next.home)
		if next.id == stored.id {
			next.revision, next.mirrored, next.mirror = max(next.revision, stored.revision), stored.mirrored, stored.mirror
			next.latest = later(next.latest, stored.latest)
		} else if stored.id != "" && next.epoch == stored.epoch {
			continue // the next probe reopens the store
		}
		if remote.current() && remote.mark.id == next.id && local.agrees() && remote.agrees() {
			next.mirrored = max(next.mirrored, remote.revision)
		}
		if remote.current() && !slices.ContainsFunc(d.holds.values(), local.lacks) {
			next.mirror = local.mark.id
		}
		if next != stored {
			put := Put(memoryKey, encodeMessage(next.epoch, &next))
			// The watch brings it back. If it is lost, the next turn writes it again.
			_, _ = local.link.do(local.mark, &Txn{Then: []Op{unlessAtLeast(memoryKey, next.epoch+1, put)}})
		}
	}
}

// agrees reports whether the store has every fact that the directory has.
func (s *side) agrees() bool { return !s.writing && s.drained() }
