package server

import (
	"context"
	"encoding/binary"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"cellmend/internal/postgres/wal"
)

// Flush says that a primary's server had synced its WAL no further than To, at the time At.
// It writes no buffer before that buffer's records, so any page with a later record reached its file after that time.
type Flush struct {
	To wal.LSN   `json:"to,omitempty"`
	At time.Time `json:"at,omitzero"`
}

// PageAhead is a page, of a relation, its visibility map or pg_xact, that reflects a record beyond some boundary.
type PageAhead struct {
	File wal.File
	// Name is that of the page's own file, within the data directory, and Block is its place there.
	Name  string
	Block uint32
	LSN   wal.LSN
}

// CommitAhead returns the page of a stopped server's pg_xact that shows one of a log's unfinished writers as committed, if there is one.
// Such a page has no LSN. It calls writers only if pg_xact may have been written since the server synced a record beyond a boundary.
// That is given what pg_xact says, so that it need look no further for the others' ends.
func (l *Launcher) CommitAhead(ctx context.Context, data string, end wal.LSN, flush Flush, writers func(committed func(id uint32) bool) (wal.Writers, error)) ([]PageAhead, error) {
	files, since, err := l.openLate(ctx, data, end, flush)
	if files == nil {
		return nil, err
	}
	var late bool
	files.walk([]string{statusDirs[wal.CommitLog]}, func(_ wal.File, _ bool, dir *os.File, name string) { late = late || changedSince(dir, name, since) })
	if !late {
		return nil, nil
	}
	buffer := make([]byte, PageSize)
	committed := func(id uint32) bool {
		status, _ := files.status(id, buffer) // the check of files reports one that can't be read
		return status == statusCommitted
	}
	unfinished, err := writers(committed)
	if err != nil {
		return nil, err
	}
	for id := range unfinished {
		if committed(id) {
			page := statusPage(id)
			return []PageAhead{{File: page.File, Name: files.Name(page), Block: page.Block}}, nil
		}
	}
	return nil, nil
}

// openLate also returns the earliest date of a file that may reflect a record beyond a boundary. The files are nil if they can't be checked.
func (l *Launcher) openLate(ctx context.Context, data string, end wal.LSN, flush Flush) (*Files, time.Time, error) {
	files, unopened := l.OpenFiles(ctx, data)
	if errors.Is(unopened, ErrPageSize) {
		return nil, time.Time{}, nil
	}
	since, err := l.checkpointTime(data)
	if err := errors.Join(unopened, err); err != nil {
		return nil, since, err
	}
	if flush.To <= end && flush.At.After(since) {
		since = flush.At
	}
	return files, fileTime(since), nil
}

// PagesAhead reads those of a stopped server's files that may have pages beyond a boundary, and returns such pages. The flush may be zero.
// Nothing vouches for the pages of a relation that was still being built, since those are written with no wait for their records.
func (l *Launcher) PagesAhead(ctx context.Context, data string, end wal.LSN, flush Flush, step func()) (ahead []PageAhead, _ error) {
	files, since, err := l.openLate(ctx, data, end, flush)
	if files == nil {
		return nil, err
	}
	buffer := make([]byte, 16*PageSize)
	files.walk(fileDirs(files.root), func(file wal.File, _ bool, dir *os.File, name string) {
		if err != nil || !file.IsRelation() || !changedSince(dir, name, since) {
			return
		}
		var path string
		if path, err = filepath.Rel(files.root, filepath.Join(dir.Name(), name)); err != nil {
			return
		}
		_, suffix, _ := strings.Cut(name, ".")
		segment, _ := strconv.ParseUint(suffix, 10, 32) // the first has no number
		err = files.eachPage(path, buffer, func(block uint32, page []byte) error {
			if PageLSN(page) > end && files.Valid(page, uint32(segment)*files.segmentPages+block) && !isSpareBucket(page) {
				ahead = append(ahead, PageAhead{File: file, Name: path, Block: block, LSN: PageLSN(page)})
			}
			if block%stepPages != 0 {
				return nil
			}
			step()
			return ctx.Err()
		})
	})
	return ahead, err
}

// stepPages are read between two signs of progress.
const stepPages = 1024

// eachPage passes over a file that can't be read, since the check of files reports that, and the server could not read it either.
func (f *Files) eachPage(name string, buffer []byte, visit func(block uint32, page []byte) error) error {
	fd, err := f.descriptor(name)
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, unix.ELOOP) {
		return nil
	} else if err != nil {
		return err
	}
	defer unix.Close(fd)
	for block, n := uint32(0), len(buffer); n == len(buffer); {
		n, _ = readAt(fd, buffer, int64(block)*PageSize)
		for at := 0; at+PageSize <= n; at, block = at+PageSize, block+1 {
			if err := visit(block, buffer[at:at+PageSize]); err != nil {
				return err
			}
		}
	}
	return nil
}

// isSpareBucket reports whether a page is the unused one with which a hash index is lengthened.
// That is the only page of a finished relation which the server writes with no wait for its record.
func isSpareBucket(page []byte) bool {
	const flagsThenID, unusedHashPage = PageSize - 4, 0xFF80_0000 // as in hash.h
	return binary.LittleEndian.Uint16(page[specialAt:]) == PageSize-16 && binary.LittleEndian.Uint32(page[flagsThenID:]) == unusedHashPage
}

// StillHas reports whether a stopped server's data has a page as it was found.
func (d *Dir) StillHas(data string, page PageAhead) (bool, error) {
	file, err := d.Open(filepath.Join(data, page.Name))
	if errors.Is(err, fs.ErrNotExist) {
		return false, nil
	} else if err != nil {
		return false, err
	}
	defer file.Close()
	header := make([]byte, 8)
	n, err := readAt(int(file.Fd()), header, int64(page.Block)*PageSize)
	return n == len(header) && PageLSN(header) == page.LSN, err
}

// Blank writes zeros over a page of a stopped server's data, with no sync.
func (d *Dir) Blank(data string, page PageAhead) error {
	file, err := d.OpenFile(filepath.Join(data, page.Name), os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	_, err = file.WriteAt(make([]byte, PageSize), int64(page.Block)*PageSize)
	return errors.Join(err, file.Close())
}
