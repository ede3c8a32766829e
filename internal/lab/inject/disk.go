package inject

import (
	"errors"
	"io"
	"io/fs"
	"syscall"

	"cellmend/internal/disk"
	"cellmend/internal/sched"
)

// Disk returns inner, which belongs to s and is the machine's own file system,
// under the lab's rules.
func (i *Injector) Disk(s sched.Scheduler, inner disk.FS) disk.FS {
	if i == nil {
		return inner
	}
	return &faultyDisk{inner, s, i}
}

type faultyDisk struct {
	disk.FS
	s        sched.Scheduler
	injector *Injector
}

// access is how a call uses the disk, which decides the rules that it meets.
type access int

const (
	changes access = iota
	takesSpace
	syncs
)

// do runs one call under the rules.
func (d *faultyDisk) do(how access, path string, call func() error) error {
	if err := d.suffer(how, path); err != nil {
		return err
	}
	return call()
}

func (d *faultyDisk) suffer(how access, path string) error {
	for _, rule := range d.injector.current() {
		switch {
		case rule.Effect == DiskStall:
			rule.awaitDue(d.s)
		case rule.Effect == DiskSlow && how == syncs:
			rule.awaitDue(d.s)
		case rule.Effect == DiskFull && how == takesSpace:
			return &fs.PathError{Op: "write", Path: path, Err: syscall.ENOSPC}
		}
	}
	return nil
}

func (d *faultyDisk) Open(path string) (disk.File, error) {
	file, err := d.open(path, d.FS.Open)
	if err != nil {
		return nil, err
	}
	return file, nil
}

func (d *faultyDisk) open(path string, open func(path string) (disk.File, error)) (*faultyFile, error) {
	inner, err := open(path)
	if err != nil {
		return nil, err
	}
	size, err := inner.Size()
	if err != nil {
		return nil, errors.Join(err, inner.Close())
	}
	return &faultyFile{inner, d, path, d.injector.unsynced.opened(path, size)}, nil
}

func (d *faultyDisk) Create(path string) (disk.File, error) {
	var file disk.File
	err := d.do(takesSpace, path, func() error {
		_, err := d.Size(path)
		isNew := errors.Is(err, fs.ErrNotExist)
		d.injector.unsynced.emptying(path)
		inner, err := d.FS.Create(path)
		if err == nil {
			file = &faultyFile{inner, d, path, d.injector.unsynced.created(path, isNew)}
		}
		return err
	})
	return file, err
}

func (d *faultyDisk) Rename(from, to string) error {
	return d.do(changes, from, func() error {
		d.injector.unsynced.removed(to)
		err := d.FS.Rename(from, to)
		if err == nil {
			d.injector.unsynced.renamed(from, to)
		}
		return err
	})
}

func (d *faultyDisk) Remove(path string) error {
	return d.do(changes, path, func() error {
		d.injector.unsynced.removed(path)
		return d.FS.Remove(path)
	})
}

func (d *faultyDisk) MkdirAll(dir string) error {
	return d.do(changes, dir, func() error { return d.FS.MkdirAll(dir) })
}

func (d *faultyDisk) SyncDir(dir string) error {
	return d.do(syncs, dir, func() error {
		d.injector.unsynced.syncedDir(dir)
		return d.FS.SyncDir(dir)
	})
}

type faultyFile struct {
	disk.File
	disk    *faultyDisk
	path    string
	history *history
}

func (f *faultyFile) WriteAt(p []byte, offset int64) (int, error) {
	var n int
	err := f.disk.do(takesSpace, f.path, func() (err error) {
		journal := &f.disk.injector.unsynced
		old := make([]byte, journal.overlap(f.history, offset, len(p)))
		if len(old) > 0 {
			read, err := f.ReadAt(old, offset)
			if err != nil && !errors.Is(err, io.EOF) {
				return err
			}
			old = old[:read]
		}
		journal.writing(f.history, offset, len(p), old)
		n, err = f.File.WriteAt(p, offset)
		return err
	})
	return n, err
}

func (f *faultyFile) Truncate(size int64) error {
	return f.disk.do(changes, f.path, func() error {
		f.disk.injector.unsynced.truncating(f.history, size)
		return f.File.Truncate(size)
	})
}

func (f *faultyFile) Sync() error {
	return f.disk.do(syncs, f.path, func() error {
		journal := &f.disk.injector.unsynced
		mark := journal.mark(f.history)
		err := f.File.Sync()
		if err == nil {
			journal.synced(f.history, mark)
		}
		return err
	})
}
