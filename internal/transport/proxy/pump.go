package proxy

import (
	"context"
	"errors"
	"io"
	"net"
	"sync"

	"golang.org/x/sys/unix"
)

const (
	// ReadBytes is the most that a Policy is given at once.
	ReadBytes = 32 << 10
	// MaxHeld is how much of its server's answers a Policy may gather before it stops taking them.
	MaxHeld = 4 << 20
)

// Policy decides what a Pump passes on. Its methods run under the pump's lock and must not wait. An error ends the session.
type Policy interface {
	// Request takes the client's next bytes, and Answer the server's. Neither may keep the slice.
	Request(p []byte) error
	Answer(p []byte) error
	// TakesAnswers reports whether the server is to be read.
	TakesAnswers() bool
	// ServerLeft is told that the server's connection has ended, each time that a read finds it so.
	ServerLeft(why error) error
	// Stepped follows each step that did not end the session.
	Stepped() error
}

// End is one of a session's two connections.
type End struct {
	Socket *Socket
	// Conn is Socket, or TLS on top of it.
	Conn net.Conn
}

// CloseTLS ends the connection's TLS in good order, if it has any.
func (e End) CloseTLS() {
	if conn, ok := e.Conn.(interface{ CloseWrite() error }); ok {
		_ = conn.CloseWrite() // the peer may have left
	}
}

// side names one of a pump's ends.
type side int

const (
	clientSide side = iota
	serverSide
	sides
)

// Pump joins a client to a server. Each side is read only once the other has taken all that came before.
type Pump struct {
	pool *Pool
	loop *eventLoop
	// ctx ends with the session.
	ctx    context.Context
	cancel context.CancelFunc
	// waiting has the goroutines of Go.
	waiting sync.WaitGroup

	// mu guards the rest, the sockets once they are detached, and the policy's state.
	mu             sync.Mutex
	client, server End
	// policy is nil until Run.
	policy Policy
	// paused and congested each say that the policy takes no requests for now.
	paused, congested bool
	// spared says that Dismiss leaves it open.
	spared bool
	// afterwards is what the present step has left for when the lock is free.
	afterwards []func()
	// parting is what the client hears if the session ends now.
	parting []byte
}

// Context ends with the session.
func (p *Pump) Context() context.Context { return p.ctx }

// Run gives both connections to the event loop, with the answers that have been read already, and returns when the session ends.
func (p *Pump) Run(client, server End, policy Policy, read []byte) {
	p.Step(func() error {
		p.client, p.server, p.policy = client, server, policy
		if err := errors.Join(client.Socket.detach(), server.Socket.detach()); err != nil {
			return err
		}
		if len(read) > 0 {
			if err := policy.Answer(read); err != nil {
				return err
			}
		}
		buffer := make([]byte, 8<<10) // TLS may have read ahead
		return errors.Join(p.readClient(buffer), p.readServer(buffer))
	})
	<-p.ctx.Done()
}

// Close ends the session. Its client hears nothing after it returns.
func (p *Pump) Close() {
	p.cancel()
	p.mu.Lock()
	defer p.mu.Unlock()
	p.hangUp()
}

// Finish closes the pump, waits for its goroutines, and takes it out of its pool.
func (p *Pump) Finish() {
	p.Close()
	p.waiting.Wait()
	p.pool.remove(p)
}

// SetParting gives the few bytes that the client is to hear last, however the session ends, or nil. It is for use within a step.
func (p *Pump) SetParting(client End, words []byte) { p.client, p.parting = client, words }

// part is called under mu.
func (p *Pump) part() {
	if p.parting != nil {
		_ = p.ToClient(p.parting) // the session ends either way
		p.parting = nil
	}
}

// hangUp closes both sockets. The caller holds mu.
func (p *Pump) hangUp() {
	p.part()
	for _, socket := range []*Socket{p.client.Socket, p.server.Socket} {
		if socket != nil {
			_, _ = p.loop.watch(p, socket, 0), socket.Close() // it may be closed already
		}
	}
}

// Step does some work under the pump's lock, unless the session has ended, and has the loop watch for what can follow.
// An error or a panic ends the session.
func (p *Pump) Step(work func() error) {
	for _, next := range p.step(work) {
		next()
	}
}

func (p *Pump) step(work func() error) (afterwards []func()) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.ctx.Err() != nil {
		return nil
	}
	err := Contain(work)
	if err == nil && p.policy != nil {
		if err = Contain(p.policy.Stepped); err == nil {
			err = errors.Join(p.watch(p.client.Socket, p.takesRequests()), p.watch(p.server.Socket, p.takesAnswers()))
		}
	}
	if err != nil {
		p.cancel()
		p.part()
		p.client.CloseTLS()
		p.hangUp()
	}
	afterwards, p.afterwards = p.afterwards, nil
	return afterwards
}

// Go runs work that may wait, and that returns soon after Context has ended. It is for use within a step, as are the next five.
func (p *Pump) Go(work func()) { p.waiting.Go(Contained(work, p.Close)) }

// ToClient sends bytes, or queues them.
func (p *Pump) ToClient(answer []byte) error {
	_, err := p.client.Conn.Write(answer)
	return err
}

// ToServer sends bytes, or queues them.
func (p *Pump) ToServer(request []byte) error {
	_, err := p.server.Conn.Write(request)
	return p.unlessServerLeft(err)
}

// DiscardRequests empties the queue to the server. Nothing more may be sent to it, since part of a TLS record may have gone.
func (p *Pump) DiscardRequests() { p.server.Socket.unsent = nil }

// AnswersQueued reports whether the kernel has yet to take some of what the client was sent.
func (p *Pump) AnswersQueued() bool { return len(p.client.Socket.unsent) > 0 }

// AnswersInTransit reports whether this machine has any answer that the client's may lack.
func (p *Pump) AnswersInTransit() bool {
	unread := p.policy.TakesAnswers() && p.server.Socket.arrived() > 0
	return unread || p.AnswersQueued() || p.client.Socket.unacknowledged() > 0
}

func (p *Pump) takesRequests() bool {
	return !p.paused && !p.congested && len(p.server.Socket.unsent) == 0
}
func (p *Pump) takesAnswers() bool { return !p.AnswersQueued() && p.policy.TakesAnswers() }

func (p *Pump) watch(socket *Socket, reading bool) error {
	var events uint32
	if reading && !socket.vacant() {
		events |= unix.EPOLLIN
	}
	if len(socket.unsent) > 0 {
		events |= unix.EPOLLOUT
	}
	return p.loop.watch(p, socket, events)
}

// handle does what can be done at once for one of the pump's descriptors, and says whose it is.
func (p *Pump) handle(fd int, buffer []byte) (from side) {
	p.Step(func() error {
		if fd == p.client.Socket.fd {
			return errors.Join(p.client.Socket.flush(), p.readClient(buffer))
		}
		from = serverSide
		return errors.Join(p.unlessServerLeft(p.server.Socket.flush()), p.readServer(buffer))
	})
	return from
}

// readClient gives the policy one read from the client, and all that TLS has left over.
func (p *Pump) readClient(buffer []byte) error {
	for p.client.Socket.readable = p.takesRequests(); ; {
		n, err := p.client.Conn.Read(buffer)
		if n > 0 {
			if err := p.policy.Request(buffer[:n]); err != nil {
				return err
			}
		}
		switch {
		case err == nil:
		case errors.Is(err, unix.EAGAIN):
			return nil
		case errors.Is(err, io.EOF) && !p.takesRequests():
			return nil // a later read finds that again, once the server has the rest
		default:
			return err
		}
	}
}

// readServer gives the policy one read from the server, and all that TLS has left over.
func (p *Pump) readServer(buffer []byte) error {
	for p.server.Socket.readable = p.takesAnswers(); ; {
		n, err := p.server.Conn.Read(buffer)
		if n > 0 {
			if err := p.policy.Answer(buffer[:n]); err != nil {
				return err
			}
		}
		switch {
		case err == nil:
		case errors.Is(err, unix.EAGAIN):
			return nil
		case p.AnswersQueued():
			return nil // a later read finds that again, once the client has the rest
		default:
			return p.policy.ServerLeft(err)
		}
	}
}

// unlessServerLeft drops the requests for a server that has hung up, and lets the session go on, since its last words may be unread.
func (p *Pump) unlessServerLeft(err error) error {
	if errors.Is(err, unix.EPIPE) || errors.Is(err, unix.ECONNRESET) {
		p.DiscardRequests()
		return nil
	}
	return err
}
