package wal

import (
	"os"
	"sync"

	"cellmend/internal/disk/raw"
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
	if start := f.Size.Floor(at); h.file == nil || h.start != start || !raw.Linked(int(h.file.Fd())) {
		file, err := os.OpenFile(f.Path(at), mode, 0)
		if err != nil {
			return err
		}
		h.replace(file)
		h.start = start
	}
	return do(h.file)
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
