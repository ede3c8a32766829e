package server

import (
	"context"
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

	"cellmend/internal/inotify"
	"cellmend/internal/postgres/wal"
	"cellmend/internal/sched"
)

const (
	// maxWatched bounds the files that are watched, since a user has only so many watches.
	maxWatched = 2048
	// maxHolders is how many of the server's processes, oldest first, are asked what they have open. The others count as strangers.
	maxHolders = 64
	// Each asking earns a rest of askingRest times as long as it took, of which askingBurst may have been taken beforehand.
	askingRest, askingBurst = 50, 5 * time.Second
	// hearEvery is short, since a login that writes a page out has its file open for only a few milliseconds.
	hearEvery = time.Millisecond
)

// Openers tells whether anything but a server may have written some of its segments. The kernel does not say who writes a file, but it
// tells of each opening and closing, by any name, and a mapping keeps its file open. So each of those must be matched by one of the server's own.
// What can't be matched counts as a stranger's, and so does a backend that comes and goes between two askings.
type Openers struct {
	files   *Files
	process *Process
	stop    context.CancelFunc
	hearing sync.WaitGroup
	// nextAsking is when the rest ends that the askings so far have earned. It is changed under mu.
	nextAsking atomic.Pointer[time.Time]

	mu sync.Mutex
	// events is nil until a segment is watched, and once deaf.
	events *inotify.Instance
	// deaf says that the events can't be read, or that the watch has been closed.
	deaf     bool
	segments map[wal.Page]bool
	byName   map[string]*watchedFile
	byWatch  map[int]*watchedFile
}

type inode struct{ device, number uint64 }

// holder is a descriptor, open for writing, of one of the server's processes.
type holder struct {
	pid int
	fd  string
}

type watchedFile struct {
	name string
	inode
	// open counts the openings less the closings, and closed the closings after writing less the holders that have gone.
	open, closed int
	holders      map[holder]bool
	// doubted is the last time at which a stranger may have written it, unless one has it open.
	doubted time.Time
	// counted says that open is known to leave out no opening, not even one from before the watch (leases.go).
	// recount asks for that to be proved again, since the events of two processes at one instant may have been merged.
	counted, recount bool
}

// Doubt is what is known of who has written a segment and its visibility map.
type Doubt struct {
	// Since is the time since which nothing but the server has opened them for writing, or kept such an opening.
	Since time.Time
	// Complete rules out a stranger that had one open before the watch began, too.
	Complete bool
}

// surplus is how many more openings there are than the server accounts for.
func (w *watchedFile) surplus() int { return w.open + max(w.closed, 0) - len(w.holders) }

// NewOpeners takes an inotify instance only once it has a segment to watch. The caller must call Close.
func (f *Files) NewOpeners(process *Process) *Openers {
	return &Openers{files: f, process: process, segments: map[wal.Page]bool{}, byName: map[string]*watchedFile{}, byWatch: map[int]*watchedFile{}}
}

// Watch adds segments, as far as it can.
func (o *Openers) Watch(segments []wal.Page) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.deaf || len(segments) == 0 {
		return
	}
	if o.events == nil {
		events, err := inotify.Open()
		if err != nil {
			return
		}
		ctx, stop := context.WithCancel(context.Background())
		o.events, o.stop = events, stop
		o.hearing.Go(func() { o.listen(ctx, events) })
		o.tellGate(o)
	}
	for _, segment := range segments {
		o.segments[segment] = true
	}
}

func (o *Openers) tellGate(watch *Openers) {
	if gate := o.process.gate; gate != nil {
		gate.openers.Store(watch)
	}
}

// Doubts leaves out the segments that are not watched, and those that a stranger is known to have open.
func (o *Openers) Doubts() map[wal.Page]Doubt {
	// None of the guard's own openings may be under way.
	o.files.reading.Lock()
	defer o.files.reading.Unlock()
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.events == nil || o.deaf {
		return nil
	}
	o.drain()
	found := map[wal.Page][]*watchedFile{}
	for segment := range o.segments {
		main, err := o.watch(o.files.Name(segment))
		if errors.Is(err, fs.ErrNotExist) {
			delete(o.segments, segment)
		} else if err == nil {
			switch bits, err := o.watch(o.files.Name(wal.Page{File: segment.File}) + mapFork); {
			case err == nil:
				found[segment] = []*watchedFile{main, bits}
			case errors.Is(err, fs.ErrNotExist):
				found[segment] = []*watchedFile{main}
			}
		}
	}
	o.match()
	doubts := map[wal.Page]Doubt{}
	for segment, files := range found {
		doubt, matched := Doubt{Complete: true}, !o.deaf
		for _, w := range files {
			if w.doubted.After(doubt.Since) {
				doubt.Since = w.doubted
			}
			doubt.Complete, matched = doubt.Complete && w.counted, matched && w.surplus() == 0
		}
		if matched {
			doubts[segment] = doubt
		}
	}
	return doubts
}

var errNotWatchable = errors.New("the file can't be vouched for")

// watch makes sure that a name's present file is watched.
func (o *Openers) watch(name string) (*watchedFile, error) {
	path := filepath.Join(o.files.root, name)
	var info unix.Stat_t
	if err := unix.Lstat(path, &info); err != nil {
		return nil, err
	}
	// A file can be cut by its name, with no opening, and the server's next write beyond the cut leaves a hole.
	if info.Mode&unix.S_IFMT != unix.S_IFREG || info.Nlink != 1 || info.Blocks*512 != info.Size && o.hasHole(name, info.Size) {
		return nil, errNotWatchable
	}
	now := inode{info.Dev, info.Ino}
	if w := o.byName[name]; w != nil && w.inode == now {
		return w, nil
	} else if len(o.byWatch) >= maxWatched {
		return nil, errNotWatchable
	}
	// The kernel merges equal events that follow each other. The directory's come between the file's, so that each can be counted.
	const uses = unix.IN_OPEN | unix.IN_CLOSE | unix.IN_DONT_FOLLOW
	if _, err := o.events.Add(filepath.Dir(path), uses); err != nil {
		return nil, errNotWatchable
	}
	watch, err := o.events.Add(path, uses|unix.IN_ATTRIB|unix.IN_MOVE_SELF)
	if err != nil {
		return nil, errNotWatchable
	}
	w := &watchedFile{name: name, inode: now, doubted: time.Now()}
	if known := o.byWatch[watch]; known != nil {
		delete(o.byName, known.name)
		w.open, w.closed, w.holders = known.open, known.closed, known.holders
	}
	o.byName[name], o.byWatch[watch] = w, w
	return w, nil
}

func (o *Openers) hasHole(name string, size int64) bool {
	file, err := o.files.openName(name)
	if err != nil {
		return true
	}
	defer file.Close()
	hole, err := file.Seek(0, unix.SEEK_HOLE)
	return err != nil || hole < size
}

// listen asks the server soon after each opening, while its process still has the file open.
func (o *Openers) listen(ctx context.Context, events *inotify.Instance) {
	events.Listen(func() {
		// An opening's event comes just before its descriptor, so the first asking may be too early.
		for askings := 0; ; {
			unmatched := askings < 2 && o.hearsUnmatched()
			if unmatched && o.mayAsk() {
				o.matchOthers()
				askings++
			}
			if !sched.Rest(ctx, hearEvery) || !unmatched {
				return
			}
		}
	})
}

func (o *Openers) hearsUnmatched() bool {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.drain()
	return o.unmatched()
}

func (o *Openers) mayAsk() bool {
	next := o.nextAsking.Load()
	return next == nil || time.Now().After(*next)
}

// AwaitOpenings returns once the files that a standby's processes have open have been seen, unless that has been asked too often lately.
// A login that has written a page out may end as soon as it is answered. It fails only if ctx has ended and it would have to wait.
func (p *Process) AwaitOpenings(ctx context.Context) error {
	o := p.gate.openers.Load()
	if o == nil || !o.mayAsk() {
		return nil
	}
	if ctx.Err() == nil {
		o.matchOthers()
		return nil
	}
	if !o.mu.TryLock() {
		return ctx.Err()
	}
	defer o.mu.Unlock()
	if o.events == nil {
		return nil
	}
	if o.drain(); o.unmatched() {
		return ctx.Err()
	}
	return nil
}

// matchOthers asks the server what it has open. That is not needed if the opening was the guard's own.
func (o *Openers) matchOthers() {
	o.files.reading.Lock()
	defer o.files.reading.Unlock()
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.events == nil {
		return
	}
	if o.drain(); !o.unmatched() {
		return
	}
	began := time.Now()
	o.match()
	next := began.Add(-askingBurst)
	if earned := o.nextAsking.Load(); earned != nil && earned.After(next) {
		next = *earned
	}
	o.nextAsking.Store(new(next.Add(askingRest * time.Since(began))))
}

func (o *Openers) unmatched() bool {
	for _, w := range o.byWatch {
		if w.closed != 0 || w.surplus() != 0 {
			return true
		}
	}
	return false
}

// drain counts the events so far. It needs mu.
func (o *Openers) drain() {
	if err := o.events.Drain(func(e inotify.Event) { o.note(e.Watch, e.Mask) }); err != nil {
		o.deaf = true
	}
}

func (o *Openers) note(watch int, mask uint32) {
	switch w := o.byWatch[watch]; {
	case mask&unix.IN_Q_OVERFLOW != 0:
		// A stranger may have opened any file, and keep it for good. That is just as when the watch began.
		for _, w := range o.byWatch {
			*w = watchedFile{name: w.name, inode: w.inode, doubted: time.Now()}
		}
	case w == nil:
	case mask&unix.IN_OPEN != 0:
		w.open++
	case mask&unix.IN_CLOSE_NOWRITE != 0:
		w.open--
	case mask&unix.IN_CLOSE_WRITE != 0:
		w.open, w.closed, w.recount = w.open-1, w.closed+1, true
	case mask&unix.IN_IGNORED != 0:
		if delete(o.byWatch, watch); o.byName[w.name] == w {
			delete(o.byName, w.name)
		}
		fallthrough
	default:
		w.doubted = time.Now()
	}
}

// match sets the events against what the server has open. It needs mu. An opening's event comes before its descriptor, and a closing's after.
func (o *Openers) match() {
	o.drain()
	holders := o.holders()
	for _, w := range o.byWatch {
		for h := range w.holders {
			if !holders[w.inode][h] {
				w.closed--
			}
		}
		if w.holders = holders[w.inode]; w.closed > 0 {
			w.closed, w.doubted = 0, time.Now()
		}
	}
	o.drain()
	for _, w := range o.byWatch {
		// The server had it open before it was watched.
		if surplus := w.surplus(); surplus < 0 {
			w.open, w.doubted, w.counted = w.open-surplus, time.Now(), false
		}
		if w.surplus() == 0 {
			w.closed = max(w.closed, 0)
		}
	}
	o.proveCounts()
}

func (o *Openers) holders() map[inode]map[holder]bool {
	holders := map[inode]map[holder]bool{}
	for _, w := range o.byWatch {
		holders[w.inode] = map[holder]bool{}
	}
	pids := o.process.childIDs()
	// The youngest is the most likely to be gone soon.
	for _, pid := range slices.Backward(pids[:min(len(pids), maxHolders)]) {
		dir, err := os.Open(fmt.Sprintf("/proc/%d/fd", pid))
		if err != nil {
			continue // it has ended, or else counts as a stranger
		}
		fds, _ := dir.Readdirnames(0) // as above
		for _, fd := range fds {
			var file, link unix.Stat_t
			if unix.Fstatat(int(dir.Fd()), fd, &file, 0) != nil {
				continue
			}
			// The link's mode is how the file was opened.
			if of := holders[inode{file.Dev, file.Ino}]; of != nil && unix.Fstatat(int(dir.Fd()), fd, &link, unix.AT_SYMLINK_NOFOLLOW) == nil && link.Mode&unix.S_IWUSR != 0 {
				of[holder{pid, fd}] = true
			}
		}
		_ = dir.Close() // it was only read
	}
	return holders
}

// Close ends the watch for good, and may be called again. Like that of Changes, it does not wait for the kernel.
func (o *Openers) Close() {
	o.mu.Lock()
	events := o.events
	o.deaf = true
	o.mu.Unlock()
	if events == nil {
		return
	}
	o.tellGate(nil)
	o.stop()
	events.Interrupt()
	o.hearing.Wait()
	o.mu.Lock()
	defer o.mu.Unlock()
	o.events = nil
	events.Close()
}
