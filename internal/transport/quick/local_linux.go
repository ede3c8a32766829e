package quick

import (
	"errors"
	"io"
	"net"
	"os"
	"sync"
	"syscall"

	"golang.org/x/sys/unix"

	"cellmend/internal/sched"
)

// Local is a Unix socket that wakes its process only for what arrives. It is for one reader and one writer at a time.
//
// Go's poller also asks to hear when a socket has room, and a Unix socket says so each time that its peer reads. That would
// wake a primary's guard once more for each commit. So the poller is given an epoll instance, which watches only for input.
type Local struct {
	arrived *sched.Readable
	reading transfer

	// closing keeps the descriptor from passing to another file during a call. fd is -1 once it is closed.
	closing sync.RWMutex
	fd      int
}

// TakeOver closes a connection, and returns its socket as a Local.
func TakeOver(conn net.Conn) (*Local, error) {
	defer conn.Close()
	plain, ok := conn.(syscall.Conn)
	if !ok {
		return nil, errors.New("the connection has no socket of its own")
	}
	raw, err := plain.SyscallConn()
	if err != nil {
		return nil, err
	}
	l := new(Local)
	if closed := raw.Control(func(fd uintptr) { l.fd, err = unix.FcntlInt(fd, unix.F_DUPFD_CLOEXEC, 0) }); closed != nil || err != nil {
		return nil, errors.Join(closed, err)
	}
	if err := l.watch(); err != nil {
		return nil, errors.Join(err, unix.Close(l.fd))
	}
	return l, nil
}

func (l *Local) watch() error {
	epoll, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		return os.NewSyscallError("epoll_create1", err)
	}
	defer unix.Close(epoll) // the Readable has a duplicate
	if err := unix.EpollCtl(epoll, unix.EPOLL_CTL_ADD, l.fd, &unix.EpollEvent{Events: unix.EPOLLIN}); err != nil {
		return os.NewSyscallError("epoll_ctl", err)
	}
	l.arrived, err = sched.NewReadable(epoll, func() bool {
		l.reading.n, l.reading.errno = l.transfer(unix.SYS_READ, l.reading.data)
		return l.reading.errno != unix.EAGAIN
	})
	return err
}

func (l *Local) transfer(trap uintptr, p []byte) (int, syscall.Errno) {
	l.closing.RLock()
	defer l.closing.RUnlock()
	return sched.Transfer(trap, uintptr(l.fd), p) // the kernel refuses the descriptor of one that is closed
}

// Read waits until there is something to read.
func (l *Local) Read(p []byte) (int, error) {
	l.reading.data = p
	return l.reading.outcome(l.arrived.Await())
}

// Write fails where it would have to wait. The stream is then of no more use, since some of p may have gone.
func (l *Local) Write(p []byte) (int, error) {
	switch n, errno := l.transfer(unix.SYS_WRITE, p); {
	case errno != 0:
		return 0, errno
	case n < len(p):
		return n, io.ErrShortWrite
	}
	return len(p), nil
}

// Close ends any Read. It may overlap with anything, and be called again.
func (l *Local) Close() {
	l.arrived.Close()
	l.closing.Lock()
	defer l.closing.Unlock()
	if l.fd >= 0 {
		_ = unix.Close(l.fd) // a socket has nothing to save
		l.fd = -1
	}
}
