package proxy

import (
	"errors"
	"io"
	"net"
	"syscall"

	"golang.org/x/sys/unix"

	"cellmend/internal/sched"
)

// maxUnsent is above all that a session can have read. Only TLS's own replies could pile up past it.
const maxUnsent = 2 * MaxHeld

// Socket is a connection that can leave Go's poller, even beneath TLS. From then
// on it never waits, and has addresses but no deadlines.
type Socket struct {
	net.Conn
	// fd is -1 until it is detached, and once it is closed.
	fd       int
	detached bool
	// readable allows one read, so that no session can keep its event loop.
	readable bool
	// unread comes before what the connection has.
	unread []byte
	// unsent is what the kernel has not taken yet.
	unsent []byte
	// events are those that its event loop watches for.
	events uint32
}

// NewSocket wraps a connection that has a descriptor.
func NewSocket(conn net.Conn) *Socket { return &Socket{Conn: conn, fd: -1} }

// Unread puts back bytes that were read before it was known that they are TLS's.
func (s *Socket) Unread(p []byte) { s.unread = p }

// PeerLeft reports whether the other end has hung up, with no read. It is false once a Pump runs on the socket.
func (s *Socket) PeerLeft() (left bool) {
	conn, ok := s.Conn.(syscall.Conn)
	if !ok {
		return false
	}
	if raw, err := conn.SyscallConn(); err == nil {
		_ = raw.Control(func(fd uintptr) { // it fails only if the connection is closed
			ready, _ := unix.Poll([]unix.PollFd{{Fd: int32(fd), Events: unix.POLLRDHUP}}, 0)
			left = ready > 0
		})
	}
	return left
}

// detach closes the connection, and keeps its descriptor.
func (s *Socket) detach() error {
	if s.vacant() {
		return nil
	}
	conn, ok := s.Conn.(syscall.Conn)
	if !ok {
		return errors.ErrUnsupported
	}
	raw, err := conn.SyscallConn()
	if err != nil {
		return err
	}
	closed := raw.Control(func(old uintptr) { s.fd, err = unix.FcntlInt(old, unix.F_DUPFD_CLOEXEC, 0) })
	s.detached = true
	return errors.Join(closed, err, s.Conn.Close())
}

// Read gives EAGAIN when there is nothing to read, which TLS takes as temporary.
func (s *Socket) Read(p []byte) (int, error) {
	if n := copy(p, s.unread); n > 0 {
		s.unread = s.unread[n:]
		return n, nil
	}
	if !s.detached {
		return s.Conn.Read(p)
	}
	if !s.readable || len(p) == 0 || s.vacant() {
		return 0, unix.EAGAIN
	}
	s.readable = false
	n, err := s.transfer(unix.SYS_READ, p)
	if n == 0 && err == nil {
		err = io.EOF
	}
	return n, err
}

// Write queues what the kernel does not take at once, if the socket is detached.
func (s *Socket) Write(p []byte) (int, error) {
	if !s.detached {
		return s.Conn.Write(p)
	}
	if len(s.unsent) > maxUnsent {
		return 0, errors.New("the peer has stopped reading")
	}
	if len(s.unsent) > 0 {
		s.unsent = append(s.unsent, p...)
		return len(p), nil
	}
	n, err := s.send(p)
	s.unsent = append(s.unsent, p[n:]...)
	return len(p), err
}

// flush offers the kernel what it did not take before.
func (s *Socket) flush() error {
	n, err := s.send(s.unsent)
	if s.unsent = s.unsent[n:]; len(s.unsent) == 0 {
		s.unsent = nil
	}
	return err
}

func (s *Socket) send(p []byte) (int, error) {
	if len(p) == 0 {
		return 0, nil
	}
	n, err := s.transfer(unix.SYS_WRITE, p)
	if errors.Is(err, unix.EAGAIN) {
		return 0, nil
	}
	return n, err
}

func (s *Socket) transfer(trap uintptr, p []byte) (int, error) {
	n, errno := sched.Transfer(trap, uintptr(s.fd), p)
	if errno != 0 {
		return 0, errno
	}
	return n, nil
}

// Close may be called more than once.
func (s *Socket) Close() error {
	if s.vacant() {
		return nil
	}
	if s.fd < 0 {
		return s.Conn.Close()
	}
	fd := s.fd
	s.fd = -1
	return unix.Close(fd)
}

// unacknowledged is how many bytes the kernel keeps since the peer's may lack them.
func (s *Socket) unacknowledged() int {
	n, _ := unix.IoctlGetInt(s.fd, unix.SIOCOUTQ) // an open TCP socket answers
	return n
}

// arrived is how many bytes the kernel has for Read.
func (s *Socket) arrived() int {
	n, _ := unix.IoctlGetInt(s.fd, unix.SIOCINQ) // an open TCP socket answers
	return n
}
