package txlog

import (
	"bufio"
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"os"
	"path/filepath"
	"slices"

	"cellmend/internal/disk"
	"cellmend/internal/mysql/binlog"
	"cellmend/internal/sched"
	"cellmend/internal/shard"
)

// A long entry comes piece by piece into a spool, which is a segment under another name. Nothing reads that, and a start deletes it.
// Once the entry is whole, checked and on disk, its header alone is appended, and that renames the spool into the log.
// So a crash, a cut or a copy meets all of the entry or none of it, and the log's files are the same as if it had come at once.

const (
	spoolName = "spool"
	// spoolSyncBytes keeps each sync short, since a long one would be taken for a stalled disk.
	spoolSyncBytes = 8 << 20
	// headBytes of a frame have its header and its first event.
	headBytes = 1 << 10
)

// ErrOutrun means that the log has changed since an entry began to be spooled, so that it must begin again.
var ErrOutrun = errors.New("the log has changed while a long entry was on its way")

type spool struct {
	file *os.File
	// before is where the log ended when it began, and start where in the file the frame begins.
	before shard.Position
	start  int64
	// Of the frame's size, so much is written and so much synced. Sum is the checksum so far.
	size, written, synced int64
	sum                   uint32
	head                  []byte
	sealed                bool
}

// Spool takes the next piece of the long frame that follows an index. One at offset 0 begins it again.
// After the last piece it returns the frame's header, which Append takes in its place.
func (l *Log) Spool(after uint64, offset, size int64, piece []byte) (header []byte, err error) {
	err = l.withSpool(func() error {
		if offset == 0 {
			if err := l.beginSpool(size); err != nil {
				return err
			}
		}
		s := l.spool
		if s == nil || s.before.Index != after || s.size != size || s.written != offset {
			return ErrOutrun
		}
		if err := s.write(piece); err != nil || s.written < size {
			return err
		}
		if _, whole := headOf(s.head, size); !whole || s.sum != binary.LittleEndian.Uint32(s.head) {
			return errArrivedWrong
		}
		header, err = s.seal()
		return err
	})
	return header, err
}

// SpoolTransaction is Spool, for all of a new entry at a position. It can overlap with anything but another spooling.
func (l *Log) SpoolTransaction(at shard.Position, t *binlog.Transaction) (header []byte, err error) {
	var own *spool
	err = l.withSpool(func() error {
		err := l.beginSpool(frameHeader + int64(t.Bytes))
		if own = l.spool; err == nil && own.before != (shard.Position{Term: at.Term, Index: at.Index - 1}) {
			return ErrOutrun
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	out := bufio.NewWriterSize(spoolWriter{l, own}, BatchBytes)
	_, err = out.Write(appendHeader(nil, at, int(t.Bytes)))
	for event := range t.Events() {
		if _, err = out.Write(event); err != nil {
			break
		}
	}
	err = cmp.Or(err, t.Err(), out.Flush())
	err = l.withOwn(own, func() error {
		if err != nil || own.written != own.size {
			return cmp.Or(err, fmt.Errorf("%s is not as long as it claims", t.GTID))
		}
		binary.LittleEndian.PutUint32(own.head, own.sum)
		if _, err = own.file.WriteAt(own.head[:versionAt], own.start); err == nil {
			header, err = own.seal()
		}
		return err
	})
	return header, err
}

type spoolWriter struct {
	log *Log
	own *spool
}

func (w spoolWriter) Write(p []byte) (int, error) {
	for piece := range slices.Chunk(p, BatchBytes) {
		if err := w.log.withOwn(w.own, func() error { return w.own.write(piece) }); err != nil {
			return 0, err
		}
	}
	return len(p), nil
}

// withSpool runs work on the spool, and drops that if the work fails.
func (l *Log) withSpool(work func() error) error {
	l.spooling.Lock()
	defer l.spooling.Unlock()
	err := work()
	if err != nil {
		l.dropSpool()
	}
	return err
}

// withOwn is withSpool, unless another has taken that spool's place.
func (l *Log) withOwn(own *spool, work func() error) (outrun error) {
	err := l.withSpool(func() error {
		if l.spool != own {
			outrun = ErrOutrun
			return nil
		}
		return work()
	})
	return cmp.Or(outrun, err)
}

func (l *Log) spoolPath() string { return filepath.Join(l.dir, spoolName) }

// beginSpool and dropSpool need spooling.
func (l *Log) beginSpool(size int64) error {
	l.dropSpool()
	_, state, err := l.tail()
	if err != nil {
		return err
	}
	file, err := os.OpenFile(l.spoolPath(), os.O_RDWR|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return err
	}
	preface := l.prefaceFor(state.History)
	l.spool = &spool{file: file, before: state.End, start: int64(len(preface)), size: size}
	_, err = file.Write(preface)
	return err
}

func (l *Log) dropSpool() {
	if s := l.spool; s != nil {
		_ = errors.Join(os.Remove(l.spoolPath()), s.file.Close()) // The next spool or start deletes what is left.
		l.spool = nil
	}
}

// DropOutrunSpool frees the room of a long entry that the log has gone on without. It does not wait for one that is being written.
func (l *Log) DropOutrunSpool() {
	if l.spooling.TryLock() {
		defer l.spooling.Unlock()
		if l.spool != nil && l.spool.before != l.State().End {
			l.dropSpool()
		}
	}
}

func (s *spool) write(piece []byte) error {
	if s.written+int64(len(piece)) > s.size {
		return errArrivedWrong
	}
	if _, err := s.file.Write(piece); err != nil {
		return err
	}
	s.head = append(s.head, piece[:min(len(piece), headBytes-len(s.head))]...)
	s.sum = crc32.Update(s.sum, crc32.IEEETable, piece[min(int64(len(piece)), max(0, versionAt-s.written)):])
	if s.written += int64(len(piece)); s.written-s.synced < spoolSyncBytes {
		return nil
	}
	s.synced = s.written
	return sched.Fdatasync(int(s.file.Fd()))
}

func (s *spool) seal() (header []byte, err error) {
	if err := cmp.Or(checkVersion(s.head), sched.Fdatasync(int(s.file.Fd()))); err != nil {
		return nil, err
	}
	s.sealed = true
	return s.head[:frameHeader:frameHeader], nil
}

// isSpooled reports whether some frames are the header of a long one, and nothing more.
func isSpooled(frames []byte) bool {
	return len(frames) == frameHeader && binary.LittleEndian.Uint32(frames[lengthAt:]) > 0
}

// adopt durably makes the spool the log's last segment.
func (l *Log) adopt(header []byte) error {
	return l.withSpool(func() error {
		l.shape.Lock()
		defer l.shape.Unlock()
		last, state, err := l.tail()
		s := l.spool
		if err != nil || s == nil || !s.sealed || !bytes.HasPrefix(s.head, header) || s.before != state.End {
			return cmp.Or(err, ErrOutrun)
		}
		entry, _ := headOf(s.head, s.size)
		if err := cmp.Or(state.add(entry), l.sync()); err != nil {
			return err
		}
		l.appends.Release()
		if err := os.Rename(l.spoolPath(), l.path(s.before.Index)); err != nil {
			return err
		}
		if err := disk.SyncPath(l.dir); err != nil {
			l.failure = fmt.Errorf("%w: %w", ErrDamaged, err)
			return l.failure
		}
		own := &segment{after: s.before.Index, bytes: s.start + s.size, file: s.file, offsets: []int64{s.start, s.start + s.size}}
		l.spool, l.reserved = nil, 0
		l.locked(func() {
			if last.after == own.after { // It had no entry, and its file has just been replaced.
				l.segments = l.segments[:len(l.segments)-1]
			}
			l.segments = append(l.segments, own)
			l.state.setHistory(state.History)
			l.state.Durable = state.End.Index
		})
		if last.after == own.after {
			last.unload()
		}
		if l.isFull(*own) {
			_, _ = l.roll(state.History) // This only spares a start the reading of the entry. The next append tries again.
		}
		return nil
	})
}
