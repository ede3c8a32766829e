package server

import (
	"errors"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"cellmend/internal/child"
	"cellmend/internal/inotify"
	"cellmend/internal/postgres/wal"
)

const (
	removals     = unix.IN_DELETE | unix.IN_MOVED_FROM
	nameChanges  = removals | unix.IN_CREATE | unix.IN_MOVED_TO | unix.IN_ATTRIB | unix.IN_DELETE_SELF | unix.IN_MOVE_SELF
	watchOptions = unix.IN_DONT_FOLLOW | unix.IN_EXCL_UNLINK
	// These bound how many writes are heard between two calls of Take. To hear more writes than there are files would cost more than
	// measuring every file, and too many could crowd a removal out of the kernel's queue.
	leastWrites, mostWrites = 256, 32768
	// usualFiles are about those of a new cluster.
	usualFiles = 1000
	// gatherFor lets events gather once they come closer together than that.
	gatherFor = 10 * time.Millisecond
)

// Changes hears what happens to the files of a data directory, but for pg_wal, and stirs the home's Lull. It remembers each removal,
// since replay makes a missing file anew, with only the pages that it has been sent since, and a later look would find nothing wrong.
type Changes struct {
	// home is the way from root to the home.
	root, home string
	owner      uint32
	lull       *child.Lull
	events     *inotify.Instance
	reading    sync.WaitGroup

	mu sync.Mutex
	// dirs has each watch's directory, and paged those of them whose files hold pages.
	dirs  map[int]string
	paged []string
	// stale says that the watches must be made again, and hearing that none failed the last time.
	stale, hearing bool
	removed        map[wal.File]string
	since          Heard
	writes         int
	// rewritten is what the next call of TakeRewritten gives.
	rewritten Rewritten
	// maxWrites is how many writes are heard between two calls of Take.
	maxWrites int
}

// Rewritten is what has happened to the files that hold pages since the last call of TakeRewritten.
type Rewritten struct {
	// Files have been written or cut, or have had their visibility maps written.
	Files map[wal.File]bool
	// Any says that Files may not be all: a name has changed, or some writes were not heard.
	Any bool
}

// Heard is what has happened since the last call of Take, beside removals.
type Heard struct {
	// Written has the files that were written, cut or replaced. With AnyWritten, others may have been too.
	Written    map[wal.File]bool
	AnyWritten bool
	// Dropped says that the kernel dropped events, so removals may have been missed.
	Dropped bool
}

// WatchChanges takes one inotify instance.
func (d *Dir) WatchChanges(data string) (*Changes, error) {
	events, err := inotify.Open()
	if err != nil {
		return nil, err
	}
	c := &Changes{
		root: d.Path(data), lull: &d.Lull, events: events,
		removed: map[wal.File]string{}, rewritten: Rewritten{Files: map[wal.File]bool{}},
		maxWrites: leastWrites,
	}
	if root := new(unix.Stat_t); unix.Stat(c.root, root) == nil {
		c.owner = root.Uid
	}
	c.home, _ = filepath.Rel(c.root, d.Name()) // both are absolute
	c.watchAll(nil)
	c.reading.Go(c.listen)
	return c, nil
}

// listen returns at Close.
func (c *Changes) listen() {
	var last time.Time
	c.events.Listen(func() {
		time.Sleep(gatherFor - time.Since(last))
		last = time.Now()
		c.mu.Lock()
		defer c.mu.Unlock()
		_ = c.drain() // It fails only once closed.
	})
}

// drain needs mu.
func (c *Changes) drain() error {
	var news child.News
	err := c.events.Drain(func(e inotify.Event) {
		news |= c.note(c.dirs[e.Watch], e.Name, e.Mask)
		if c.writes > c.maxWrites && !c.since.AnyWritten {
			c.since.AnyWritten, c.stale, news = true, true, news|FilesWritten
			for _, dir := range c.paged {
				_, _ = c.events.Add(filepath.Join(c.root, dir), nameChanges|watchOptions) // it may have gone
			}
		}
	})
	if news != 0 {
		c.lull.Stir(news)
	}
	return err
}

// note takes one event, about a name in a directory.
func (c *Changes) note(dir, name string, mask uint32) (news child.News) {
	if mask&unix.IN_Q_OVERFLOW != 0 {
		c.since.Dropped, c.stale = true, true
		return child.AllNews
	}
	if mask&nameChanges != 0 {
		news, c.stale = FilesChanged, c.stale || mask&unix.IN_ISDIR != 0 || name == "" || dir == spacesDir
	}
	if strings.HasPrefix(dir, "..") {
		return FilesChanged | LoginsInDoubt // it is about the server's socket, or the way to that or to its data
	}
	if mask&unix.IN_ATTRIB != 0 {
		news |= LoginsInDoubt
	}
	if mask&(unix.IN_CREATE|unix.IN_MOVED_TO|unix.IN_ATTRIB) != 0 && c.mayBeStray(filepath.Join(dir, name)) {
		news |= StraySeen
	}
	if mask&unix.IN_MODIFY != 0 {
		c.writes++
	}
	c.noteRewritten(dir, name, mask)
	file, paged := ParseFile(dir + "/" + name)
	if dir == "global" && (name == mapFile || paged && mask&unix.IN_CREATE != 0) {
		news |= CatalogChanged // a shared catalog is being rewritten
	}
	switch {
	case dir == "." && strings.HasPrefix(name, OverridesFile):
		return news&StraySeen | SettingsChanged // each repair of a setting writes it, and no check of the data reads it
	case dir == ".":
		return news&StraySeen | SettingsChanged | FilesChanged
	case dir == SlotsDir:
		return news | SlotsChanged
	case paged && mask&removals != 0:
		c.removed[file] = dir + "/" + name
	case paged:
		if c.since.Written == nil {
			c.since.Written = map[wal.File]bool{}
		}
		c.since.Written[file] = true
		return news | FilesWritten
	case strings.HasSuffix(name, mapFork):
		return news | FilesWritten
	case name == mapFile || name == "PG_VERSION":
		return news | FilesChanged | LoginsInDoubt
	}
	return news
}

func (c *Changes) noteRewritten(dir, name string, mask uint32) {
	mainFork := strings.Replace(strings.Replace(name, mapFork, "", 1), initFork, "", 1)
	if file, paged := ParseFile(dir + "/" + mainFork); paged {
		if c.rewritten.Any = c.rewritten.Any || mask&nameChanges != 0; !c.rewritten.Any {
			c.rewritten.Files[file] = true
		}
	}
}

// mayBeStray reports whether a name is anything but a plain file of the directory's owner.
func (c *Changes) mayBeStray(name string) bool {
	var file unix.Stat_t
	if filepath.Ext(name) == draftSuffix || unix.Lstat(filepath.Join(c.root, name), &file) != nil {
		return false
	}
	return file.Mode&unix.S_IFMT != unix.S_IFREG || file.Uid != c.owner
}

// watchAll takes out of removed the files of each directory that has gone or been made anew. One that is missing shows by itself, and
// replay removes one before it makes that database again. The watches tell, since the event that says so may have been dropped.
func (c *Changes) watchAll(removed map[wal.File]string) {
	old, hearing := c.dirs, true
	c.dirs, c.rewritten.Any = map[int]string{}, true
	watch := func(dir string, mask uint32) {
		// The same directory gets the same watch, and one that has gone needs none.
		switch watch, err := c.events.Add(filepath.Join(c.root, dir), mask|watchOptions); {
		case err == nil:
			c.dirs[watch] = dir
			c.since.AnyWritten = c.since.AnyWritten || old[watch] != dir && mask&unix.IN_MODIFY != 0
		case !errors.Is(err, unix.ENOENT) || dir == ".":
			hearing = false
		}
	}
	watch("..", unix.IN_DELETE_SELF|unix.IN_MOVE_SELF)
	watch(c.home, unix.IN_ATTRIB|unix.IN_DELETE_SELF|unix.IN_MOVE_SELF)
	watch(c.home+"/run", nameChanges)
	watch(".", nameChanges|unix.IN_MODIFY)
	tops, _ := os.ReadDir(c.root) // the watch on it has failed too
	for _, top := range tops {
		if top.IsDir() && top.Name() != "pg_wal" {
			watch(top.Name(), nameChanges|unix.IN_MASK_ADD)
		}
	}
	spaces, _ := fs.Glob(os.DirFS(c.root), spacesDir+"/*/*") // the pattern is sound
	for _, dir := range spaces {
		watch(dir, nameChanges)
	}
	c.paged = fileDirs(c.root)
	for _, dir := range c.paged {
		watch(dir, nameChanges|unix.IN_MODIFY)
	}
	for watch, dir := range old {
		if c.dirs[watch] == dir {
			continue
		}
		// A directory that is there, and that could not be listed or watched just now, excuses nothing.
		_, err := os.Lstat(filepath.Join(c.root, dir))
		if !errors.Is(err, fs.ErrNotExist) && !slices.Contains(slices.Collect(maps.Values(c.dirs)), dir) {
			c.dirs[watch] = dir
		} else {
			maps.DeleteFunc(removed, func(_ wal.File, name string) bool { return filepath.Dir(name) == dir })
		}
	}
	if c.stale = !hearing; hearing != c.hearing {
		c.hearing = hearing
		c.lull.SetHearing(hearing)
	}
}

// Take adds to removed the files that have lost a segment since the last call, with that segment's name. The server
// removes many itself. It covers all that happened before the call.
func (c *Changes) Take(removed map[wal.File]string) (heard Heard) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.drain() == nil {
		maps.Copy(removed, c.removed)
		if clear(c.removed); c.stale {
			c.watchAll(removed)
		}
	}
	heard, c.since, c.writes = c.since, Heard{}, 0
	heard.AnyWritten = heard.AnyWritten || heard.Dropped
	return heard
}

// TakeRewritten covers all that happened before the call. It is for a reader of pages, and takes nothing from the caller of Take.
// A nil Changes hears nothing, so any file may have changed.
func (c *Changes) TakeRewritten() (since Rewritten) {
	if c == nil {
		return Rewritten{Any: true}
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	closed := c.drain()
	since, c.rewritten = c.rewritten, Rewritten{Files: map[wal.File]bool{}}
	since.Any = since.Any || c.stale || closed != nil
	return since
}

// Expect says about how many files there are.
func (c *Changes) Expect(files int) {
	if c != nil {
		c.mu.Lock()
		defer c.mu.Unlock()
		c.maxWrites = min(max(files-usualFiles, leastWrites), mostWrites)
	}
}

// Close ends the watch. It does not wait for the kernel to let go of each directory, since a fence would wait for that.
func (c *Changes) Close() {
	c.events.Interrupt()
	c.reading.Wait()
	c.events.Close()
	c.lull.SetHearing(false)
}
