package quick

import (
	"io"
	"net"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"cellmend/internal/sched"
)

// Conn is a connection for one reader and one writer at a time.
type Conn struct {
	net.Conn
	raw              syscall.RawConn // nil unless the connection is plain TCP
	reading, writing transfer
	// muted and unread belong to the reader.
	muted  bool
	unread int32
	// count is kept here to save its allocation.
	count func(fd uintptr)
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
		if c.reading.errno != unix.EAGAIN {
			return true
		}
		if c.muted {
			c.muted = false
			wakeAt(fd, 1) // which announces anything that has come since the read
		}
		return false
	}
	c.count = func(fd uintptr) {
		_, _, _ = unix.RawSyscall(unix.SYS_IOCTL, fd, unix.SIOCINQ, uintptr(unsafe.Pointer(&c.unread))) // a failure leaves zero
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
	return c.reading.outcome(c.raw.Read(c.reading.try))
}

// outcome is that of a read whose wait has ended, with an error or not.
func (t *transfer) outcome(err error) (int, error) {
	asked := len(t.data)
	switch t.data = nil; {
	case err != nil:
		return 0, err
	case t.errno != 0:
		return 0, t.errno
	case t.n == 0 && asked > 0:
		return 0, io.EOF
	}
	return t.n, nil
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
	if c.unread = 0; c.raw != nil {
		_ = c.raw.Control(c.count) // a closed socket is noticed by its next read
	}
	return c.unread > 0
}

// mutedBytes are worth waking for.
const mutedBytes = 16 << 10

// Mute keeps small arrivals from waking the process, until a Read has to wait.
func (c *Conn) Mute() {
	if !c.muted {
		c.muted = true
		c.control(func(fd int) { wakeAt(uintptr(fd), mutedBytes) })
	}
}

// wakeAt sets how many bytes make a socket readable. It can't fail for an open one.
func wakeAt(fd uintptr, bytes int32) {
	_, _, _ = unix.RawSyscall6(unix.SYS_SETSOCKOPT, fd, unix.SOL_SOCKET, unix.SO_RCVLOWAT, uintptr(unsafe.Pointer(&bytes)), unsafe.Sizeof(bytes), 0)
}

// TolerateLoss has the connection send by BBR, which goes by the link's measured rate. The usual CUBIC takes each lost
// packet for a full link, and so leaves most of a long one unused. A kernel that does not offer BBR keeps its own choice.
func (c *Conn) TolerateLoss() {
	c.control(func(fd int) { _ = unix.SetsockoptString(fd, unix.IPPROTO_TCP, unix.TCP_CONGESTION, "bbr") })
}

// Widen lets the other end have so many bytes under way from the start, as far as the kernel's limits allow. The kernel would get there by
// itself, but so slowly on a lossy link that the sender takes the link for full. It makes room for as much as a reader says that it waits for.
func (c *Conn) Widen(bytes int32) {
	c.control(func(fd int) {
		wakeAt(uintptr(fd), bytes)
		wakeAt(uintptr(fd), 1)
	})
}

// Stats asks the kernel about the connection. They are zero if it does not say.
func (c *Conn) Stats() (stats Stats) {
	c.control(func(fd int) {
		if info, err := unix.GetsockoptTCPInfo(fd, unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
			stats = Stats{
				Received: info.Bytes_received, Delivered: info.Bytes_acked, Quiet: time.Duration(info.Last_data_recv) * time.Millisecond,
				Repeats: int(max(info.Retransmits, info.Probes)), RoundTrip: time.Duration(info.Min_rtt) * time.Microsecond,
				HungUp: info.State != unix.BPF_TCP_ESTABLISHED,
			}
		}
	})
	return stats
}

func (c *Conn) control(ask func(fd int)) {
	if c.raw != nil {
		_ = c.raw.Control(func(fd uintptr) { ask(int(fd)) }) // a closed socket is noticed by its reader
	}
}
