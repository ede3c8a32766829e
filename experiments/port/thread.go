package main

import (
	"errors"
	"io"
	"net"
	"os"
	"syscall"

	"golang.org/x/sys/unix"

	"cellmend/internal/sched"
)

// threaded is a connection that waits in the kernel, on its caller's own thread.
// Go's poller would wake a second thread for each message, and one more each time
// that a Unix socket's peer reads. It has addresses but no deadlines.
// A wait gives up its processor, or idle sessions would hold them all and stall the guard.
type threaded struct {
	net.Conn // closed
	file     *os.File
	raw      syscall.RawConn
}

// giveThread takes a socket from Go's poller. On an error it is left as it was.
func giveThread(conn net.Conn) (net.Conn, error) {
	socket, ok := conn.(syscall.Conn)
	if !ok {
		return conn, errors.ErrUnsupported
	}
	raw, err := socket.SyscallConn()
	if err != nil {
		return conn, err
	}
	var fd int
	closed := raw.Control(func(old uintptr) { fd, err = unix.FcntlInt(old, unix.F_DUPFD_CLOEXEC, 0) })
	if err := errors.Join(closed, err); err != nil {
		return conn, err
	}
	// The poller leaves alone a file that blocks when it is opened. None of these
	// calls can fail on an open socket.
	_, _ = conn.Close(), unix.SetNonblock(fd, false)
	t := &threaded{Conn: conn, file: os.NewFile(uintptr(fd), "socket")}
	_ = unix.SetNonblock(fd, true)
	t.raw, _ = t.file.SyscallConn()
	return t, nil
}

func (t *threaded) Read(p []byte) (n int, err error) {
	if len(p) == 0 {
		return 0, nil
	}
	errno := unix.EAGAIN
	err = t.raw.Control(func(fd uintptr) {
		for errno == unix.EAGAIN {
			sched.Poll(&unix.PollFd{Fd: int32(fd), Events: unix.POLLIN})
			n, errno = sched.Transfer(unix.SYS_READ, fd, p)
		}
	})
	switch {
	case err != nil:
		return 0, err
	case errno != 0:
		return 0, errno
	case n == 0:
		return 0, io.EOF
	}
	return n, nil
}

func (t *threaded) Write(p []byte) (written int, err error) {
	var errno syscall.Errno
	err = t.raw.Control(func(fd uintptr) {
		for written < len(p) && (errno == 0 || errno == unix.EAGAIN) {
			if errno == unix.EAGAIN {
				sched.Poll(&unix.PollFd{Fd: int32(fd), Events: unix.POLLOUT})
			}
			var n int
			n, errno = sched.Transfer(unix.SYS_WRITE, fd, p[written:])
			written += n
		}
	})
	if err == nil && errno != 0 {
		err = errno
	}
	return written, err
}

// Close ends any read or write, and nothing is sent after it returns.
func (t *threaded) Close() error {
	_ = t.raw.Control(func(fd uintptr) { _ = unix.Shutdown(int(fd), unix.SHUT_RDWR) }) // the peer may have gone first
	return t.file.Close()
}
