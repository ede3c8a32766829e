package transfer

import (
	"errors"
	"slices"
	"time"

	"cellmend/api"
	"cellmend/internal/engine"
	"cellmend/internal/guard/database"
	"cellmend/internal/guard/env"
	"cellmend/internal/sched"
	"cellmend/internal/shard"
)

const (
	// maxReads bounds the chunks that are kept while their parts are sent.
	maxReads = 16
	// longChecksum is the length of a chunk whose checksum would keep the turn for too long.
	longChecksum = 15 << 20
)

// Sender is the giving end of a replica's log.
type Sender struct {
	*env.Env
	DB     *database.Database
	Parent Parent

	reads []*read
}

// Give fills in a batch that continues a log which ends at position.
func (s *Sender) Give(position shard.Position, want *api.Want, buffer *BatchBuffer) (*api.Batch, error) {
	log := s.DB.Outline()
	batch := buffer.Ending(log.End)
	switch {
	case !log.Holds(position):
		batch.Diverged = true
		for _, first := range log.Terms {
			batch.Terms = append(batch.Terms, first.Proto())
		}
	case position != log.End:
		var err error
		batch.Chunk, batch.Part, err = s.readChunk(position, want, &buffer.chunk)
		if batch.NeedsCopy = errors.Is(err, engine.ErrNeedsCopy); err != nil && !batch.NeedsCopy {
			return nil, err
		}
	}
	return batch, nil
}

// read is a chunk that is being read from the engine, or sent in parts. Those who
// ask from the same position share it, so a repeat does not read a large entry again.
type read struct {
	after shard.Position
	// leadingIn is the term in which the replica led when it began, or 0. A primary never cuts its log.
	leadingIn uint64
	done      bool
	ready     sched.Signal
	chunk     *api.Chunk
	// Its data is in divisible, unless it is a long entry.
	divisible
	long *engine.LongEntry
	err  error
	// takers counts those that have had its first part and not its last.
	takers int
	used   time.Time
}

// readChunk returns entries after a position that the log holds, or part of them, or nil if there are none.
func (s *Sender) readChunk(after shard.Position, want *api.Want, into *api.Chunk) (*api.Chunk, *api.Part, error) {
	r := s.findRead(after)
	if r == nil {
		r = s.beginRead(after, want)
	}
	sched.Until(s.Sched, &r.ready, sched.Forever, func() bool { return r.done })
	data, part := r.part(want)
	if r.long != nil {
		var err error
		if data, part, err = longPart(r.long, want); err != nil {
			s.reads = slices.DeleteFunc(s.reads, func(other *read) bool { return other == r })
			return nil, nil, err
		}
	}
	if part.GetOffset() == 0 {
		r.takers++
	}
	if final(data, part) {
		r.takers--
	}
	r.used = s.Sched.Now()
	if i := slices.Index(s.reads, r); i >= 0 && r.takers <= 0 && final(data, part) {
		s.reads = slices.Delete(s.reads, i, i+1)
	}
	if len(data) == 0 {
		return nil, nil, r.err
	}
	into.After, into.Last, into.Data = r.chunk.GetAfter(), r.chunk.GetLast(), data
	return into, part, nil
}

func (s *Sender) findRead(after shard.Position) *read {
	for _, r := range s.reads {
		if r.after != after {
			continue
		}
		// The log may have been cut since.
		stillHeld := r.done && s.DB.Outline().Holds(shard.PositionOf(r.chunk.GetLast()))
		if stillHeld || !r.done && r.leadingIn != 0 && r.leadingIn == s.Parent.LeadingTerm() {
			return r
		}
	}
	return nil
}

func (s *Sender) beginRead(after shard.Position, want *api.Want) *read {
	if len(s.reads) >= maxReads {
		oldest := slices.MinFunc(s.reads, func(a, b *read) int { return a.used.Compare(b.used) })
		s.reads = slices.DeleteFunc(s.reads, func(r *read) bool { return r == oldest })
	}
	r := &read{after: after, leadingIn: s.Parent.LeadingTerm(), used: s.Sched.Now()}
	s.reads = append(s.reads, r)
	if spooler := s.DB.Features.Spooler; spooler != nil {
		r.long, r.err = spooler.ReadLong(after.Index)
	}
	if r.long != nil {
		r.chunk = &api.Chunk{After: after.Index, Last: r.long.At.Proto()}
	} else if r.err == nil {
		r.chunk, r.err = s.DB.Engine.Read(after.Index, limitOf(want))
	}
	if r.err == nil {
		r.data = r.chunk.GetData()
	}
	if data := r.data; len(data) > longChecksum {
		var checksum uint64
		s.Sched.Outside(func() { checksum = checksumOf(data) })
		r.checksum = checksum
	}
	r.done = true
	r.ready.Broadcast()
	return r
}

// DropIdleReads frees the chunks whose askers have gone. It does not yield.
func (s *Sender) DropIdleReads(now time.Time) {
	s.reads = slices.DeleteFunc(s.reads, func(r *read) bool { return r.done && now.Sub(r.used) >= s.Timing.Source() })
}
