package load

import (
	"context"
	"errors"
	"strconv"
	"sync"
	"sync/atomic"

	"cellmend/internal/lab/history"
)

const (
	registers = 4
	// These two bound the search for a register's linearization: by how many
	// operations overlap, and by how many pass before one overlaps nothing.
	maxOverlap = 4
	maxRun     = 32
)

// shardKeys is one machine's keys on one shard.
type shardKeys struct {
	load     *Load
	index    uint32
	name     string
	prefix   string
	inFlight atomic.Int64
	clinger  clinger
	// waitingSince is when the first write since the last acknowledgement was sent, or 0.
	waitingSince atomic.Int64

	mu sync.Mutex
	// counters has the keys that have been incremented.
	counters map[uint32]struct{}
	// entries is a ring of at most maxEntries, which next goes round.
	entries    []entryState
	maxEntries int
	next       int
	// preloaded entries have the keys from maxEntries on.
	preloaded int
	registers [registers]register
}

type entryState uint8

const (
	entryFree entryState = iota
	entryBusy
	// entryRetired had a write of unknown outcome, which could yet land on top of another.
	entryRetired
)

type register struct {
	inFlight, sinceAlone int
	started              uint64
}

func newShardKeys(l *Load, index uint32, name string, maxEntries int) *shardKeys {
	s := &shardKeys{load: l, index: index, name: name, maxEntries: maxEntries, counters: map[uint32]struct{}{}}
	s.prefix = "{@" + name + "}" + strconv.Itoa(l.Machine) + "."
	s.clinger.shard = s
	return s
}

func (s *shardKeys) key(family history.Family, key uint32) string {
	return s.prefix + family.String()[:1] + strconv.Itoa(int(key))
}

// finish records an operation that has just ended.
func (s *shardKeys) finish(op history.Op, err error) history.Outcome {
	switch op.Shard, op.Return = s.index, s.load.now(); {
	case err == nil:
		if op.Outcome = history.Acknowledged; op.Verb == history.Write {
			s.waitingSince.Store(0)
		}
	case errors.Is(err, ErrRefused) || op.Verb != history.Write:
		op.Outcome = history.Refused
	default:
		op.Outcome = history.Unknown
	}
	s.load.Record(op)
	return op.Outcome
}

func (s *shardKeys) increment(ctx context.Context, client Client, op history.Op) (uint64, error) {
	s.mu.Lock()
	s.counters[op.Key] = struct{}{}
	s.mu.Unlock()
	s.waitingSince.CompareAndSwap(0, s.load.now())
	sum, err := client.Increment(ctx, s.name, s.key(history.Counter, op.Key))
	op.Value = uint64(sum)
	s.finish(op, err)
	return op.Value, err
}

// perform reads or writes an entry or a register.
func (s *shardKeys) perform(ctx context.Context, client Client, op *history.Op, size int) error {
	if op.Verb == history.Write {
		op.Value = valueID(s.load.serial.Add(1), size)
		s.waitingSince.CompareAndSwap(0, s.load.now())
		return client.Set(ctx, s.name, s.key(op.Family, op.Key), encode(op.Value))
	}
	held, err := client.Get(ctx, s.name, s.key(op.Family, op.Key))
	op.Value = decode(op.Family, held)
	return err
}

// writeEntry writes the next entry of the ring, first reading back the one that
// it replaces. It reports false if it could send no write.
func (s *shardKeys) writeEntry(ctx context.Context, client Client, due int64, size int) bool {
	s.mu.Lock()
	slot, reused := s.next, s.next < len(s.entries)
	if s.next = (s.next + 1) % s.maxEntries; !reused {
		s.entries = append(s.entries, entryFree)
	}
	if s.entries[slot] != entryFree {
		s.mu.Unlock()
		return false
	}
	s.entries[slot] = entryBusy
	s.mu.Unlock()

	state := entryFree
	defer func() {
		s.mu.Lock()
		defer s.mu.Unlock()
		s.entries[slot] = state
	}()
	op := history.Op{Family: history.Entry, Verb: history.Read, Key: uint32(slot), Call: due}
	if reused {
		if err := s.perform(ctx, client, &op, 0); s.finish(op, err) != history.Acknowledged {
			return false
		}
	}
	op.Verb = history.Write
	if err := s.perform(ctx, client, &op, size); s.finish(op, err) == history.Unknown {
		state = entryRetired
	}
	return true
}

// useRegister reads or writes a register. It reports false if that is too busy.
func (s *shardKeys) useRegister(ctx context.Context, client Client, verb history.Verb, key uint32) bool {
	r := &s.registers[key]
	s.mu.Lock()
	if r.inFlight >= maxOverlap || r.inFlight > 0 && r.sinceAlone >= maxRun {
		s.mu.Unlock()
		return false
	}
	r.inFlight, r.sinceAlone, r.started = r.inFlight+1, r.sinceAlone+1, r.started+1
	first, started := r.inFlight == 1, r.started
	op := history.Op{Family: history.Register, Verb: verb, Key: key, Call: s.load.now()}
	s.mu.Unlock()

	err := s.perform(ctx, client, &op, MinValueBytes)

	s.mu.Lock()
	defer s.mu.Unlock()
	if r.inFlight--; first && r.started == started && err == nil {
		op.Flags, r.sinceAlone = history.Alone, 0
	}
	s.finish(op, err)
	return true
}
