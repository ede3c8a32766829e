package server

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"cellmend/internal/postgres/wal"
)

// CheckUnmarked returns nil only if the files of a stopped server show nothing of the records after a boundary, given their traces.
func (f *Files) CheckUnmarked(ctx context.Context, traces wal.Traces, at wal.LSN) error {
	if !f.checksums {
		return errors.New("its pages have no checksums, so a torn one could pass for an old one")
	}
	if err := f.checkNoSideFiles(); err != nil {
		return err
	}
	buffer := make([]byte, PageSize)
	for named := range traces.Pages {
		page, err := f.readFork(named, buffer)
		if err := errors.Join(err, ctx.Err()); err != nil {
			return err
		}
		if len(page) > 0 && !IsZeros(page) && (PageLSN(page) > at || !f.Valid(page, named.Block)) {
			return fmt.Errorf("page %d of %s is torn, or was written after %s", named.Block, f.forkName(named), at)
		}
	}
	for _, id := range traces.Ended {
		status, err := f.status(id, buffer)
		if err := errors.Join(err, ctx.Err()); err != nil {
			return err
		}
		if status != statusRunning {
			return fmt.Errorf("the end of transaction %d is on disk", id)
		}
	}
	return nil
}

// checkNoSideFiles fails if the server keeps anything that follows its WAL, and that no record names.
func (f *Files) checkNoSideFiles() error {
	for _, dir := range []string{SlotsDir, SnapshotsDir, statusDirs[wal.CommitTimes]} {
		entries, err := os.ReadDir(filepath.Join(f.root, dir))
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		for _, entry := range entries {
			// The guard's own slots hold no position that a server acts on.
			if dir != SlotsDir || !strings.HasPrefix(entry.Name(), "cellmend_") {
				return fmt.Errorf("it has %s/%s", dir, entry.Name())
			}
		}
	}
	return nil
}

// forkName is Name for any fork.
func (f *Files) forkName(page wal.ForkPage) string {
	name := f.Name(wal.Page{File: page.File}) + forks[page.Fork]
	if segment := page.Block / f.segmentPages; segment > 0 {
		return fmt.Sprint(name, ".", segment)
	}
	return name
}

// The statuses of clog.h.
const statusRunning, statusCommitted, statusAborted = 0, 1, 2

// The layout of clog.c.
const statusesPerByte, statusesPerPage = 4, 4 * PageSize

func statusPage(id uint32) wal.Page {
	page := id / statusesPerPage
	return wal.Page{File: wal.File{Database: wal.CommitLog, Number: page / wal.StatusPages}, Block: page % wal.StatusPages}
}

// status returns what pg_xact says of a transaction. One that it has no page for is running.
func (f *Files) status(id uint32, buffer []byte) (byte, error) {
	statuses, err := f.Read(statusPage(id), buffer)
	if len(statuses) == 0 {
		return statusRunning, err
	}
	return statuses[id%statusesPerPage/statusesPerByte] >> (2 * (id % statusesPerByte)) & 3, err
}

// readFork returns a page of any fork, or nothing if its file ends before it.
func (f *Files) readFork(page wal.ForkPage, buffer []byte) ([]byte, error) {
	segment, err := f.openName(f.forkName(page))
	if err == nil {
		defer segment.Close()
		_, err = segment.ReadAt(buffer, int64(page.Block%f.segmentPages)*PageSize)
	}
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, io.EOF) {
		return nil, nil
	}
	return buffer, err
}
