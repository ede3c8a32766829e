package inject

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"
)

// maxUnsynced bounds the bytes kept to undo one file's writes. The oldest past
// it count as written back, as the kernel would have done.
const maxUnsynced = 16 << 20

// undoOverhead is charged for each write, so that appends are bounded too.
const undoOverhead = 64

// journal holds what is needed to undo the writes that are not yet synced.
// Renames, removals and truncations are taken to be durable at once, which is
// one of the outcomes that a real disk allows.
type journal struct {
	off atomic.Bool
	// busy counts the calls under way.
	busy atomic.Int64

	mu    sync.Mutex
	files map[string]*history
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
}

// undo takes back one write.
type undo struct {
	size, offset int64
	old          []byte
}

func (j *journal) begin() bool {
	j.busy.Add(1)
	if j.off.Load() {
		j.end()
		return false
	}
	return true
}

func (j *journal) end() { j.busy.Add(-1) }

func (j *journal) opened(path string, size int64) *history {
	j.mu.Lock()
	defer j.mu.Unlock()
	h := j.file(path)
	h.size = size
	return h
}

func (j *journal) created(path string, isNew bool) *history {
	j.mu.Lock()
	defer j.mu.Unlock()
	h := j.file(path)
	h.forget(len(h.undos))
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
	j.mu.Lock()
	defer j.mu.Unlock()
	j.take(path)
}

func (j *journal) renamed(from, to string) {
	j.mu.Lock()
	defer j.mu.Unlock()
	moved := j.take(from)
	j.take(to)
	for rest, h := range moved {
		h.unlisted = h.unlisted && rest != ""
		j.files[filepath.Clean(to)+rest] = h
	}
}

func (j *journal) syncedDir(dir string) {
	dir = filepath.Clean(dir)
	j.mu.Lock()
	defer j.mu.Unlock()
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
	j.mu.Lock()
	defer j.mu.Unlock()
	h.undos = append(h.undos, undo{h.size, offset, old})
	h.size = max(h.size, offset+int64(length))
	for h.bytes += undoOverhead + len(old); h.bytes > maxUnsynced; {
		h.forget(1)
	}
}

// appended notes how far a durable append has made the file reach.
func (j *journal) appended(h *history, end int64) {
	j.mu.Lock()
	defer j.mu.Unlock()
	h.size = max(h.size, end)
}

func (j *journal) truncating(h *history, size int64) {
	j.mu.Lock()
	defer j.mu.Unlock()
	h.size = size
}

// mark names the writes so far, for synced.
func (j *journal) mark(h *history) int {
	j.mu.Lock()
	defer j.mu.Unlock()
	return h.forgotten + len(h.undos)
}

func (j *journal) synced(h *history, mark int) {
	j.mu.Lock()
	defer j.mu.Unlock()
	h.forget(max(mark-h.forgotten, 0))
}

func (h *history) forget(n int) {
	for _, u := range h.undos[:n] {
		h.bytes -= undoOverhead + len(u.old)
	}
	clear(h.undos[:n])
	h.undos, h.forgotten = h.undos[n:], h.forgotten+n
}

// cutPower stops the disk, waits for the calls under way, and undoes the rest.
func (j *journal) cutPower() error {
	j.off.Store(true)
	for deadline := time.Now().Add(orderTimeout / 2); j.busy.Load() > 0; time.Sleep(poll / 10) {
		if time.Now().After(deadline) {
			return errors.New("a call to the disk has not returned")
		}
	}
	j.mu.Lock()
	defer j.mu.Unlock()
	var errs []error
	for path, h := range j.files {
		// A file that the lab has removed from under the process has nothing to lose.
		if err := h.rollBack(path); !errors.Is(err, fs.ErrNotExist) {
			errs = append(errs, err)
		}
	}
	j.files = nil
	return errors.Join(errs...)
}

func (h *history) rollBack(path string) error {
	if h.unlisted {
		return os.Remove(path)
	}
	if len(h.undos) == 0 {
		return nil
	}
	file, err := os.OpenFile(path, os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	defer file.Close()
	size := h.size
	for _, u := range slices.Backward(h.undos) {
		if _, err := file.WriteAt(u.old, u.offset); err != nil {
			return err
		}
		size = min(size, u.size)
	}
	return file.Truncate(size)
}
