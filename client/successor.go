package client

import (
	"context"
	"time"

	"cellmend/api"
)

// successorLasts is how long a connection is kept for a replica that does not come to lead.
const successorLasts = 2 * time.Second

// successor is a connection to the replica that a term change means to promote, made while
// that change goes on. It does not log in until a record names that replica.
type successor struct {
	addr string
	// ready is closed once port is set, or the dial has failed.
	ready chan struct{}
	port  *port
	// expire calls close, unless it is stopped.
	close  context.CancelFunc
	expire *time.Timer
}

// expect connects to a member that says that it is about to lead.
func (r *route) expect(member *api.Member) {
	r.mu.Lock()
	defer r.mu.Unlock()
	c := r.client
	if r.successor != nil && r.successor.addr == member.GetDbAddr() || r.link != nil && r.link.replica == member.GetId() || c.ctx.Err() != nil {
		return
	}
	ctx, cancel := context.WithCancel(c.ctx)
	s := &successor{addr: member.GetDbAddr(), ready: make(chan struct{}), close: cancel}
	r.successor = s
	s.expire = time.AfterFunc(successorLasts, func() {
		cancel()
		r.mu.Lock()
		defer r.mu.Unlock()
		if r.successor == s {
			r.successor = nil
		}
	})
	c.running.Go(func() {
		defer close(s.ready)
		s.port, _ = c.connect(ctx, member) // an ordinary attempt follows one that failed
		if s.port != nil && (s.port.raw.SetDeadline(time.Now().Add(attachTimeout)) != nil || s.port.prepareLogin(c) != nil) {
			s.port = nil
		}
	})
}

// takeSuccessor returns the connection that was made ahead to an address, or nil. It is closed when ctx ends.
func (r *route) takeSuccessor(ctx context.Context, addr string) *port {
	r.mu.Lock()
	s := r.successor
	r.successor = nil
	r.mu.Unlock()
	if s == nil || s.addr != addr || !s.expire.Stop() {
		return nil
	}
	context.AfterFunc(ctx, s.close)
	<-s.ready
	return s.port
}
