package sched

import (
	"os"
	"time"

	"golang.org/x/sys/unix"
)

// Watch calls ready, with the turn, each time that a descriptor becomes readable, and sometimes
// when it has not. No thread waits meanwhile. Stop needs the turn, and ready is not called after it.
func (r *Real) Watch(fd int, ready func()) (stop func(), err error) {
	own, err := unix.FcntlInt(uintptr(fd), unix.F_DUPFD_CLOEXEC, 0)
	if err != nil {
		return nil, err
	}
	_ = unix.SetNonblock(own, true) // If it fails, so does the deadline below.
	file := os.NewFile(uintptr(own), "watched")
	conn, err := file.SyscallConn()
	if err == nil {
		err = file.SetReadDeadline(time.Time{}) // This fails unless the runtime's poller took it.
	}
	if err != nil {
		file.Close()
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
