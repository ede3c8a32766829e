package disk

import (
	"errors"
	"os"
	"time"

	"cellmend/internal/sched"
)

// NewOS returns the machine's file system. Each call gives up the turn while
// it runs, so a stalled disk stops only the coroutines that use it.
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

func (o osFS) Open(path string) (File, error) { return o.open(path, 0) }

func (o osFS) Create(path string) (File, error) { return o.open(path, os.O_CREATE|os.O_TRUNC) }

func (o osFS) open(path string, flags int) (File, error) {
	return outside(o.s, func() (File, error) {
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
		return errors.Join(f.Sync(), f.Close())
	})
}

type osFile struct {
	fs   osFS
	file *os.File
	// quickAt is when its latest sync ended, or zero if that was slow.
	quickAt time.Time
}

func (f *osFile) ReadAt(p []byte, offset int64) (int, error) {
	return outside(f.fs.s, func() (int, error) { return f.file.ReadAt(p, offset) })
}

func (f *osFile) WriteAt(p []byte, offset int64) (int, error) {
	return outside(f.fs.s, func() (int, error) { return f.file.WriteAt(p, offset) })
}

func (f *osFile) Size() (int64, error) {
	return outside(f.fs.s, func() (int64, error) { return sizeOf(f.file.Stat()) })
}

func (f *osFile) Truncate(size int64) error {
	return f.fs.do(func() error { return f.file.Truncate(size) })
}

func (f *osFile) Close() error { return f.fs.do(f.file.Close) }
