package disk

import (
	"os"

	"golang.org/x/sys/unix"
)

// A flag is a lock on an open directory. The kernel drops it with its process, and it can be
// seen without being taken, so a process that is paused as it looks holds nobody up.

func (osFS) Flag(dir string) (lower func(), err error) {
	file, err := os.Open(dir)
	if err != nil {
		return nil, err
	}
	if err := unix.FcntlFlock(file.Fd(), unix.F_OFD_SETLK, &unix.Flock_t{Type: unix.F_RDLCK}); err != nil {
		file.Close()
		return nil, &os.PathError{Op: "lock", Path: dir, Err: err}
	}
	return func() { file.Close() }, nil
}

func (osFS) Flagged(dir string) bool {
	file, err := os.Open(dir)
	if err != nil {
		return false
	}
	defer file.Close()
	lock := unix.Flock_t{Type: unix.F_WRLCK}
	return unix.FcntlFlock(file.Fd(), unix.F_OFD_GETLK, &lock) == nil && lock.Type != unix.F_UNLCK
}
