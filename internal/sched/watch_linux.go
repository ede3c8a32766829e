package sched

import (
	"os"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// Watch calls ready, with the turn, each time that a descriptor becomes readable, and sometimes
// when it has not. No thread waits meanwhile. Stop needs the turn, and ready is not called after it.
func (r *Real) Watch(fd int, ready func()) (stop func(), err error) {
	file, conn, err := polled(fd)
	if err != nil {
		return nil, err
	}
	stopped := false
	tell := func() {
		if !stopped {
			ready()
		}
	}
	go func() {
		defer file.Close()
		_ = conn.Read(func(uintptr) bool { return r.Enter(tell) != nil }) // A stop is the only way that it ends.
	}()
	return func() {
		stopped = true
		_ = file.SetReadDeadline(time.Unix(1, 0)) // It fails only if the goroutine has ended.
	}, nil
}

// Readable waits again and again for a condition that can come to hold only as a descriptor becomes readable.
// A wait takes no thread, and makes no system call of its own.
type Readable struct {
	file *os.File
	conn syscall.RawConn
	test func(uintptr) bool
}

// NewReadable returns a Readable, which the caller must close.
func NewReadable(fd int, holds func() bool) (*Readable, error) {
	file, conn, err := polled(fd)
	if err != nil {
		return nil, err
	}
	return &Readable{file, conn, func(uintptr) bool { return holds() }}, nil
}

// Await tests the condition at once, and then each time that the descriptor becomes readable, until it holds.
func (r *Readable) Await() error { return r.conn.Read(r.test) }

// Close leaves the descriptor open.
func (r *Readable) Close() { _ = r.file.Close() } // It holds no data.

// WhenReadable is one wait of a Readable.
func WhenReadable(fd int, ready func() (done bool)) error {
	r, err := NewReadable(fd, ready)
	if err != nil {
		return err
	}
	defer r.Close()
	return r.Await()
}

// polled gives the runtime's poller a duplicate of a descriptor, until that is closed.
func polled(fd int) (*os.File, syscall.RawConn, error) {
	own, err := unix.FcntlInt(uintptr(fd), unix.F_DUPFD_CLOEXEC, 0)
	if err != nil {
		return nil, nil, err
	}
	_ = unix.SetNonblock(own, true) // If it fails, so does the deadline below.
	file := os.NewFile(uintptr(own), "watched")
	conn, err := file.SyscallConn()
	if err == nil {
		err = file.SetReadDeadline(time.Time{}) // This fails unless the runtime's poller took it.
	}
	if err != nil {
		file.Close()
		return nil, nil, err
	}
	return file, conn, nil
}
