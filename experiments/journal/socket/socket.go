// Package socket connects replicas to their host's journal, by Unix sockets that keep messages whole.
package socket

import (
	"errors"
	"os"
	"time"

	"golang.org/x/sys/unix"

	"cellmend/experiments/journal"
	"cellmend/internal/sched"
)

const kind = unix.SOCK_SEQPACKET | unix.SOCK_NONBLOCK | unix.SOCK_CLOEXEC

// conn has -1 for a descriptor once it is closed.
type conn struct{ fd int }

func (c *conn) Send(message []byte) bool {
	// The runtime ignores the signal that a broken socket raises.
	_, errno := sched.Transfer(unix.SYS_WRITE, uintptr(c.fd), message)
	return errno == 0
}

func (c *conn) Close() {
	if c.fd >= 0 {
		_ = unix.Close(c.fd) // Nothing is buffered in it.
		c.fd = -1
	}
}

// next reads one message. It is nil if the peer has gone.
func (c *conn) next(buffer []byte) (message []byte, arrived bool) {
	n, errno := sched.Transfer(unix.SYS_READ, uintptr(c.fd), buffer)
	if n == 0 {
		return nil, errno != unix.EAGAIN && errno != unix.EINTR
	}
	return buffer[:n], true
}

// link is a replica's end.
type link struct {
	conn
	receive func([]byte)
	unwatch func()
	buffer  []byte
}

// Dialer returns the way to the journal whose socket is at a path.
func Dialer(turns *sched.Real, path string) journal.Dial {
	return func(_ sched.Scheduler, longest int, receive func([]byte)) (journal.Link, error) {
		fd, err := unix.Socket(unix.AF_UNIX, kind, 0)
		if err != nil {
			return nil, err
		}
		l := &link{conn: conn{fd}, receive: receive, buffer: make([]byte, longest)}
		if err = unix.Connect(fd, &unix.SockaddrUnix{Name: path}); err == nil {
			l.unwatch, err = turns.Watch(fd, l.Poll)
		}
		if err != nil {
			l.conn.Close()
			return nil, err
		}
		return l, nil
	}
}

// Poll reads one message, since a replica has one request open at most. A close that comes with it is found by the next Send.
func (l *link) Poll() {
	if l.fd < 0 {
		return
	}
	if message, arrived := l.next(l.buffer); arrived {
		l.receive(message)
	}
}

func (l *link) Close() {
	l.unwatch()
	l.conn.Close()
}

// Listener is the host's end. It polls its sockets itself, so that nothing wakes for a message while a batch is being written.
type Listener struct {
	turns *sched.Real
	// socket takes connections, and poller watches it and them.
	socket, poller int
	conns          map[int32]*conn
	events         []unix.EpollEvent
	buffer         []byte
}

// idleLook bounds a wait for messages, so that a scheduler that is stopping need not wait long for it.
const idleLook = 200 * time.Millisecond

// Listen takes the socket at a path. The caller must be the only host that uses its directory.
func Listen(turns *sched.Real, path string) (*Listener, error) {
	_ = os.Remove(path) // If an old one stays, the bind says so.
	socket, err := unix.Socket(unix.AF_UNIX, kind, 0)
	if err != nil {
		return nil, err
	}
	l := &Listener{turns: turns, socket: socket, conns: map[int32]*conn{}, events: make([]unix.EpollEvent, 1024), buffer: make([]byte, journal.MaxMessage)}
	if l.poller, err = unix.EpollCreate1(unix.EPOLL_CLOEXEC); err == nil {
		err = errors.Join(unix.Bind(socket, &unix.SockaddrUnix{Name: path}), unix.Listen(socket, unix.SOMAXCONN), l.watch(socket))
	}
	if err != nil {
		l.Close()
		return nil, &os.PathError{Op: "listen", Path: path, Err: err}
	}
	return l, nil
}

func (l *Listener) watch(fd int) error {
	return unix.EpollCtl(l.poller, unix.EPOLL_CTL_ADD, fd, &unix.EpollEvent{Events: unix.EPOLLIN, Fd: int32(fd)})
}

// Receive implements journal.Listener. A socket with several messages gives one each time.
func (l *Listener) Receive(rest, timeout time.Duration, take func(journal.Conn, []byte)) {
	var n int
	l.turns.Outside(func() {
		if rest > 0 {
			// The runtime's timers would wake other threads. A signal only ends this early.
			_ = unix.Nanosleep(new(unix.NsecToTimespec(int64(rest))), nil)
		}
		n, _ = unix.EpollWait(l.poller, l.events, int(min(timeout, idleLook).Milliseconds())) // A signal only ends the wait early.
	})
	for _, event := range l.events[:max(n, 0)] {
		if c := l.conns[event.Fd]; int(event.Fd) == l.socket {
			l.accept()
		} else if c != nil && c.fd >= 0 {
			if message, arrived := c.next(l.buffer); arrived {
				take(c, message)
			}
		}
	}
}

func (l *Listener) accept() {
	fd, _, err := unix.Accept4(l.socket, unix.SOCK_NONBLOCK|unix.SOCK_CLOEXEC)
	if err != nil {
		l.turns.Sleep(time.Millisecond) // It may be out of descriptors, and must not spin.
		return
	}
	c := &conn{fd}
	if l.conns[int32(fd)] = c; l.watch(fd) != nil {
		c.Close()
	}
}

// Close comes after the scheduler has stopped.
func (l *Listener) Close() {
	for _, c := range l.conns {
		c.Close()
	}
	_, _ = unix.Close(l.socket), unix.Close(l.poller) // Nothing is buffered in them.
}
