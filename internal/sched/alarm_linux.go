package sched

import (
	"errors"
	"os"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// NewSole is NewReal for the only scheduler of a process that mostly sleeps. Its alarm is
// the kernel's, since each of the runtime's timers wakes a second thread, the runtime's monitor.
func NewSole() (*Real, error) {
	fd, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC)
	if err != nil {
		return nil, os.NewSyscallError("timerfd_create", err)
	}
	a := &kernelAlarm{fd: fd, file: os.NewFile(uintptr(fd), "alarm"), closed: make(chan struct{})}
	conn, err := a.file.SyscallConn()
	if err != nil {
		return nil, errors.Join(err, a.file.Close())
	}
	r := newReal()
	r.clock.alarm = a
	go func() {
		defer close(a.closed)
		// Setting the timer clears it, so it is never read. This returns once it is closed.
		_ = conn.Read(func(uintptr) bool {
			BePunctual()
			r.ring()
			return false
		})
	}()
	return r, nil
}

type kernelAlarm struct {
	fd     int
	file   *os.File
	closed chan struct{}
}

func (a *kernelAlarm) set(after time.Duration) {
	spec := unix.ItimerSpec{Value: unix.NsecToTimespec(max(int64(after), 1))} // zero would turn it off
	_, _, _ = unix.RawSyscall6(unix.SYS_TIMERFD_SETTIME, uintptr(a.fd), 0, uintptr(unsafe.Pointer(&spec)), 0, 0, 0)
}

func (a *kernelAlarm) close() {
	_ = a.file.Close() // it holds no data
	<-a.closed
}
