package replica

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"golang.org/x/sys/unix"

	"cellmend/internal/sched"
)

// lockFile carries a POSIX record lock, whose holder the kernel names. Unlike a
// pid file that can't be stale, and a reused pid can't be mistaken for it.
const lockFile = "lock"

// Lock makes this process the owner of a directory, until it closes the lock or
// ends. The lock excludes other processes only.
func Lock(dir string) (io.Closer, error) {
	path := filepath.Join(dir, lockFile)
	file, err := openLock(dir)
	if err != nil {
		return nil, err
	}
	if err := unix.FcntlFlock(file.Fd(), unix.F_SETLK, &unix.Flock_t{Type: unix.F_WRLCK}); err != nil {
		file.Close()
		if pid, _ := Pid(dir); pid != 0 {
			return nil, fmt.Errorf("%s is in use by process %d", dir, pid)
		}
		return nil, fmt.Errorf("locking %s: %w", path, err)
	}
	return file, nil
}

// MakeLockFile gives a directory its lock file ahead of its owner. The owner itself must not call it.
func MakeLockFile(dir string) error {
	file, err := openLock(dir)
	if err != nil {
		return err
	}
	return file.Close()
}

func openLock(dir string) (*os.File, error) {
	file, err := os.OpenFile(filepath.Join(dir, lockFile), os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return nil, err
	}
	// A file that root leaves in another user's directory must not lock that user out.
	if owner := new(unix.Stat_t); os.Geteuid() == 0 && unix.Stat(dir, owner) == nil && owner.Uid != 0 {
		if err := file.Chown(int(owner.Uid), int(owner.Gid)); err != nil {
			return nil, errors.Join(err, file.Close())
		}
	}
	return file, nil
}

// watchLockEvery is how soon a replica notices that its whole directory is gone.
const watchLockEvery = 5 * time.Second

// watchLock fails once the directory no longer has the file that this process
// locked, since its host can then neither see it nor stop it.
func watchLock(ctx context.Context, dir string, locked fs.FileInfo) error {
	for sched.Rest(ctx, watchLockEvery) {
		if found, err := os.Stat(filepath.Join(dir, lockFile)); errors.Is(err, fs.ErrNotExist) || err == nil && !os.SameFile(found, locked) {
			return fmt.Errorf("the directory %s was deleted or replaced", dir)
		}
	}
	return nil
}

// Pid returns the process that owns a directory, or 0. The owner itself must not
// ask: a process loses a record lock when it closes any handle on the file.
func Pid(dir string) (int, error) {
	file, err := os.Open(filepath.Join(dir, lockFile))
	if errors.Is(err, fs.ErrNotExist) {
		return 0, nil
	}
	if err != nil {
		return 0, err
	}
	defer file.Close()
	lock := unix.Flock_t{Type: unix.F_WRLCK}
	if err := unix.FcntlFlock(file.Fd(), unix.F_GETLK, &lock); err != nil || lock.Type == unix.F_UNLCK {
		return 0, err
	}
	if lock.Pid <= 0 {
		return 0, fmt.Errorf("%s is in use by a process in another namespace", dir)
	}
	return int(lock.Pid), nil
}
