package guard

import (
	"cmp"
	"hash/crc32"
	"slices"
	"time"

	"cellmend/api"
	"cellmend/internal/sched"
	"cellmend/internal/shard"
)

const (
	// maxReads bounds the chunks that are kept while their parts are sent.
	maxReads = 16
	// longChecksum is the length of a chunk whose checksum would keep the turn for too long.
	longChecksum = 15 << 20
)

// divisible is data at the sending end of a transfer, which may go in parts.
type divisible struct {
	data []byte
	// checksum is zero until it is needed.
	checksum uint64
}

func checksumOf(data []byte) uint64 {
	return uint64(crc32.Checksum(data, crc32.MakeTable(crc32.Castagnoli)))<<32 | uint64(crc32.ChecksumIEEE(data))
}

// fits allows an engine to overshoot the size that it was asked for.
func (d *divisible) fits(want *api.Want) bool {
	return len(d.data) <= limitOf(want)*3/2
}

func limitOf(want *api.Want) int { return int(min(cmp.Or(want.GetMaxBytes(), batchBytes), batchBytes)) }

// part returns the next bytes that an asker wants, and their place unless they are all the data.
func (d *divisible) part(want *api.Want) ([]byte, *api.Part) {
	have := want.GetHave()
	if d.fits(want) && have.GetSize() != uint64(len(d.data)) || len(d.data) == 0 {
		return d.data, nil
	}
	if d.checksum == 0 {
		d.checksum = checksumOf(d.data)
	}
	part := &api.Part{Checksum: d.checksum, Size: uint64(len(d.data))}
	if sameData(part, have) && have.GetOffset() < part.Size {
		part.Offset = have.GetOffset()
	}
	rest := d.data[part.Offset:]
	return rest[:min(len(rest), limitOf(want))], part
}

func sameData(a, b *api.Part) bool {
	return a.GetChecksum() == b.GetChecksum() && a.GetSize() == b.GetSize()
}

// final reports whether some bytes end their data.
func final(data []byte, part *api.Part) bool {
	return part == nil || part.GetOffset()+uint64(len(data)) == part.GetSize()
}

// read is a chunk that is being read from the engine, or sent in parts. Those who
// ask from the same position share it, so a repeat does not read a large entry again.
type read struct {
	after shard.Position
	// lead is the leadership that it began under, which never cuts its log.
	lead  *leadership
	done  bool
	ready sched.Signal
	chunk *api.Chunk
	divisible
	err error
	// takers counts those that have had its first part and not its last.
	takers int
	used   time.Time
}

// readChunk returns entries after a position that the log holds, or part of them, or nil if there are none.
func (g *Guard) readChunk(after shard.Position, want *api.Want, into *api.Chunk) (*api.Chunk, *api.Part, error) {
	r := g.findRead(after)
	if r == nil {
		r = g.beginRead(after, want)
	}
	sched.Until(g.s, &r.ready, sched.Forever, func() bool { return r.done })
	data, part := r.part(want)
	if part.GetOffset() == 0 {
		r.takers++
	}
	if final(data, part) {
		r.takers--
	}
	r.used = g.s.Now()
	if i := slices.Index(g.reads, r); i >= 0 && r.takers <= 0 && final(data, part) {
		g.reads = slices.Delete(g.reads, i, i+1)
	}
	if len(data) == 0 {
		return nil, nil, r.err
	}
	into.After, into.Last, into.Data = r.chunk.GetAfter(), r.chunk.GetLast(), data
	return into, part, nil
}

func (g *Guard) findRead(after shard.Position) *read {
	for _, r := range g.reads {
		if r.after != after {
			continue
		}
		// The log may have been cut since.
		state := g.engine.State()
		if r.done && (outline{state.Terms, state.End}).holds(shard.PositionOf(r.chunk.GetLast())) || !r.done && r.lead != nil && r.lead == g.lead {
			return r
		}
	}
	return nil
}

func (g *Guard) beginRead(after shard.Position, want *api.Want) *read {
	if len(g.reads) >= maxReads {
		oldest := slices.MinFunc(g.reads, func(a, b *read) int { return a.used.Compare(b.used) })
		g.reads = slices.DeleteFunc(g.reads, func(r *read) bool { return r == oldest })
	}
	r := &read{after: after, lead: g.lead, used: g.s.Now()}
	g.reads = append(g.reads, r)
	if r.chunk, r.err = g.engine.Read(after.Index, limitOf(want)); r.err == nil {
		r.data = r.chunk.GetData()
	}
	if data := r.data; len(data) > longChecksum {
		var checksum uint64
		g.s.Outside(func() { checksum = checksumOf(data) })
		r.checksum = checksum
	}
	r.done = true
	r.ready.Broadcast()
	return r
}

func (g *Guard) dropIdleReads(now time.Time) {
	g.reads = slices.DeleteFunc(g.reads, func(r *read) bool { return r.done && now.Sub(r.used) >= g.t.Source() })
}
