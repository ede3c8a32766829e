package guard

import (
	"errors"
	"fmt"
	"time"

	"cellmend/api"
	"cellmend/internal/timing"
	"cellmend/internal/transport"
)

const (
	// batchBytes is about the most that one answer carries, and promptBytes the
	// most that one carries beside the messages that show who is alive.
	batchBytes  = 1 << 20
	promptBytes = 64 << 10
	// leastWindow is many packets, so a link that loses all large ones shows as stalled.
	leastWindow = 16 << 10
	// windowGrowth bounds how much more is asked for after an answer that came quickly.
	windowGrowth = 4
	// maxChunkBytes bounds one chunk, and so one entry.
	maxChunkBytes = 2 << 30
)

// intake is the receiving end of a transfer. It asks for as much as the link
// carries in a moment, so every answer comes in time and shows progress, and it
// keeps the parts of anything larger until the rest has come.
type intake struct {
	// window is the most to ask for, or zero before anything is known.
	window int
	// patience is a timeout that lost or slow answers have lengthened.
	patience  time.Duration
	bulkUntil time.Time
	// partial is the start of the data that whole describes.
	partial []byte
	whole   *api.Part
}

// transfer is a call for data.
type transfer struct {
	call
	// maxBytes and have are what it wants.
	maxBytes uint32
	have     *api.Part
}

func (t transfer) want(into *api.Want) *api.Want {
	into.MaxBytes, into.Have = t.maxBytes, t.have
	return into
}

// begin fits a call to the data that it may bring.
func (in *intake) begin(t timing.Guard, made call, roundTrip time.Duration) transfer {
	bulk := made.began.Before(in.bulkUntil)
	if in.window == 0 || !bulk && in.window > promptBytes {
		in.window = promptBytes
	}
	if bulk {
		made.lane = transport.Bulk
		made.timeout = max(made.wait+t.Call(0, roundTrip)+transferTime(roundTrip), in.patience)
	}
	var have *api.Part
	if in.whole != nil {
		have = &api.Part{Checksum: in.whole.GetChecksum(), Size: in.whole.GetSize(), Offset: uint64(len(in.partial))}
	}
	return transfer{made, uint32(in.window), have}
}

// transferTime is how long an answer's bytes should take. A long link needs a few round trips to fill.
func transferTime(roundTrip time.Duration) time.Duration { return max(partTime, 2*roundTrip) }

// missed notes an answer that did not come in time.
func (in *intake) missed(now time.Time) {
	in.window, in.bulkUntil = leastWindow, now.Add(bulkFor+longestPatience)
	in.patience = min(max(2*in.patience, leastPatience), longestPatience)
}

// arrived sizes the next request by how long this answer was on the link.
func (in *intake) arrived(now time.Time, size int, onLink, roundTrip time.Duration) {
	in.patience = min(3*onLink, longestPatience)
	if size < in.window/2 {
		if soon := now.Add(bulkFor); soon.Before(in.bulkUntil) {
			in.bulkUntil = soon
		}
		return
	}
	fits := int64(size) * int64(transferTime(roundTrip)) / int64(max(onLink-roundTrip, time.Microsecond))
	in.window = int(max(min(fits, int64(windowGrowth*in.window), batchBytes), leastWindow))
	in.bulkUntil = now.Add(bulkFor)
}

// join returns the whole of the data, once this is its last part.
func (in *intake) join(data []byte, part *api.Part) (all []byte, whole bool, err error) {
	switch {
	case part == nil:
		if len(data) > 0 {
			in.drop()
		}
		return data, true, nil
	case part.GetSize() > maxChunkBytes:
		return nil, false, fmt.Errorf("a chunk of %d bytes is over the limit of %d", part.GetSize(), maxChunkBytes)
	case part.GetOffset() == 0:
		in.partial, in.whole = make([]byte, 0, part.GetSize()), part
	}
	if !sameData(part, in.whole) || part.GetOffset() != uint64(len(in.partial)) || len(data) > cap(in.partial)-len(in.partial) {
		in.drop()
		return nil, false, errors.New("a part does not continue those before it")
	}
	if in.partial = append(in.partial, data...); !final(data, part) {
		return nil, false, nil
	}
	all = in.partial
	in.drop()
	return all, true, nil
}

func (in *intake) drop() { in.partial, in.whole = nil, nil }

// accept takes the data of an answer that has just come.
func (g *Guard) accept(in *intake, made transfer, data []byte, part *api.Part, heldMicros uint32) (all []byte, whole bool, err error) {
	now := g.s.Now()
	in.arrived(now, len(data), now.Sub(made.began)-fromMicros(heldMicros), g.roundTrip())
	if len(data) > 0 {
		g.health.received, g.health.receivedAt = g.health.received+uint64(len(data)), now
	}
	return in.join(data, part)
}

// assemble reports whether a batch can be taken, and if so gives its chunk all its data.
func (g *Guard) assemble(made transfer, batch *api.Batch) (bool, error) {
	data, whole, err := g.accept(&g.intake, made, batch.GetChunk().GetData(), batch.GetPart(), batch.GetHeldMicros())
	if whole && batch.GetChunk() != nil {
		batch.Chunk.Data = data
	}
	return whole, err
}

// pauseAfter keeps a call that fails at once from being repeated at once.
func (g *Guard) pauseAfter(made call, err error) {
	if errors.Is(err, transport.ErrSilent) && g.s.Now().Sub(made.began) < g.t.Retry(0) {
		g.s.Sleep(g.t.Retry(0))
	}
}
