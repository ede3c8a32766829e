package txlog

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"iter"

	"cellmend/internal/shard"
)

// ErrDamaged means that the log is not as it was written.
var ErrDamaged = errors.New("the log is damaged")

var errArrivedWrong = errors.New("an entry arrived with a wrong checksum")

// A frame is a checksum of the rest, the format's version, the payload's length, the term, the index, and the payload.
const (
	versionAt, lengthAt, termAt, indexAt = 4, 5, 9, 17
	frameHeader                          = 25

	formatVersion = 1
)

// Entry is one entry of the log.
type Entry struct {
	shard.Position
	// Transaction is empty in the marker that opens a term.
	Transaction []byte
}

func (e Entry) frameBytes() int { return frameHeader + len(e.Transaction) }

// AppendTo adds the entry's frame to others.
func (e Entry) AppendTo(frames []byte) []byte {
	start := len(frames)
	frames = append(appendHeader(frames, e.Position, len(e.Transaction)), e.Transaction...)
	binary.LittleEndian.PutUint32(frames[start:], crc32.ChecksumIEEE(frames[start+versionAt:]))
	return frames
}

// appendHeader leaves the checksum zero.
func appendHeader(frames []byte, at shard.Position, payloadBytes int) []byte {
	frames = binary.LittleEndian.AppendUint32(append(frames, 0, 0, 0, 0, formatVersion), uint32(payloadBytes))
	return binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(frames, at.Term), at.Index)
}

// sizeOf is that of the frame which has a header.
func sizeOf(header []byte) int64 {
	return frameHeader + int64(binary.LittleEndian.Uint32(header[lengthAt:]))
}

// headOf returns the entry of a frame's first bytes, with as much of its transaction as they have. It reports whether the frame has that size.
func headOf(start []byte, size int64) (Entry, bool) {
	if len(start) < frameHeader {
		return Entry{}, false
	}
	at := shard.Position{Term: binary.LittleEndian.Uint64(start[termAt:]), Index: binary.LittleEndian.Uint64(start[indexAt:])}
	return Entry{at, start[frameHeader:]}, sizeOf(start) == size
}

// split returns the first entry without checking it, or false if its frame is not whole.
func split(frames []byte) (Entry, bool) {
	if len(frames) < frameHeader || sizeOf(frames) > int64(len(frames)) {
		return Entry{}, false
	}
	return headOf(frames[:sizeOf(frames)], sizeOf(frames))
}

// decode returns the first entry, if its frame is sound.
func decode(frames []byte) (Entry, error) {
	e, whole := split(frames)
	if !whole || crc32.ChecksumIEEE(frames[versionAt:e.frameBytes()]) != binary.LittleEndian.Uint32(frames) {
		return Entry{}, fmt.Errorf("%w: an entry fails its checksum", ErrDamaged)
	}
	return e, checkVersion(frames)
}

func checkVersion(frame []byte) error {
	if version := frame[versionAt]; version != formatVersion {
		return fmt.Errorf("the log's format version %d is unknown: this build reads version %d", version, formatVersion)
	}
	return nil
}

// Entries yields those in frames that a Log has returned.
func Entries(frames []byte) iter.Seq[Entry] {
	return func(yield func(Entry) bool) {
		for rest := frames; ; {
			e, whole := split(rest)
			if !whole || !yield(e) {
				return
			}
			rest = rest[e.frameBytes():]
		}
	}
}
