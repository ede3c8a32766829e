package server

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"cellmend/internal/postgres/wal"
)

const (
	// PageSize is the only size of a table's pages that can be checked.
	PageSize = 8192

	// ClockTick is more than the step of the clock that dates a file. A second write within one step may leave the date alone.
	ClockTick = 20 * time.Millisecond

	defaultSpace, globalSpace = 1663, 1664
	spacesDir                 = "pg_tblspc"
	// initFork marks an unlogged relation, whose other files a crash may leave in any state.
	initFork = "_init"
	mapFork  = "_vm"
)

// statusDirs are indexed by the kinds of wal.File that are no relation.
var statusDirs = [...]string{
	wal.CommitLog: "pg_xact", wal.MultiOffsets: "pg_multixact/offsets", wal.MultiMembers: "pg_multixact/members", wal.Prepared: preparedDir,
	wal.CommitTimes: "pg_commit_ts",
}

// Files reads the pages in a data directory, while its server runs or not.
type Files struct {
	root string
	// spaceDir is this version's directory within a tablespace.
	spaceDir string
	// segmentPages is how many pages of a relation one file holds.
	segmentPages uint32
	checksums    bool
	// reading is shared by whoever has a running server's segment or visibility map open, so that Openers can wait for them.
	reading sync.RWMutex
	// turns keep two readers from opening or closing one file at the same instant, which the kernel may tell Openers of as one event.
	turns [16]sync.Mutex
}

// ErrPageSize is for the data of a server that was built with another size than PageSize.
var ErrPageSize = errors.New("its pages are not of 8 KiB")

// OpenFiles learns from the control file of data how its pages are laid out.
func (l *Launcher) OpenFiles(ctx context.Context, data string) (*Files, error) {
	field, err := l.controlFields(ctx, data)
	if err != nil {
		return nil, err
	}
	pages, err := strconv.ParseUint(field["Blocks per segment of large relation"], 10, 32)
	if err != nil || pages == 0 || field["Database block size"] != strconv.Itoa(PageSize) {
		return nil, ErrPageSize
	}
	return &Files{
		root: l.Path(data), spaceDir: fmt.Sprintf("PG_%d_%s", l.Version(data), field["Catalog version number"]),
		segmentPages: uint32(pages), checksums: field["Data page checksum version"] != "0",
	}, nil
}

// Name returns the path, within the data directory, of the file that holds a page.
func (f *Files) Name(page wal.Page) string {
	var name string
	switch page.Space {
	case 0:
		if page.Database == wal.Prepared {
			return f.preparedName(page.Number)
		}
		return fmt.Sprintf("%s/%04X", statusDirs[page.Database], page.Number)
	case globalSpace:
		name = "global/" + strconv.Itoa(int(page.Number))
	case defaultSpace:
		name = "base/" + strconv.Itoa(int(page.Database)) + "/" + strconv.Itoa(int(page.Number))
	default:
		name = fmt.Sprintf("%s/%d/%s/%d/%d", spacesDir, page.Space, f.spaceDir, page.Database, page.Number)
	}
	if segment := page.Block / f.segmentPages; segment > 0 {
		return fmt.Sprint(name, ".", segment)
	}
	return name
}

// preparedName looks for the file, since from version 17 on its name begins with an epoch that the log does not give.
func (f *Files) preparedName(id uint32) string {
	if found, _ := fs.Glob(os.DirFS(f.root), fmt.Sprintf("%s/????????%08X", preparedDir, id)); len(found) > 0 { // the pattern is sound
		return found[0]
	}
	return fmt.Sprintf("%s/%08X", preparedDir, id)
}

// ParseFile is the reverse of Name. It refuses other forks, and the files of temporary tables.
func ParseFile(name string) (file wal.File, ok bool) {
	dir, base := filepath.Split(name)
	ok = true
	number := func(text string, radix int) uint32 {
		n, err := strconv.ParseUint(text, radix, 32)
		ok = ok && err == nil
		return uint32(n)
	}
	first, segment, later := strings.Cut(base, ".")
	if later {
		number(segment, 10)
	}
	switch part := strings.Split(dir, "/"); {
	case dir == "global/":
		file = wal.File{Space: globalSpace, Number: number(first, 10)}
	case part[0] == "base" && len(part) == 3:
		file = wal.File{Space: defaultSpace, Database: number(part[1], 10), Number: number(first, 10)}
	case part[0] == spacesDir && len(part) == 5:
		file = wal.File{Space: number(part[1], 10), Database: number(part[3], 10), Number: number(first, 10)}
	default:
		for kind, known := range statusDirs {
			if dir == known+"/" && known != "" {
				file = wal.File{Database: uint32(kind), Number: number(base[max(0, len(base)-8):], 16)} // without any epoch
			}
		}
	}
	return file, ok && file != wal.File{}
}

// fileDirs lists the directories that ParseFile knows, as far as they exist.
func fileDirs(root string) (dirs []string) {
	for _, pattern := range append([]string{"global", "base/*", spacesDir + "/*/*/*"}, statusDirs[1:]...) {
		found, _ := fs.Glob(os.DirFS(root), pattern) // the patterns are sound
		dirs = append(dirs, found...)
	}
	return dirs
}

// List returns the files whose changes are logged.
func (f *Files) List() []wal.File { return f.listIn(fileDirs(f.root)) }

// Databases returns those that have a directory, in order.
func (f *Files) Databases() (databases []uint32) {
	for _, dir := range fileDirs(f.root) {
		if id, err := strconv.ParseUint(filepath.Base(dir), 10, 32); err == nil {
			databases = append(databases, uint32(id))
		}
	}
	slices.Sort(databases)
	return slices.Compact(databases)
}

// ListOf is List for one database. Those that all of them share, the files of statuses too, are of database 0.
func (f *Files) ListOf(database uint32) []wal.File { return f.listIn(f.dirsOf(database)) }

func (f *Files) dirsOf(database uint32) []string {
	if database == 0 {
		return append([]string{"global"}, statusDirs[1:]...)
	}
	dirs, _ := fs.Glob(os.DirFS(f.root), fmt.Sprint(spacesDir, "/*/*/", database)) // the pattern is sound
	return append(dirs, fmt.Sprint("base/", database))
}

func (f *Files) listIn(dirs []string) (files []wal.File) {
	f.walk(dirs, func(file wal.File, first bool, _ *os.File, _ string) {
		if first {
			files = append(files, file)
		}
	})
	return files
}

// ChangedIn is ListOf, and also returns those that have a segment or a visibility map which may have changed since a time.
func (f *Files) ChangedIn(database uint32, since time.Time) (all, changed []wal.File) {
	since = fileTime(since)
	f.walk(f.dirsOf(database), func(file wal.File, first bool, dir *os.File, name string) {
		if first {
			all = append(all, file)
		}
		if changedSince(dir, name, since) {
			changed = append(changed, file)
		}
	})
	return all, changed
}

// fileTime returns the earliest date that a file can have been given since a time. The clock that dates files is a tick behind, and may have been set back.
func fileTime(since time.Time) time.Time {
	now := time.Now()
	return now.Round(0).Add(-max(now.Sub(since), now.Round(0).Sub(since.Round(0)))).Add(-ClockTick)
}

// changedSince takes a result of fileTime, and says yes at any doubt.
func changedSince(dir *os.File, name string, since time.Time) bool {
	var info unix.Stat_t
	return unix.Fstatat(int(dir.Fd()), name, &info, 0) != nil || !time.Unix(info.Ctim.Unix()).Before(since)
}

// walk passes visit each segment and visibility map in some directories, of the files whose changes are logged. It says which is the first segment.
func (f *Files) walk(dirs []string, visit func(file wal.File, first bool, dir *os.File, name string)) {
	for _, path := range dirs {
		dir, err := os.OpenFile(filepath.Join(f.root, path), os.O_RDONLY|syscall.O_DIRECTORY, 0)
		if err != nil {
			continue // it may have gone
		}
		names, _ := dir.Readdirnames(0) // as above
		slices.Sort(names)
		unlogged := map[string]bool{}
		for _, name := range names {
			if main, is := strings.CutSuffix(name, initFork); is {
				unlogged[main] = true
			}
		}
		for _, name := range names {
			segment, _, _ := strings.Cut(name, ".")
			main := strings.TrimSuffix(segment, mapFork)
			if file, ok := ParseFile(path + "/" + main); ok && !unlogged[main] {
				visit(file, name == main && f.Name(wal.Page{File: file}) == path+"/"+name, dir, name)
			}
		}
		_ = dir.Close() // it was only read
	}
}

// Measure returns what the files of a stopped server hold, once that is on disk. With synced, the caller knows that it is.
func (f *Files) Measure(synced bool) (wal.Extents, error) {
	extents := wal.Extents{}
	var syncs errgroup.Group
	syncs.SetLimit(parallelSyncs)
	for _, file := range f.List() {
		pages, _, err := f.Pages(file)
		if err != nil || pages == 0 || f.preparedHasEnded(file) {
			continue // nothing is then expected of it
		}
		if extents[file] = (wal.Extent{Pages: pages}); file.HoldsTimes() {
			extents[file] = wal.Extent{}
		}
		for block := uint32(0); block < pages && !synced; block += f.segmentPages {
			syncs.Go(func() error {
				segment, err := f.open(wal.Page{File: file, Block: block})
				if err != nil {
					return err
				}
				return errors.Join(segment.Sync(), segment.Close())
			})
		}
	}
	return extents, syncs.Wait()
}

// preparedHasEnded reports whether a file is that of a prepared transaction which pg_xact shows as committed or aborted.
// A primary keeps such a file while it waits for its standby, and a server that starts on a copy of it removes it.
func (f *Files) preparedHasEnded(file wal.File) bool {
	if file.IsRelation() || file.Database != wal.Prepared {
		return false
	}
	status, _ := f.status(file.Number, make([]byte, PageSize)) // the server says so if it can't read it
	return status == statusCommitted || status == statusAborted
}

func (f *Files) open(page wal.Page) (*os.File, error) { return f.openName(f.Name(page)) }

func (f *Files) openName(name string) (*os.File, error) {
	fd, err := f.descriptor(name)
	if err != nil {
		return nil, err
	}
	return os.NewFile(uintptr(fd), f.root+"/"+name), nil
}

// descriptor follows no link that the server's user may have made in a file's place, and does not wait for a pipe.
// It is for readings of pages, since an os.File costs more than a small file's reading.
func (f *Files) descriptor(name string) (int, error) {
	for path := f.root + "/" + name; ; {
		switch fd, err := unix.Open(path, unix.O_RDONLY|unix.O_NOFOLLOW|unix.O_NONBLOCK|unix.O_CLOEXEC, 0); {
		case err == nil:
			return fd, nil
		case !errors.Is(err, unix.EINTR):
			return 0, &fs.PathError{Op: "open", Path: path, Err: err}
		}
	}
}

// openCounted is descriptor for a running server's segment or visibility map of a file. The caller must call closeCounted.
func (f *Files) openCounted(file wal.File, name string) (int, error) {
	f.reading.RLock()
	turn := f.turnOf(file)
	turn.Lock()
	defer turn.Unlock()
	fd, err := f.descriptor(name)
	if err != nil {
		f.reading.RUnlock()
	}
	return fd, err
}

func (f *Files) closeCounted(file wal.File, fd int) {
	defer f.reading.RUnlock()
	turn := f.turnOf(file)
	turn.Lock()
	defer turn.Unlock()
	_ = unix.Close(fd) // it was only read
}

func (f *Files) turnOf(file wal.File) *sync.Mutex { return &f.turns[int(file.Number)%len(f.turns)] }

// readAt fills buffer, or as much of it as the file has.
func readAt(fd int, buffer []byte, at int64) (n int, _ error) {
	for n < len(buffer) {
		switch more, err := unix.Pread(fd, buffer[n:], at+int64(n)); {
		case errors.Is(err, unix.EINTR):
		case err != nil || more == 0:
			return n, err
		default:
			n += more
		}
	}
	return n, nil
}

// Pages returns how many whole pages of a file the server would find, and whether it stopped at a file that is missing.
func (f *Files) Pages(file wal.File) (pages uint32, missing bool, err error) {
	return f.Segments(file, func(time.Time) {})
}

// Segments is Pages, and passes visit what Touched gives for each segment that is there, in order.
func (f *Files) Segments(file wal.File, visit func(touched time.Time)) (pages uint32, missing bool, err error) {
	for {
		var info unix.Stat_t
		path := f.root + "/" + f.Name(wal.Page{File: file, Block: pages})
		switch err := unix.Stat(path, &info); {
		case errors.Is(err, unix.EINTR):
			continue
		case errors.Is(err, fs.ErrNotExist):
			return pages, true, nil
		case err != nil:
			return 0, false, &fs.PathError{Op: "stat", Path: path, Err: err}
		}
		if visit(time.Unix(info.Ctim.Unix())); !file.IsRelation() && file.Database == wal.Prepared {
			return 1, false, nil // the server checks its sum
		}
		if held := info.Size / PageSize; held < int64(f.segmentPages) || !file.IsRelation() {
			return pages + uint32(held), false, nil
		}
		pages += f.segmentPages
	}
}

// SegmentOf returns the number of the file that holds one of a relation's pages.
func (f *Files) SegmentOf(block uint32) int { return int(block / f.segmentPages) }

// Touched returns when the file that holds a page last changed, by the time that no program can set. It is zero if there is none.
func (f *Files) Touched(page wal.Page) time.Time {
	var info syscall.Stat_t
	if syscall.Stat(f.root+"/"+f.Name(page), &info) != nil {
		return time.Time{}
	}
	return time.Unix(info.Ctim.Unix())
}

// Read fills as much of buffer as it can with whole pages, from one on and within one segment. It returns none at the file's end.
func (f *Files) Read(from wal.Page, buffer []byte) ([]byte, error) {
	name := f.Name(from)
	segment, err := f.openCounted(from.File, name)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	defer f.closeCounted(from.File, segment)
	n, err := readAt(segment, buffer, int64(from.Block%f.segmentPages)*PageSize)
	if err != nil {
		err = &fs.PathError{Op: "read", Path: f.root + "/" + name, Err: err}
	}
	return buffer[:n-n%PageSize], err
}

// PageLSN returns where the last record ends that a page reflects.
func PageLSN(page []byte) wal.LSN {
	return wal.LSN(binary.LittleEndian.Uint32(page))<<32 | wal.LSN(binary.LittleEndian.Uint32(page[4:]))
}
