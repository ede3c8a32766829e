package server

import (
	"io"
	"unsafe"

	"golang.org/x/sys/unix"
)

// The commit gate makes these calls for every answer. They wait for no disk and no socket, so the runtime is not told of them.
// An ordinary system call wakes its monitor thread, which costs several times as much as the call (journal/write-cost-engine.md).

// longestPeek is as much as is copied in a few microseconds.
const longestPeek = 32 << 10

// ReadAt implements io.ReaderAt.
func (m *Memory) ReadAt(into []byte, address int64) (int, error) {
	m.closing.RLock()
	defer m.closing.RUnlock()
	if len(into) > longestPeek {
		return m.file.ReadAt(into, address)
	}
	// A file that is closed gives a descriptor that the kernel refuses.
	n, _, errno := unix.RawSyscall6(unix.SYS_PREAD64, m.file.Fd(), uintptr(unsafe.Pointer(unsafe.SliceData(into))), uintptr(len(into)), uintptr(address), 0, 0)
	switch {
	case errno != 0:
		return 0, errno
	case int(n) < len(into): // the process has ended, or the rest is not mapped
		return int(n), io.EOF
	}
	return len(into), nil
}

// pollNow fills in which descriptors are ready, and does not wait for any.
func pollNow(watched []unix.PollFd) error {
	var noWait unix.Timespec
	for {
		_, _, errno := unix.RawSyscall6(unix.SYS_PPOLL, uintptr(unsafe.Pointer(unsafe.SliceData(watched))), uintptr(len(watched)), uintptr(unsafe.Pointer(&noWait)), 0, 0, 0)
		if errno == 0 {
			return nil
		} else if errno != unix.EINTR {
			return errno
		}
	}
}
