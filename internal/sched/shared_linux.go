package sched

import (
	"errors"
	"os"
	"sync/atomic"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Counters maps two counters that every process which names the same file shares. The file
// should be on a tmpfs, where touching it waits for no disk. They last until free is called.
func Counters(path string) (_ *[2]atomic.Uint64, free func(), _ error) {
	const size = int(unsafe.Sizeof([2]atomic.Uint64{}))
	file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return nil, nil, err
	}
	// With its space in hand, a full file system can't turn a later touch into a signal.
	var page []byte
	if err = unix.Fallocate(int(file.Fd()), 0, 0, int64(size)); err == nil {
		page, err = unix.Mmap(int(file.Fd()), 0, size, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	}
	if err := errors.Join(err, file.Close()); err != nil {
		return nil, nil, err
	}
	return (*[2]atomic.Uint64)(unsafe.Pointer(&page[0])), func() { _ = unix.Munmap(page) }, nil // a failure only leaves it mapped
}
