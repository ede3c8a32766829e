package copying

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/klauspost/compress/zstd"

	"cellmend/api"
	"cellmend/internal/engine"
	"cellmend/internal/guard/transfer"
	"cellmend/internal/sched"
)

const (
	// pageTime is about how long the making of a page may hold its request.
	pageTime = 100 * time.Millisecond
	// encoders bounds the processors that compress one copy.
	encoders = 4
)

// outgoingFiles makes the pages of a copy's list of files, and reads their blocks.
type outgoingFiles struct {
	sched  sched.Scheduler
	engine engine.Engine
	source engine.CopySource // nil once it is closed
	hasher hasher
	// usualWrite is how long the replica's writes took before the copy.
	usualWrite time.Duration

	layout layout
	page   *api.ListPage
	idle   buffers
	// encoder is nil until it is needed.
	encoder *zstd.Encoder
}

func openFiles(s sched.Scheduler, e engine.Engine, key []byte, usualWrite time.Duration) (*outgoingFiles, error) {
	h, err := newHasher(key)
	if err != nil {
		return nil, api.Refuse(api.Code_CODE_INVALID, "the copy's key: %v", err)
	}
	source, err := e.GiveCopy()
	if err != nil {
		return nil, err
	}
	return &outgoingFiles{sched: s, engine: e, source: source, hasher: h, usualWrite: usualWrite}, nil
}

// advance makes the next page of the list, and reports whether that is the last. It may yield.
func (f *outgoingFiles) advance(request *api.CopyRequest) (last bool, err error) {
	want, state := request.GetList(), f.engine.State()
	if f.page.GetBarrier() && want.GetStored() != f.layout.end {
		return false, api.Refuse(api.Code_CODE_INVALID, "the next page was asked for before all blocks were stored")
	}
	f.layout.forget(want.GetStored())
	f.page = &api.ListPage{TotalBytes: state.DataBytes, LogIndex: state.End.Index}
	err = f.fillPage(int(cmp.Or(request.GetWant().GetMaxBytes(), transfer.LeastWindow)), int64(min(want.GetBlocks(), mostAhead))*blockBytes)
	f.page.End, f.page.Progress, f.page.Barrier = f.layout.end, f.source.Progress(), errors.Is(err, engine.ErrBarrier)
	if last = errors.Is(err, engine.ErrEnd); last || f.page.GetBarrier() || errors.Is(err, engine.ErrNotYet) {
		err = nil
	}
	return last, err
}

// fillPage lists files until the page is long enough, or those of them that are in memory large enough.
func (f *outgoingFiles) fillPage(room int, memory int64) error {
	for began := f.sched.Now(); room > 0 && memory >= 0 && f.sched.Now().Sub(began) < pageTime; {
		file, err := f.source.Next()
		if err != nil {
			return err
		}
		listed := &api.ListedFile{Name: []byte(file.Name), Size: uint64(file.Size), Directory: file.Dir}
		f.layout.add(file)
		f.page.Files, room = append(f.page.Files, listed), room-listed.SizeVT()
		if file.InMemory {
			memory -= file.Size
		}
	}
	return nil
}

// close may yield, and may be called again.
func (f *outgoingFiles) close() {
	if source := f.source; source != nil {
		f.source, f.layout.files, f.idle = nil, nil, nil
		source.Close()
	}
}

// read answers a request for blocks. The answer must be encoded before the caller yields, since its memory is used again.
func (f *outgoingFiles) read(request *api.BlocksRequest) (answer *api.Blocks, err error) {
	r, hashes := run{request.GetFirst(), request.GetFirst() + uint64(request.GetCount())}, len(request.GetHashes())
	unlisted := api.Refuse(api.Code_CODE_INVALID, "the copy does not have blocks %d to %d now", r.first, r.end)
	if !f.layout.holds(r) || r.blocks() > longestRun || hashes != 0 && hashes != r.blocks()*hashBytes {
		return nil, unlisted
	}
	var encoder *zstd.Encoder
	if request.GetCompress() {
		if encoder, err = f.needEncoder(); err != nil {
			return nil, err
		}
	}
	buffer, spare := f.idle.takeFor(r), f.idle.takeFor(r)
	defer f.idle.give(spare, buffer)
	extents := f.layout.extents(r, buffer)
	f.sched.Outside(func() {
		if err = readExtents(extents); err == nil {
			answer = pack(buffer, f.hasher.classify(buffer, request.GetHashes()), spare, int(request.GetMaxBytes()), encoder)
			answer.Hash = f.hasher.appendHash(nil, buffer[:len(answer.GetKinds())*blockBytes])
		}
	})
	if !f.layout.holds(r) {
		return nil, unlisted // the engine has moved on, so what was read may be anything
	}
	return answer, err
}

func (f *outgoingFiles) needEncoder() (_ *zstd.Encoder, err error) {
	if f.encoder == nil {
		f.encoder, err = zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderConcurrency(encoders),
			zstd.WithWindowSize(longestRun*blockBytes), zstd.WithEncoderCRC(false))
	}
	return f.encoder, err
}

func readExtents(extents []extent) error {
	for _, e := range extents {
		if n, err := e.file.Content.ReadAt(e.data, e.offset); n < len(e.data) {
			return fmt.Errorf("reading %s: %w", e.file.Name, cmp.Or(err, io.ErrUnexpectedEOF))
		}
		clear(e.padding)
	}
	return nil
}

// pack makes an answer of as many of the blocks as fit, and at least one. It compresses them unless the encoder is nil.
func pack(buffer, kinds, spare []byte, maxBytes int, encoder *zstd.Encoder) *api.Blocks {
	for {
		answer := &api.Blocks{Kinds: kinds, Data: gather(buffer, kinds, spare)}
		if encoder != nil && len(answer.Data) > 0 {
			if packed := encoder.EncodeAll(answer.Data, nil); len(packed) < len(answer.Data) {
				answer.Data, answer.Compressed = packed, true
			}
		}
		if len(answer.Data) <= maxBytes || len(kinds) == 1 {
			return answer
		}
		kinds = kinds[:max(len(kinds)*maxBytes/len(answer.Data), 1)]
	}
}
