package journal

import (
	"slices"
	"syscall"
	"time"

	"cellmend/internal/sched"
)

// Socket is a simulated host's socket. It outlives the processes that use it.
type Socket struct {
	// listener is nil until a host has listened.
	listener *memoryListener
}

type memoryListener struct {
	process *sched.Process
	inbox   []envelope
	arrived sched.Signal
}

type envelope struct {
	from    *memoryConn
	message []byte
}

// memoryConn is the host's end of a connection, and memoryLink the replica's.
type memoryConn struct {
	link   *memoryLink
	closed bool
}

type memoryLink struct {
	s        sched.Scheduler
	listener *memoryListener
	conn     memoryConn
	receive  func([]byte)
	inbox    [][]byte
	closed   bool
}

// Listen takes the socket for a process, whose connections close when it stops.
func (s *Socket) Listen(p *sched.Process) Listener {
	s.listener = &memoryListener{process: p}
	return s.listener
}

// Dial implements Dial. A replica that is killed is noticed only when it attaches again.
func (s *Socket) Dial(caller sched.Scheduler, _ int, receive func([]byte)) (Link, error) {
	if s.listener == nil || s.listener.process.Stopped() {
		return nil, syscall.ECONNREFUSED
	}
	l := &memoryLink{s: caller, listener: s.listener, receive: receive}
	l.conn.link = l
	s.listener.process.OnStop(l.conn.Close)
	return l, nil
}

func (l *memoryListener) Receive(rest, timeout time.Duration, take func(Conn, []byte)) {
	if rest > 0 {
		l.process.Sleep(rest)
	}
	sched.Until(l.process, &l.arrived, timeout, func() bool { return len(l.inbox) > 0 })
	arrived := l.inbox
	l.inbox = nil
	// Each connection keeps its order, but which is read first is chance.
	late := arrived[:0:0]
	if len(arrived) > 1 {
		slow := arrived[l.process.Rand().IntN(len(arrived))].from
		late = slices.DeleteFunc(slices.Clone(arrived), func(e envelope) bool { return e.from != slow })
		arrived = slices.DeleteFunc(arrived, func(e envelope) bool { return e.from == slow })
	}
	for _, e := range append(arrived, late...) {
		if !e.from.closed {
			take(e.from, e.message)
		}
	}
}

func (c *memoryConn) Send(message []byte) bool {
	if !c.closed {
		c.link.inbox = append(c.link.inbox, slices.Clone(message))
		c.link.s.Go(c.link.Poll)
	}
	return !c.closed
}

func (c *memoryConn) Close() {
	c.Send(nil)
	c.closed = true
}

func (l *memoryLink) Send(message []byte) bool {
	if l.closed || l.conn.closed {
		return false
	}
	l.listener.inbox = append(l.listener.inbox, envelope{&l.conn, slices.Clone(message)})
	l.listener.arrived.Broadcast()
	return true
}

func (l *memoryLink) Poll() {
	for len(l.inbox) > 0 && !l.closed {
		message := l.inbox[0]
		l.inbox = l.inbox[1:]
		l.receive(message)
	}
}

func (l *memoryLink) Close() {
	l.Send(nil)
	l.closed = true
}
