package simdb

import (
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"math/bits"

	"cellmend/internal/command"
	"cellmend/internal/disk"
	"cellmend/internal/shard"
)

// Every file, and a whole copy, is a run of frames:
//
//	header checksum (4) | body length (4) | body checksum (4) | kind (1) | content
//
// The header checksum also covers the frame's offset and its file's salt, so a
// frame is valid only where it was written, and never inside a client's value.
const (
	frameHeader = 12
	// fullFrame is the length at which a frame takes no further entry or key.
	fullFrame     = 1 << 20
	maxFrame      = fullFrame + 2*command.MaxValue
	formatVersion = 1
)

// The kinds of frame. The first two open a file, and carry its version.
const (
	kindLog      = 'L'
	kindSnapshot = 'S'
	kindEntries  = 'e'
	kindTerms    = 't'
	kindSessions = 's'
	kindItems    = 'i'
	kindEnd      = 'z'
)

func corrupt(format string, args ...any) error {
	return fmt.Errorf("%w: %s", disk.ErrCorrupt, fmt.Sprintf(format, args...))
}

// beginFrame starts a frame in buf, to which the caller appends the content.
func beginFrame(buf []byte, kind byte) []byte {
	return append(append(buf[:0], make([]byte, frameHeader)...), kind)
}

// beginFile starts the frame that opens a file.
func beginFile(buf []byte, kind byte, position shard.Position) []byte {
	return appendPosition(append(beginFrame(buf, kind), formatVersion), position)
}

// openFile reads what beginFile wrote, and returns a decoder of the rest.
func openFile(body []byte, kind byte) (shard.Position, decoder, error) {
	d := decoder{rest: body}
	if got := d.byte(); got != kind {
		return shard.Position{}, d, corrupt("it opens with a frame of kind %q, not %q", got, kind)
	}
	if version := d.byte(); version != formatVersion {
		return shard.Position{}, d, fmt.Errorf("format version %d is unknown: this build reads version %d", version, formatVersion)
	}
	position := d.position()
	return position, d, d.err()
}

// place is where a frame is.
type place struct {
	salt   uint32
	offset int64
}

func (p place) checksum(header []byte) uint32 {
	return crc32.Update(p.salt^uint32(p.offset)^uint32(p.offset>>32), crc32.IEEETable, header[4:frameHeader])
}

// seal fills in the header of a frame that beginFrame started.
func (p place) seal(frame []byte) {
	le, body := binary.LittleEndian, frame[frameHeader:]
	le.PutUint32(frame[4:], uint32(len(body)))
	le.PutUint32(frame[8:], crc32.ChecksumIEEE(body))
	le.PutUint32(frame, p.checksum(frame))
}

// length returns the length of the frame that data begins with, or 0 if it does
// not begin with a sound header.
func (p place) length(data []byte) int {
	if len(data) < frameHeader {
		return 0
	}
	body := binary.LittleEndian.Uint32(data[4:])
	if body == 0 || body > maxFrame || binary.LittleEndian.Uint32(data) != p.checksum(data) {
		return 0
	}
	return frameHeader + int(body)
}

// frame returns the sound frame that data begins with, or nil.
func (p place) frame(data []byte) []byte {
	n := p.length(data)
	if n == 0 || n > len(data) || binary.LittleEndian.Uint32(data[8:]) != crc32.ChecksumIEEE(data[frameHeader:n]) {
		return nil
	}
	return data[:n]
}

// splitter cuts a stream that arrives in pieces into frames.
type splitter struct {
	at      place
	partial []byte
}

// feed calls take with each frame that data completes. The frame is valid only
// during the call.
func (s *splitter) feed(data []byte, take func(frame []byte) error) error {
	s.partial = append(s.partial, data...)
	rest := s.partial
	for len(rest) >= frameHeader && s.at.length(rest) <= len(rest) {
		frame := s.at.frame(rest)
		if frame == nil {
			return corrupt("bad checksum at offset %d", s.at.offset)
		}
		if err := take(frame); err != nil {
			return err
		}
		rest = rest[len(frame):]
		s.at.offset += int64(len(frame))
	}
	if len(rest) < len(s.partial) {
		s.partial = append(s.partial[:0], rest...)
	}
	return nil
}

func appendPosition(buf []byte, p shard.Position) []byte {
	return binary.AppendUvarint(binary.AppendUvarint(buf, p.Term), p.Index)
}

func appendBytes[T string | []byte](buf []byte, value T) []byte {
	return append(binary.AppendUvarint(buf, uint64(len(value))), value...)
}

// decoder reads fields in turn. After one that is malformed, all are zero.
type decoder struct {
	rest []byte
	bad  bool
}

func (d *decoder) take(n uint64) []byte {
	if n > uint64(len(d.rest)) {
		d.rest, d.bad = nil, true
		return nil
	}
	taken := d.rest[:n:n]
	d.rest = d.rest[n:]
	return taken
}

func (d *decoder) byte() byte {
	if b := d.take(1); b != nil {
		return b[0]
	}
	return 0
}

func (d *decoder) uint() uint64 {
	// A start decodes tens of millions of these, so the first 8 bytes are read with no branch for each.
	if rest := d.rest; len(rest) >= binary.MaxVarintLen64 {
		word := binary.LittleEndian.Uint64(rest)
		ends := ^word & 0x8080808080808080
		word &= (ends ^ (ends - 1)) & 0x7f7f7f7f7f7f7f7f
		word = word&0x007f007f007f007f | word&0x7f007f007f007f00>>1
		word = word&0x00003fff00003fff | word&0x3fff00003fff0000>>2
		word = word&0x000000000fffffff | word&0x0fffffff00000000>>4
		if ends != 0 {
			d.rest = rest[(bits.TrailingZeros64(ends)+1)/8:]
			return word
		}
		if high, n := binary.Uvarint(rest[8:binary.MaxVarintLen64]); n > 0 && high < 1<<8 {
			d.rest = rest[8+n:]
			return word | high<<56
		}
	}
	value, n := binary.Uvarint(d.rest)
	if n <= 0 {
		d.rest, d.bad = nil, true
		return 0
	}
	d.rest = d.rest[n:]
	return value
}

func (d *decoder) int() int64 {
	zigzag := d.uint()
	return int64(zigzag>>1) ^ -int64(zigzag&1)
}

func (d *decoder) bytes() []byte { return d.take(d.uint()) }

func (d *decoder) position() shard.Position { return shard.Position{Term: d.uint(), Index: d.uint()} }

func (d *decoder) more() bool { return len(d.rest) > 0 }

func (d *decoder) err() error {
	if d.bad {
		return corrupt("a field is malformed")
	}
	return nil
}
