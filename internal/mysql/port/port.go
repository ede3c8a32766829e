package port

import (
	"context"
	"crypto/rand"
	"crypto/rsa"
	"crypto/tls"
	"errors"
	"log/slog"
	"net"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"cellmend/internal/arrival"
	"cellmend/internal/mysql/binlog"
	"cellmend/internal/mysql/exchange"
	"cellmend/internal/mysql/screen"
	"cellmend/internal/mysql/wire"
	"cellmend/internal/quiesce"
	"cellmend/internal/readgate"
	"cellmend/internal/transport/lobby"
	"cellmend/internal/transport/proxy"
)

const (
	// maxStrangers bounds the connections that have not logged in, and loginTimeout how long each may take.
	maxStrangers = 1024
	loginTimeout = 10 * time.Second
	keyBits      = 2048
	// A session has a socket to its client, and one to the server.
	filesPerSession = 2
)

// Backend is one run of a server in one role.
type Backend interface {
	// Dial opens a connection to the server, on which nobody has logged in.
	Dial(ctx context.Context) (net.Conn, error)
	// MaxClients is how many sessions the server has room for. It does not wait.
	MaxClients() int
	// Settle waits until everything that the server had committed before the call has a write quorum.
	Settle(ctx context.Context) error
	// Settled reports whether that is known to be so already. It does not wait.
	Settled() bool
	// RefusedWrite says that the server has told a client that it is read-only. It does not wait.
	RefusedWrite()
	// Interrupt ends the present statement of one of the server's sessions. A commit that has begun goes on.
	Interrupt(ctx context.Context, id uint32) error
	// Kill ends one of the server's sessions for good, whatever it runs or has yet to read. A commit that has begun goes on.
	Kill(ctx context.Context, id uint32) error
	// SpilledTooMuch reports whether a session's statement was interrupted for its temporary files.
	SpilledTooMuch(id uint32) bool
	// Sessions returns the ids of the server's.
	Sessions(ctx context.Context) ([]uint32, error)
	// HasLocalAccount reports whether a login by some name could be taken for an account that is only for localhost.
	HasLocalAccount(ctx context.Context, user string) (bool, error)
	// Screen judges its clients' statements.
	Screen() *screen.Screen
	// LogBranches puts into the log those of some XA transactions that are prepared and have changed nothing.
	// The session with the id has just run a command that may have prepared them.
	LogBranches(ctx context.Context, id uint32, mayBeInTransaction bool, xids []binlog.XID) error
	// Revoke runs a REVOKE with the guard's own privileges, and logs it. It goes on to its end even if the client leaves.
	Revoke(statement string) error
	// Purged returns the GTIDs that SendLog can no longer give. It does not wait.
	Purged() string
	// SendLog answers a command that asks for the binlog.
	SendLog(ctx context.Context, id uint32, command []byte, to *wire.Conn) error
}

// Service is a Backend with its sessions, which end when its context does.
type Service struct {
	ctx      context.Context
	backend  Backend
	gate     *readgate.Gate
	settling *rounds
	holder   holder
	// Moves lets its transactions end before a planned move.
	Moves quiesce.Quiescer
	// Role is what its clients are told, and must be set before any comes.
	Role wire.Role
	// Bound may be set before it runs.
	Bound   Bound
	clients atomic.Int64
	// asking is held to ask the backend about a client, so that many take only one of the guard's connections.
	asking sync.Mutex
	// sessions are the server's as they were at the time listed. Asking guards both.
	sessions []uint32
	listed   time.Time
}

// NewService returns one whose answers wait until it runs. The gate is nil for a follower, whose answers may be stale.
func NewService(ctx context.Context, backend Backend, gate *readgate.Gate, log *slog.Logger) *Service {
	s := &Service{ctx: ctx, backend: backend, gate: gate, settling: newRounds(backend.Settle)}
	s.holder.sessions, s.Moves.Port, s.Moves.Log = map[*heldSession]struct{}{}, &s.holder, log
	return s
}

// Run makes the checks that answers wait for, until the Service ends.
func (s *Service) Run() {
	s.settling.run(s.ctx)
	s.Moves.Finish()
}

// Clients counts its sessions. A nil Service has none.
func (s *Service) Clients() int {
	if s == nil {
		return 0
	}
	return int(s.clients.Load())
}

// Port takes one replica's clients.
type Port struct {
	admit func(context.Context) (*Service, error)
	tls   *tls.Config
	pool  *proxy.Pool
	files *lobby.Claim
	// key lets a client on this machine give its password without TLS.
	key func() (*rsa.PrivateKey, error)
}

// New returns a Port. Admit returns the Service for a new client, or says why the replica takes none.
// It goes by the processors that the runtime has now, so it must come before sched.Govern takes the idle ones away.
func New(config *tls.Config, admit func(context.Context) (*Service, error)) *Port {
	newKey := func() (*rsa.PrivateKey, error) { return rsa.GenerateKey(rand.Reader, keyBits) }
	return &Port{admit: admit, tls: config, pool: proxy.NewPool(runtime.GOMAXPROCS(0) / 2), files: lobby.SessionsClaim(filesPerSession), key: sync.OnceValues(newKey)}
}

// Prepare does work that the first client would otherwise wait for, which takes about as long as a failover.
func (p *Port) Prepare() { _, _ = p.key() } // A login meets the same error.

// Serve takes clients until ctx ends, and then ends their sessions.
func (p *Port) Serve(ctx context.Context, listener net.Listener) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	arrivals := arrival.MeterOf(listener)
	listener = lobby.Listener(listener, maxStrangers)
	context.AfterFunc(ctx, func() { listener.Close() })
	var sessions sync.WaitGroup
	for {
		conn, err := listener.Accept()
		if err != nil {
			cancel()
			sessions.Wait()
			return p.pool.Close()
		}
		sessions.Go(func() {
			defer conn.Close()
			p.serve(ctx, arrivals, conn)
		})
	}
}

func (p *Port) serve(ctx context.Context, arrivals *arrival.Meter, conn net.Conn) {
	arrived := arrivals.Arrive(lobby.Inner(conn))
	defer arrived.Leave()
	arrived.Pause() // A wait for a promotion is reported as such.
	service, err := p.admit(ctx)
	if err == nil {
		err = service.Bound.admit(service.ctx)
	}
	if err != nil {
		wire.Refuse(conn, wire.Unavailable, err)
		return
	}
	arrived.Resume()
	client := proxy.NewSocket(arrived)
	if client.PeerLeft() {
		return // It was a follower's or a balancer's check that the port is open.
	}
	defer service.clients.Add(-1)
	if service.clients.Add(1) > int64(lobby.Sessions(service.backend.MaxClients(), filesPerSession)) {
		arrivals.Note(arrival.Full)
		wire.Refuse(conn, wire.TooManyConnections, errors.New("too many connections: raise max_connections"))
		return
	}
	if p.files.Full() {
		arrivals.Note(arrival.Full)
		wire.Refuse(conn, wire.TooManyConnections, errors.New("too many connections for the open files that this replica shares with others: raise its host's limit on them"))
		return
	}
	p.files.Take()
	defer p.files.Release()
	pump, err := p.pool.Add(service.ctx, client)
	if err != nil {
		wire.Refuse(conn, wire.Unavailable, err)
		return
	}
	s := &session{pump: pump, service: service}
	defer s.endSpan()
	defer s.endScreening()
	// The screen must remember the session for as long as it may commit.
	defer s.endAbandoned(ctx)
	defer pump.Finish()
	defer context.AfterFunc(ctx, pump.Close)()
	socket, err := service.backend.Dial(pump.Context())
	if err != nil {
		wire.Refuse(conn, wire.Unavailable, errors.New("the database server takes no connection"))
		return
	}
	defer socket.Close()
	defer context.AfterFunc(pump.Context(), func() { _, _ = conn.Close(), socket.Close() })()
	server := proxy.NewSocket(socket)
	in, err := p.logIn(pump.Context(), client, server, service, arrived.Proving)
	if err != nil {
		return
	}
	arrived.Admit()
	lobby.Trust(conn)
	s.tracker, s.screen = exchange.NewTracker(in.chosen), service.backend.Screen().NewSession(in.id, service.gate == nil)
	s.id, s.remote = in.id, in.remote
	policy := &heldSession{session: s, from: conn.RemoteAddr()}
	defer service.holder.add(policy)()
	pump.Run(proxy.End{Socket: client, Conn: in.conn}, proxy.End{Socket: server, Conn: server}, policy, nil)
}
