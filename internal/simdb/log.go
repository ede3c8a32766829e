package simdb

import (
	"path/filepath"
	"slices"
	"sort"
	"time"

	"cellmend/internal/command"
	"cellmend/internal/disk"
	"cellmend/internal/sched"
	"cellmend/internal/shard"
)

// env is what the parts of a database share.
type env struct {
	Options
	s      sched.Scheduler
	fs     disk.FS
	device device
}

// stepBytes of data take well under a millisecond to encode, and write or hash.
const stepBytes = 256 << 10

// pause comes between the steps of long background work. A replica has one
// processor, and looks at its sockets only when that is idle: a quick call to the
// disk gives up the turn, but lets no request in.
func (e *env) pause() { e.s.Sleep(time.Millisecond) }

// history is what is remembered of a log's entries after they are trimmed.
type history struct {
	end shard.Position
	// terms holds the first entry of each term. Its elements are never modified.
	terms []shard.Position
	// firstWrite is the index of the first entry from a client, or 0.
	firstWrite uint64
}

func (h *history) note(e *entry) {
	if e.Term != h.end.Term {
		h.terms = append(h.terms, e.Position)
	}
	if e.Op != 0 && h.firstWrite == 0 {
		h.firstWrite = e.Index
	}
	h.end = e.Position
}

// until returns the history as it was when index was the end.
func (h *history) until(index uint64) history {
	n := sort.Search(len(h.terms), func(i int) bool { return h.terms[i].Index > index })
	then := history{terms: h.terms[:n:n]}
	if n > 0 {
		then.end = shard.Position{Term: h.terms[n-1].Term, Index: index}
	}
	if h.firstWrite <= index {
		then.firstWrite = h.firstWrite
	}
	return then
}

// segment is one file of the log. It holds the entries from after to wherever
// the next segment begins, and whatever it holds past that has been cut.
type segment struct {
	number uint64
	after  shard.Position
	salt   uint32
	// size is the length of its synced frames.
	size  int64
	last  fingerprint
	check fileCheck
	marks []mark
}

// mark finds a frame by its first entry. There is one for every markEvery bytes.
type mark struct {
	first  uint64
	offset int64
}

const markEvery = 32 << 10

func (g *segment) grow(first uint64, frame []byte) {
	if len(g.marks) == 0 || g.size-g.marks[len(g.marks)-1].offset >= markEvery {
		g.marks = append(g.marks, mark{first, g.size})
	}
	g.last = fingerprintOf(g.size, frame)
	g.size += int64(len(frame))
}

// log is the entries of one data directory. One coroutine at a time may flush
// or cut it; any may add or read.
//
// Each flush writes one frame and syncs it before the next, so only a file's
// last frame can be torn.
type log struct {
	*env
	history
	dir     string
	durable shard.Position
	// segments rise strictly by after. The last is being written, through file.
	segments  []*segment
	file      disk.Log
	allocated int64
	flushing  flushing
	// cache holds the newest entries, among them all that are not durable.
	cache      [][]byte
	cacheBytes int
	// rewinds counts the times that entries were taken back, which makes stale
	// whatever a reader got across a yield.
	rewinds   uint64
	busySince time.Time
}

func (l *log) path(g *segment) string { return filepath.Join(l.dir, numbered(logPrefix, g.number)) }

func (l *log) active() *segment { return l.segments[len(l.segments)-1] }

func (l *log) dirty() bool { return l.durable != l.end }

// cached returns the entries after index, or nil if not all are in memory.
func (l *log) cached(after uint64) [][]byte {
	if n := l.end.Index - after; n <= uint64(len(l.cache)) {
		return l.cache[uint64(len(l.cache))-n:]
	}
	return nil
}

// add puts an entry at the end, in memory.
func (l *log) add(e entry) {
	if !l.dirty() {
		l.busySince = l.s.Now()
	}
	l.note(&e)
	l.cache = append(l.cache, e.encoded)
	l.cacheBytes += len(e.encoded)
}

// write adds the entry for a request, and returns its length.
func (l *log) write(term uint64, r *command.Request) int {
	e := newEntry(shard.Position{Term: term, Index: l.end.Index + 1}, r)
	l.add(e)
	return len(e.encoded)
}

// extend adds a run of entries and makes them durable. If it fails, the log
// keeps only those that are.
func (l *log) extend(run []byte) error {
	err := eachEntry(run, func(e entry) error {
		err := e.follows(l.end)
		if err == nil {
			l.add(e)
		}
		return err
	})
	for err == nil && l.dirty() {
		err = l.flush()
	}
	if err != nil {
		l.rewind(l.durable.Index)
	}
	return err
}

// unappliedCache is how many times CacheBytes may be cached while it waits for a quorum.
const unappliedCache = 64

// evict shrinks the cache to its limit.
func (l *log) evict(applied uint64) {
	for l.cacheBytes > l.CacheBytes {
		oldest := l.end.Index + 1 - uint64(len(l.cache))
		if oldest > l.durable.Index || oldest > applied && l.cacheBytes <= unappliedCache*l.CacheBytes {
			return
		}
		l.cacheBytes -= len(l.cache[0])
		l.cache[0] = nil
		l.cache = l.cache[1:]
	}
}

// rewind forgets the entries after index, in memory.
func (l *log) rewind(index uint64) {
	keep := uint64(len(l.cache)) - min(l.end.Index-index, uint64(len(l.cache)))
	for _, encoded := range l.cache[keep:] {
		l.cacheBytes -= len(encoded)
	}
	clear(l.cache[keep:])
	l.cache = l.cache[:keep]
	l.history = l.until(index)
	l.durable, l.busySince = l.end, time.Time{}
	l.rewinds++
}

// newSegment durably ends the log on disk at after, by beginning a file there.
func (l *log) newSegment(after shard.Position) (*segment, disk.Log, error) {
	g := &segment{number: 1, after: after, salt: l.s.Rand().Uint32()}
	if len(l.segments) > 0 {
		g.number = l.active().number + 1
	}
	d := l.newDraft(l.path(g))
	d.add(g.header())
	d.sync()
	l.advanced()
	if err := d.publish(); err != nil {
		return nil, nil, err
	}
	l.advanced()
	g.size, g.last = d.size, d.last
	var file disk.Log
	err := l.insist(func() (err error) {
		file, err = l.fs.OpenLog(l.path(g))
		return err
	})
	return g, file, err
}

// switchTo makes next the active segment before it first yields, and deletes
// those that it overrides.
func (l *log) switchTo(next *segment, file disk.Log) {
	keep := sort.Search(len(l.segments), func(i int) bool { return l.segments[i].after.Index >= next.after.Index })
	overridden, old := slices.Clone(l.segments[keep:]), l.file
	l.segments = append(l.segments[:keep], next)
	l.file, l.allocated = file, next.size
	if old != nil {
		_ = old.Close() // all that it holds is synced
	}
	l.remove(overridden)
}

// remove deletes files that the log no longer lists.
func (l *log) remove(segments []*segment) {
	for _, g := range segments {
		if err := l.fs.Remove(l.path(g)); err != nil {
			l.Log.Warn("an old log file stays until the next start", "error", err)
		}
		if g.size >= fullFrame {
			l.pause()
		}
	}
}

// cut durably drops the entries after index. All entries must be durable.
func (l *log) cut(index uint64) error {
	next, file, err := l.newSegment(l.until(index).end)
	if err == nil {
		l.rewind(index)
		l.switchTo(next, file)
	}
	return err
}

// trim deletes segments that end at or before index, while retain bytes remain.
func (l *log) trim(index uint64, retain int64) {
	var size int64
	for _, g := range l.segments {
		size += g.size
	}
	n := 0
	for n+1 < len(l.segments) && l.segments[n+1].after.Index <= index && size-l.segments[n].size >= retain {
		size -= l.segments[n].size
		n++
	}
	trimmed := slices.Clone(l.segments[:n])
	l.segments = slices.Delete(l.segments, 0, n)
	l.remove(trimmed)
}

// check looks for each segment under its name.
func (l *log) check() error {
	const filesPerStep = 32
	for i, g := range slices.Clone(l.segments) {
		if (i+1)%filesPerStep == 0 {
			l.pause()
		}
		if err := g.check.run(l.fs, l.path(g), g.last); err != nil && slices.Contains(l.segments, g) {
			return err
		}
	}
	return nil
}

func (l *log) close() {
	if l.file != nil {
		_ = l.file.Close() // nothing unsynced was reported as durable
	}
}
