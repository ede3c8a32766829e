package wal

import (
	"os"
	"sync"

	"golang.org/x/sys/unix"
)

// held keeps open the segment that was last used, since opening one costs a commit more than writing to it.
type held struct {
	mu    sync.Mutex
	start LSN
	file  *os.File
}

// use calls do with the segment that holds at. Its callers all give the same files and mode.
func (h *held) use(f Files, at LSN, mode int, do func(*os.File) error) error {
	h.mu.Lock()
	defer h.mu.Unlock()
	if start := f.Size.Floor(at); h.file == nil || h.start != start || !linked(h.file) {
		file, err := os.OpenFile(f.Path(at), mode, 0)
		if err != nil {
			return err
		}
		h.replace(file)
		h.start = start
	}
	return do(h.file)
}

// linked reports whether a file still has a name. It asks for no times, since
// the kernel would then record a new one at the next write.
func linked(file *os.File) bool {
	var status unix.Statx_t
	return unix.Statx(int(file.Fd()), "", unix.AT_EMPTY_PATH, unix.STATX_NLINK, &status) == nil && status.Nlink > 0
}

// release closes the segment. A later use opens it again.
func (h *held) release() {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.replace(nil)
}

func (h *held) replace(file *os.File) {
	if h.file != nil {
		_ = h.file.Close() // a failed write shows in the sync
	}
	h.file = file
}
