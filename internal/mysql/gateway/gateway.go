package gateway

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"hash/maphash"
	"io"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"cellmend/api"
	"cellmend/client"
	"cellmend/internal/mysql/wire"
	"cellmend/internal/sched"
	"cellmend/internal/shard"
	"cellmend/internal/transport/proxy"
)

const (
	// With no greeting for doubtAfter, a newer record is searched for. attemptTimeout outlasts a port's own wait for its server.
	doubtAfter, attemptTimeout, retryPause = 250 * time.Millisecond, 2 * time.Second, 50 * time.Millisecond
	maxGreeting                            = 4 << 10
)

// Router finds the shards. A client.Router is one.
type Router interface {
	Locate(ctx context.Context, shard string) (*client.Location, error)
	Search(at *client.Location, silentSince time.Time) (stop func())
}

// Route is where the clients of one address go.
type Route struct {
	Shard    string
	Follower bool
}

func (r Route) suits(record *api.Record, id string) bool {
	return shard.Member(record, id) != nil && (id != record.GetPrimary()) == r.Follower
}

// Gateway serves any number of routes.
type Gateway struct {
	Router Router
	// Cell is where followers are looked for first.
	Cell string
	// Wait is how long a new session waits for its shard.
	Wait time.Duration
	// MaxSessions counts those that wait too.
	MaxSessions int64

	sessions atomic.Int64
	seeding  sync.Once
	seed     maphash.Seed
}

// Serve takes a route's clients until ctx ends, and then ends their sessions.
func (g *Gateway) Serve(ctx context.Context, listener net.Listener, route Route) {
	g.seeding.Do(func() { g.seed = maphash.MakeSeed() })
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
	to, err := g.connect(ctx, route, conn)
	if err != nil {
		wire.Refuse(conn, wire.Unavailable, err)
		return
	}
	ctx, end := context.WithCancel(ctx)
	var carrying sync.WaitGroup
	said := &answers{from: to.conn}
	var deposed atomic.Bool
	carrying.Go(func() {
		defer end()
		if (&wire.Conn{W: conn}).Begin(to.greeting) == nil {
			_, _ = io.Copy(conn, said) // The session ends either way.
		}
	})
	carrying.Go(func() {
		if passLogin(conn, to.conn) == nil {
			_, _ = io.Copy(to.conn, conn)
		}
		if !deposed.Load() {
			end()
		}
	})
	g.awaitLossOfRole(ctx, route, to)
	// The replica gets no more requests, and the client still gets what it has been answered.
	deposed.Store(true)
	_, _ = conn.SetReadDeadline(time.Now()), conn.SetWriteDeadline(time.Now().Add(drainLimit))
	said.drain()
	<-ctx.Done()
	_, _ = conn.Close(), to.conn.Close()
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

// link is a connection on which a replica has greeted.
type link struct {
	at       *client.Location
	replica  string
	conn     net.Conn
	greeting []byte
}

func (g *Gateway) connect(ctx context.Context, route Route, from net.Conn) (*link, error) {
	ctx, cancel := context.WithTimeout(ctx, g.Wait)
	defer cancel()
	for trouble := errors.New("no answer"); ; {
		at, err := g.Router.Locate(ctx, route.Shard)
		if errors.Is(err, client.ErrNoShard) {
			return nil, fmt.Errorf("there is no shard %s", route.Shard)
		}
		var to *link
		if err != nil {
			sched.Rest(ctx, retryPause)
		} else if to, err = g.try(ctx, route, at, from); to != nil {
			return to, nil
		}
		if err != nil {
			trouble = err
		}
		if ctx.Err() != nil {
			return nil, fmt.Errorf("no replica of %s took the session within %v: %w", route.Shard, g.Wait, trouble)
		}
	}
}

// try goes round a location's replicas until one greets, or the location is superseded. With no link it returns the latest failure, if any.
func (g *Gateway) try(ctx context.Context, route Route, at *client.Location, from net.Conn) (_ *link, trouble error) {
	var watching sync.WaitGroup
	defer watching.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	watching.Go(func() { awaitNewer(ctx, at); cancel() })
	watching.Go(func() {
		if sched.Rest(ctx, doubtAfter) {
			defer g.Router.Search(at, time.Time{})()
			<-ctx.Done()
		}
	})
	members := slices.DeleteFunc(slices.Clone(at.Record.GetCohort()), func(m *api.Member) bool { return !route.suits(at.Record, m.GetId()) })
	// A client cancels a query by its session's id, on a second connection, and each follower gives out the same ids.
	// So all that come from one machine to one address have the same order.
	machine, _, _ := net.SplitHostPort(from.RemoteAddr().String())
	rank := func(m *api.Member) uint64 {
		return maphash.Comparable(g.seed, [...]string{machine, from.LocalAddr().String(), m.GetId()})
	}
	slices.SortFunc(members, func(a, b *api.Member) int { return cmp.Compare(rank(a), rank(b)) })
	slices.SortStableFunc(members, func(a, b *api.Member) int { return shard.Prefer(a.GetCell() == g.Cell, b.GetCell() == g.Cell) })
	for again := true; again; again = sched.Rest(ctx, retryPause) {
		for _, member := range members {
			to := &link{at: at, replica: member.GetId()}
			if err := to.open(ctx, member.GetDbAddr(), wire.RoleIn(route.Shard, route.Follower)); err == nil {
				return to, nil
			} else if ctx.Err() == nil {
				trouble = fmt.Errorf("%s: %w", member.GetId(), err)
			}
		}
	}
	return nil, trouble
}

// open takes a replica's word that it is full for a greeting, since that is for the client to hear.
func (l *link) open(ctx context.Context, addr string, wanted wire.Role) (err error) {
	ctx, cancel := context.WithTimeout(ctx, attemptTimeout)
	defer cancel()
	if l.conn, err = new(net.Dialer).DialContext(ctx, "tcp", addr); err != nil {
		return err
	}
	keep := context.AfterFunc(ctx, func() { l.conn.Close() })
	l.greeting, err = (&wire.Conn{R: l.conn, Limit: maxGreeting}).Read()
	if err == nil && !wire.IsFailure(l.greeting, wire.TooManyConnections) {
		err = wire.ErrorIn(l.greeting)
	}
	// The record may be stale. A replica that states no role is full, or has yet to be upgraded.
	var role wire.Role
	if l.greeting, role = wire.CutRole(l.greeting); err == nil && role != "" && role != wanted {
		err = fmt.Errorf("it is %s, and not %s", role, wanted)
	}
	if err == nil && !keep() {
		err = ctx.Err()
	}
	return err
}

func awaitNewer(ctx context.Context, at *client.Location) bool {
	select {
	case <-at.Superseded:
		return true
	case <-ctx.Done():
		return false
	}
}

func (g *Gateway) awaitLossOfRole(ctx context.Context, route Route, to *link) {
	for at, err := to.at, error(nil); err == nil && route.suits(at.Record, to.replica) && awaitNewer(ctx, at); {
		at, err = g.Router.Locate(ctx, route.Shard)
	}
}
