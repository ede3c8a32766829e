package copying

import (
	"bytes"
	"errors"
	"fmt"
	"time"

	"github.com/klauspost/compress/zstd"

	"cellmend/api"
	"cellmend/internal/guard/env"
	"cellmend/internal/sched"
	"cellmend/internal/transport"
)

const (
	// A copy of up to promptBlocks needs no connection of its own. A larger one takes another for each blocksPerStream.
	promptBlocks, blocksPerStream = 8, 4 << 20 / blockBytes
)

// askForRuns begins as many requests for blocks as are allowed now. It returns how soon time alone will allow another.
func (t *Taking) askForRuns() time.Duration {
	for len(t.backlog.waiting) > 0 && t.window.hasRoom() {
		now := t.Sched.Now()
		if wait := max(t.limit.wait(now), t.yielder.wait(now)); wait > 0 {
			return wait
		}
		blocks := min(float64(t.window.nextRun(t.limit.step())), max(t.yielder.step(), leastAnswer)/blockBytes)
		f := &fetch{Taking: t, run: t.backlog.take(int(blocks))}
		f.maxBytes = t.window.reserve(f.run)
		t.limit.spend(now, f.maxBytes)
		t.yielder.spend(now, f.run.blocks()*blockBytes)
		t.start(f.do)
	}
	return sched.Forever
}

// lane spreads the requests over several connections, since loss or one processor holds each to a speed of its own.
func (t *Taking) lane() transport.Lane {
	if t.layout.end <= promptBlocks {
		return transport.Prompt
	}
	t.calls++
	return transport.Bulk.Stream(t.calls % int(min(1+t.layout.end/blocksPerStream, transport.BulkStreams)))
}

// fetch is one request for a run of blocks.
type fetch struct {
	*Taking
	run      run
	maxBytes int
	// buffer has the receiver's own blocks, and then the source's.
	buffer []byte
	answer api.Blocks
	// stored counts the blocks that need no other request.
	stored int
}

func (f *fetch) do() error {
	f.buffer, f.answer.Data = f.idle.takeFor(f.run), f.idle.take()
	defer func() {
		f.idle.give(f.answer.GetData(), f.buffer)
		f.window.release(f.maxBytes)
		f.backlog.settle(f.run, f.stored)
	}()
	request := &api.BlocksRequest{
		Target: f.IdentityOf(f.Source), CopyId: f.id, Source: f.Fenced,
		First: f.run.first, Count: uint32(f.run.blocks()), MaxBytes: uint32(f.maxBytes), Compress: f.compressor.on,
	}
	inPlace, found := f.staging.load(f.layout.extents(f.run, f.buffer))
	if found {
		f.Sched.Outside(func() { request.Hashes = f.hasher.hashBlocks(f.buffer) })
	}
	peers := f.Receiver.Peers
	made := peers.BeginCall(0)
	var err error
	f.Receiver.Awaiting(func() {
		if err = peers.Call(f.Source, f.lane(), request, &f.answer, made.Timeout+f.window.patience()); err == nil {
			f.noteAnswer(f.answer.SizeVT())
		}
		peers.PauseAfter(made, err)
	})
	if err != nil {
		return f.missed(made.Began, err)
	}
	return f.accept(made.Began, inPlace)
}

// missed returns nil if the run is worth asking for again.
func (f *fetch) missed(asked time.Time, err error) error {
	if !errors.Is(err, transport.ErrSilent) || f.Sched.Now().Sub(f.heard) >= f.Timing.Source() {
		return f.blameSource(err)
	}
	if f.heard.After(asked) {
		return nil // the other answers say how the link does
	}
	f.window.missed()
	// Only a source that is still there is worth that patience. A term change watches its own copies.
	if f.Fenced == nil && f.stillWanted() == nil {
		if err := f.Receiver.ReachSource(f.Source); !f.heard.After(asked) {
			return err
		}
	}
	return nil
}

// accept checks and stores the answer.
func (f *fetch) accept(asked time.Time, inPlace []bool) (err error) {
	kinds, held := f.answer.GetKinds(), env.FromMicros(f.answer.GetHeldMicros())
	made := trip{
		covered: len(kinds) * blockBytes, differed: count(kinds, sentBlock) * blockBytes, wire: f.answer.SizeVT(),
		held: held, onLink: max(f.Sched.Now().Sub(asked)-held, 0), strained: f.answer.GetStrained() && f.Fenced == nil,
	}
	if f.answer.GetCompressed() && f.decoder == nil {
		if f.decoder, err = zstd.NewReader(nil, zstd.WithDecoderMaxMemory(longestRun*blockBytes)); err != nil {
			return err
		}
	}
	decoder := f.decoder
	if f.Sched.Outside(func() { err = f.assemble(decoder) }); err != nil {
		return f.blameSource(fmt.Errorf("blocks %d to %d: %w", f.run.first, f.run.end, err))
	}
	extents := f.layout.extents(run{f.run.first, f.run.first + uint64(len(kinds))}, f.buffer)
	if err := f.write(func() error { return f.staging.store(extents, inPlace, kinds) }); err != nil {
		return err
	}
	now, size := f.Sched.Now(), 0
	for _, e := range extents {
		size += len(e.data)
	}
	f.stored, made.took = len(kinds), now.Sub(asked)
	f.tally.note(now, size, min(count(kinds, sameBlock)*blockBytes, size), made.wire)
	f.window.note(made)
	f.limit.spend(now, made.wire-f.maxBytes)
	f.yielder.note(now, made)
	f.compressor.note(now, made, f.limit.rate)
	return nil
}

// assemble makes the buffer what the source read. It runs without the turn.
func (f *fetch) assemble(decoder *zstd.Decoder) (err error) {
	kinds, sent := f.answer.GetKinds(), f.answer.GetData()
	if f.answer.GetCompressed() {
		if sent, err = decoder.DecodeAll(sent, nil); err != nil {
			return err
		}
	}
	if len(sent) == len(f.buffer) && len(kinds) == f.run.blocks() {
		f.buffer, f.answer.Data = sent, f.buffer // all of it came, so there is nothing to put together
	} else if err := scatter(f.buffer, kinds, sent); err != nil {
		return err
	}
	if !bytes.Equal(f.hasher.appendHash(nil, f.buffer[:len(kinds)*blockBytes]), f.answer.GetHash()) {
		return errors.New("they do not have the hash that it read")
	}
	return nil
}
