package txlog

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"sort"
	"sync"
	"time"

	"cellmend/internal/disk"
	"cellmend/internal/shard"
)

// ErrTrimmed means that the log no longer has the entries.
var ErrTrimmed = errors.New("the entries have been trimmed")

const (
	// DefaultSegmentBytes is the usual size of a segment.
	DefaultSegmentBytes = 16 << 20
	// BatchBytes is about how much is read or appended at once.
	BatchBytes = 1 << 20
	// reserveBytes of zeros are written ahead of the entries, so that most syncs need change no metadata.
	reserveBytes = 256 << 10
)

// Options configure a Log.
type Options struct {
	// Owner names the fleet and the shard. Another's log counts as damaged.
	Owner string
	// SegmentBytes is the size at which a new segment is begun, or 0 for the default.
	SegmentBytes int64
}

// Log is safe for concurrent use.
type Log struct {
	dir  string
	opts Options

	// The locks are taken in this order. spooling guards the long entry that is on its way, if any.
	spooling sync.Mutex
	spool    *spool
	// shape is shared by all that use a file, and is held alone to close or shorten one.
	shape sync.RWMutex
	// writing is held to append, and guards reserved, which is the length of the last segment's file.
	writing  sync.Mutex
	reserved int64
	// syncing is held to sync, since the kernel tells only one caller of a failure. It guards that failure, which is final.
	syncing sync.Mutex
	failure error
	// appends takes every write of entries, and has the latest ones, which the page cache may not.
	appends disk.Appender

	// mu guards the rest and the segments' fields, and is never held across I/O.
	mu       sync.Mutex
	segments []*segment
	state    State
}

// State is a Log at one instant.
type State struct {
	History
	// Terms is that of the History, which is too dear to work out at each look.
	Terms []shard.Position
	// Start is the index that the first entry which it still has comes after, and Durable the last that is on disk.
	Start, Durable uint64
	// SyncingSince is when the sync under way began, or zero.
	SyncingSince time.Time
}

func (s *State) setHistory(history History) {
	if len(history.Markers) != len(s.Markers) {
		s.Terms = history.Terms()
	}
	s.History = history
}

// Create makes a log in a new directory, to go on from a history.
func Create(dir string, opts Options, before History) (*Log, error) {
	if err := os.Mkdir(dir, 0o700); err != nil {
		return nil, err
	}
	l := &Log{dir: dir, opts: opts, state: State{History: before, Terms: before.Terms(), Start: before.End.Index, Durable: before.End.Index}}
	first, err := l.newSegment(before)
	if err != nil {
		return nil, err
	}
	l.segments = []*segment{first}
	return l, nil
}

// Open takes up a log, drops any torn tail, and syncs the rest. It reads only the last segment.
func Open(dir string, opts Options) (*Log, error) {
	files, err := os.ReadDir(dir)
	if err != nil && !errors.Is(err, os.ErrNotExist) {
		return nil, err
	}
	l := &Log{dir: dir, opts: opts}
	for _, file := range files {
		s := new(segment)
		if _, err := fmt.Sscanf(file.Name(), segmentName, &s.after); err != nil {
			continue
		}
		info, err := file.Info()
		if err != nil {
			return nil, err
		}
		s.bytes, l.segments = info.Size(), append(l.segments, s)
	}
	if len(l.segments) == 0 {
		return nil, fmt.Errorf("%w: %s has no segment", ErrDamaged, dir)
	}
	if err := os.RemoveAll(l.spoolPath()); err != nil {
		return nil, err
	}
	if err := disk.AwaitAppends(l.path(l.last().after)); err != nil {
		return nil, err
	}
	last, history, err := l.scan(l.last().after, true)
	if err != nil {
		return nil, err
	}
	*l.last() = *last
	l.state = State{History: history, Terms: history.Terms(), Start: l.segments[0].after, Durable: history.End.Index}
	if err := errors.Join(last.file.Truncate(last.bytes), syncData(last.file), disk.SyncPath(dir)); err != nil {
		l.Close()
		return nil, err
	}
	return l, nil
}

func (l *Log) last() *segment { return l.segments[len(l.segments)-1] }

func (l *Log) locked(work func()) {
	l.mu.Lock()
	defer l.mu.Unlock()
	work()
}

// State does not wait.
func (l *Log) State() State {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.state
}

// tail returns a copy of the last segment, and the state. The caller holds shape.
func (l *Log) tail() (segment, State, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.segments == nil {
		return segment{}, l.state, os.ErrClosed
	}
	return *l.last(), l.state, nil
}

// Append adds whole frames that continue the log, or the long one whose header Spool has returned.
// They can be read at once, and are on disk after the next Sync.
func (l *Log) Append(frames []byte) error { return l.append(frames, false) }

// AppendSynced is Append and then Sync, which a few entries get with no thread that waits.
func (l *Log) AppendSynced(frames []byte) error {
	if err := l.append(frames, true); err != nil {
		return err
	}
	return l.Sync()
}

// append syncs the frames too if it is asked to, and can do that directly.
func (l *Log) append(frames []byte, directly bool) error {
	if isSpooled(frames) {
		return l.adopt(frames)
	}
	l.shape.RLock()
	defer l.shape.RUnlock()
	l.writing.Lock()
	defer l.writing.Unlock()
	s, state, err := l.tail()
	if err == nil && l.isFull(s) && state.End.Index > s.after {
		s, err = l.roll(state.History)
	}
	if err != nil {
		return err
	}
	end := s.bytes
	for rest := frames; len(rest) > 0; {
		e, err := decode(rest)
		if errors.Is(err, ErrDamaged) {
			return errArrivedWrong
		}
		if err = cmp.Or(err, state.add(e)); err != nil {
			return err
		}
		rest, end = rest[e.frameBytes():], end+int64(e.frameBytes())
		s.offsets = append(s.offsets, end)
	}
	var synced bool
	if directly && len(frames) > 0 && end <= l.reserved {
		synced, err = l.appendDirectly(s, frames)
	}
	if !synced {
		err = l.appendPlainly(s, frames)
	}
	if err != nil {
		l.reserved = 0
		l.appends.Release()
		return errors.Join(err, s.file.Truncate(s.bytes))
	}
	l.locked(func() {
		l.last().bytes, l.last().offsets = end, s.offsets
		if l.state.setHistory(state.History); synced {
			l.state.Durable = state.End.Index
		}
	})
	return nil
}

func (l *Log) isFull(s segment) bool {
	return s.bytes >= cmp.Or(l.opts.SegmentBytes, DefaultSegmentBytes)
}

// appendDirectly reports false if the frames are still to be written. The caller holds shape and writing.
func (l *Log) appendDirectly(s segment, frames []byte) (done bool, err error) {
	l.syncing.Lock()
	defer l.syncing.Unlock()
	if state := l.State(); l.failure != nil || state.Durable != state.End.Index {
		return false, nil
	}
	l.locked(func() { l.state.SyncingSince = time.Now() })
	defer l.locked(func() { l.state.SyncingSince = time.Time{} })
	if done, err = l.appends.TryAppend(s.onDisk(), frames, s.bytes); err != nil {
		l.failure = fmt.Errorf("%w: %w", ErrDamaged, err)
	}
	return done, l.failure
}

// appendPlainly makes no sync. The caller holds shape and writing.
func (l *Log) appendPlainly(s segment, frames []byte) error {
	if err := l.appends.Write(s.onDisk(), frames, s.bytes); err != nil {
		return err
	}
	if end := s.bytes + int64(len(frames)); end > l.reserved && len(frames) < reserveBytes {
		n, _ := s.file.WriteAt(make([]byte, reserveBytes), end) // Without them a sync is only slower.
		l.reserved = end + int64(n)
	}
	return nil
}

// roll begins a new segment, and returns a copy of it. The caller holds shape and writing.
func (l *Log) roll(before History) (segment, error) {
	if err := l.sync(); err != nil {
		return segment{}, err
	}
	next, err := l.newSegment(before)
	if err != nil {
		return segment{}, err
	}
	l.reserved = 0
	l.locked(func() { l.segments = append(l.segments, next) })
	return *next, nil
}

// Sync puts on disk all that was appended before the call. Appends go on meanwhile.
func (l *Log) Sync() error {
	l.shape.RLock()
	defer l.shape.RUnlock()
	return l.sync()
}

func (l *Log) sync() error {
	l.syncing.Lock()
	defer l.syncing.Unlock()
	s, state, err := l.tail()
	if err = cmp.Or(err, l.failure); err != nil || state.Durable == state.End.Index {
		return err
	}
	l.locked(func() { l.state.SyncingSince = time.Now() })
	l.failure = syncData(s.file)
	l.locked(func() {
		if l.state.SyncingSince = (time.Time{}); l.failure == nil {
			l.state.Durable = state.End.Index
		}
	})
	return l.failure
}

// placeOf is that of the segment which has the entry after an index, or -1. The caller holds mu.
func (l *Log) placeOf(after uint64) int {
	return sort.Search(len(l.segments), func(i int) bool { return l.segments[i].after > after }) - 1
}

// holding loads the segment that has the entry after an index, or would have it. It returns a copy, and its place. The caller holds shape.
func (l *Log) holding(after uint64) (s segment, place int, err error) {
	var last uint64
	l.locked(func() {
		place = l.placeOf(after)
		switch {
		case l.segments == nil:
			err = os.ErrClosed
		case place < 0:
			err = ErrTrimmed
		case place+1 < len(l.segments):
			s, last = *l.segments[place], l.segments[place+1].after
		default:
			s = *l.last()
		}
	})
	if err != nil || s.file != nil {
		return s, place, err
	}
	loaded, history, err := l.scan(s.after, false)
	if err != nil {
		return s, place, err
	}
	defer loaded.unload()
	if history.End.Index != last {
		return s, place, fmt.Errorf("%w: %s is sound only up to %s", ErrDamaged, l.path(s.after), history.End)
	}
	l.locked(func() {
		own := l.segments[place]
		if own.file == nil { // Another reader may have loaded it meanwhile.
			*own, *loaded = *loaded, *own
		}
		s = *own
	})
	return s, place, nil
}

// Read returns the frames after one index and up to another: about maxBytes of them, but at least one if there is any.
func (l *Log) Read(after, upTo uint64, maxBytes int) (frames []byte, last Entry, err error) {
	l.shape.RLock()
	defer l.shape.RUnlock()
	if upTo = min(upTo, l.State().End.Index); after >= upTo {
		return nil, last, nil
	}
	s, _, err := l.holding(after)
	if err != nil {
		return nil, last, err
	}
	from, ends := s.offsets[after-s.after], s.offsets[after-s.after+1:]
	ends = ends[:min(uint64(len(ends)), upTo-after)]
	fitting, _ := slices.BinarySearch(ends, from+int64(maxBytes)+1)
	frames = make([]byte, ends[max(fitting, 1)-1]-from)
	if err := l.readAt(s, frames, from); err != nil {
		return nil, last, err
	}
	for rest := frames; len(rest) > 0; rest = rest[last.frameBytes():] {
		if last, err = decode(rest); err != nil {
			return nil, last, fmt.Errorf("%s: %w", l.path(s.after), err)
		}
	}
	return frames, last, nil
}

// readAt fills a buffer from a loaded segment. The caller holds shape.
func (l *Log) readAt(s segment, into []byte, offset int64) error {
	_, err := s.file.ReadAt(l.appends.Recall(s.after, into, offset), offset)
	if errors.Is(err, io.EOF) {
		return fmt.Errorf("%w: %s has been shortened", ErrDamaged, l.path(s.after))
	}
	return err
}

// Cut durably drops the entries after an index. If it fails halfway the log is closed, and counts as damaged.
func (l *Log) Cut(index uint64) error {
	l.shape.Lock()
	defer l.shape.Unlock()
	if index >= l.State().End.Index {
		return nil
	}
	s, place, err := l.holding(index)
	if err != nil {
		return err
	}
	s.offsets = s.offsets[:index-s.after+1]
	s.bytes, l.reserved = s.offsets[index-s.after], 0
	l.appends.Release()
	if err := l.shorten(s, l.segments[place+1:]); err != nil {
		l.closeFiles()
		return fmt.Errorf("%w: %w", ErrDamaged, err)
	}
	l.locked(func() {
		l.segments = append(l.segments[:place], &s)
		l.state.setHistory(l.state.Until(index))
		l.state.Durable = index
	})
	return nil
}

// shorten removes files from the newest on, so that a crash leaves a log with no gap.
func (l *Log) shorten(last segment, later []*segment) error {
	for _, s := range slices.Backward(later) {
		l.unload(s)
		if err := errors.Join(os.Remove(l.path(s.after)), disk.SyncPath(l.dir)); err != nil {
			return err
		}
	}
	return errors.Join(last.file.Truncate(last.bytes), syncData(last.file))
}

// Trim deletes the segments that have nothing after an index, as long as keepBytes are left. It also frees the memory of old segments.
// Only one call may run at a time.
func (l *Log) Trim(index, keepBytes uint64) error {
	for _, s := range l.forget(index, int64(keepBytes)) {
		if err := errors.Join(os.Remove(l.path(s.after)), disk.SyncPath(l.dir)); err != nil {
			return err
		}
	}
	return nil
}

// Trimmable returns the index after which the log would begin after a Trim.
func (l *Log) Trimmable(index, keepBytes uint64) uint64 {
	l.shape.Lock()
	defer l.shape.Unlock()
	if spare := l.spare(index, int64(keepBytes)); spare > 0 {
		return l.segments[spare].after
	}
	return l.State().Start
}

// spare counts the segments that a Trim would delete. The caller holds shape.
func (l *Log) spare(index uint64, keepBytes int64) (count int) {
	var total int64
	for _, s := range l.segments {
		total += s.bytes
	}
	for ; count+1 < len(l.segments) && l.segments[count+1].after <= index && total-l.segments[count].bytes >= keepBytes; count++ {
		total -= l.segments[count].bytes
	}
	return count
}

func (l *Log) forget(index uint64, keepBytes int64) (forgotten []*segment) {
	l.shape.Lock()
	defer l.shape.Unlock()
	for _, s := range l.segments[:max(0, len(l.segments)-2)] {
		l.unload(s)
	}
	for range l.spare(index, keepBytes) {
		oldest := l.segments[0]
		l.unload(oldest)
		forgotten = append(forgotten, oldest)
		l.locked(func() { l.segments, l.state.Start = l.segments[1:], l.segments[1].after })
	}
	return forgotten
}

// CheckPresent reports damage if the file that takes the appends has been deleted, replaced or shortened.
func (l *Log) CheckPresent() error {
	l.shape.RLock()
	defer l.shape.RUnlock()
	s, _, err := l.tail()
	if err != nil {
		return err
	}
	open, err := s.file.Stat()
	if err != nil {
		return err
	}
	named, err := os.Stat(l.path(s.after))
	if errors.Is(err, os.ErrNotExist) || err == nil && (!os.SameFile(open, named) || named.Size() < s.bytes) {
		return fmt.Errorf("%w: %s has been deleted, replaced or shortened", ErrDamaged, l.path(s.after))
	}
	return err
}

// Close syncs nothing.
func (l *Log) Close() {
	l.spooling.Lock()
	defer l.spooling.Unlock()
	l.dropSpool()
	l.shape.Lock()
	defer l.shape.Unlock()
	l.closeFiles()
}

func (l *Log) closeFiles() {
	l.appends.Release()
	for _, s := range l.segments {
		l.unload(s)
	}
	l.locked(func() { l.segments = nil })
}
