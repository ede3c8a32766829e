package mtls

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"cellmend/api"
	"cellmend/internal/pki"
	"cellmend/internal/sched"
	"cellmend/internal/transport"
	"cellmend/internal/transport/lobby"
)

const (
	// maxHandshakes bounds the connections that have not yet shown a certificate.
	maxHandshakes = 1024
	// maxVisitors bounds the connections of clients and viewers.
	maxVisitors = 1 << 16
	// A connection's requests may hold this much at once, each counted as its
	// size plus requestOverhead.
	maxHeldBytes    = 4*MaxMessage + maxInFlight*requestOverhead
	requestOverhead = 4 << 10
	maxIdleWorkers  = 2
)

// Server serves any number of named endpoints at one address.
type Server struct {
	listener net.Listener
	creds    *pki.Credentials
	config   *tls.Config
	visitors *lobby.Lobby
	ctx      context.Context
	cancel   context.CancelFunc
	running  sync.WaitGroup

	mu        sync.RWMutex
	endpoints map[string]endpoint
}

type endpoint struct {
	sched *sched.Real
	mux   *transport.Mux
}

// Listen starts a Server with no endpoints.
func Listen(addr string, creds *pki.Credentials) (*Server, error) {
	listener, err := ListenTCP(context.Background(), addr)
	if err != nil {
		return nil, err
	}
	s := &Server{listener: listener, creds: creds, config: tuned(creds.ServerTLS()), visitors: lobby.Visitors(maxVisitors), endpoints: map[string]endpoint{}}
	s.ctx, s.cancel = context.WithCancel(context.Background())
	s.running.Go(s.accept)
	return s, nil
}

// Addr is where the Server listens.
func (s *Server) Addr() string { return s.listener.Addr().String() }

// Add serves the requests for a name, each as a coroutine of the scheduler.
func (s *Server) Add(name string, scheduler *sched.Real, mux *transport.Mux) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.endpoints[name] = endpoint{scheduler, mux}
}

// Remove makes new calls to a name fail with ErrDown. Those under way fail so
// when its scheduler stops.
func (s *Server) Remove(name string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	delete(s.endpoints, name)
}

// Close stops listening, and then drops every connection, so that callers'
// redials are refused. Requests under way belong to their schedulers.
func (s *Server) Close() {
	s.listener.Close()
	s.cancel()
	s.running.Wait()
}

func (s *Server) accept() {
	strangers := lobby.New(maxHandshakes)
	for {
		conn, err := s.listener.Accept()
		if errors.Is(err, net.ErrClosed) {
			return
		}
		if err != nil {
			time.Sleep(10 * time.Millisecond) // out of files, for now
			continue
		}
		strangers.Enter(conn)
		s.running.Go(func() {
			l, err := shakeHands(s.ctx, conn, tls.Server, s.config)
			strangers.Leave(conn)
			if err == nil {
				// A goroutine of its own sheds the handshake's large stack.
				s.running.Go(func() { s.serve(l, conn) })
			}
		})
	}
}

func (s *Server) serve(l *link, conn net.Conn) {
	defer l.close()
	defer context.AfterFunc(s.ctx, l.close)()
	defer s.creds.OnRevoked(l.tls.ConnectionState(), l.close)()
	defer s.creds.NoteCaller(l.tls.ConnectionState())()
	from, err := pki.PeerOf(l.tls.ConnectionState())
	if err != nil {
		return
	}
	if from.Role == transport.RoleClient || from.Role == transport.RoleViewer {
		s.visitors.Enter(conn)
		defer s.visitors.Leave(conn)
	}
	c := &caller{server: s, link: l, peer: from}
	defer c.dismiss()
	for {
		request, err := l.receive()
		if err != nil || request.kind != kindRequest {
			return
		}
		c.dispatch(request)
	}
}

// caller is one connection as the server sees it.
type caller struct {
	server *Server
	link   *link
	peer   transport.Peer
	held   atomic.Int64
	// large has the buffers of its latest large answers.
	large spares

	mu sync.Mutex
	// idle workers wait for a request, until the connection has closed.
	idle   []*worker
	closed bool
}

// worker answers one request after another, which saves growing a new stack and buffer for each.
type worker struct {
	requests chan frame
	buffer   []byte
}

func costOf(request frame) int64 { return int64(len(request.body) + requestOverhead) }

func (c *caller) dispatch(request frame) {
	if c.held.Load()+costOf(request) > maxHeldBytes {
		busy := refusalFrame(request.id, api.Refuse(api.Code_CODE_BUSY, "%s has too many requests in flight", c.peer.Name))
		c.link.send(&busy)
		return
	}
	c.held.Add(costOf(request))
	var w *worker
	c.mu.Lock()
	if last := len(c.idle) - 1; last >= 0 {
		w, c.idle = c.idle[last], c.idle[:last]
	}
	c.mu.Unlock()
	if w == nil {
		w = &worker{requests: make(chan frame, 1)}
		go c.work(w)
	}
	w.requests <- request.keptIn(w.buffer)
}

func (c *caller) work(w *worker) {
	for request := range w.requests {
		cost := costOf(request)
		answer := c.server.handle(c.peer, request, c.large.take())
		if c.held.Add(-cost); len(answer.body) > maxKeptBuffer {
			c.link.sendLarge(&answer)
			c.large.give(answer.body)
		} else {
			c.link.send(&answer)
		}
		if w.buffer = reusable(answer.body); !c.keep(w) {
			return
		}
	}
}

func (c *caller) keep(w *worker) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	room := !c.closed && len(c.idle) < maxIdleWorkers
	if room {
		c.idle = append(c.idle, w)
	}
	return room
}

func (c *caller) dismiss() {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, w := range c.idle {
		close(w.requests)
	}
	c.idle, c.closed = nil, true
}

// handle encodes the answer in a buffer, or with none in the request's.
func (s *Server) handle(from transport.Peer, request frame, buffer []byte) frame {
	if buffer == nil {
		buffer = request.body
	}
	s.mu.RLock()
	e, ok := s.endpoints[request.endpoint]
	s.mu.RUnlock()
	answer := frame{id: request.id, kind: kindAnswer}
	var refusal *api.Refusal
	if !ok || e.sched.Enter(func() { answer.body, refusal = e.mux.ServeInto(buffer, from, request.method, request.body) }) != nil {
		return frame{id: request.id, kind: kindAbsent}
	}
	if refusal != nil {
		return refusalFrame(request.id, refusal)
	}
	if err := answer.check(); err != nil {
		return refusalFrame(request.id, err)
	}
	return answer
}

func refusalFrame(id uint64, err error) frame {
	body, _ := api.RefusalOf(err).MarshalVT() // two scalar fields can't fail to encode
	return frame{id: id, kind: kindRefusal, body: body}
}
