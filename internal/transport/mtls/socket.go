package mtls

import (
	"errors"
	"io"
	"net"
	"sync"
	"syscall"

	"golang.org/x/sys/unix"

	"cellmend/internal/sched"
)

// maxBacklog bounds what is kept for a peer that does not read.
const maxBacklog = 4 * MaxMessage

var errBacklog = errors.New("the peer has stopped reading")

// socket is a connection whose Write never blocks: what the kernel won't take
// at once is left to a goroutine. It sits under TLS, which can't resume a write.
//
// Its system calls can't block, so they bypass the runtime's bookkeeping, which
// would wake a second thread for each message of a mostly idle process.
type socket struct {
	net.Conn
	raw     syscall.RawConn // nil if the connection is wrapped
	reading transfer

	mu       sync.Mutex
	writing  transfer
	backlog  []byte
	draining bool
}

// transfer is the state of one read or write, kept here to save its allocation.
type transfer struct {
	data  []byte
	n     int
	errno syscall.Errno
	try   func(fd uintptr) bool
}

func (t *transfer) call(trap, fd uintptr) { t.n, t.errno = sched.Transfer(trap, fd, t.data) }

func newSocket(conn net.Conn) *socket {
	s := &socket{Conn: conn}
	if tcp, ok := conn.(*net.TCPConn); ok {
		s.raw, _ = tcp.SyscallConn() // fails only for a nil connection
	}
	s.reading.try = func(fd uintptr) bool {
		s.reading.call(unix.SYS_READ, fd)
		return s.reading.errno != unix.EAGAIN
	}
	s.writing.try = func(fd uintptr) bool {
		s.writing.call(unix.SYS_WRITE, fd)
		return true
	}
	return s
}

func (s *socket) Read(p []byte) (int, error) {
	if s.raw == nil || len(p) == 0 {
		return s.Conn.Read(p)
	}
	s.reading.data = p
	switch err := s.raw.Read(s.reading.try); {
	case err != nil:
		return 0, err
	case s.reading.errno != 0:
		return 0, s.reading.errno
	case s.reading.n == 0:
		return 0, io.EOF
	}
	return s.reading.n, nil
}

func (s *socket) Write(p []byte) (int, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	rest := p
	if !s.draining && s.raw != nil {
		s.writing.data, s.writing.n = p, 0
		_ = s.raw.Write(s.writing.try) // drain meets any error again
		rest, s.writing.data = p[s.writing.n:], nil
	}
	if len(s.backlog)+len(rest) > maxBacklog {
		return 0, errBacklog
	}
	s.backlog = append(s.backlog, rest...)
	if len(rest) > 0 && !s.draining {
		s.draining = true
		go s.drain()
	}
	return len(p), nil
}

// drain ends when the backlog is sent or the connection is closed.
func (s *socket) drain() {
	for {
		s.mu.Lock()
		data := s.backlog
		s.backlog, s.draining = nil, len(data) > 0
		s.mu.Unlock()
		if len(data) == 0 {
			return
		}
		if _, err := s.Conn.Write(data); err != nil {
			s.Close()
		}
	}
}

// backedOff reports whether the kernel has sent the same data twice more with no
// acknowledgement. It then waits twice as long each time, healed or not.
func (s *socket) backedOff() bool {
	var retransmits uint8
	if s.raw != nil {
		_ = s.raw.Control(func(fd uintptr) { // a closed socket is noticed by its reader
			if info, err := unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
				retransmits = max(info.Retransmits, info.Probes)
			}
		})
	}
	return retransmits >= 2
}
