package pages

import (
	"errors"
	"path/filepath"
	"strings"
	"sync"

	"golang.org/x/sys/unix"

	"cellmend/internal/inotify"
	"cellmend/internal/mysql/redo"
	"cellmend/internal/sched"
)

// watch hears when a tablespace's file comes, goes, or is closed by a writer. It does not hear writes, so a busy server costs it nothing.
type watch struct {
	data      string
	events    *inotify.Instance
	listening sync.WaitGroup

	mu   sync.Mutex
	dirs map[int]string
	// making has the files that may still be open for their making, after which the server closes them once.
	making map[string]bool
	// undoLogs has the files that the server keeps while it makes an undo file, which it meanwhile closes several times.
	undoLogs map[string]bool
	heard    news
}

// news is what has happened to the files.
type news struct {
	// closed has those that a writer has closed, and renamed those that have come or gone.
	closed, renamed map[string]bool
	// partial says that something may have been missed, and recycled that the server is to overwrite a file of its redo log.
	partial, recycled bool
}

func noNews() news { return news{closed: map[string]bool{}, renamed: map[string]bool{}} }

// newWatch takes one inotify instance, and signals wake after each event that matters.
func newWatch(data string, wake chan struct{}) (*watch, error) {
	events, err := inotify.Open()
	if err != nil {
		return nil, err
	}
	w := &watch{data: data, events: events}
	w.dirs, w.making, w.undoLogs, w.heard = map[int]string{}, map[string]bool{}, map[string]bool{}, noNews()
	w.addDirs()
	clear(w.making)
	w.listening.Go(func() {
		events.Listen(func() {
			if w.drain() {
				sched.Nudge(wake)
			}
		})
	})
	return w, nil
}

func (w *watch) close() {
	w.events.Close()
	w.listening.Wait()
}

// addDirs watches the data directory, that of the redo log, and those of the databases. The caller holds mu.
func (w *watch) addDirs() {
	const mask = unix.IN_CLOSE_WRITE | unix.IN_CREATE | unix.IN_DELETE | unix.IN_MOVE | unix.IN_ONLYDIR | unix.IN_EXCL_UNLINK
	for _, dir := range append([]string{".", redo.Dir}, glob(w.data, "[^#]*")...) {
		switch number, err := w.events.Add(filepath.Join(w.data, dir), mask); {
		case errors.Is(err, unix.ENOTDIR) || errors.Is(err, unix.ENOENT):
		case err != nil:
			w.heard.partial = true
		case w.dirs[number] != dir:
			w.dirs[number] = dir
			for _, name := range glob(w.data, filepath.Join(dir, "*.ibd")) {
				w.making[name] = true
			}
		}
	}
}

// drain reports whether there is news.
func (w *watch) drain() bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	_ = w.events.Drain(func(e inotify.Event) { // One that is closed has no more.
		switch {
		case e.Mask&unix.IN_IGNORED != 0:
			delete(w.dirs, e.Watch)
		case e.Mask&(unix.IN_Q_OVERFLOW|unix.IN_ISDIR) != 0:
			w.addDirs()
			w.heard.partial = true
		default:
			w.note(filepath.Join(w.dirs[e.Watch], e.Name), e.Mask)
		}
	})
	return w.heard.partial || w.heard.recycled || len(w.heard.closed)+len(w.heard.renamed) > 0
}

func (w *watch) note(name string, mask uint32) {
	switch {
	case isTablespace(name):
		w.noteTablespace(name, mask)
	case filepath.Dir(name) == redo.Dir:
		w.heard.recycled = w.heard.recycled || mask&unix.IN_MOVED_TO != 0 && strings.HasSuffix(name, "_tmp")
	case strings.HasSuffix(name, "_trunc.log") && mask&unix.IN_CREATE != 0:
		w.undoLogs[name] = true
	case mask&unix.IN_DELETE != 0:
		delete(w.undoLogs, name)
	}
}

func (w *watch) noteTablespace(name string, mask uint32) {
	making := w.making[name] || len(w.undoLogs) > 0 && filepath.Ext(name) != ".ibd"
	if mask&unix.IN_CLOSE_WRITE != 0 && !making {
		w.heard.closed[name] = true
		return
	}
	w.heard.renamed[name] = true
	if delete(w.making, name); mask&unix.IN_CREATE != 0 {
		w.making[name] = true
	}
}

// consult shows a function all that has happened before the call. A nil watch has missed it all.
func (w *watch) consult(use func(*news)) {
	if w == nil {
		use(&news{partial: true})
		return
	}
	w.drain()
	w.mu.Lock()
	defer w.mu.Unlock()
	use(&w.heard)
}

// overlook does some work that closes a file, without taking that for anyone else's doing.
func (w *watch) overlook(name string, work func()) {
	var making bool
	w.consult(func(*news) { making = w != nil && w.making[name] })
	work()
	w.consult(func(heard *news) {
		if delete(heard.closed, name); making || heard.renamed[name] {
			w.making[name] = true
		}
	})
}
