package integrity

import (
	"context"
	"slices"
	"sync"

	"cellmend/internal/postgres/server"
	"cellmend/internal/postgres/wal"
)

// FirstPagesThat returns those of some files whose first page, as the server has it, passes a test. Nothing may change those pages meanwhile.
// It leaves out any that it can't tell about, such as one that the server has yet to write.
func (c *Checker) FirstPagesThat(ctx context.Context, files map[wal.File]bool, passes func(page []byte) bool) (passed []wal.File) {
	s := c.running()
	if s == nil || s.findBuffers(ctx, reopenAfter) != nil {
		return nil
	}
	unwritten, err := s.recent.unwritten(files)
	if err != nil {
		return nil
	}
	var written []wal.File
	for file := range files {
		if !unwritten.Pages[wal.Page{File: file}] {
			written = append(written, file)
		}
	}
	var readers sync.WaitGroup
	var adding sync.Mutex
	for share := range slices.Chunk(written, len(written)/pressedReaders+1) {
		readers.Go(func() {
			buffer := make([]byte, server.PageSize)
			for _, file := range share {
				if page, _ := s.files.Read(wal.Page{File: file}, buffer); len(page) > 0 && s.files.Valid(page, 0) && passes(page) { // the server meets the error too
					adding.Lock()
					passed = append(passed, file)
					adding.Unlock()
				}
			}
		})
	}
	readers.Wait()
	return passed
}

func (r *recent) unwritten(files map[wal.File]bool) (server.Unwritten, error) {
	r.mu.RLock()
	defer r.mu.RUnlock()
	if r.buffers == nil {
		return server.Unwritten{}, errNotAsked
	}
	return r.buffers.Unwritten(files)
}
