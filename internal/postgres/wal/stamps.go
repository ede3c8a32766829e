package wal

import (
	"encoding/base64"
	"encoding/binary"
	"errors"
	"slices"
)

// The layout of rmgrlist.h, pg_control.h, heapam_xlog.h and hash_xlog.h.
const (
	btreeManager, hashManager, ginManager, gistManager = 11, 12, 13, 14
	spgistManager, brinManager, genericManager         = 16, 17, 20
	imageInfo, visibleInfo                             = 0xB0, 0x40
	hashMoveInfo, hashSqueezeInfo, hashDeleteInfo      = 0x70, 0x80, 0x90
)

// Stamp is where the last record begins that changed a page, or 0 if that is not known. The page's own LSN is later.
// Records are aligned, so the lowest bit is free to mark a loose one.
type Stamp uint64

const loose Stamp = 1

// At returns the record's address.
func (s Stamp) At() LSN { return LSN(s &^ loose) }

// Loose reports whether a primary may log the change before it has the page in a buffer or a file.
func (s Stamp) Loose() bool { return s&loose != 0 }

// stamp returns 0 unless both a primary and a standby are sure to store the page with the record's LSN.
func (r *record) stamp(page blockRef, at LSN) Stamp {
	if page.fork != mainFork || !page.used {
		return 0
	}
	switch info := r.header[recordInfoAt] & 0xF0; r.header[recordManagerAt] {
	case xlogManager:
		// An image that is logged for a hint's sake need not be stored.
		if info == imageInfo {
			return Stamp(at) | loose
		}
	case heapManager:
		if info == inPlaceInfo {
			return Stamp(at) | loose
		}
		return Stamp(at)
	case heap2Manager:
		// A primary does not write a page that only its visibility map has news of.
		if info != visibleInfo {
			return Stamp(at)
		}
	case hashManager:
		// These name a bucket's first page only to lock it, and a squeeze may have nothing to move to its second.
		locked := page.id == 0 && (info == hashMoveInfo || info == hashDeleteInfo) || page.id <= 1 && info == hashSqueezeInfo
		if !locked {
			return Stamp(at)
		}
	case btreeManager, ginManager, gistManager, sequenceManager, spgistManager, brinManager, genericManager:
		return Stamp(at)
	}
	return 0
}

// chunkPages is how many pages' stamps are kept together.
const chunkPages = 512

// Stamps has those of a file's pages, by chunk. Its zero value is empty.
type Stamps map[uint32]stampChunk

// stampChunk never ends with a 0, and is never empty.
type stampChunk []Stamp

// Of returns a page's.
func (s Stamps) Of(block uint32) Stamp {
	if chunk, i := s[block/chunkPages], int(block%chunkPages); i < len(chunk) {
		return chunk[i]
	}
	return 0
}

func (s *Stamps) set(block uint32, stamp Stamp) {
	if *s == nil {
		*s = Stamps{}
	}
	chunk, i := (*s)[block/chunkPages], int(block%chunkPages)
	if i >= len(chunk) {
		chunk = append(chunk, make(stampChunk, i+1-len(chunk))...)
		(*s)[block/chunkPages] = chunk
	}
	chunk[i] = stamp
}

// newest returns the latest in the chunks that a run touches.
func (s Stamps) newest(run Run) (at LSN) {
	for number := run.From / chunkPages; number <= (run.To-1)/chunkPages; number++ {
		if chunk := s[number]; chunk != nil {
			at = max(at, slices.Max(chunk).At())
		}
	}
	return at
}

// Reach returns the page after the last whose stamp counts.
func (s Stamps) Reach(counts func(Stamp) bool) (pages uint32) {
	for number, chunk := range s {
		for end := uint32(len(chunk)); end > 0 && number*chunkPages+end > pages; end-- {
			if stamp := chunk[end-1]; stamp != 0 && counts(stamp) {
				pages = number*chunkPages + end
			}
		}
	}
	return pages
}

// cut forgets the pages from one on.
func (s Stamps) cut(from uint32) {
	for number, chunk := range s {
		if first := number * chunkPages; first+uint32(len(chunk)) > from {
			s.keep(number, chunk[:max(from, first)-first])
		}
	}
}

func (s Stamps) forget(which func(Stamp) bool) {
	for number, chunk := range s {
		for i, stamp := range chunk {
			if which(stamp) {
				chunk[i] = 0
			}
		}
		s.keep(number, chunk)
	}
}

func (s Stamps) keep(number uint32, chunk stampChunk) {
	for len(chunk) > 0 && chunk[len(chunk)-1] == 0 {
		chunk = chunk[:len(chunk)-1]
	}
	if s[number] = chunk; len(chunk) == 0 {
		delete(s, number)
	}
}

func (s Stamps) clone() Stamps {
	cloned := make(Stamps, len(s))
	for number, chunk := range s {
		cloned[number] = slices.Clone(chunk)
	}
	return cloned
}

// MarshalText gives each stamp as its distance from the one before, since neighbours are often written together.
func (c stampChunk) MarshalText() ([]byte, error) {
	var packed []byte
	var last Stamp
	for _, stamp := range c {
		packed, last = binary.AppendVarint(packed, int64(stamp-last)), stamp
	}
	return base64.StdEncoding.AppendEncode(nil, packed), nil
}

// UnmarshalText undoes MarshalText.
func (c *stampChunk) UnmarshalText(text []byte) error {
	packed, err := base64.StdEncoding.AppendDecode(nil, text)
	for last := Stamp(0); err == nil && len(packed) > 0; {
		distance, length := binary.Varint(packed)
		if length <= 0 {
			return errors.New("a page's position is malformed")
		}
		last += Stamp(distance)
		*c, packed = append(*c, last), packed[length:]
	}
	return err
}
