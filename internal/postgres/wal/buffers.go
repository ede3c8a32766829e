package wal

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
)

// The layout of XLogCtlData, in xlog.c.
const (
	// reservedAt is Insert.CurrBytePos.
	reservedAt = 8
	// controlBytes covers the struct, and so its pointer to the pages.
	controlBytes = 1024
)

// Control says where a server keeps its allocation "XLOG Ctl".
type Control struct {
	Address, Bytes uint64
	// Pages is wal_buffers.
	Pages uint64
}

// Buffers reads all the WAL that a running server has made: from its memory, or from its files what has left that.
type Buffers struct {
	memory io.ReaderAt
	files  Files
	// These are addresses in memory, and ring is the length of the pages.
	reserved, pages, pagesPointer int64
	ring                          LSN
}

// OpenBuffers finds the pages. The layout is private to the server, so the caller
// must call Check before it relies on them.
func OpenBuffers(memory io.ReaderAt, control Control, files Files) (*Buffers, error) {
	words := make([]byte, controlBytes)
	if _, err := memory.ReadAt(words, int64(control.Address)); err != nil {
		return nil, err
	}
	ring, pages, pointer := control.Pages*PageSize, uint64(0), uint64(0)
	// The pages come last, and their alignment leaves less than two more unused. What
	// comes just before them can be aligned too.
	for last := control.Address + control.Bytes - ring; len(words) > 0; words = words[8:] {
		if word := binary.LittleEndian.Uint64(words); word%PageSize == 0 && word <= last && last-word < 2*PageSize && word > pages {
			pages, pointer = word, control.Address+uint64(controlBytes-len(words))
		}
	}
	if pages == 0 {
		return nil, errors.New("nothing points to the WAL's pages")
	}
	return &Buffers{memory: memory, files: files, reserved: int64(control.Address + reservedAt), pages: int64(pages), pagesPointer: int64(pointer), ring: LSN(ring)}, nil
}

// Check compares the buffers with the server's own word on where its next record goes.
func (b *Buffers) Check(next func() (LSN, error)) error {
	before, unasked := next()
	end, unread := b.end()
	after, err := next()
	if err := errors.Join(unasked, unread, err); err != nil {
		return err
	}
	if end+longPageHeader < before || end > after {
		return fmt.Errorf("its memory has the WAL end at %s, not between %s and %s", end, before, after)
	}
	// The page may be a later lap's by now.
	place := (end - 1) % b.ring &^ (PageSize - 1)
	page, err := b.word(b.pages + int64(place) + pageAddressAt)
	if err == nil && (LSN(page)+PageSize < end || LSN(page)%b.ring != place) {
		err = fmt.Errorf("its memory has page %s in the place of %s", LSN(page), end)
	}
	return err
}

func (b *Buffers) word(address int64) (uint64, error) {
	var word [8]byte
	_, err := b.memory.ReadAt(word[:], address)
	return binary.LittleEndian.Uint64(word[:]), err
}

// end is that of the last record that any backend has begun to make.
func (b *Buffers) end() (LSN, error) {
	usable, err := b.word(b.reserved)
	return b.files.Size.endOf(usable), err
}

// endOf gives the address after a count of bytes that leaves out the pages' headers.
func (s SegmentSize) endOf(usable uint64) LSN {
	const first, other = PageSize - longPageHeader, PageSize - shortPageHeader
	perSegment := first + (uint64(s)/PageSize-1)*other
	segment, left := LSN(usable/perSegment)*LSN(s), LSN(usable%perSegment)
	switch {
	case left == 0:
		return segment
	case left <= first:
		return segment + longPageHeader + left
	}
	pagesBegun := (left - first + other - 1) / other
	return segment + longPageHeader + left + pagesBegun*shortPageHeader
}

// copyRing fills window with whatever the ring has in the places of the bytes from an address on.
func (b *Buffers) copyRing(window []byte, from LSN) error {
	for done, length := LSN(0), LSN(len(window)); done < length; {
		place := (from + done) % b.ring
		n, err := b.memory.ReadAt(window[done:min(length, done+b.ring-place)], b.pages+int64(place))
		if err != nil {
			return err
		}
		done += LSN(n)
	}
	return nil
}

// read fills window from the start of a page on, and returns how much of it comes
// before the pages that still wait for their places in the ring.
func (b *Buffers) read(ctx context.Context, window []byte, from LSN) (placed LSN, err error) {
	length := LSN(len(window))
	if err := b.copyRing(window, from); err != nil {
		return 0, err
	}
	var gone LSN
	for page := LSN(0); page+shortPageHeader <= length; page += PageSize {
		// An address of 0 is that of a page which is being cleared.
		address, next := LSN(binary.LittleEndian.Uint64(window[page+pageAddressAt:])), min(page+PageSize, length)
		if address == 0 || address >= from+page || (from+page-address)%b.ring != 0 {
			placed = next
		}
		if address > from+page {
			gone = next
		}
	}
	if gone == 0 {
		return placed, nil
	}
	if err := ctx.Err(); err != nil {
		return 0, err
	}
	// The server writes a page before it gives its place to a later one.
	var segment held
	defer segment.release()
	_, err = b.files.readInto(&segment, window[:gone], from)
	return placed, err
}
