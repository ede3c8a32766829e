package stream

import (
	"io"
	"syscall"

	"cellmend/internal/sched"
)

// socket is a relay's connection, for one reader and one writer at a time. Each commit passes through it twice. Its calls can't block,
// so the runtime is not told of them, which would wake its monitor thread.
type socket struct {
	raw              syscall.RawConn
	reading, writing transfer
}

// transfer is the state of a read or a write, kept here to save its allocation.
type transfer struct {
	data  []byte
	n     int
	errno syscall.Errno
	try   func(fd uintptr) (done bool)
}

func newSocket(raw syscall.RawConn) *socket {
	s := &socket{raw: raw}
	r, w := &s.reading, &s.writing
	r.try = func(fd uintptr) bool {
		r.n, r.errno = sched.Transfer(syscall.SYS_READ, fd, r.data)
		return r.errno != syscall.EAGAIN
	}
	w.try = func(fd uintptr) bool {
		w.n, w.errno = sched.Transfer(syscall.SYS_WRITE, fd, w.data)
		return true
	}
	return s
}

// Read waits in Go's poller until there is something to read.
func (s *socket) Read(into []byte) (int, error) {
	r := &s.reading
	r.data = into
	switch err := s.raw.Read(r.try); {
	case err != nil:
		return 0, err
	case r.errno != 0:
		return 0, r.errno
	case r.n == 0 && len(into) > 0:
		return 0, io.EOF
	}
	return r.n, nil
}

// tryWrite reports whether the kernel has taken all of a message at once.
func (s *socket) tryWrite(message []byte) bool {
	w := &s.writing
	w.data = message
	return s.raw.Write(w.try) == nil && w.n == len(message)
}
