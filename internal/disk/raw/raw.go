// Package raw makes the disk's system calls that the Go runtime is not told of.
//
// An ordinary call wakes the runtime's monitor thread, which costs a replica as much as
// the rest of a write. These do not, but the process stands still for as long as one
// lasts, so each is only for work that does not wait for a device.
package raw

import (
	"unsafe"

	"golang.org/x/sys/unix"
)

func failure(errno unix.Errno) error {
	if errno == 0 {
		return nil
	}
	return errno
}

// Pwrite writes to a file that is in memory.
func Pwrite(fd int, p []byte, offset int64) (int, error) {
	n, _, errno := unix.RawSyscall6(unix.SYS_PWRITE64, uintptr(fd), uintptr(unsafe.Pointer(unsafe.SliceData(p))), uintptr(len(p)), uintptr(offset), 0, 0)
	return max(int(n), 0), failure(errno)
}

// Stat describes a file that is looked at so often that the kernel has its inode at hand.
func Stat(path string, stat *unix.Statx_t) error {
	name, err := unix.BytePtrFromString(path)
	if err != nil {
		return err
	}
	here := unix.AT_FDCWD
	_, _, errno := unix.RawSyscall6(unix.SYS_STATX, uintptr(here), uintptr(unsafe.Pointer(name)), 0, unix.STATX_BASIC_STATS, uintptr(unsafe.Pointer(stat)), 0)
	return failure(errno)
}

// Linked reports whether an open file still has a name, as far as this machine knows. It asks for no times, since
// the kernel would then record a new one at the next write.
func Linked(fd int) bool {
	var stat unix.Statx_t
	var noName byte
	_, _, errno := unix.RawSyscall6(unix.SYS_STATX, uintptr(fd), uintptr(unsafe.Pointer(&noName)), unix.AT_EMPTY_PATH|unix.AT_STATX_DONT_SYNC,
		unix.STATX_NLINK, uintptr(unsafe.Pointer(&stat)), 0)
	return errno == 0 && stat.Nlink > 0
}
