package archive

import (
	"errors"
	"fmt"

	"cellmend/internal/postgres/wal"
)

// ErrDamaged means that neither the log nor pg_wal has a segment whole.
var ErrDamaged = errors.New("this replica has no sound copy")

// Timelines are those of a log.
type Timelines interface {
	// TimelineAt returns the timeline of the record that ends at an address.
	TimelineAt(end wal.LSN) uint32
	// HistoryFile returns a timeline's, byte for byte as a server writes it.
	HistoryFile(timeline uint32) []byte
}

// Log is a replica's log at one instant. It is zero if the replica has none.
type Log struct {
	Timelines
	Files *wal.Log
	Size  wal.SegmentSize
	// System identifies the shard's first cluster. An upgrade makes another, which goes on in the same folder, on later timelines.
	System uint64
	// Origin is where the cluster was made or adopted. End is that of the last record, and Commit that of the last with a write quorum.
	Origin, End, Commit wal.LSN
	// Led says that the server was told to promote. Leading says that its term goes on, and Serving that a write quorum confirms that.
	Led, Leading, Serving bool
	// Sound says that the server's data reflects some beginning of the log.
	Sound bool
	// Stored is the mark as it was last saved. The log is kept from there on.
	Stored Mark
	// Rewrites counts the cuts and copies, which void a read that they overlap.
	Rewrites int
}

func (l Log) segmentEnd(start wal.LSN) wal.LSN { return start + wal.LSN(l.Size) }

// owner returns a segment's timeline, which is the one in which it ends.
func (l Log) owner(start wal.LSN) uint32 { return l.TimelineAt(l.segmentEnd(start)) }

// segmentName returns the name under which a segment is archived.
func (l Log) segmentName(start wal.LSN) string {
	return wal.Files{Size: l.Size, Timeline: l.owner(start)}.Name(start)
}

// Past names the segments, from that of an address on, that will not be offered to the archive in their turn any more:
// those that a mark has passed, and those that the log no longer has.
func (l Log) Past(from wal.LSN, mark Mark) (names []string) {
	if l.Files == nil {
		return nil
	}
	until := min(max(mark.Segment, l.Files.Start()), l.End)
	for at := l.Size.Floor(from); l.segmentEnd(at) <= until; at = l.segmentEnd(at) {
		names = append(names, l.segmentName(at))
	}
	return names
}

// CheckSegment returns wal.ErrInvalid if a recovery would stop within that content of a segment.
func (l Log) CheckSegment(start wal.LSN, content []byte) error {
	if l.segmentEnd(start) <= l.Origin {
		return nil // it is kept for an adopted cluster's logical slots, and no record boundary is known in it
	}
	segment := wal.Segment{Content: content, Start: start, Newest: l.owner(start)}
	if start > l.Origin {
		segment.Oldest = l.TimelineAt(start)
	}
	return l.Files.CheckSegment(segment, l.Origin)
}

// SoundSegment returns a whole segment from the log, or from pg_wal if the log's is damaged.
func (q Queue) SoundSegment(l Log, start wal.LSN) ([]byte, error) {
	var failures error
	for _, files := range []wal.Files{l.Files.Files, q.segments(l, start)} {
		content, err := files.Read(start, l.segmentEnd(start))
		if err == nil {
			err = l.CheckSegment(start, content)
		}
		if err == nil {
			return content, nil
		}
		failures = errors.Join(failures, err)
	}
	if errors.Is(failures, wal.ErrInvalid) {
		failures = fmt.Errorf("%w of %s: %w", ErrDamaged, l.segmentName(start), failures)
	}
	return nil, failures
}
