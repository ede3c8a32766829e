package sched

import (
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// An ordinary system call keeps its processor for 10 to 20 ms. These give it up at
// once. The stack must not grow between the runtime's two calls.

// Fdatasync is syscall.Fdatasync, but tells the runtime that it will block.
//
//go:nosplit
//go:norace
func Fdatasync(fd int) error {
	entersyscallblock()
	_, _, errno := syscall.RawSyscall(syscall.SYS_FDATASYNC, uintptr(fd), 0, 0)
	exitsyscall()
	if errno != 0 {
		return errno
	}
	return nil
}

// Poll waits on its caller's thread until a descriptor is ready. It may return early.
//
//go:nosplit
//go:norace
func Poll(fd *unix.PollFd) {
	entersyscallblock()
	_, _, _ = syscall.RawSyscall6(unix.SYS_PPOLL, uintptr(unsafe.Pointer(fd)), 1, 0, 0, 0, 0)
	exitsyscall()
}

// The runtime promises to keep these two for outside callers (go.dev/issue/67401).

//go:linkname entersyscallblock runtime.entersyscallblock
func entersyscallblock()

//go:linkname exitsyscall runtime.exitsyscall
func exitsyscall()
