package wal

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"sync"
)

// The layout of XLogCtlData, in xlog.c.
const (
	// reservedAt is Insert.CurrBytePos.
	reservedAt = 8
	// controlBytes covers the struct, and so its pointer to the pages.
	controlBytes = 1024
)

const (
	// maxLook bounds the WAL that one look reads.
	maxLook = 1 << 20
	// A backend copies a record in well under the time of this many looks, unless it has lost its processor.
	maxLooks = 3
)

// Control says where a server keeps its allocation "XLOG Ctl".
type Control struct {
	Address, Bytes uint64
	// Pages is wal_buffers.
	Pages uint64
}

// Buffers reads the WAL that a running server has made and not yet written.
type Buffers struct {
	memory io.ReaderAt
	size   SegmentSize
	// reserved and pages are addresses in memory, and ring is the length of the pages.
	reserved, pages int64
	ring            LSN

	mu sync.Mutex
	// scanned is a boundary, and drawn the last record before it that may have moved a sequence.
	scanned, drawn LSN
	window         []byte
}

// OpenBuffers finds the pages. The layout is private to the server, so the caller
// must call Check before it relies on Drawn.
func OpenBuffers(memory io.ReaderAt, control Control, size SegmentSize) (*Buffers, error) {
	words := make([]byte, controlBytes)
	if _, err := memory.ReadAt(words, int64(control.Address)); err != nil {
		return nil, err
	}
	ring, pages := control.Pages*PageSize, uint64(0)
	// The pages come last, and their alignment leaves less than two more unused. What
	// comes just before them can be aligned too.
	for last := control.Address + control.Bytes - ring; len(words) > 0; words = words[8:] {
		if word := binary.LittleEndian.Uint64(words); word%PageSize == 0 && word <= last && last-word < 2*PageSize {
			pages = max(pages, word)
		}
	}
	if pages == 0 {
		return nil, errors.New("nothing points to the WAL's pages")
	}
	return &Buffers{memory: memory, size: size, reserved: int64(control.Address + reservedAt), pages: int64(pages), ring: LSN(ring)}, nil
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
	return b.size.endOf(usable), err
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

// Drawn returns a boundary, no lower than after, that is past every sequence record
// made before the call. What can't be read counts as such a record.
func (b *Buffers) Drawn(after LSN) (LSN, error) {
	end, err := b.end()
	if err != nil || end <= after {
		return after, err
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	b.scanned = max(b.scanned, after)
	for looks := 0; b.scanned < end && end-b.scanned <= min(b.ring, maxLook) && looks < maxLooks; looks++ {
		if err := b.look(end); err != nil {
			return 0, err
		}
	}
	if b.scanned < end {
		b.scanned, b.drawn = end, end
	}
	return max(after, min(b.drawn, end)), nil
}

// look scans towards end, as far as the records are whole.
func (b *Buffers) look(end LSN) error {
	from := b.scanned
	b.window = append(b.window[:0], make([]byte, end-from)...)
	wrap := min(end-from, b.ring-from%b.ring)
	if _, err := b.memory.ReadAt(b.window[:wrap], b.pages+int64(from%b.ring)); err != nil {
		return err
	}
	if _, err := b.memory.ReadAt(b.window[wrap:], b.pages); err != nil {
		return err
	}
	b.scan(from)
	return nil
}

func (b *Buffers) scan(from LSN) {
	for {
		at := b.scanned
		// A page may hold sound records from another lap of the ring. None of those points into the last lap before at.
		r, err := b.size.record(b.window[at-from:], at)
		if err != nil || r.previous() >= at || r.previous()+b.ring < at+longPageHeader {
			return
		}
		if b.scanned = r.end; r.draws() {
			b.drawn = r.end
		}
	}
}
