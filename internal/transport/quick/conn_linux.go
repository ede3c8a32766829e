package quick

import (
	"io"
	"net"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"cellmend/internal/sched"
)

// Conn is a connection for one reader and one writer at a time.
type Conn struct {
	net.Conn
	raw              syscall.RawConn // nil unless the connection is plain TCP
	reading, writing transfer
}

// transfer is the state of one read or write, kept here to save its allocation.
type transfer struct {
	data  []byte
	n     int
	errno syscall.Errno
	try   func(fd uintptr) bool
}

// New wraps any connection, though only TCP gains by it.
func New(conn net.Conn) *Conn {
	c := &Conn{Conn: conn}
	if tcp, ok := conn.(*net.TCPConn); ok {
		c.raw, _ = tcp.SyscallConn() // fails only for a nil connection
	}
	c.reading.try = func(fd uintptr) bool {
		c.reading.n, c.reading.errno = sched.Transfer(unix.SYS_READ, fd, c.reading.data)
		return c.reading.errno != unix.EAGAIN
	}
	c.writing.try = func(fd uintptr) bool {
		c.writing.n, c.writing.errno = sched.Transfer(unix.SYS_WRITE, fd, c.writing.data)
		return true
	}
	return c
}

func (c *Conn) Read(p []byte) (int, error) {
	if c.raw == nil || len(p) == 0 {
		return c.Conn.Read(p)
	}
	c.reading.data = p
	err := c.raw.Read(c.reading.try)
	switch c.reading.data = nil; {
	case err != nil:
		return 0, err
	case c.reading.errno != 0:
		return 0, c.reading.errno
	case c.reading.n == 0:
		return 0, io.EOF
	}
	return c.reading.n, nil
}

// TryWrite writes what the kernel takes at once, and returns the rest. A Write of that meets any error again.
func (c *Conn) TryWrite(p []byte) (rest []byte) {
	if c.raw == nil {
		return p
	}
	c.writing.data, c.writing.n = p, 0
	_ = c.raw.Write(c.writing.try)
	c.writing.data = nil
	return p[c.writing.n:]
}

// Readable reports whether anything has arrived that has not been read.
func (c *Conn) Readable() bool {
	waiting := 0
	c.control(func(fd int) { waiting, _ = unix.IoctlGetInt(fd, unix.SIOCINQ) })
	return waiting > 0
}

// Stats asks the kernel about the connection. They are zero if it does not say.
func (c *Conn) Stats() (stats Stats) {
	c.control(func(fd int) {
		if info, err := unix.GetsockoptTCPInfo(fd, unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
			stats = Stats{info.Bytes_received, int(max(info.Retransmits, info.Probes)), time.Duration(info.Min_rtt) * time.Microsecond}
		}
	})
	return stats
}

func (c *Conn) control(ask func(fd int)) {
	if c.raw != nil {
		_ = c.raw.Control(func(fd uintptr) { ask(int(fd)) }) // a closed socket is noticed by its reader
	}
}
