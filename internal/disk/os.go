package disk

import (
	"errors"
	"fmt"
	"os"
	"time"

	"golang.org/x/sys/unix"

	"cellmend/internal/disk/raw"
	"cellmend/internal/sched"
)

// NewOS returns the machine's file system. Each call that may wait for a device gives up
// the turn while it runs, so a stalled disk stops only the coroutines that use it.
func NewOS(s sched.Scheduler) FS { return osFS{s} }

type osFS struct{ s sched.Scheduler }

func outside[T any](s sched.Scheduler, call func() (T, error)) (value T, err error) {
	s.Outside(func() { value, err = call() })
	return value, err
}

func (o osFS) do(call func() error) (err error) {
	o.s.Outside(func() { err = call() })
	return err
}

func (o osFS) Open(path string) (File, error) { return asFile(o.open(path, 0)) }

func (o osFS) Create(path string) (File, error) { return asFile(o.open(path, os.O_CREATE|os.O_TRUNC)) }

// asFile keeps a nil pointer out of the interface.
func asFile(file *osFile, err error) (File, error) {
	if err != nil {
		return nil, err
	}
	return file, nil
}

func (o osFS) open(path string, flags int) (*osFile, error) {
	return outside(o.s, func() (*osFile, error) {
		f, err := os.OpenFile(path, os.O_RDWR|flags, 0o600)
		if err != nil {
			return nil, err
		}
		return &osFile{fs: o, file: f}, nil
	})
}

func (o osFS) Size(path string) (int64, error) {
	return outside(o.s, func() (int64, error) { return sizeOf(os.Stat(path)) })
}

func (o osFS) Stamp(path string) (Stamp, error) {
	var stat unix.Statx_t
	if err := raw.Stat(path, &stat); err != nil {
		return Stamp{}, &os.PathError{Op: "stat", Path: path, Err: err}
	}
	return Stamp{File: stat.Ino, Size: int64(stat.Size), Changed: time.Unix(stat.Ctime.Sec, int64(stat.Ctime.Nsec)).UnixNano()}, nil
}

func sizeOf(info os.FileInfo, err error) (int64, error) {
	if err != nil {
		return 0, err
	}
	return info.Size(), nil
}

func (o osFS) Rename(from, to string) error {
	return o.do(func() error { return os.Rename(from, to) })
}

func (o osFS) Remove(path string) error { return o.do(func() error { return os.RemoveAll(path) }) }

func (o osFS) MkdirAll(dir string) error {
	return o.do(func() error { return os.MkdirAll(dir, 0o700) })
}

func (o osFS) List(dir string) ([]string, error) {
	entries, err := outside(o.s, func() ([]os.DirEntry, error) { return os.ReadDir(dir) })
	names := make([]string, len(entries))
	for i, entry := range entries {
		names[i] = entry.Name()
	}
	return names, err
}

func (o osFS) SyncDir(dir string) error {
	return o.do(func() error {
		f, err := os.Open(dir)
		if err != nil {
			return err
		}
		defer f.Close()
		if err := f.Sync(); err != nil {
			return fmt.Errorf("%w: %w", ErrSyncFailed, err) // names can't be written afresh, as bytes can
		}
		return nil
	})
}

type osFile struct {
	fs   osFS
	file *os.File
	// quickAt is when its latest sync ended, or zero if that was slow.
	quickAt time.Time
	// tmpfs is nil unless the file is open, and known to be in memory. Known says that it has been asked.
	tmpfs *tmpfsFile
	known bool
}

// control runs a call on the descriptor, which stays open meanwhile.
func (f *osFile) control(call func(fd int) error) error {
	conn, err := f.file.SyscallConn()
	if err != nil {
		return err
	}
	var callErr error
	err = conn.Control(func(fd uintptr) { callErr = call(int(fd)) })
	return errors.Join(err, callErr)
}

// learnMedium yields the first time. Most files are only read, so it is not done as they are opened.
func (f *osFile) learnMedium() {
	if f.known {
		return
	}
	var stat unix.Statfs_t
	var kind unix.Stat_t
	var own int
	err := f.fs.do(func() error {
		return f.control(func(fd int) error {
			own = fd
			return errors.Join(unix.Fstatfs(fd, &stat), unix.Fstat(fd, &kind))
		})
	})
	// It may have been closed meanwhile. A device's node is on a tmpfs too.
	if !f.known && err == nil && stat.Type == unix.TMPFS_MAGIC && kind.Mode&unix.S_IFMT == unix.S_IFREG {
		f.tmpfs = &tmpfsFile{fd: own}
	}
	f.known = true
}

func (f *osFile) ReadAt(p []byte, offset int64) (int, error) {
	return outside(f.fs.s, func() (int, error) { return f.file.ReadAt(p, offset) })
}

func (f *osFile) WriteAt(p []byte, offset int64) (int, error) {
	if f.learnMedium(); f.tmpfs != nil && f.tmpfs.write(p, offset) {
		return len(p), nil
	}
	return outside(f.fs.s, func() (int, error) { return f.file.WriteAt(p, offset) })
}

func (f *osFile) Size() (int64, error) {
	return outside(f.fs.s, func() (int64, error) { return sizeOf(f.file.Stat()) })
}

func (f *osFile) Truncate(size int64) error {
	f.tmpfs.unmap()
	return f.fs.do(func() error { return f.file.Truncate(size) })
}

func (f *osFile) Close() error {
	f.tmpfs.unmap()
	f.tmpfs, f.known = nil, true // Later calls then go through os.File, which refuses them.
	return f.fs.do(f.file.Close)
}
