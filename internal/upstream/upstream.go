// Package upstream takes a gateway's sessions to their shards' replicas, whatever the database's protocol.
//
// [Connect] finds a shard, ranks its replicas and tries them until one takes the session. Sessions wait in a queue for their
// turn to try (queue.go), so that an outage costs no more with thousands of them than with a few. [Finder.Watch] then tells when
// the session must leave its replica, because that has lost its role or has fallen silent (probe.go).
// [Finder.KeepSpares] makes a gateway's handshakes ahead of need, with followers too (spares.go).
//
// Nothing here decides about access or safety. A replica refuses a session that was meant for another, so a stale route costs only time.
package upstream

import (
	"cmp"
	"context"
	"errors"
	"hash/maphash"
	"net"
	"slices"
	"sync"
	"time"

	"cellmend/api"
	"cellmend/client"
	"cellmend/internal/shard"
	"cellmend/internal/transport"
)

// Router finds the shards. A client.Router is one.
type Router interface {
	Locate(ctx context.Context, shard string) (*client.Location, error)
	Search(at *client.Location, silentSince time.Time) (stop func())
}

// Options are a gateway's surroundings and limits.
type Options struct {
	Router Router
	Dialer transport.TCPDialer
	// Handshaker may be nil. With one, KeepSpares keeps up to Spares connections ready.
	Handshaker Handshaker
	Spares     int
	// Cell is where followers are looked for first.
	Cell string
	// Wait is how long a new session waits for its shard.
	Wait time.Duration
	// NextAfter is how long a follower may leave a new session unanswered before the next one is tried too.
	NextAfter time.Duration
	// MaxSilence is how long a follower may give no sign of life before its sessions must leave it.
	MaxSilence time.Duration
}

// Finder has what all the sessions of one gateway share. It is safe for concurrent use.
type Finder struct {
	options Options
	seed    maphash.Seed

	mu     sync.Mutex
	queues map[queueKey]*queue
	// probes are by the address of a follower's database port.
	probes map[string]*probe
	// demands are by shard.
	demands map[string]*demand
	stocks  map[stockKey]*stock
}

// NewFinder returns a Finder, which does no work except for the calls that are under way.
func NewFinder(options Options) *Finder {
	return &Finder{
		options: options, seed: maphash.MakeSeed(),
		queues: map[queueKey]*queue{}, probes: map[string]*probe{}, demands: map[string]*demand{}, stocks: map[stockKey]*stock{},
	}
}

// Route is where a session wants to go: to a shard's primary, or to any of its followers.
type Route struct {
	Shard    string
	Follower bool
}

func (r Route) suits(record *api.Record, id string) bool {
	return shard.Member(record, id) != nil && (id != record.GetPrimary()) == r.Follower
}

// Place is a replica that has taken a session.
type Place struct {
	Member *api.Member
	// Conn is the session's connection to it.
	Conn  net.Conn
	route Route
	at    *client.Location
}

// rank lists the members that may serve a route, the best first.
func (f *Finder) rank(record *api.Record, route Route, first, affinity string) []*api.Member {
	members := slices.DeleteFunc(slices.Clone(record.GetCohort()), func(m *api.Member) bool { return !route.suits(record, m.GetId()) })
	draw := func(m *api.Member) uint64 { return maphash.Comparable(f.seed, [...]string{affinity, m.GetId()}) }
	slices.SortFunc(members, func(a, b *api.Member) int {
		return cmp.Or(
			shard.Prefer(a.GetId() == first, b.GetId() == first),
			shard.Prefer(a.GetCell() == f.options.Cell, b.GetCell() == f.options.Cell), cmp.Compare(draw(a), draw(b)),
		)
	})
	return members
}

// The reasons for which a session must leave its replica.
var (
	ErrLostRole = errors.New("this session's replica has another role")
	ErrSilent   = errors.New("this session's replica has stopped answering")
)

// Watch returns once a session must leave the place that it has just been given, or ctx has ended, and says why.
// A replica that is alive hangs up when it loses its role, but a silent one would hold its clients for ever.
//
// A silent primary is replaced, and its sessions wait for that, since they may move to its successor. Nothing need happen to a
// silent follower, so the gateway finds that out for itself.
func (f *Finder) Watch(ctx context.Context, place Place) error {
	if f.options.Handshaker != nil {
		defer f.Expect(place.route.Shard)()
	}
	var silent <-chan struct{}
	if place.route.Follower {
		p, leave := f.joinProbe(place.Member.GetDbAddr())
		defer leave()
		silent = p.silent
	}
	for at := place.at; place.route.suits(at.Record, place.Member.GetId()); {
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-silent:
			return ErrSilent
		case <-at.Superseded:
		}
		var err error
		if at, err = f.options.Router.Locate(ctx, place.route.Shard); err != nil {
			return err
		}
	}
	return ErrLostRole
}
