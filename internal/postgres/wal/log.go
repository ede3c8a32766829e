package wal

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"cellmend/internal/disk"
	"cellmend/internal/sched"
)

// LongAppend is as much as a disk syncs in a few hundredths of a second.
const LongAppend = 8 << 20

// bulkAppend is more than commits gather for one sync, unless some are of a bulk load.
const bulkAppend = 96 << 10

// quickSync is as long as the rest of the process may as well wait for a sync.
const quickSync = 150 * time.Microsecond

// ErrUnsynced means that one of a log's syncs has failed, now or earlier. The kernel
// may have dropped what it could not write, so no later sync is believed.
var ErrUnsynced = errors.New("a sync of the log has failed")

// Log is a replica's own copy of the WAL. Every byte after End is zero, so that
// a scan after a crash can't run on into records that were cut.
//
// Append and Truncate have one caller at a time, and so has PrepareIfDue. The rest may overlap with them.
type Log struct {
	Files
	start, end, synced atomic.Uint64
	syncing            sync.Mutex // orders Sync with Truncate
	// lastSync is how long that took.
	lastSync time.Duration
	// checked is the earlier segment that CheckPresent last looked at.
	checked LSN
	// A sync must not keep a write waiting, so each has its own descriptor.
	forWrites, forSyncs held
	// tended is where the log ended when PrepareIfDue last looked.
	tended LSN
	// inBulk says that the latest append was a long one.
	inBulk atomic.Bool
	// zeroed is how far the blocks exist of a segment that was installed empty, or 0.
	zeroed LSN
	// joined says that Continues has vouched for the end of the log.
	joined atomic.Bool
	// unsynced is the first failure of a sync.
	unsynced atomic.Pointer[error]
}

// note takes the result of a sync, and returns ErrUnsynced if it or any before it failed.
func (l *Log) note(failure error) error {
	if failure != nil {
		l.unsynced.CompareAndSwap(nil, new(fmt.Errorf("%w: %w", ErrUnsynced, failure)))
	}
	if first := l.unsynced.Load(); first != nil {
		return *first
	}
	return nil
}

// syncPath is SyncPath for one of the log's own names.
func (l *Log) syncPath(path string) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(l.note(file.Sync()), file.Close())
}

// Create makes a log that ends at the boundary at, and takes the earlier bytes
// of that segment from source: a standby always asks for whole segments.
func Create(dir string, source Files, at LSN) (*Log, error) {
	start := source.Size.Floor(at)
	head, err := source.Read(start, at)
	if err != nil {
		return nil, err
	}
	if len(head) != int(at-start) {
		return nil, fmt.Errorf("%s is missing or short", source.Path(at))
	}
	if err := os.Mkdir(dir, 0o700); err != nil {
		return nil, err
	}
	l := newLog(dir, source.Size, start, start)
	return l, errors.Join(l.Prepare(), l.Append(head))
}

// CreateFrom makes a log of all that a stopped server has written from its last checkpoint on.
func CreateFrom(dir string, written Files, checkpoint LSN) (*Log, error) {
	l, err := Create(dir, written, checkpoint)
	if err != nil {
		return nil, err
	}
	if end, err := written.Walk(checkpoint, l.Append); err != nil || end == checkpoint {
		l.Release()
		return nil, errors.Join(fmt.Errorf("reading the checkpoint at %s", checkpoint), err)
	}
	return l, nil
}

func newLog(dir string, size SegmentSize, start, end LSN) *Log {
	l := &Log{Files: Files{Dir: dir, Size: size, appends: new(disk.Appender)}, tended: end}
	l.start.Store(uint64(start))
	l.end.Store(uint64(end))
	l.synced.Store(uint64(end))
	return l
}

// Open finds a log's end by scanning from sealed, a boundary that was once on
// disk, and drops a torn tail. It returns ErrInvalid if sealed is not in the log.
func Open(dir string, size SegmentSize, sealed LSN) (*Log, error) {
	files := Files{Dir: dir, Size: size}
	segments, err := files.segments()
	if err != nil {
		return nil, err
	}
	if !slices.Contains(segments, size.Floor(sealed-1)) {
		return nil, fmt.Errorf("%w: %s is missing", ErrInvalid, files.Path(sealed-1))
	}
	for _, segment := range segments[slices.Index(segments, size.Floor(sealed-1)):] {
		if err := disk.AwaitAppends(files.Path(segment)); err != nil {
			return nil, err
		}
	}
	end, err := files.Walk(sealed, func([]byte) error { return nil })
	if err != nil {
		return nil, err
	}
	l := newLog(dir, size, segments[0], sealed)
	l.end.Store(uint64(end))
	if err := l.Truncate(end); err != nil {
		return nil, err
	}
	return l, l.Sync()
}

// Start is the first byte that is kept.
func (l *Log) Start() LSN { return LSN(l.start.Load()) }

// End is the end of the last record.
func (l *Log) End() LSN { return LSN(l.end.Load()) }

// Synced is the end of the last record that is on disk.
func (l *Log) Synced() LSN { return LSN(l.synced.Load()) }

// Append adds whole records, with no sync.
func (l *Log) Append(records []byte) error {
	at := l.End()
	if len(records) > 0 {
		l.inBulk.Store(len(records) > bulkAppend)
	}
	for len(records) > 0 {
		offset := at - l.Size.Floor(at)
		n := min(len(records), int(LSN(l.Size)-offset))
		if err := l.write(at, records[:n]); err != nil {
			return err
		}
		records, at = records[n:], at+LSN(n)
	}
	l.end.Store(uint64(at))
	return nil
}

// AppendSynced adds whole records and syncs them, or adds none. It goes LongAppend bytes at a time, and
// calls step before each, so that a long record passes for neither a stalled disk nor a stuck stream.
func (l *Log) AppendSynced(records []byte, step func()) error {
	from := l.End()
	for piece := range slices.Chunk(records, LongAppend) {
		step()
		done, err := l.appendDirectly(piece, nil)
		if err == nil && !done {
			if err = l.Append(piece); err == nil {
				err = l.Sync()
			}
		}
		if err != nil {
			return errors.Join(err, l.Truncate(from))
		}
	}
	return nil
}

// AppendOffering adds whole records and syncs the log. In between it calls offer, once the records can be read. After that they
// can't be taken back, so any failure is ErrUnsynced. Another Append may begin as soon as offer has been called.
func (l *Log) AppendOffering(records []byte, offer func()) error {
	if len(records) > 0 {
		if done, err := l.appendDirectly(records, offer); done || err != nil {
			return err
		}
	}
	if err := l.Append(records); err != nil {
		return err
	}
	offer()
	return l.note(l.Sync())
}

// appendDirectly is Append and Sync with no thread that waits. It reports false where those are needed: to
// begin a segment, to write zeros ahead, to sync earlier records too, or for whatever the Appender declines.
// offer is nil, or as in AppendOffering.
func (l *Log) appendDirectly(records []byte, offer func()) (done bool, err error) {
	l.syncing.Lock()
	defer l.syncing.Unlock()
	at := l.End()
	segment, end := l.Size.Floor(at), at+LSN(len(records))
	if at == segment || end > segment+LSN(l.Size) || l.needsZeros(segment, end) || l.Synced() != at || l.note(nil) != nil {
		return false, nil
	}
	extend := func() {
		l.inBulk.Store(len(records) > bulkAppend)
		l.end.Store(uint64(end))
	}
	var begun func()
	if offer != nil {
		begun = func() { extend(); offer() }
	}
	err = l.forWrites.use(l.Files, at, os.O_RDWR, func(file *os.File) (err error) {
		if done, err = l.appends.TryOffering(disk.Segment{File: file, Number: uint64(segment)}, records, int64(at-segment), begun); done {
			return l.note(err)
		}
		return nil
	})
	if done && err == nil {
		if offer == nil {
			extend()
		}
		l.synced.Store(uint64(end))
	}
	return done, err
}

func (l *Log) write(at LSN, data []byte) error {
	write := func(file *os.File) error {
		segment := l.Size.Floor(at)
		err := l.appends.Write(disk.Segment{File: file, Number: uint64(segment)}, data, int64(at-segment))
		if err == nil && len(data) < PageSize {
			l.zeroAhead(file, at, at+LSN(len(data)))
		}
		return err
	}
	err := l.forWrites.use(l.Files, at, os.O_RDWR, write)
	if errors.Is(err, fs.ErrNotExist) && at == l.Size.Floor(at) {
		if err = l.install(at); err == nil {
			err = l.forWrites.use(l.Files, at, os.O_RDWR, write)
		}
	}
	return err
}

func (l *Log) needsZeros(segment, end LSN) bool { return l.zeroed > segment && end >= l.zeroed }

// zeroAhead follows a small write to a segment that was installed empty, so that few of the next syncs have blocks to allocate.
func (l *Log) zeroAhead(file *os.File, at, end LSN) {
	const stretch = 256 << 10
	segment := l.Size.Floor(at)
	if !l.needsZeros(segment, end) {
		return
	}
	from := (end + PageSize - 1) &^ (PageSize - 1)
	l.zeroed = min(from+stretch, segment+LSN(l.Size))
	_ = writeZeros(file, from-segment, l.zeroed-segment) // only speed depends on it
}

// writeZeros goes page by page: a large write makes large folios, which each later small write would dirty whole.
func writeZeros(file *os.File, from, to LSN) (err error) {
	page := make([]byte, PageSize)
	for at := from; at < to && err == nil; at += PageSize {
		_, err = file.WriteAt(page, int64(at))
	}
	return err
}

// Release closes the files that the log keeps open. It can still be used.
func (l *Log) Release() {
	l.forWrites.release()
	l.appends.Release()
	l.forSyncs.release()
}

func (l *Log) spare() string { return filepath.Join(l.Dir, "spare") }

// install makes the segment for at. A log that outruns its spares gets an empty file: zeros would
// double a bulk load's writes, and only make small syncs faster.
func (l *Log) install(at LSN) error {
	err := os.Rename(l.spare(), l.Path(at))
	if errors.Is(err, fs.ErrNotExist) {
		draft := l.spare() + ".empty"
		l.zeroed = at + 1
		if err = errors.Join(os.WriteFile(draft, nil, 0o600), os.Truncate(draft, int64(l.Size))); err == nil {
			err = os.Rename(draft, l.Path(at))
		}
	}
	if err != nil {
		return err
	}
	return l.syncPath(l.Dir)
}

// PrepareIfDue is Prepare for a log that is near the end of its segment, or has lately grown fast. A quiet one takes no room for a spare.
// Nor does one under a bulk load get one, since the zeros would double its writes.
func (l *Log) PrepareIfDue() error {
	const near = 8
	end, was := l.End(), l.tended
	if l.tended = end; end < was+LSN(l.Size)/near/near && l.Size.Floor(end+LSN(l.Size)/near) < end {
		return nil
	}
	if l.inBulk.Load() {
		return nil
	}
	return l.Prepare()
}

// Prepare writes the next segment's zeros ahead of need. A sync within blocks
// that exist already does not wait for the file system's journal.
func (l *Log) Prepare() error {
	if _, err := os.Stat(l.spare()); err == nil {
		return nil
	}
	draft := l.spare() + ".new"
	file, err := os.OpenFile(draft, os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return err
	}
	if err := errors.Join(writeZeros(file, 0, LSN(l.Size)), file.Sync(), file.Close()); err != nil {
		return err
	}
	return os.Rename(draft, l.spare())
}

// Sync puts everything up to End on disk.
func (l *Log) Sync() error {
	l.syncing.Lock()
	defer l.syncing.Unlock()
	end := l.End()
	for at := l.Synced(); at < end; at = l.Size.Floor(at) + LSN(l.Size) {
		if err := l.forSyncs.use(l.Files, at, os.O_WRONLY, func(file *os.File) error { return l.note(l.syncData(file)) }); err != nil {
			return fmt.Errorf("sync %s: %w", l.Path(at), err)
		}
	}
	if err := l.note(nil); err != nil {
		return err
	}
	l.synced.Store(uint64(end))
	return nil
}

// syncData hands its processor on during a sync only if the last was slow, since that wakes another thread. The caller holds syncing.
func (l *Log) syncData(file *os.File) error {
	began, sync := time.Now(), unix.Fdatasync
	if l.lastSync > quickSync {
		sync = sched.Fdatasync
	}
	err := sync(int(file.Fd()))
	l.lastSync = time.Since(began)
	return err
}

// Truncate durably drops everything after the boundary at.
func (l *Log) Truncate(at LSN) error {
	l.syncing.Lock()
	defer l.syncing.Unlock()
	l.joined.Store(false)
	l.end.Store(uint64(at))
	l.synced.Store(uint64(min(at, l.Synced())))
	l.Release() // a name that is removed will be another file's
	if err := l.remove(func(segment LSN) bool { return segment >= at }); err != nil {
		return err
	}
	return l.clearTail(at)
}

// clearTail durably zeroes the rest of a segment. That is nearly always zeros already, and each start of a replica
// checks it, so it is read through one small buffer.
func (l *Log) clearTail(from LSN) error {
	var segment held
	defer segment.release()
	buffer, cleared := make([]byte, 128<<10), false
	for at, end := from, l.Size.Floor(from)+LSN(l.Size); at < end; at += LSN(len(buffer)) {
		n, err := l.readInto(&segment, buffer[:min(LSN(len(buffer)), end-at)], at)
		if stale := TrimZeros(buffer[:n]); err == nil && len(stale) > 0 {
			clear(stale)
			err, cleared = l.write(at, stale), true
		}
		if err != nil {
			return err
		}
	}
	if !cleared {
		return nil
	}
	return l.syncPath(l.Path(from))
}

// Trim removes the segments that end at or before keep.
func (l *Log) Trim(keep LSN) error {
	start := l.Size.Floor(keep)
	if start <= l.Start() {
		return nil
	}
	l.start.Store(uint64(start))
	return l.remove(func(segment LSN) bool { return segment < start })
}

func (l *Log) remove(doomed func(segment LSN) bool) error {
	segments, err := l.segments()
	if err != nil {
		return err
	}
	for _, segment := range segments {
		if doomed(segment) {
			if err := os.Remove(l.Path(segment)); err != nil {
				return err
			}
		}
	}
	return l.syncPath(l.Dir)
}

// TrimZeros returns data without the zeros at its end, such as a switch's padding.
func TrimZeros(data []byte) []byte {
	var zeros [512]byte
	for bytes.HasSuffix(data, zeros[:]) {
		data = data[:len(data)-len(zeros)]
	}
	return bytes.TrimRight(data, "\x00")
}

// SyncPath puts a file, or a directory's names, on disk.
func SyncPath(path string) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(file.Sync(), file.Close())
}
