package transfer

import (
	"cellmend/api"
	"cellmend/internal/shard"
)

// A write's two messages are used again and again. Among hundreds of replicas every line
// of a process's memory is cold, and allocating their parts was a tenth of a write's cost.

// BatchBuffer is a Batch with room for its parts. Of those, only a chunk's data may be kept.
type BatchBuffer struct {
	batch     api.Batch
	chunk     api.Chunk
	end, last api.Position
	stamp     api.Stamp
}

// Ending returns an empty batch from a log that ends at a position.
func (b *BatchBuffer) Ending(end shard.Position) *api.Batch {
	*b = BatchBuffer{}
	b.batch.End = SetPosition(&b.end, end)
	return &b.batch
}

// Blank returns a batch to be decoded into, which Received must follow.
func (b *BatchBuffer) Blank() *api.Batch {
	batch := b.Ending(shard.Position{})
	batch.Chunk, b.chunk.Last, batch.Stamp = &b.chunk, &b.last, &b.stamp
	return batch
}

// Received leaves out the chunk of a batch that has just been decoded, if it came with none.
func (b *BatchBuffer) Received() {
	if len(b.chunk.GetData()) == 0 {
		b.batch.Chunk = nil
	}
}

// Batch is the batch that it holds.
func (b *BatchBuffer) Batch() *api.Batch { return &b.batch }

// Stamp is the room for that batch's stamp.
func (b *BatchBuffer) Stamp() *api.Stamp { return &b.stamp }

// SetPosition fills in a position's message.
func SetPosition(into *api.Position, p shard.Position) *api.Position {
	into.Term, into.Index = p.Term, p.Index
	return into
}

// FetchBuffer is a FetchRequest with room for its parts.
type FetchBuffer struct {
	request  api.FetchRequest
	position api.Position
	want     api.Want
	stamp    api.Stamp
}

// Between returns an empty request from a replica to another.
func (b *FetchBuffer) Between(from *api.Member, target *api.Identity) *api.FetchRequest {
	*b = FetchBuffer{}
	r := &b.request
	r.Target, r.From, r.Position, r.Want, r.Stamp = target, from, &b.position, &b.want, &b.stamp
	return r
}

// Request is the request that it holds.
func (b *FetchBuffer) Request() *api.FetchRequest { return &b.request }
