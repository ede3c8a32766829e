package server

import (
	"context"
	"encoding/binary"
	"errors"
	"io"
	"slices"

	"cellmend/internal/postgres/wal"
)

// The layout of BufferDesc, in buf_internals.h.
const (
	descriptorBytes                                      = 64
	bufferForkAt, bufferBlockAt, bufferIDAt, bufferState = 12, 16, 20, 24
	bufferIsDirty                                        = 1 << 23
)

const descriptorsQuery = Briefly + `select off, size from pg_get_shmem_allocations() where name = 'Buffer Descriptors'`

// Buffers reads which pages a running server has changed and has yet to write.
type Buffers struct {
	memory         *Memory
	address, bytes int64
}

// Unwritten has such pages of the main forks, and of the visibility maps.
type Unwritten struct{ Pages, Maps map[wal.Page]bool }

// OpenBuffers returns a result that must be closed.
func (p *Process) OpenBuffers(ctx context.Context, session *Session) (*Buffers, error) {
	memory, err := p.OpenMemory()
	if err != nil {
		return nil, err
	}
	b := &Buffers{memory: memory}
	if err = session.Numbers(ctx, descriptorsQuery, &b.address, &b.bytes); err == nil {
		b.address += int64(memory.Segment)
		_, err = b.Unwritten(nil)
	}
	if err != nil {
		return nil, errors.Join(err, b.Close())
	}
	return b, nil
}

// Close lets go of the server's memory.
func (b *Buffers) Close() error { return b.memory.Close() }

// Unwritten lists every page of some files that was changed before the call, unless its file has the change when the call returns.
// The layout is private to the server, so it checks that each buffer has its own number.
func (b *Buffers) Unwritten(files map[wal.File]bool) (Unwritten, error) {
	found := Unwritten{Pages: map[wal.Page]bool{}, Maps: map[wal.Page]bool{}}
	descriptors, window, id := io.NewSectionReader(b.memory, b.address, b.bytes), make([]byte, 1024*descriptorBytes), uint32(0)
	for left := b.bytes - b.bytes%descriptorBytes; left > 0; left -= int64(len(window)) {
		window = window[:min(left, int64(len(window)))]
		if _, err := io.ReadFull(descriptors, window); err != nil {
			return Unwritten{}, err
		}
		for descriptor := range slices.Chunk(window, descriptorBytes) {
			field := func(at int) uint32 { return binary.LittleEndian.Uint32(descriptor[at:]) }
			if field(bufferIDAt) != id {
				return Unwritten{}, errors.New("the server's buffers are not laid out as expected")
			}
			if id++; field(bufferState)&bufferIsDirty == 0 {
				continue
			}
			page := wal.Page{File: wal.File{Space: field(0), Database: field(4), Number: field(8)}, Block: field(bufferBlockAt)}
			switch fork := field(bufferForkAt); {
			case !files[page.File]:
			case fork == 0:
				found.Pages[page] = true
			case fork == wal.MapFork:
				found.Maps[page] = true
			}
		}
	}
	return found, nil
}
