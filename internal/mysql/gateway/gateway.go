package gateway

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"cellmend/api"
	"cellmend/client"
	"cellmend/internal/mysql/wire"
	"cellmend/internal/sched"
	"cellmend/internal/transport/mtls"
	"cellmend/internal/transport/proxy"
	"cellmend/internal/upstream"
)

const (
	// DefaultSilence is a follower's default bound on staleness.
	DefaultSilence = 5 * time.Second
	// nextFollowerAfter outlasts a port's own wait for its server. It is long, since a KILL must reach the same follower as its query.
	nextFollowerAfter = 2 * time.Second
	retryPause        = 50 * time.Millisecond
	maxGreeting       = 4 << 10
)

// Route is where the clients of one address go.
type Route = upstream.Route

// Gateway serves any number of routes.
type Gateway struct {
	Router upstream.Router
	// Cell is where followers are looked for first.
	Cell string
	// Wait is how long a new session waits for its shard.
	Wait time.Duration
	// MaxSilence is how long a follower may give no sign of life before its sessions are ended, or 0 for DefaultSilence.
	MaxSilence time.Duration
	// MaxSessions counts those that wait too.
	MaxSessions int64

	sessions atomic.Int64
	starting sync.Once
	finder   *upstream.Finder
}

// Serve takes a route's clients until ctx ends, and then ends their sessions.
func (g *Gateway) Serve(ctx context.Context, listener net.Listener, route Route) {
	g.starting.Do(func() {
		g.finder = upstream.NewFinder(upstream.Options{
			Router: g.Router, Dialer: mtls.NewTCP(""), Cell: g.Cell,
			Wait: g.Wait, NextAfter: nextFollowerAfter, MaxSilence: cmp.Or(g.MaxSilence, DefaultSilence),
		})
	})
	var running sync.WaitGroup
	defer running.Wait()
	defer context.AfterFunc(ctx, func() { listener.Close() })()
	for ctx.Err() == nil {
		if conn, err := listener.Accept(); err == nil {
			running.Go(proxy.Contained(func() { g.serve(ctx, conn, route) }, func() { conn.Close() }))
		} else {
			sched.Rest(ctx, retryPause) // It is out of descriptors until some session ends.
		}
	}
}

func (g *Gateway) serve(ctx context.Context, conn net.Conn, route Route) {
	defer conn.Close()
	defer g.sessions.Add(-1)
	if g.sessions.Add(1) > g.MaxSessions {
		wire.Refuse(conn, wire.TooManyConnections, fmt.Errorf("this gateway has its limit of %d sessions", g.MaxSessions))
		return
	}
	greeting, to, err := g.connect(ctx, route, conn)
	if err != nil {
		wire.Refuse(conn, wire.Unavailable, err)
		return
	}
	ctx, end := context.WithCancel(ctx)
	var carrying sync.WaitGroup
	said := &answers{from: to.Conn}
	var deposed atomic.Bool
	carrying.Go(func() {
		defer end()
		if (&wire.Conn{W: conn}).Begin(greeting) == nil {
			_, _ = io.Copy(conn, said) // The session ends either way.
		}
	})
	carrying.Go(func() {
		if passLogin(conn, to.Conn) == nil {
			_, _ = io.Copy(to.Conn, conn)
		}
		if !deposed.Load() {
			end()
		}
	})
	if err := g.finder.Watch(ctx, to); errors.Is(err, upstream.ErrSilent) {
		slog.Warn("a session is ended", "client", conn.RemoteAddr().String(), "replica", to.Member.GetId(), "reason", err)
	}
	// The replica gets no more requests, and the client still gets what it has been answered.
	deposed.Store(true)
	_, _ = conn.SetReadDeadline(time.Now()), conn.SetWriteDeadline(time.Now().Add(drainLimit))
	said.drain()
	<-ctx.Done()
	_, _ = conn.Close(), to.Conn.Close()
	carrying.Wait()
}

// passLogin marks a client from another machine, and insists on its TLS. A replica on the gateway's own machine would take it for a local one.
func passLogin(from, to net.Conn) error {
	var head [wire.HeaderBytes + wire.RemoteMarkAt + 1]byte
	payload := head[wire.HeaderBytes:]
	if _, err := io.ReadFull(from, head[:]); err != nil {
		return err
	}
	if wire.Capabilities(payload[1])<<8&wire.TLS == 0 && !wire.IsLocal(from) {
		_, _ = io.CopyN(io.Discard, from, int64(wire.PayloadBytes(head[:])-len(payload))) // Unread bytes would keep the client from hearing why.
		reply := wire.Reply(wire.NeedsTLS())
		reply[wire.HeaderBytes-1]++
		_, err := from.Write(reply)
		return errors.Join(errors.New("it has no TLS"), err)
	}
	if !wire.IsLocal(from) {
		payload[wire.RemoteMarkAt] = wire.RemoteMark
	}
	_, err := to.Write(head[:])
	return err
}

// connect waits until a replica has greeted the client in the role that it asked for.
func (g *Gateway) connect(ctx context.Context, route Route, from net.Conn) (greeting []byte, to upstream.Place, err error) {
	machine, _, _ := net.SplitHostPort(from.RemoteAddr().String())
	greeting, to, err = upstream.Connect(ctx, g.finder, upstream.Request[[]byte]{
		Route: route,
		// A client cancels a query by its session's id, on a second connection, and each follower gives out the same ids.
		// So all that come from one machine to one address try them in the same order.
		Affinity: machine + " " + from.LocalAddr().String(),
		Open: func(_ *api.Member, conn net.Conn) ([]byte, error) {
			return readGreeting(conn, wire.RoleIn(route.Shard, route.Follower))
		},
	})
	if errors.Is(err, client.ErrNoShard) {
		err = fmt.Errorf("there is no shard %s", route.Shard)
	} else if err != nil {
		err = fmt.Errorf("no replica of %s took the session within %v: %w", route.Shard, g.Wait, err)
	}
	return greeting, to, err
}

// readGreeting takes a replica's word that it is full for a greeting, since that is for the client to hear.
func readGreeting(conn net.Conn, wanted wire.Role) ([]byte, error) {
	greeting, err := (&wire.Conn{R: conn, Limit: maxGreeting}).Read()
	if err == nil && !wire.IsFailure(greeting, wire.TooManyConnections) {
		err = wire.ErrorIn(greeting)
	}
	// The record may be stale. A replica that states no role is full, or has yet to be upgraded.
	greeting, role := wire.CutRole(greeting)
	if err == nil && role != "" && role != wanted {
		err = fmt.Errorf("it is %s, and not %s", role, wanted)
	}
	return greeting, err
}
