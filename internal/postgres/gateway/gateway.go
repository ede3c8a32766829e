// Package gateway gives PostgreSQL's clients one address for a whole fleet.
//
// It reads a client's first packet, finds the replica, and then only passes bytes. It
// decides nothing about access: it tells the replica who the client is, and the
// replica and its server judge that as they would a client of their own. The replica
// also refuses a session that was meant for another, so a stale route costs only time.
package gateway

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"sync"
	"time"

	"cellmend/client"
	"cellmend/internal/pki"
	"cellmend/internal/postgres/front"
	"cellmend/internal/sched"
	"cellmend/internal/transport/lobby"
)

const (
	// DefaultSessions is as many as one replica's port takes.
	DefaultSessions = 10000
	// DefaultWait outlasts any failover that can happen.
	DefaultWait = 30 * time.Second
	// maxGreeting bounds the connections that have not yet said what they want, and the cancel requests.
	maxGreeting = 4096
	// One shard's waiting clients may take 1/waitingShare of the sessions, so that its outage shuts no other's out.
	waitingShare = 4
)

// Options are a gateway's surroundings and limits.
type Options struct {
	Fleet string
	// Cell is where standbys are looked for first.
	Cell   string
	Router *client.Router
	// Creds have the role of a gateway.
	Creds  *pki.Credentials
	Dialer *net.Dialer
	// TLS is what clients are offered.
	TLS *tls.Config
	// Sessions is the most at once, those that wait included.
	Sessions int
	// Wait is how long a new session waits for its shard.
	Wait time.Duration
	Log  *slog.Logger
}

type gateway struct {
	Options
	greeter front.Greeter
	lobby   *lobby.Lobby

	mu       sync.Mutex
	sessions int
	// waiting counts, by shard, the sessions that have no replica yet.
	waiting map[string]int
	// keys has the sessions by the key that cancels their queries.
	keys map[string]*session
}

// Serve takes clients until ctx ends, and then closes the listener and every session.
func Serve(ctx context.Context, listener net.Listener, options Options) {
	g := &gateway{
		Options: options, greeter: front.NewGreeter(options.TLS), lobby: lobby.New(maxGreeting),
		waiting: map[string]int{}, keys: map[string]*session{},
	}
	var running sync.WaitGroup
	defer running.Wait()
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	context.AfterFunc(ctx, func() { _ = listener.Close() })
	for {
		conn, err := listener.Accept()
		if errors.Is(err, net.ErrClosed) {
			return
		}
		if err != nil {
			g.Log.Warn("can't take a connection", "error", err)
			sched.Rest(ctx, longestPause) // out of descriptors: sessions will end
			continue
		}
		g.lobby.Enter(conn)
		running.Go(func() { g.serve(ctx, conn) })
	}
}

func (g *gateway) serve(ctx context.Context, conn net.Conn) {
	defer g.lobby.Leave(conn)
	defer context.AfterFunc(ctx, func() { _ = conn.Close() })()
	greeting, err := g.greeter.Greet(conn)
	if err != nil {
		_ = conn.Close()
		return
	}
	defer greeting.Conn.Close() // this ends TLS in good order, without which libpq reports that a cancel request failed
	if key, ok := greeting.CancelKey(); ok {
		g.cancel(ctx, key, greeting.Packet)
		return
	}
	s := &session{gateway: g, socket: conn, greeting: greeting, log: g.Log.With("client", conn.RemoteAddr().String())}
	s.run(ctx)
}

// enter counts a session, as one that waits for its shard until placed is called.
func (g *gateway) enter(shard string) error {
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.sessions >= g.Sessions {
		return refusal{tooManyConnections, fmt.Sprintf("this gateway has its limit of %d sessions", g.Sessions)}
	}
	if n := g.waiting[shard]; n >= max(g.Sessions/waitingShare, 1) {
		return refusal{tooManyConnections, fmt.Sprintf("%d clients of this gateway already wait for shard %s", n, shard)}
	}
	g.sessions++
	g.waiting[shard]++
	return nil
}

func (g *gateway) placed(shard string) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.waiting[shard]--; g.waiting[shard] == 0 {
		delete(g.waiting, shard)
	}
}

func (g *gateway) leave(s *session) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.sessions--
	delete(g.keys, s.key)
}

// remember refuses a key that is another session's, since two servers may draw the same one.
func (g *gateway) remember(s *session, key string) error {
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.keys[key] != nil || s.key != "" {
		return errors.New("the server gave a cancel key that is in use")
	}
	s.key, g.keys[key] = key, s
	return nil
}

// cancel passes a request on to its session's replica, and returns once the server has acted on it.
func (g *gateway) cancel(ctx context.Context, key string, packet []byte) {
	g.mu.Lock()
	s := g.keys[key]
	g.mu.Unlock()
	if s == nil {
		return // a server gives no answer to a wrong key either
	}
	ctx, stop := context.WithTimeout(ctx, attemptTimeout)
	defer stop()
	conn, err := g.dial(ctx, s.link.member)
	if err == nil {
		defer conn.Close()
		context.AfterFunc(ctx, func() { _ = conn.NetConn().Close() })
		if _, err = conn.Write(packet); err == nil {
			_, _ = conn.Read(packet) // it only hangs up
		}
	}
	if err != nil {
		s.log.Warn("can't pass on a cancel request", "error", err)
	}
}
