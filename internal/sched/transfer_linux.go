package sched

import (
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Transfer makes the system call read or write on a descriptor that can't block, so
// the runtime need not know of it.
func Transfer(trap, fd uintptr, p []byte) (int, syscall.Errno) {
	n, _, errno := unix.RawSyscall(trap, fd, uintptr(unsafe.Pointer(unsafe.SliceData(p))), uintptr(len(p)))
	return max(0, int(n)), errno
}
