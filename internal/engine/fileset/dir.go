package fileset

import (
	"errors"
	"hash/crc32"
	"io/fs"
	"os"
	"path"
	"slices"
	"strings"
	"sync"

	"golang.org/x/sys/unix"

	"cellmend/internal/engine"
	"cellmend/internal/sched"
)

const (
	// pageBytes is as much as is written at once. A larger write makes large folios, which each later small write would dirty whole.
	pageBytes = 8 << 10
	// A write of flushBytes or more waits for the disk. So a copy goes no faster than its disk, and leaves no
	// gigabytes of dirty pages for the commits of the machine's other replicas to queue behind.
	flushBytes = 64 << 10
)

// Dir is an engine.Tree on the machine's disk. No name or link leads out of it.
type Dir struct {
	Sched sched.Scheduler
	// Open opens the directory. It is called for each operation, so that nothing is left to close.
	Open func() (*os.Root, error)

	// The kernel lets one write into a file at a time, and the others would spin there.
	writing [16]sync.Mutex
}

func (d *Dir) do(work func(*os.Root) error) (err error) {
	d.Sched.Outside(func() {
		var root *os.Root
		if root, err = d.Open(); err == nil {
			err = errors.Join(work(root), root.Close())
		}
	})
	return err
}

func (d *Dir) withFile(name string, flags int, work func(*os.File) error) error {
	return d.do(func(root *os.Root) error {
		file, err := root.OpenFile(name, flags|unix.O_NONBLOCK, 0o600) // the name may be a pipe's
		if err != nil {
			return err
		}
		return errors.Join(work(file), file.Close())
	})
}

// ReadAt implements engine.TreeReader.
func (d *Dir) ReadAt(name string, into []byte, offset int64) (n int) {
	_ = d.withFile(name, os.O_RDONLY, func(file *os.File) (err error) { // what can't be read comes from the source
		n, err = file.ReadAt(into, offset)
		return err
	})
	return n
}

// WriteAt implements engine.Tree.
func (d *Dir) WriteAt(name string, data []byte, offset int64) error {
	return d.withFile(name, os.O_WRONLY|os.O_CREATE, func(file *os.File) error {
		if err := d.writePages(file, data, offset); err != nil || len(data) < flushBytes {
			return err
		}
		err := unix.SyncFileRange(int(file.Fd()), offset, int64(len(data)), unix.SYNC_FILE_RANGE_WRITE|unix.SYNC_FILE_RANGE_WAIT_AFTER)
		if errors.Is(err, errors.ErrUnsupported) {
			return nil
		}
		return os.NewSyscallError("flushing "+file.Name(), err)
	})
}

func (d *Dir) writePages(file *os.File, data []byte, offset int64) error {
	turn := &d.writing[int(crc32.ChecksumIEEE([]byte(file.Name())))%len(d.writing)]
	turn.Lock()
	defer turn.Unlock()
	for page := range slices.Chunk(data, pageBytes) {
		if _, err := file.WriteAt(page, offset); err != nil {
			return err
		}
		offset += pageBytes
	}
	return nil
}

// Truncate implements engine.Tree.
func (d *Dir) Truncate(name string, size int64) error {
	return d.withFile(name, os.O_WRONLY, func(file *os.File) error { return file.Truncate(size) })
}

// MakeDir implements engine.Tree.
func (d *Dir) MakeDir(name string) error {
	return d.do(func(root *os.Root) error { return root.MkdirAll(name, 0o700) })
}

// List implements engine.Tree.
func (d *Dir) List(dir string) (found []engine.CopyFile, err error) {
	err = d.withFile(dir, os.O_RDONLY, func(file *os.File) error {
		var entries []fs.FileInfo
		entries, err = file.Readdir(0)
		for _, e := range entries {
			found = append(found, engine.CopyFile{Name: path.Join(dir, e.Name()), Dir: e.IsDir(), Size: e.Size()})
		}
		slices.SortFunc(found, func(a, b engine.CopyFile) int { return strings.Compare(a.Name, b.Name) })
		return err
	})
	return found, err
}

// Remove implements engine.Tree.
func (d *Dir) Remove(name string) error {
	return d.do(func(root *os.Root) error { return root.RemoveAll(name) })
}
