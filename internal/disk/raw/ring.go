package raw

import (
	"cmp"
	"errors"
	"sync/atomic"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Ring is an io_uring that makes one write at a time, from a buffer of its own. The kernel
// hands any step that would wait for the device to a worker. Its descriptor is readable while a result waits.
//
// Linux AIO is as cheap, but a killed process that has used it closes its sockets 60 ms late, and
// so delays a failover. See journal/direct-log.md.
type Ring struct {
	// Buffer is aligned to a page, and starts as zeros. It takes memory only where it has been changed.
	Buffer []byte
	// ByWorker leaves the whole of each write to one of the kernel's workers. That costs a wake-up. Without it, a file
	// system that waits for its journal to note the file's new time holds up the caller, and so the process.
	ByWorker bool

	fd              int
	queues, entries []byte
	layout          parameters
}

// These mirror the kernel's io_uring_params, io_uring_sqe and io_uring_cqe.
type (
	parameters struct {
		_        [5]uint32
		features uint32
		_        [4]uint32
		requests struct {
			_, tail uint32
			_       [4]uint32
			array   uint32
			_       [3]uint32
		}
		results struct {
			head, tail uint32
			_          [3]uint32
			first      uint32
			_          [4]uint32
		}
	}
	request struct {
		operation       uint8
		flags           uint8
		_               [2]uint8
		fd              int32
		offset, address uint64
		length          uint32
		_               [9]uint32
	}
	result struct {
		_     uint64
		value int32
		_     uint32
	}
)

const (
	operationWrite = 23
	byWorker       = 1 << 4
	getEvents      = 1
	entriesOffset  = 0x10000000
	// nativeWorkers came with Linux 5.12. From then on a process's workers end with it.
	nativeWorkers = 1 << 9
	// A ring with room for one request has room for two results.
	resultPlaces = 2
)

// NewRing fails where the kernel is too old, or io_uring is forbidden.
func NewRing(bufferBytes int) (*Ring, error) {
	r := new(Ring)
	fd, _, errno := unix.Syscall(unix.SYS_IO_URING_SETUP, 1, uintptr(unsafe.Pointer(&r.layout)), 0)
	if errno != 0 {
		return nil, errno
	}
	r.fd = int(fd)
	var err error
	if r.layout.features&nativeWorkers == 0 {
		err = errors.ErrUnsupported
	}
	mapped := func(fd int, offset int64, length, flags int) []byte {
		memory, mapErr := unix.Mmap(fd, offset, length, unix.PROT_READ|unix.PROT_WRITE, flags)
		err = cmp.Or(err, mapErr)
		return memory
	}
	r.queues = mapped(r.fd, 0, int(max(r.layout.requests.array+4, r.layout.results.first+resultPlaces*uint32(unsafe.Sizeof(result{})))), unix.MAP_SHARED)
	r.entries = mapped(r.fd, entriesOffset, int(unsafe.Sizeof(request{})), unix.MAP_SHARED)
	r.Buffer = mapped(-1, 0, bufferBytes, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS)
	if err != nil {
		r.Close()
		return nil, err
	}
	return r, nil
}

// Descriptor returns the ring's file descriptor, so that a poller can wait on it.
func (r *Ring) Descriptor() int { return r.fd }

func (r *Ring) counter(offset uint32) *atomic.Uint32 {
	return (*atomic.Uint32)(unsafe.Pointer(&r.queues[offset]))
}

// Write begins to write a part of the buffer to a file. If it fails, nothing has begun.
// Otherwise the buffer must not change, nor the ring be closed, until there is a result.
func (r *Ring) Write(fd int, part []byte, offset int64) error {
	entry := (*request)(unsafe.Pointer(&r.entries[0]))
	*entry = request{
		operation: operationWrite, fd: int32(fd), offset: uint64(offset), address: uint64(uintptr(unsafe.Pointer(unsafe.SliceData(part)))), length: uint32(len(part)),
	}
	if r.ByWorker {
		entry.flags = byWorker
	}
	tail := r.counter(r.layout.requests.tail)
	before := tail.Load()
	tail.Store(before + 1)
	taken, _, errno := unix.RawSyscall6(unix.SYS_IO_URING_ENTER, uintptr(r.fd), 1, 0, 0, 0, 0)
	if taken != 1 {
		tail.Store(before)
		return cmp.Or(errno, unix.EAGAIN)
	}
	return nil
}

// Ended reports whether a result waits.
func (r *Ring) Ended() bool {
	return r.counter(r.layout.results.head).Load() != r.counter(r.layout.results.tail).Load()
}

// Result takes the outcome of a write that has ended.
func (r *Ring) Result() (written int, err error) {
	head := r.counter(r.layout.results.head)
	value := (*[resultPlaces]result)(unsafe.Pointer(&r.queues[r.layout.results.first]))[head.Load()%resultPlaces].value
	if head.Add(1); value < 0 {
		return 0, unix.Errno(-value)
	}
	return int(value), nil
}

// Await blocks, in an ordinary system call, until the write that was begun has ended.
func (r *Ring) Await() {
	for !r.Ended() {
		_, _, _ = unix.Syscall6(unix.SYS_IO_URING_ENTER, uintptr(r.fd), 0, 1, getEvents, 0, 0) // A signal may end it early.
	}
}

// Close frees the ring and its buffer.
func (r *Ring) Close() {
	for _, memory := range [][]byte{r.queues, r.entries, r.Buffer} {
		_ = unix.Munmap(memory) // It fails only for one that was never mapped.
	}
	_ = unix.Close(r.fd) // Nothing is buffered in it.
}
