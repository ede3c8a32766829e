package transfer

import (
	"errors"
	"fmt"
	"time"

	"cellmend/api"
	"cellmend/internal/guard/peer"
	"cellmend/internal/guard/revert"
	"cellmend/internal/timing"
	"cellmend/internal/transport"
)

const (
	// BatchBytes is about the most that one answer carries, and promptBytes the
	// most that one carries beside the messages that show who is alive.
	BatchBytes  = 1 << 20
	promptBytes = 64 << 10
	// mostWindow bounds the bytes of all the answers that are under way together, and so the memory that they take at each end.
	mostWindow = revert.MostUnstamped * BatchBytes
	// LeastWindow is many packets, so a link that loses all large ones shows as stalled.
	LeastWindow = 16 << 10
	// windowGrowth bounds how much more is asked for after an answer that came quickly.
	windowGrowth = 4
	// maxChunkBytes bounds one chunk, and so one entry.
	maxChunkBytes = 2 << 30
)

// These only pace transfers. The durations that decide a repair are in package timing.
const (
	// partTime is about how long one answer should occupy a link.
	partTime = 250 * time.Millisecond
	// lossyPartTime bounds how far that is stretched to ride out lost packets.
	lossyPartTime = 1500 * time.Millisecond
	// bulkFor is how long after a large or a lost answer the next ones take the bulk lane.
	bulkFor = 2 * time.Second
	// The timeout of a transfer doubles after each lost answer, within these bounds.
	leastPatience, longestPatience = time.Second, 8 * time.Second
)

// Intake is the receiving end of a transfer. It asks for as much as the link
// carries in a moment, so every answer comes in time and shows progress, and it
// keeps the parts of anything larger until the rest has come.
type Intake struct {
	// window is the most to ask for, in one request or in several together. It is zero before anything is known.
	window int
	// arrivedBytes counts all that has come.
	arrivedBytes int64
	// patience is a timeout that lost or slow answers have lengthened.
	patience  time.Duration
	bulkUntil time.Time
	// have is the data that is coming in parts, with the offset of the next. Partial has those so far, unless they are spooled.
	have    *api.Part
	partial []byte
}

// Request is a call for data.
type Request struct {
	peer.Call
	// maxBytes and have are what it wants.
	maxBytes uint32
	have     *api.Part
	// arrivedBefore is the intake's count when it began.
	arrivedBefore int64
}

// Filled reports whether an answer of some size would probably have been larger, had more been asked for.
func (t Request) Filled(size int) bool { return size >= int(t.maxBytes/2) }

// Want fills in what the request asks for.
func (t Request) Want(into *api.Want) *api.Want {
	into.MaxBytes, into.Have = t.maxBytes, t.have
	return into
}

// Begin fits a call to the data that it may bring.
func (in *Intake) Begin(t timing.Guard, made peer.Call, roundTrip time.Duration) Request {
	return in.BeginAmong(1, t, made, roundTrip)
}

// Depth is how many requests should share the window. They spread over the bulk lane's streams before they grow to their full size.
func (in *Intake) Depth() int {
	return max(min(in.window/promptBytes, transport.BulkStreams), in.window/BatchBytes, 1)
}

// BeginAmong is Begin for one of several calls that are under way together.
func (in *Intake) BeginAmong(depth int, t timing.Guard, made peer.Call, roundTrip time.Duration) Request {
	bulk := made.Began.Before(in.bulkUntil)
	if in.window == 0 || !bulk && in.window > promptBytes {
		in.window = promptBytes
	}
	size := in.window
	if bulk {
		made.Lane = transport.Bulk
		made.Timeout = max(made.Wait+t.Call(0, roundTrip)+transferTime(roundTrip), in.patience)
		size = min(max(size/depth, LeastWindow), BatchBytes)
	}
	if bulk && depth > 1 {
		made.Timeout *= 2 // its connection may be new, and its loss would waste all the answers after it
	}
	return Request{made, uint32(size), in.have, in.arrivedBytes}
}

// transferTime is how long the window's bytes should take. A long link needs a few round trips to fill, and a few more to repeat lost packets.
func transferTime(roundTrip time.Duration) time.Duration {
	return max(partTime, 2*roundTrip, min(12*roundTrip, lossyPartTime))
}

// Missed notes an answer that did not come in time.
func (in *Intake) Missed(now time.Time) {
	in.window, in.bulkUntil = LeastWindow, now.Add(bulkFor+longestPatience)
	in.patience = min(max(2*in.patience, leastPatience), longestPatience)
}

// arrived sizes the window by all that came while this answer was on the link.
func (in *Intake) arrived(now time.Time, made Request, size int, onLink, roundTrip time.Duration) {
	in.patience = min(3*onLink, longestPatience)
	if in.arrivedBytes += int64(size); !made.Filled(size) {
		if soon := now.Add(bulkFor); soon.Before(in.bulkUntil) {
			in.bulkUntil = soon
		}
		return
	}
	meanwhile := in.arrivedBytes - made.arrivedBefore
	fits := meanwhile * int64(transferTime(roundTrip)) / int64(max(onLink-roundTrip, time.Microsecond))
	in.window = int(max(min(fits, windowGrowth*max(meanwhile, int64(made.maxBytes)), mostWindow), LeastWindow))
	in.bulkUntil = now.Add(bulkFor)
}

// join returns the whole of the data, once this is its last part.
func (in *Intake) join(data []byte, part *api.Part) (all []byte, whole bool, err error) {
	if part == nil {
		if len(data) > 0 {
			in.Drop()
		}
		return data, true, nil
	}
	all = in.partial
	if err := in.advance(data, part); err != nil {
		return nil, false, err
	}
	if part.GetOffset() == 0 {
		all = make([]byte, 0, part.GetSize())
	}
	if all = append(all, data...); !final(data, part) {
		in.partial = all
		return nil, false, nil
	}
	return all, true, nil
}

// advance counts a part that continues those before it, or begins some data again. It drops them all after the last.
func (in *Intake) advance(data []byte, part *api.Part) error {
	have, end := in.have, part.GetOffset()+uint64(len(data))
	switch in.Drop(); {
	case part.GetSize() > maxChunkBytes:
		return fmt.Errorf("a chunk of %d bytes is over the limit of %d", part.GetSize(), maxChunkBytes)
	case part.GetOffset() > 0 && (!sameData(part, have) || part.GetOffset() != have.GetOffset()) || end > part.GetSize():
		return errors.New("a part does not continue those before it")
	case end < part.GetSize():
		in.have = &api.Part{Checksum: part.GetChecksum(), Size: part.GetSize(), Offset: end}
	}
	return nil
}

// Drop forgets the parts that have come.
func (in *Intake) Drop() { in.partial, in.have = nil, nil }

// Outstanding returns how many bytes have yet to come of data that comes in parts, and whether there is any such data.
func (in *Intake) Outstanding() (bytes int, inParts bool) {
	return int(in.have.GetSize() - in.have.GetOffset()), in.have != nil
}
