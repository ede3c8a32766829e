package txlog

import (
	"bufio"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"os"
	"path/filepath"

	"github.com/google/renameio/v2"

	"cellmend/internal/disk"
	"cellmend/internal/sched"
)

const segmentName = "log-%016x"

// preface is the payload of a segment's first frame.
type preface struct {
	// Owner names the fleet and the shard.
	Owner  string  `json:"owner"`
	Before History `json:"before"`
}

// segment is one file of the log.
type segment struct {
	// after is the index that its entries come after.
	after uint64
	bytes int64
	// file and offsets are nil unless it is loaded. The entry after+1+i lies between offsets i and i+1.
	file    *os.File
	offsets []int64
}

func (l *Log) path(after uint64) string { return filepath.Join(l.dir, fmt.Sprintf(segmentName, after)) }

func (l *Log) prefaceFor(before History) []byte {
	text, _ := json.Marshal(preface{l.opts.Owner, before}) // It has only plain fields.
	return Entry{before.End, text}.AppendTo(nil)
}

// newSegment durably makes an empty one.
func (l *Log) newSegment(before History) (*segment, error) {
	frame, path := l.prefaceFor(before), l.path(before.End.Index)
	if err := renameio.WriteFile(path, frame, 0o600, renameio.WithTempDir(l.dir)); err != nil {
		return nil, err
	}
	if err := disk.SyncPath(l.dir); err != nil {
		return nil, err
	}
	file, err := os.OpenFile(path, os.O_RDWR, 0)
	return &segment{after: before.End.Index, bytes: int64(len(frame)), file: file, offsets: []int64{int64(len(frame))}}, err
}

// scan opens a segment, and reads it as far as it is sound. It returns the history up to there.
// A long entry is checked whenever it is read, so scan passes over one unless the segment may have a torn tail.
func (l *Log) scan(after uint64, mayBeTorn bool) (_ *segment, _ History, err error) {
	path := l.path(after)
	s := &segment{after: after}
	if s.file, err = os.OpenFile(path, os.O_RDWR, 0); errors.Is(err, os.ErrNotExist) {
		err = fmt.Errorf("%w: %w", ErrDamaged, err)
	}
	if err != nil {
		return nil, History{}, err
	}
	history, err := s.index(l.opts.Owner, mayBeTorn)
	if err != nil {
		s.unload()
		return nil, History{}, fmt.Errorf("%s: %w", path, err)
	}
	return s, history, nil
}

// index finds the entries of a segment whose file has just been opened.
func (s *segment) index(owner string, mayBeTorn bool) (History, error) {
	info, err := s.file.Stat()
	if err != nil {
		return History{}, err
	}
	in := scanner{file: s.file, size: info.Size(), buffer: bufio.NewReaderSize(io.NewSectionReader(s.file, 0, info.Size()), scanBytes)}
	first, err := in.next(true, false)
	if err != nil {
		return History{}, err
	}
	var head preface
	if json.Unmarshal(first.Transaction, &head) != nil || head.Before.End.Index != s.after || head.Owner != owner {
		return History{}, fmt.Errorf("%w: it has the entries of %q after %s", ErrDamaged, head.Owner, head.Before.End)
	}
	for history := head.Before; ; {
		s.bytes, s.offsets = in.offset, append(s.offsets, in.offset)
		e, err := in.next(false, mayBeTorn)
		if continues := err == nil && history.add(e) == nil; continues {
			continue
		}
		if errors.Is(err, ErrDamaged) {
			err = nil // It is sound up to here.
		}
		return history, err
	}
}

const scanBytes = 256 << 10

// scanner reads a segment's frames in turn.
type scanner struct {
	file         *os.File
	offset, size int64
	buffer       *bufio.Reader
	frame        []byte
}

// next returns an entry, which is valid until the next call. Of a long one it returns only the beginning, unless it is wanted whole.
func (in *scanner) next(whole, checkLong bool) (Entry, error) {
	header, err := in.buffer.Peek(frameHeader)
	if errors.Is(err, io.EOF) || err == nil && sizeOf(header) > in.size-in.offset {
		err = fmt.Errorf("%w: an entry is cut short", ErrDamaged)
	}
	if err != nil {
		return Entry{}, err
	}
	size, wanted := sizeOf(header), sizeOf(header)
	if size > LongBytes && !whole {
		wanted = headBytes
	}
	if int64(cap(in.frame)) < wanted {
		in.frame = make([]byte, wanted)
	}
	frame := in.frame[:wanted]
	if _, err := io.ReadFull(in.buffer, frame); err != nil {
		return Entry{}, err
	}
	if in.offset += size; wanted == size {
		return decode(frame)
	}
	if checkLong {
		sum := crc32.NewIEEE()
		_, _ = sum.Write(frame[versionAt:]) // It never fails.
		if _, err := io.CopyN(sum, in.buffer, size-wanted); err != nil {
			return Entry{}, err
		}
		if sum.Sum32() != binary.LittleEndian.Uint32(frame) {
			return Entry{}, fmt.Errorf("%w: an entry fails its checksum", ErrDamaged)
		}
	}
	in.buffer.Reset(io.NewSectionReader(in.file, in.offset, in.size-in.offset))
	e, _ := headOf(frame, size)
	return e, checkVersion(frame)
}

func (s *segment) onDisk() disk.Segment { return disk.Segment{File: s.file, Number: s.after} }

// unload frees one of the log's own segments. The caller holds shape alone.
func (l *Log) unload(s *segment) {
	var was segment
	l.locked(func() { was, s.file, s.offsets = *s, nil, nil })
	was.unload()
}

func (s *segment) unload() {
	if s.file != nil {
		_ = s.file.Close() // Whatever counts has been synced.
	}
	s.file, s.offsets = nil, nil
}

func syncData(file *os.File) error {
	if err := sched.Fdatasync(int(file.Fd())); err != nil {
		return fmt.Errorf("%w: %w: %w", ErrDamaged, disk.ErrSyncFailed, err)
	}
	return nil
}
