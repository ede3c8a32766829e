// Package gateway gives PostgreSQL's clients one address for a whole fleet.
//
// It reads a client's first packet, has package upstream find the replica, and then passes bytes, stopping only a restore that would go astray. It
// decides nothing about access: it tells the replica who the client is, and the
// replica and its server judge that as they would a client of their own. The replica
// also refuses a session that was meant for another, so a stale route costs only time.
//
// session.go and opening.go take a client through its login, and carrier.go carries its session from then on. That holds nothing
// back. It only makes sure that a session ends between two transactions if it can, and that the client first gets the answers
// that have reached the gateway.
//
// When a shard's primary changes, a session that is between transactions goes on at the new one.
// moving.go decides when it may, and move.go logs it in there.
//
// A session that its replica has pooled goes to a lane instead (lane.go), where it shares a few links with the others of its login.
// It has no goroutine, and nothing at any replica while it is idle (pooled.go).
package gateway

import (
	"context"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"log/slog"
	"net"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"cellmend/api"
	"cellmend/client"
	"cellmend/internal/pki"
	"cellmend/internal/postgres/stray"
	"cellmend/internal/sched"
	"cellmend/internal/transport"
	"cellmend/internal/transport/lobby"
	"cellmend/internal/transport/proxy"
	"cellmend/internal/upstream"
)

const (
	// DefaultSessions takes under a gigabyte if the sessions are pooled, and about five if none is.
	DefaultSessions = 60000
	// DefaultWait outlasts any failover that can happen.
	DefaultWait = 30 * time.Second
	// DefaultDrain is well within the time that systemd gives a service to stop.
	DefaultDrain = 20 * time.Second
	drainPoll    = 10 * time.Millisecond
	// retryPause follows a failure that would most likely come again at once.
	retryPause = 200 * time.Millisecond
	// maxGreeting bounds the connections that have not yet said what they want, and the cancel requests.
	maxGreeting = 4096
	// maxSpares bounds the connections that are kept for a failover. It has two for each replica of a thousand shards.
	maxSpares = 6000
)

// Options are a gateway's surroundings and limits.
type Options struct {
	Fleet string
	// Cell is where standbys are looked for first.
	Cell   string
	Router *client.Router
	// Creds have the role of a gateway.
	Creds  *pki.Credentials
	Dialer transport.TCPDialer
	// TLS is what clients are offered.
	TLS *tls.Config
	// ShardDomains are in lower case. The first label of a TLS server name in one of them is a shard's name.
	ShardDomains []string
	// Sessions is the most at once, those that wait included. The limit on open files may allow fewer.
	Sessions int
	// Wait is how long a new session waits for its shard.
	Wait time.Duration
	// MaxStaleness is how old a standby's rows may be when a transaction begins, and how long a standby may be silent.
	MaxStaleness time.Duration
	// Drain is how long open transactions may take once the gateway is told to stop.
	Drain time.Duration
	// Monitor, if set, serves the health check and the metrics over HTTP.
	Monitor net.Listener
	Log     *slog.Logger
	// Stepper is nil, unless a test is to hold and step SurveyLoop.
	Stepper *sched.Stepper
}

type gateway struct {
	Options
	finder  *upstream.Finder
	carrier *carrier
	meters  meters
	lobby   *lobby.Lobby

	places *places
	// life ends once the gateway has drained, and running has the goroutines that end with it.
	life    context.Context
	running sync.WaitGroup

	mu sync.Mutex
	// keys has the sessions by the key that cancels their queries.
	keys  map[string]cancellable
	lanes map[laneKey]*lane

	surveys surveyBudget
	// warming paces the warm links of small lanes.
	warming *rate.Limiter
	shelf   markShelf
	strays  stray.Expected
	waste   waste
}

// Serve takes clients until stopping ends. It then drains, and closes the listeners and every session that is left.
func Serve(stopping context.Context, listener net.Listener, options Options) {
	g := &gateway{
		Options: options, carrier: newCarrier(options.TLS), lobby: lobby.New(maxGreeting),
		places: newPlaces(options.Sessions, lobby.GatewayFiles()), keys: map[string]cancellable{}, lanes: map[laneKey]*lane{}, surveys: newSurveyBudget(),
		warming: rate.NewLimiter(warmsPerSecond, warmsAtOnce),
	}
	g.finder = upstream.NewFinder(upstream.Options{
		Router: g.Router, Dialer: g.Dialer, Cell: g.Cell, Wait: g.Wait, NextAfter: upstream.DoubtAfter, MaxSilence: g.MaxStaleness,
		Handshaker: g, Spares: lobby.Spares(maxSpares),
	})
	g.meters = g.newMeters()
	defer g.carrier.Close()
	defer g.running.Wait()
	ctx, stop := context.WithCancel(context.WithoutCancel(stopping))
	defer stop()
	g.life = ctx
	// The listener stays open during the drain, for cancel requests.
	defer context.AfterFunc(stopping, func() { g.drain(ctx); stop() })()
	context.AfterFunc(ctx, func() { _ = listener.Close() })
	g.running.Go(func() { g.finder.KeepSpares(ctx) })
	if g.Monitor != nil {
		g.running.Go(func() { g.serveMonitor(ctx) })
	}
	for {
		conn, err := listener.Accept()
		if errors.Is(err, net.ErrClosed) {
			return
		}
		if err != nil {
			g.Log.Warn("can't take a connection", "error", err)
			sched.Rest(ctx, retryPause) // out of descriptors: sessions will end
			continue
		}
		g.lobby.Enter(conn)
		g.running.Go(proxy.Contained(func() { g.serve(ctx, conn) }, func() { _ = conn.Close() }))
	}
}

// drain returns once every session has finished its transaction, or has had its time.
func (g *gateway) drain(ctx context.Context) {
	g.places.drain()
	g.Log.Info("draining", "sessions", g.places.count().sessions)
	g.carrier.Drain()
	g.eachLane(func(n *lane) { n.eachSession((*pooledSession).Settle) })
	ctx, cancel := context.WithTimeout(ctx, g.Drain)
	defer cancel()
	for g.places.count().sessions > 0 && ctx.Err() == nil {
		sched.Rest(ctx, drainPoll)
	}
}

func (g *gateway) serve(ctx context.Context, conn net.Conn) {
	defer g.lobby.Leave(conn)
	defer context.AfterFunc(ctx, func() { _ = conn.Close() })()
	greeting, err := g.carrier.Greet(conn)
	if err != nil {
		_ = conn.Close()
		return
	}
	var pooled bool
	defer func() {
		if !pooled {
			_ = greeting.Conn.Close() // this ends TLS in good order, without which libpq reports that a cancel request failed
		}
	}()
	if key, ok := greeting.CancelKey(); ok {
		g.cancel(ctx, key, greeting.Packet)
		return
	}
	s := &session{gateway: g, socket: conn, greeting: greeting, log: g.Log.With("client", conn.RemoteAddr().String())}
	pooled = s.run(ctx)
}

// cancellable is a session, pooled or not.
type cancellable interface {
	// cancelTarget returns where a cancel request goes now, which may be nowhere.
	cancelTarget() backend
}

// redirectCancels gives a key that has been remembered to another owner, or to none.
func (g *gateway) redirectCancels(key string, to cancellable) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.keys[key] = to; to == nil {
		delete(g.keys, key)
	}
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
	if own, unpooled := s.(*session); unpooled {
		own.trial.cancel()
	}
	now := s.cancelTarget()
	if now.member == nil {
		return
	}
	packet = append(packet[:len(packet)-len(key)], now.key...)
	binary.BigEndian.PutUint32(packet, uint32(len(packet)))
	if err := g.sendCancel(ctx, now.member, packet); err != nil {
		g.Log.Warn("can't pass on a cancel request", "replica", now.member.GetId(), "error", err)
	}
}

func (g *gateway) sendCancel(ctx context.Context, member *api.Member, packet []byte) error {
	ctx, stop := context.WithTimeout(ctx, upstream.AttemptTimeout)
	defer stop()
	conn, err := g.Dialer.DialContext(ctx, "tcp", member.GetDbAddr())
	if err != nil {
		return err
	}
	context.AfterFunc(ctx, func() { _ = conn.Close() })
	secured, err := g.Secure(member, conn)
	if err != nil {
		return err
	}
	if _, err = secured.Write(packet); err == nil {
		_, _ = secured.Read(packet) // it only hangs up
	}
	return err
}
