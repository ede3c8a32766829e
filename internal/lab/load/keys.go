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

// begin starts an operation, and calls ended with its result. With a Starter it does not wait for that.
func (s *shardKeys) begin(ctx context.Context, client Client, op history.Op, size int, ended func(history.Op, error)) {
	request := Request{Shard: s.name, Key: s.key(op.Family, op.Key)}
	if op.Verb == history.Write {
		s.waitingSince.CompareAndSwap(0, s.load.now())
		if request.Increments = op.Family == history.Counter; request.Increments {
			s.mu.Lock()
			s.counters[op.Key] = struct{}{}
			s.mu.Unlock()
		} else {
			op.Value = valueID(s.load.serial.Add(1), size)
			request.Value = encode(op.Value)
		}
	}
	request.start(ctx, client, func(held []byte, sum int64, err error) {
		op := op
		if op.Verb != history.Write {
			op.Value = decode(op.Family, held)
		} else if op.Family == history.Counter {
			op.Value = uint64(sum)
		}
		ended(op, err)
	})
}

// perform runs an operation, and records it.
func (s *shardKeys) perform(ctx context.Context, client Client, op history.Op, size int) (value uint64, failure error) {
	// This hides that the client may be a Starter, so that begin waits.
	s.begin(ctx, struct{ Client }{client}, op, size, func(op history.Op, err error) {
		s.finish(op, err)
		value, failure = op.Value, err
	})
	return value, failure
}

// writeEntry writes the next entry of the ring, first reading back the one that
// it replaces. It calls otherwise if it can send no write.
func (s *shardKeys) writeEntry(ctx context.Context, client Client, due int64, size int, otherwise func()) {
	s.mu.Lock()
	slot, reused := s.next, s.next < len(s.entries)
	if s.next = (s.next + 1) % s.maxEntries; !reused {
		s.entries = append(s.entries, entryFree)
	}
	free := s.entries[slot] == entryFree
	if free {
		s.entries[slot] = entryBusy
	}
	s.mu.Unlock()

	op := history.Op{Family: history.Entry, Verb: history.Write, Key: uint32(slot), Call: due}
	switch read := op; {
	case !free:
		otherwise()
	case !reused:
		s.overwrite(ctx, client, op, size)
	default:
		read.Verb = history.Read
		s.begin(ctx, client, read, 0, func(read history.Op, err error) {
			if s.finish(read, err) == history.Acknowledged {
				s.overwrite(ctx, client, op, size)
				return
			}
			s.leaveEntry(op.Key, entryFree)
			otherwise()
		})
	}
}

func (s *shardKeys) overwrite(ctx context.Context, client Client, op history.Op, size int) {
	s.begin(ctx, client, op, size, func(op history.Op, err error) {
		state := entryFree
		if s.finish(op, err) == history.Unknown {
			state = entryRetired
		}
		s.leaveEntry(op.Key, state)
		s.requestEnded()
	})
}

func (s *shardKeys) leaveEntry(slot uint32, state entryState) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.entries[slot] = state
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

	s.begin(ctx, client, op, MinValueBytes, func(op history.Op, err error) {
		defer s.requestEnded()
		s.mu.Lock()
		defer s.mu.Unlock()
		if r.inFlight--; first && r.started == started && err == nil {
			op.Flags, r.sinceAlone = history.Alone, 0
		}
		s.finish(op, err)
	})
	return true
}

// requestBegan counts one of the load's requests, until its last operation calls requestEnded.
func (s *shardKeys) requestBegan() {
	s.load.running.Add(1)
	s.load.inFlight.Add(1)
	s.inFlight.Add(1)
}

func (s *shardKeys) requestEnded() {
	s.inFlight.Add(-1)
	s.load.inFlight.Add(-1)
	s.load.running.Done()
}
