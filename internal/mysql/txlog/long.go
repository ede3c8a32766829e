package txlog

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"sync"

	"cellmend/internal/mysql/binlog"
	"cellmend/internal/shard"
)

// LongBytes is the longest frame that is read or appended in one piece. It is more than BatchBytes, so a longer one is always alone.
const LongBytes = frameHeader + binlog.LongBytes

var errCut = errors.New("the log was cut while it was being read")

// Long is the frame of an entry that is too long for memory. It holds no file open, and is safe for concurrent use.
type Long struct {
	shard.Position
	Size int64
	// Checksum is the one that the frame states.
	Checksum uint32
	log      *Log

	// mu guards the checksum of what has been read in order so far, and how much that is.
	mu      sync.Mutex
	sum     uint32
	checked int64
}

// MayBeLong reports false if the entry after an index is known not to be long. It does not wait.
func (l *Log) MayBeLong(after uint64) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	place := l.placeOf(after)
	if place < 0 || after >= l.state.End.Index {
		return false
	}
	s := l.segments[place]
	return s.file == nil || s.offsets[after-s.after+1]-s.offsets[after-s.after] > LongBytes
}

// Long returns the entry after an index, or nil if there is none or it is not long.
func (l *Log) Long(after uint64) (*Long, error) {
	l.shape.RLock()
	defer l.shape.RUnlock()
	if !l.MayBeLong(after) {
		return nil, nil
	}
	s, _, err := l.holding(after)
	if err != nil {
		return nil, err
	}
	from, to := s.offsets[after-s.after], s.offsets[after-s.after+1]
	if to-from <= LongBytes {
		return nil, nil
	}
	var stated [versionAt]byte
	if err := l.readAt(s, stated[:], from); err != nil {
		return nil, err
	}
	return &Long{Position: l.State().PositionAt(after + 1), Size: to - from, Checksum: binary.LittleEndian.Uint32(stated[:]), log: l, checked: versionAt}, nil
}

// ReadAt implements io.ReaderAt. Once all of the frame has been read in order, each read of its end fails if the checksum is wrong.
func (e *Long) ReadAt(p []byte, offset int64) (int, error) {
	if offset >= e.Size {
		return 0, io.EOF
	}
	part := p[:min(int64(len(p)), e.Size-offset)]
	if err := e.fill(part, offset); err != nil {
		return 0, err
	}
	e.mu.Lock()
	defer e.mu.Unlock()
	if end := offset + int64(len(part)); offset <= e.checked && e.checked < end {
		e.sum, e.checked = crc32.Update(e.sum, crc32.IEEETable, part[e.checked-offset:]), end
	}
	switch {
	case e.checked == e.Size && e.sum != e.Checksum:
		return 0, fmt.Errorf("%w: the entry at %s fails its checksum", ErrDamaged, e.Position)
	case len(part) < len(p):
		return len(part), io.EOF
	}
	return len(part), nil
}

func (e *Long) fill(part []byte, offset int64) error {
	l := e.log
	l.shape.RLock()
	defer l.shape.RUnlock()
	if state := l.State(); e.Index > state.End.Index || state.PositionAt(e.Index) != e.Position {
		return errCut
	}
	s, _, err := l.holding(e.Index - 1)
	if err != nil {
		return err
	}
	return l.readAt(s, part, s.offsets[e.Index-1-s.after]+offset)
}

// Transaction opens the entry's.
func (e *Long) Transaction() (*binlog.Transaction, error) {
	// The header is read too, so that the first whole pass checks the frame.
	if _, err := e.ReadAt(make([]byte, frameHeader), 0); err != nil {
		return nil, err
	}
	return binlog.OpenAt(io.NewSectionReader(e, frameHeader, e.Size-frameHeader), ErrDamaged)
}
