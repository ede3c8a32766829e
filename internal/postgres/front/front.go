// Package front stands between clients and their PostgreSQL server.
//
// It passes bytes through, and steps in for two things: the replica decides which
// sessions begin, and when each answer may be heard. A session is opened on a
// goroutine of its own, and then carried by a lane, where nothing may wait.
package front

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"net"
	"runtime"
	"slices"
	"sync"
	"time"

	"cellmend/internal/transport/lobby"
)

// The SQLSTATEs of a refusal.
const (
	// CannotConnectNow makes libpq try its next host.
	CannotConnectNow = "57P03"
	notAuthorized    = "28000"
)

// ErrForbidden marks a refusal that trying again will not change.
var ErrForbidden = errors.New("not allowed")

const (
	// maxSessions is far above any useful max_connections.
	maxSessions = 10000
	// maxGreeting bounds the connections that have not yet said who they are, so that idle ones leave room for sessions.
	maxGreeting = 4096
	// laneSessions fill a lane. Once half of the processors have a full one, the emptiest takes more.
	laneSessions = 4
	// greetTimeout bounds a connection's life before it reaches the server.
	greetTimeout = 10 * time.Second
)

// Client is one that has asked for a session.
type Client struct {
	Parameters map[string]string
	Addr       net.Addr
	// TLS is nil if it uses none.
	TLS *tls.ConnectionState
	// Gateway is nil unless it came through one. Addr, and whether TLS is nil, are then on the gateway's word.
	Gateway *Gateway
}

// Vouch waits until a client may hear all that its server had said before the
// call. Without values, that only says how its requests went. It is first called
// with a ctx that has ended, and must then fail rather than wait. An error from
// the second call ends the session.
type Vouch func(ctx context.Context, values bool) error

// Replica is what the front asks of the engine.
type Replica interface {
	// Admit returns what to call before each of a client's answers, or why it gets no session.
	Admit(ctx context.Context, client Client) (Vouch, error)
	Dial(ctx context.Context) (net.Conn, error)
}

// Front is one replica's database port.
type Front struct {
	replica Replica
	tls     *tls.Config
	// hurried has ended.
	hurried context.Context
	running sync.WaitGroup
	lobby   *lobby.Lobby

	mu       sync.Mutex
	sessions map[*session]struct{}
	lanes    []*lane
}

// New returns a Front. With a nil config it offers no TLS.
func New(replica Replica, config *tls.Config) *Front {
	hurried, end := context.WithCancel(context.Background())
	end()
	f := &Front{replica: replica, hurried: hurried, lobby: lobby.New(maxGreeting), sessions: map[*session]struct{}{}}
	if config != nil {
		f.tls = config.Clone()
		f.tls.NextProtos = []string{protocolName}
	}
	return f
}

// Serve takes clients until ctx ends, and then closes the listener and every session. It is called once.
func (f *Front) Serve(ctx context.Context, listener net.Listener) (err error) {
	ctx, stop := context.WithCancel(ctx)
	context.AfterFunc(ctx, func() { _ = listener.Close() })
	for {
		conn, err := listener.Accept()
		if errors.Is(err, net.ErrClosed) {
			break
		}
		if err == nil {
			err = f.begin(ctx, conn)
		}
		if err != nil {
			time.Sleep(50 * time.Millisecond) // out of descriptors: sessions will end
		}
	}
	stop()
	f.Drop()
	f.running.Wait()
	for _, l := range f.lanes {
		err = errors.Join(err, l.close())
	}
	return err
}

func (f *Front) begin(ctx context.Context, conn net.Conn) error {
	f.mu.Lock()
	defer f.mu.Unlock()
	if len(f.sessions) >= maxSessions {
		return conn.Close()
	}
	l, err := f.pickLane(ctx)
	if err != nil {
		return errors.Join(err, conn.Close())
	}
	socket := newSocket(conn)
	s := &session{front: f, lane: l, socket: socket, client: socket}
	s.ctx, s.leave = context.WithCancel(ctx)
	f.sessions[s] = struct{}{}
	l.load++
	f.lobby.Enter(conn)
	f.running.Go(func() {
		s.run(func() { f.lobby.Leave(conn) })
		f.mu.Lock()
		defer f.mu.Unlock()
		delete(f.sessions, s)
		l.load--
	})
	return nil
}

// pickLane uses few lanes, since fewer are more often awake. The caller holds mu.
func (f *Front) pickLane(ctx context.Context) (*lane, error) {
	if i := slices.IndexFunc(f.lanes, func(l *lane) bool { return l.load < laneSessions }); i >= 0 {
		return f.lanes[i], nil
	}
	if len(f.lanes) >= max(1, runtime.GOMAXPROCS(0)/2) {
		return slices.MinFunc(f.lanes, func(a, b *lane) int { return cmp.Compare(a.load, b.load) }), nil
	}
	l, err := newLane()
	if err == nil {
		f.lanes = append(f.lanes, l)
		f.running.Go(func() { l.run(ctx) })
	}
	return l, err
}

// Drop ends every session. No client hears anything after it returns.
func (f *Front) Drop() {
	f.mu.Lock()
	defer f.mu.Unlock()
	for s := range f.sessions {
		s.close()
	}
}
