package txlog

import (
	"encoding/json"
	"errors"
	"fmt"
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

// newSegment durably makes an empty one.
func (l *Log) newSegment(before History) (*segment, error) {
	text, _ := json.Marshal(preface{l.opts.Owner, before}) // It has only plain fields.
	frame, path := Entry{before.End, text}.AppendTo(nil), l.path(before.End.Index)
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
func (l *Log) scan(after uint64) (*segment, History, error) {
	path := l.path(after)
	content, err := os.ReadFile(path)
	if errors.Is(err, os.ErrNotExist) {
		err = fmt.Errorf("%w: %w", ErrDamaged, err)
	}
	if err != nil {
		return nil, History{}, err
	}
	first, err := decode(content)
	if err != nil {
		return nil, History{}, fmt.Errorf("%s: %w", path, err)
	}
	var head preface
	if json.Unmarshal(first.Transaction, &head) != nil || head.Before.End.Index != after || head.Owner != l.opts.Owner {
		return nil, History{}, fmt.Errorf("%w: %s has the entries of %q after %s", ErrDamaged, path, head.Owner, head.Before.End)
	}
	s, history := &segment{after: after, bytes: int64(first.frameBytes())}, head.Before
	for {
		s.offsets = append(s.offsets, s.bytes)
		e, err := decode(content[s.bytes:])
		if err != nil && !errors.Is(err, ErrDamaged) {
			return nil, History{}, fmt.Errorf("%s: %w", path, err)
		}
		if err != nil || history.add(e) != nil {
			break
		}
		s.bytes += int64(e.frameBytes())
	}
	s.file, err = os.OpenFile(path, os.O_RDWR, 0)
	return s, history, err
}

func (s *segment) onDisk() disk.Segment { return disk.Segment{File: s.file, Number: s.after} }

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
