// Package wal reads and stores PostgreSQL's write-ahead log as one run of bytes.
//
// A new timeline continues its parent's bytes at the same addresses, so a log
// along one line of descent needs no timeline in its file names. The package
// knows only where records end, whether they are whole, and which commit or move a sequence.
// It assumes 8 KiB pages and a 64-bit little-endian server.
package wal

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
)

// LSN is a byte address in the log.
type LSN uint64

func (l LSN) String() string { return fmt.Sprintf("%X/%X", uint32(l>>32), uint32(l)) }

// ParseLSN reads an address as PostgreSQL prints it.
func ParseLSN(text string) (LSN, error) {
	var high, low uint32
	if _, err := fmt.Sscanf(text, "%X/%X", &high, &low); err != nil {
		return 0, fmt.Errorf("%q is not a WAL address: %w", text, err)
	}
	return LSN(high)<<32 | LSN(low), nil
}

// SegmentSize is the length of a cluster's WAL files, a power of two.
type SegmentSize uint64

// Floor returns the start of the segment that holds at.
func (s SegmentSize) Floor(at LSN) LSN { return at &^ LSN(s-1) }

// ErrInvalid means that the bytes at some address are not a record. At the end
// of a log that is normal.
var ErrInvalid = errors.New("invalid WAL record")

// ErrRewritten means that what was read of a log is void.
var ErrRewritten = errors.New("the log was cut or replaced while it was read")

// The layout of xlog_internal.h, xlogrecord.h and xact.h.
const (
	// PageSize is the only WAL block size that is supported.
	PageSize         = 8192
	shortPageHeader  = 24
	longPageHeader   = 40
	pageAddressAt    = 8
	recordHeader     = 24
	lengthField      = 4
	recordPreviousAt = 8
	recordInfoAt     = 16
	recordManagerAt  = 17
	recordSumAt      = 20
	maxRecord        = 1 << 30
	xlogManager      = 0
	switchInfo       = 0x40
	xactManager      = 1
	xactOperation    = 0x70
	commitInfo       = 0
	sequenceManager  = 15
)

// Scan returns the end of the last whole record in data, which begins at the
// record boundary at. It stops after the first record that reaches limit. With
// ErrInvalid, the result is the end of the records before the bad one.
func (s SegmentSize) Scan(data []byte, at, limit LSN) (LSN, error) {
	end := at
	for end < limit {
		r, err := s.record(data[end-at:], end)
		if errors.Is(err, io.ErrUnexpectedEOF) {
			break
		}
		if err != nil {
			return end, fmt.Errorf("%w at %s", err, end)
		}
		end = r.end
	}
	return end, nil
}

// Reach returns where the record that data begins with says that it ends, without
// its padding. If data lacks the record's length, that is just past the boundary at.
func (s SegmentSize) Reach(data []byte, at LSN) LSN {
	c, length := cursor{size: s, data: data, at: at}, 1
	_ = c.take(lengthField, func(field []byte) { length = min(int(binary.LittleEndian.Uint32(field)), maxRecord) }) // a boundary is aligned, so no page splits it
	return s.past(at, length)
}

// past returns the address after so many bytes of a record, and the page headers among them.
func (s SegmentSize) past(at LSN, length int) LSN {
	for length > 0 {
		at += LSN(s.pageHeader(at))
		piece := min(length, int(PageSize-at%PageSize))
		at, length = at+LSN(piece), length-piece
	}
	return at
}

// pageHeader returns the length of the header that begins at an address, or 0.
func (s SegmentSize) pageHeader(at LSN) int {
	switch {
	case at%PageSize != 0:
		return 0
	case s.Floor(at) == at:
		return longPageHeader
	}
	return shortPageHeader
}

// record is a WAL record whose checksum is right. Its end is the boundary after its padding.
type record struct {
	header [recordHeader]byte
	end    LSN
}

func (r *record) commits() bool {
	return r.header[recordManagerAt] == xactManager && r.header[recordInfoAt]&xactOperation == commitInfo
}

// previous is where the record before it begins.
func (r *record) previous() LSN { return LSN(binary.LittleEndian.Uint64(r.header[recordPreviousAt:])) }

// recycled reports whether a record may be left from its file's earlier life. Such
// a record follows one that is a segment or more back, as does one after a long record.
func (s SegmentSize) recycled(r record, at LSN) bool { return r.previous()+LSN(s) < at+longPageHeader }

// record returns the one that data begins with, or io.ErrUnexpectedEOF if it has only part of it.
func (s SegmentSize) record(data []byte, at LSN) (record, error) {
	r, err := s.outline(data, at)
	if r.end == 0 { // One that lacks only its padding is summed first, since garbage may look like a switch.
		return r, err
	}
	table, sum := crc32.MakeTable(crc32.Castagnoli), uint32(0)
	add := func(piece []byte) { sum = crc32.Update(sum, table, piece) }
	// The sum takes the body first. None of these can fail, since outline has been over the same bytes.
	if whole := unbroken(data, at); whole != nil {
		add(whole[recordHeader:])
		add(whole[:recordSumAt])
	} else {
		head := cursor{size: s, data: data, at: at}
		body := head
		_ = body.take(recordHeader, func([]byte) {})
		_ = body.take(r.length()-recordHeader, add)
		_ = head.take(recordSumAt, add)
	}
	if sum != binary.LittleEndian.Uint32(r.header[recordSumAt:]) {
		return record{header: r.header}, ErrInvalid
	}
	return r, err
}

// outline is record without the checksum, for records that have been checked already.
func (s SegmentSize) outline(data []byte, at LSN) (r record, err error) {
	c := cursor{size: s, data: data, at: at}
	if whole := unbroken(data, at); whole != nil {
		r.header, c.at = [recordHeader]byte(whole), at+LSN(len(whole))
	} else if err := c.passRecord(&r); err != nil {
		return r, err
	}
	r.end = (c.at + 7) &^ 7
	if r.header[recordManagerAt] == xlogManager && r.header[recordInfoAt]&0xF0 == switchInfo {
		r.end = s.Floor(c.at + LSN(s) - 1) // a switch owns the rest of its segment
	}
	if r.end > at+LSN(len(data)) {
		return r, io.ErrUnexpectedEOF
	}
	return r, nil
}

// unbroken returns the record that data begins with, if data has all of it and no page header comes before or within it.
// Nearly every small record is so, and a load of millions has each of them looked at several times.
func unbroken(data []byte, at LSN) []byte {
	room := min(len(data), int(-at%PageSize))
	if room < recordHeader {
		return nil
	}
	if length := int(binary.LittleEndian.Uint32(data)); recordHeader <= length && length <= room {
		return data[:length]
	}
	return nil
}

// cursor reads a record's bytes, stepping over the page headers among them.
type cursor struct {
	size SegmentSize
	data []byte
	at   LSN
}

// passRecord moves to the end of a record, and fills in its header.
func (c *cursor) passRecord(r *record) error {
	filled := 0
	if err := c.take(recordHeader, func(piece []byte) { filled += copy(r.header[filled:], piece) }); err != nil {
		return err
	}
	if r.length() < recordHeader || r.length() > maxRecord {
		return ErrInvalid
	}
	return c.take(r.length()-recordHeader, func([]byte) {})
}

func (c *cursor) take(n int, use func(piece []byte)) error {
	for n > 0 {
		if header := c.size.pageHeader(c.at); header > 0 {
			if len(c.data) < header {
				return io.ErrUnexpectedEOF
			}
			// A recycled file holds sound records, but for other addresses.
			if LSN(binary.LittleEndian.Uint64(c.data[pageAddressAt:])) != c.at {
				return ErrInvalid
			}
			c.skip(header)
		}
		piece := min(n, int(PageSize-c.at%PageSize))
		if len(c.data) < piece {
			return io.ErrUnexpectedEOF
		}
		use(c.data[:piece])
		c.skip(piece)
		n -= piece
	}
	return nil
}

func (c *cursor) skip(n int) { c.data, c.at = c.data[n:], c.at+LSN(n) }
