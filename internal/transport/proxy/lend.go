package proxy

import "golang.org/x/sys/unix"

// NoServer stands for the server of a pump that has none. It has nothing to read, and is never watched.
func NoServer() End {
	socket := &Socket{fd: -1, detached: true}
	return End{Socket: socket, Conn: socket}
}

func (s *Socket) vacant() bool { return s.Conn == nil }

// Detach takes a socket out of Go's poller, so that it can be lent. From then on it never waits.
func (s *Socket) Detach() error { return s.detach() }

// Stirred reports whether a detached socket has something to read, or has ended.
func (s *Socket) Stirred() bool {
	ready, _ := unix.Poll([]unix.PollFd{{Fd: int32(s.fd), Events: unix.POLLIN}}, 0)
	return ready > 0
}

// Lend gives a pump that has no server a detached socket. The pump closes that if its session ends before TakeBack.
// It is for use within a step, as are the next four.
func (p *Pump) Lend(server *Socket) {
	server.readable = false
	p.server = End{Socket: server, Conn: server}
}

// TakeBack leaves the pump with no server.
func (p *Pump) TakeBack() {
	_ = p.loop.watch(p, p.server.Socket, 0) // it fails only for a socket that is closed
	p.server = NoServer()
}

// Then runs some work as soon as the present step has ended, on the same thread. The work may step any pump, and must not wait.
func (p *Pump) Then(work func()) { p.afterwards = append(p.afterwards, work) }

// Congest stops reading the client, or goes on with that. It is apart from PauseRequests, so that two layers can each have a say.
func (p *Pump) Congest(congested bool) { p.congested = congested }

// Spare decides whether Dismiss leaves the pump open.
func (p *Pump) Spare(spared bool) { p.spared = spared }

// Dismiss is Close, unless the pump is spared.
func (p *Pump) Dismiss() {
	p.mu.Lock()
	defer p.mu.Unlock()
	if !p.spared {
		p.cancel()
		p.hangUp()
	}
}

// Locked does some work under the lock, also if the session has ended.
func (p *Pump) Locked(work func()) {
	p.mu.Lock()
	defer p.mu.Unlock()
	work()
}
