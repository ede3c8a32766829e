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
	frames = binary.LittleEndian.AppendUint32(append(frames, 0, 0, 0, 0, formatVersion), uint32(len(e.Transaction)))
	frames = binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(frames, e.Term), e.Index)
	frames = append(frames, e.Transaction...)
	binary.LittleEndian.PutUint32(frames[start:], crc32.ChecksumIEEE(frames[start+versionAt:]))
	return frames
}

// split returns the first entry without checking it, or false if its frame is not whole.
func split(frames []byte) (Entry, bool) {
	if len(frames) < frameHeader {
		return Entry{}, false
	}
	length := int(binary.LittleEndian.Uint32(frames[lengthAt:]))
	if length > len(frames)-frameHeader {
		return Entry{}, false
	}
	at := shard.Position{Term: binary.LittleEndian.Uint64(frames[termAt:]), Index: binary.LittleEndian.Uint64(frames[indexAt:])}
	return Entry{at, frames[frameHeader:][:length]}, true
}

// decode returns the first entry, if its frame is sound.
func decode(frames []byte) (Entry, error) {
	e, whole := split(frames)
	if !whole || crc32.ChecksumIEEE(frames[versionAt:e.frameBytes()]) != binary.LittleEndian.Uint32(frames) {
		return Entry{}, fmt.Errorf("%w: an entry fails its checksum", ErrDamaged)
	}
	if version := frames[versionAt]; version != formatVersion {
		return Entry{}, fmt.Errorf("the log's format version %d is unknown: this build reads version %d", version, formatVersion)
	}
	return e, nil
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
