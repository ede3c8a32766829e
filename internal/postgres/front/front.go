// Package front stands between clients and their PostgreSQL server.
//
// It passes bytes through, and steps in for two things: the replica decides which
// sessions begin, and when each answer may be heard.
package front

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"sync"
	"time"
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
	// maxThreaded sessions have two threads each. Any more use Go's poller, which is slower.
	maxThreaded = 1000
	// greetTimeout bounds a connection's life before it reaches the server.
	greetTimeout = 10 * time.Second
)

// Client is one that has asked for a session.
type Client struct {
	Parameters map[string]string
	Addr       net.Addr
	// TLS is nil if it uses none.
	TLS *tls.ConnectionState
}

// Vouch waits until a client may hear all that its server had said before the
// call. Without values, that only says how its requests went. An error ends the session.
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
	// threads holds a token for each session that has its own.
	threads chan struct{}

	mu       sync.Mutex
	sessions map[*session]struct{}
	// era ends at each Drop.
	era    context.Context
	endEra context.CancelFunc
}

// New returns a Front. With a nil config it offers no TLS.
func New(replica Replica, config *tls.Config) *Front {
	f := &Front{replica: replica, threads: make(chan struct{}, maxThreaded), sessions: map[*session]struct{}{}}
	if config != nil {
		f.tls = config.Clone()
		f.tls.NextProtos = []string{"postgresql"}
	}
	f.era, f.endEra = context.WithCancel(context.Background())
	return f
}

// Serve takes clients until ctx ends, and then closes the listener and every session.
func (f *Front) Serve(ctx context.Context, listener net.Listener) error {
	var running sync.WaitGroup
	defer running.Wait()
	defer f.Drop()
	defer context.AfterFunc(ctx, func() { _ = listener.Close() })()
	for {
		conn, err := listener.Accept()
		if errors.Is(err, net.ErrClosed) {
			return nil
		}
		if err != nil {
			time.Sleep(50 * time.Millisecond) // out of descriptors: sessions will end
			continue
		}
		if s := f.register(conn); s != nil {
			running.Go(s.run)
		}
	}
}

func (f *Front) register(conn net.Conn) *session {
	f.mu.Lock()
	defer f.mu.Unlock()
	if len(f.sessions) >= maxSessions {
		_ = conn.Close()
		return nil
	}
	socket := &socket{conn}
	s := &session{front: f, era: f.era, socket: socket, client: socket}
	f.sessions[s] = struct{}{}
	return s
}

// Drop ends every session. No client hears anything after it returns.
func (f *Front) Drop() {
	f.mu.Lock()
	defer f.mu.Unlock()
	for s := range f.sessions {
		_ = s.socket.Close()
	}
	f.endEra()
	f.era, f.endEra = context.WithCancel(context.Background())
}
