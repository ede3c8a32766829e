package inject

import (
	"path/filepath"
	"strings"
	"sync"
)

// maxUnsynced bounds the bytes kept to undo one file's writes. The oldest past
// it count as written back, as the kernel would have done.
const maxUnsynced = 16 << 20

// undoOverhead is charged for each write, so that appends are bounded too.
const undoOverhead = 64

// journal holds what is needed to undo the writes that are not yet synced.
// Renames, removals and truncations are taken to be durable at once, which is
// one of the outcomes that a real disk allows.
//
// The process may be killed at any moment. So a write is noted before it is made, and a sync after.
type journal struct {
	mu    sync.Mutex
	files map[string]*history
	note  *note
}

// change locks the journal until the result is called, which also brings its note up to date.
func (j *journal) change() (done func()) {
	j.mu.Lock()
	return j.changed
}

func (j *journal) changed() {
	j.note.write(j.files)
	j.mu.Unlock()
}

// history is one file's unsynced past.
type history struct {
	size int64
	// unlisted says that it is new, and its directory has not been synced.
	unlisted bool
	undos    []undo
	// forgotten counts the undos that came before those kept.
	forgotten int
	bytes     int
	// marked is how many undos there had been when the last sync began.
	marked int
	// These place the durable append that is under way, if any.
	appendOffset, appendLength int64
}

// undo takes back one write.
type undo struct {
	size, offset int64
	old          []byte
}

func (j *journal) opened(path string, size int64) *history {
	defer j.change()()
	h := j.file(path)
	h.size = size
	return h
}

// emptying forgets what was written to a file, which must not be restored into the one that takes its place.
func (j *journal) emptying(path string) {
	defer j.change()()
	h := j.file(path)
	h.forget(len(h.undos))
}

func (j *journal) created(path string, isNew bool) *history {
	defer j.change()()
	h := j.file(path)
	h.size, h.unlisted = 0, h.unlisted || isNew
	return h
}

func (j *journal) file(path string) *history {
	path = filepath.Clean(path)
	if j.files == nil {
		j.files = map[string]*history{}
	}
	if j.files[path] == nil {
		j.files[path] = &history{}
	}
	return j.files[path]
}

// take removes the files at or under path, and returns them by the rest of their names.
func (j *journal) take(path string) map[string]*history {
	path = filepath.Clean(path)
	taken := map[string]*history{}
	for name, h := range j.files {
		if rest, ok := strings.CutPrefix(name, path); ok && (rest == "" || rest[0] == filepath.Separator) {
			taken[rest] = h
			delete(j.files, name)
		}
	}
	return taken
}

func (j *journal) removed(path string) {
	defer j.change()()
	j.take(path)
}

func (j *journal) renamed(from, to string) {
	defer j.change()()
	moved := j.take(from)
	for rest, h := range moved {
		h.unlisted = h.unlisted && rest != ""
		j.files[filepath.Clean(to)+rest] = h
	}
}

func (j *journal) syncedDir(dir string) {
	dir = filepath.Clean(dir)
	defer j.change()()
	for name, h := range j.files {
		h.unlisted = h.unlisted && filepath.Dir(name) != dir
	}
}

// overlap returns how many bytes a write would overwrite.
func (j *journal) overlap(h *history, offset int64, length int) int64 {
	j.mu.Lock()
	defer j.mu.Unlock()
	return max(min(h.size-offset, int64(length)), 0)
}

func (j *journal) writing(h *history, offset int64, length int, old []byte) {
	defer j.change()()
	before := h.size
	h.size = max(h.size, offset+int64(length))
	if len(old) == 0 && len(h.undos) > 0 && h.forgotten+len(h.undos) > h.marked {
		return // The undo before this one cuts it off too, and no sync that is under way covers that one alone.
	}
	h.undos = append(h.undos, undo{before, offset, old})
	for h.bytes += undoOverhead + len(old); h.bytes > maxUnsynced; {
		h.forget(1)
	}
}

// appending notes a durable append, which a power cut takes back until its caller is told of it.
func (j *journal) appending(h *history, offset int64, length int) {
	defer j.change()()
	h.appendOffset, h.appendLength = offset, int64(length)
}

// appended notes how far it has made the file reach.
func (j *journal) appended(h *history, end int64) {
	defer j.change()()
	h.size, h.appendLength = max(h.size, end), 0
}

func (j *journal) truncating(h *history, size int64) {
	defer j.change()()
	h.size = size
}

// mark names the writes so far, for synced.
func (j *journal) mark(h *history) int {
	j.mu.Lock()
	defer j.mu.Unlock()
	h.marked = h.forgotten + len(h.undos)
	return h.marked
}

func (j *journal) synced(h *history, mark int) {
	defer j.change()()
	h.forget(max(mark-h.forgotten, 0))
}

func (h *history) forget(n int) {
	for _, u := range h.undos[:n] {
		h.bytes -= undoOverhead + len(u.old)
	}
	clear(h.undos[:n])
	h.undos, h.forgotten = h.undos[n:], h.forgotten+n
}
