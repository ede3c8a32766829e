package proxy

import (
	"errors"
	"sync"

	"golang.org/x/sys/unix"
)

// Party is whoever a Line's bytes are for. Its methods run within a step of the line's board, and must not wait.
type Party interface {
	// Take is given the line's next bytes, and must not keep the slice.
	Take(p []byte)
	// Left is told that the line has ended or failed, and is no longer read. The party still has to close it.
	Left(why error)
	// Settle follows each time that the line has been read, or has sent some of its queue, unless it has been closed.
	Settle()
}

// Board has many connections under one lock, on one event loop, so that bytes can go from any of them to any other.
// A pump is for two that stay together. A line costs no goroutine and no buffer while it is idle.
type Board struct {
	pool *Pool
	loop *eventLoop

	// mu guards the lines, and their parties' state.
	mu sync.Mutex
}

// NewBoard returns a Board, which must be closed after all of its lines, and before the pool is.
func (p *Pool) NewBoard() (*Board, error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	loop, err := p.pickLoop()
	if err != nil {
		return nil, err
	}
	loop.load++
	return &Board{pool: p, loop: loop}, nil
}

// Close gives up the board's share of its loop.
func (b *Board) Close() {
	b.pool.mu.Lock()
	defer b.pool.mu.Unlock()
	b.loop.load--
}

// Step does some work under the board's lock. It returns a panic in that as an error.
func (b *Board) Step(work func()) error {
	b.mu.Lock()
	defer b.mu.Unlock()
	return Contain(func() error { work(); return nil })
}

// Line is one of a board's connections. All of its methods are for use within a step.
type Line struct {
	board *Board
	end   End
	party Party
	// paused and left each say that it is not to be read.
	paused, left, closed bool
}

// Join takes over a connection, which nothing else may use from then on. The party hears nothing until Begin. It is for use within a step.
func (b *Board) Join(end End, party Party) (*Line, error) {
	if err := end.Socket.detach(); err != nil {
		return nil, errors.Join(err, end.Socket.Close())
	}
	return &Line{board: b, end: end, party: party}, nil
}

// Begin gives the party what TLS has read ahead, and has the loop watch the line.
func (l *Line) Begin() { l.serve(make([]byte, 1<<10)) }

// Send sends bytes, or queues them. If that fails the connection has ended, which a read then finds after the peer's last words.
func (l *Line) Send(p []byte) {
	if l.closed || len(p) == 0 {
		return
	}
	if _, err := l.end.Conn.Write(p); err != nil {
		l.fail()
	}
	l.watch()
}

// fail drops the queue. Part of a message may have gone, so nothing may follow it, and the shutdown makes sure of that.
func (l *Line) fail() {
	l.end.Socket.unsent = nil
	_ = unix.Shutdown(l.end.Socket.fd, unix.SHUT_RDWR) // it may have ended already
}

// Pause stops reading the line, or goes on with that. The party may still be given what TLS has read already.
func (l *Line) Pause(paused bool) {
	l.paused = paused
	l.watch()
}

// Queued reports whether the kernel has yet to take some of what was sent.
func (l *Line) Queued() bool { return len(l.end.Socket.unsent) > 0 }

// InTransit reports whether this machine has any bytes for the line's peer that the peer's may lack.
func (l *Line) InTransit() bool { return l.Queued() || !l.left && l.end.Socket.unacknowledged() > 0 }

// Unread reports whether the kernel has bytes that the party is still to be given.
func (l *Line) Unread() bool { return !l.left && l.end.Socket.arrived() > 0 }

// Close may be called more than once. The party hears nothing after it.
func (l *Line) Close() {
	if !l.closed {
		l.closed = true
		l.end.CloseTLS()
		_, _ = l.board.loop.watch(l, l.end.Socket, 0), l.end.Socket.Close() // it is of no more use either way
	}
}

func (l *Line) watch() {
	if l.closed {
		return
	}
	var events uint32
	if !l.paused && !l.left {
		events |= unix.EPOLLIN
	}
	if l.Queued() {
		events |= unix.EPOLLOUT
	}
	if l.board.loop.watch(l, l.end.Socket, events) != nil {
		l.fail() // its peer at least hears of the end
	}
}

// handle implements handler. A party that has met a bug is told that its line has failed.
func (l *Line) handle(_ int, buffer []byte) side {
	if bug := l.board.Step(func() { l.serve(buffer) }); bug != nil {
		_ = l.board.Step(func() { // a second bug is logged too
			l.Close()
			l.party.Left(bug)
		})
	}
	return clientSide
}

// serve sends what it can of the queue, and gives the party one read and all that TLS has left over.
func (l *Line) serve(buffer []byte) {
	if l.closed {
		return
	}
	if l.end.Socket.flush() != nil {
		l.fail()
	}
	for l.end.Socket.readable = !l.paused; !l.closed && !l.left; {
		n, err := l.end.Conn.Read(buffer)
		if n > 0 {
			l.party.Take(buffer[:n])
		}
		if errors.Is(err, unix.EAGAIN) {
			break
		}
		if l.left = err != nil; l.left && !l.closed {
			l.party.Left(err)
		}
	}
	if l.watch(); !l.closed {
		l.party.Settle()
	}
}
