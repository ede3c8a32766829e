package port

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"cellmend/internal/arrival"
	"cellmend/internal/postgres/door"
	"cellmend/internal/postgres/pgwire"
	"cellmend/internal/postgres/pool"
	"cellmend/internal/postgres/sessionstate"
	"cellmend/internal/postgres/stray"
	"cellmend/internal/quiesce"
	"cellmend/internal/transport/lobby"
	"cellmend/internal/transport/proxy"
)

const (
	// maxSessions is far above any useful max_connections.
	maxSessions = 10000
	// A session has a socket to its client, and one to the server.
	filesPerSession = 2
	// maxGreeting bounds the connections that have not yet said who they are, so that idle ones leave room for sessions.
	maxGreeting = 4096
)

// Client describes a connection that has asked for a session.
type Client struct {
	Parameters map[string]string
	Addr       net.Addr
	// TLS is nil if it uses none.
	TLS *tls.ConnectionState
	// Gateway is nil unless it came through one. Addr, and whether TLS is nil, are then on the gateway's word.
	Gateway *Gateway
	// Certified is the TLS of the connection itself, a gateway's too, if its other end showed a certificate of the fleet's.
	Certified *tls.ConnectionState
	// Shown is what the client has shown for itself, as opposed to a certificate of the fleet's.
	Shown *Shown
	// Attached says that a gateway has brought a pooled session which logged in earlier, and Warms that it only wants backends for that.
	Attached, Warms bool
	// Drop ends the session.
	Drop func()
	// Arrived times its wait to get in.
	Arrived *arrival.Client
	// Session follows the client's requests once it has been admitted.
	Session *Session
}

// Defaults is what the operator has set for a client's role, its database or the whole server.
type Defaults struct {
	// WaitsForApply says that synchronous_commit is remote_apply.
	WaitsForApply bool
	// WaitsAtGate says that synchronous_commit is off, so that commits wait for their write quorum only at the Gate.
	WaitsAtGate bool
}

// Replica is what the port asks of the engine.
type Replica interface {
	// Admit returns the Gate of a client's session, or why it gets none. It may wait, and ctx ends with the session.
	Admit(ctx context.Context, client Client) (Gate, error)
	Defaults(ctx context.Context, client Client) (Defaults, error)
	// BeginReading is told that a standby's server is about to get a request from a reader with that bound. It does not wait.
	BeginReading(bound time.Duration) Reading
	Dial(ctx context.Context) (net.Conn, error)
}

// Port is one replica's database port.
type Port struct {
	// WatchLogins may be set before Serve.
	WatchLogins LoginWatcher
	// Usher may be set before Serve, with the Log of Moves. Without it, a planned move waits for no session.
	Usher Usher
	// Code must be told of a primary's changes of functions and views.
	Code  sessionstate.CodeLog
	Moves quiesce.Quiescer
	// Pools is set by New. Without an Usher, no client is pooled.
	Pools *pool.Pools
	// Door may be set before Serve. Without it, the server gets every request at once.
	Door *door.Door
	// MayAskNoPassword may be set before Serve. It reports whether the server that was just dialled might let a client in without one.
	MayAskNoPassword func() bool
	// OnRevoked may be set before Serve, to that of the replica's credentials. It watches the connections that are kept for gateways.
	OnRevoked func(state tls.ConnectionState, cut func()) (stop func())

	replica Replica
	tls     *tls.Config
	lobby   *lobby.Lobby
	pool    *proxy.Pool
	// arrivals is set by Serve.
	arrivals *arrival.Meter
	// limit is how many sessions Serve takes.
	limit  int
	files  *lobby.Claim
	strays stray.Expected
	holder holder
	// kept counts the gateways' connections that wait for a session.
	kept atomic.Int64
}

// New returns a Port. With a nil config it offers no TLS. It leaves the server half of the processors.
func New(replica Replica, config *tls.Config) *Port {
	p := &Port{
		Pools: pool.New(), replica: replica, tls: pgwire.Offered(config), lobby: lobby.New(maxGreeting),
		pool: proxy.NewPool(runtime.GOMAXPROCS(0) / 2), limit: lobby.Sessions(maxSessions, filesPerSession), files: lobby.SessionsClaim(filesPerSession),
	}
	p.holder.sessions, p.Moves.Port = map[*heldSession]struct{}{}, &p.holder
	return p
}

// Serve takes clients until ctx ends, and then closes the listener and every session. It is called once.
func (p *Port) Serve(ctx context.Context, listener net.Listener) error {
	p.arrivals = arrival.MeterOf(listener)
	ctx, stop := context.WithCancel(ctx)
	context.AfterFunc(ctx, func() { _ = listener.Close() })
	var sessions sync.WaitGroup
	for {
		conn, err := listener.Accept()
		if errors.Is(err, net.ErrClosed) {
			break
		}
		if err == nil {
			err = p.begin(ctx, conn, &sessions)
		}
		if err != nil {
			time.Sleep(50 * time.Millisecond) // out of descriptors: sessions will end
		}
	}
	stop()
	p.Drop()
	sessions.Wait()
	p.Pools.Close()
	return p.pool.Close()
}

func (p *Port) begin(ctx context.Context, conn net.Conn, sessions *sync.WaitGroup) error {
	// A connection that has not said who it is gives way, so that strangers can't lock clients out.
	if (p.Sessions() >= p.limit || p.files.Full()) && p.lobby.Evict() == nil {
		p.arrivals.Note(arrival.Full)
		return conn.Close()
	}
	arrived := p.arrivals.Arrive(conn)
	socket := proxy.NewSocket(arrived)
	pump, err := p.pool.Add(ctx, socket)
	if err != nil {
		arrived.Leave()
		return errors.Join(err, conn.Close())
	}
	s := &portSession{port: p, pump: pump, client: proxy.End{Socket: socket, Conn: socket}, arrived: arrived}
	p.lobby.Enter(conn)
	p.files.Take()
	sessions.Go(proxy.Contained(func() {
		defer p.files.Release()
		defer arrived.Leave()
		if s.run(func() { p.lobby.Leave(conn) }); s.kept {
			arrived.Leave()
			p.keep(ctx, s.client)
		}
	}, func() { p.lobby.Leave(conn) }))
	return nil
}

// Sessions counts the connections that are open.
func (p *Port) Sessions() int { return p.pool.Len() }

// Drop ends every session. No client hears anything after it returns. Idle backends stay, as do links with no session.
func (p *Port) Drop() {
	p.holder.dismiss()
	p.pool.Each((*proxy.Pump).Dismiss)
	p.Moves.Finish()
}
