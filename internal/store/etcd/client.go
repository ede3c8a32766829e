// Package etcd implements store.KV on an etcd cluster.
//
// A Client talks to one member at a time. When a request fails it gives that
// member up, dials them all afresh, and takes the first that answers a
// linearizable read, so it never stays with one that is frozen or cut off from
// its peers. It also leaves one whose request another member overtakes. It repeats
// no write and resumes no watch: the caller knows what is safe to repeat. That is why it uses etcd's gRPC API and not its client library.
//
// The methods of store.KV need the scheduler's turn. Those that take a context
// must be called without it.
package etcd

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"math"
	"net"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"golang.org/x/time/rate"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/connectivity"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"cellmend/internal/pki"
	"cellmend/internal/sched"
	"cellmend/internal/store"
	"cellmend/internal/timing"
	"cellmend/internal/transport"
)

const (
	// listingTimeout bounds a request for a page of keys.
	listingTimeout = 10 * time.Second
	// window is fixed, which also turns off the pings that would size it.
	window = 4 << 20
	// unresolved makes gRPC hand an address to the dialer as it is.
	unresolved = "passthrough:///"
)

var (
	errClosed = errors.New("the connection to the store is closed")
	errSilent = errors.New("no answer in time")
)

// Options say where a store is and how to reach it.
type Options struct {
	// Addrs are the members' client addresses, as HOST:PORT.
	Addrs []string
	// TLS is nil for plain text.
	TLS *tls.Config
	// Fleet, if set, says which members' certificates are revoked.
	Fleet *pki.Credentials
	// Dialer, if set, makes the connections, such as from a given source address.
	Dialer transport.TCPDialer
	// Redial is how often a member that does not accept is dialed again while a
	// call waits. A new connection gets through as soon as the network does,
	// where an old one would wait out TCP's back-off. Zero is the policy's.
	Redial time.Duration
	// Timing is the default if it is zero.
	Timing timing.Policy
}

// Client is a connection to one store.
type Client struct {
	// Observe, if set before the first call, is told of every request, with the
	// turn. The keys that a watch delivers are not counted.
	Observe func(recordsRead int, took time.Duration, err error)

	real    *sched.Real
	options Options
	ctx     context.Context
	cancel  context.CancelFunc
	running sync.WaitGroup

	mu      sync.Mutex
	current *conn
	// found is closed when current is set.
	found chan struct{}
	wave  *wave
	// accepted counts the attempts on each member that wait on an open connection.
	accepted []atomic.Int32

	reads, writes path
	// races bounds how often other members are tried, and raced is when they last were.
	races *rate.Limiter
	raced time.Time
}

// conn is a connection to one member. Its context ends when it is given up.
type conn struct {
	*grpc.ClientConn
	ctx    context.Context
	giveUp context.CancelFunc
	// overtaken ends if it was given up for a quicker member.
	overtaken     context.Context
	markOvertaken context.CancelFunc
}

// wave is one attempt on every member.
type wave struct {
	began time.Time
	// left counts down to zero if all fail, which sets err and closes failed.
	left   int
	err    error
	failed chan struct{}
}

// Dial returns a Client, which connects when it is first used. The scheduler may
// be nil if only the methods that take a context are called.
func Dial(turns *sched.Real, o Options) *Client {
	o.Timing = cmp.Or(o.Timing, timing.Default())
	o.Dialer, o.Redial = cmp.Or[transport.TCPDialer](o.Dialer, &net.Dialer{}), cmp.Or(o.Redial, o.Timing.Store().Redial())
	c := &Client{real: turns, options: o, found: make(chan struct{}), accepted: make([]atomic.Int32, len(o.Addrs))}
	c.reads.racer, c.writes.racer = emptyRead, emptyWrite
	c.races = rate.NewLimiter(rate.Every(raceEvery*o.Redial), raceBurst)
	c.ctx, c.cancel = context.WithCancel(context.Background())
	if turns != nil {
		c.running.Go(func() {
			select {
			case <-turns.Done():
				c.cancel()
			case <-c.ctx.Done():
			}
		})
	}
	return c
}

// Members returns a Client for each member alone. The caller closes them.
func (c *Client) Members() (members []*Client) {
	for _, addr := range c.options.Addrs {
		o := c.options
		o.Addrs = []string{addr}
		members = append(members, Dial(c.real, o))
	}
	return members
}

// Close ends every call and watch. It needs no turn.
func (c *Client) Close() {
	c.mu.Lock()
	c.cancel()
	c.mu.Unlock()
	c.running.Wait()
}

// open prepares a connection to one member, and calls accepted, if set, once TCP is up.
func (c *Client) open(addr string, accepted func()) (*grpc.ClientConn, error) {
	security := insecure.NewCredentials()
	if c.options.TLS != nil {
		security = credentials.NewTLS(c.options.TLS)
	}
	if c.options.Fleet != nil {
		security = Revocable(security, c.options.Fleet)
	}
	return grpc.NewClient(unresolved+addr,
		grpc.WithTransportCredentials(security),
		grpc.WithContextDialer(func(ctx context.Context, addr string) (net.Conn, error) {
			tcp, err := c.options.Dialer.DialContext(ctx, "tcp", addr)
			if err == nil && accepted != nil {
				accepted()
			}
			return tcp, err
		}),
		grpc.WithIdleTimeout(0),
		grpc.WithInitialWindowSize(window), grpc.WithInitialConnWindowSize(window),
		grpc.WithDefaultCallOptions(grpc.MaxCallRecvMsgSize(math.MaxInt32)),
	)
}

// needLeader makes a member that has no leader refuse, where it would wait.
func needLeader(ctx context.Context) context.Context {
	return metadata.AppendToOutgoingContext(ctx, rpctypes.MetadataRequireLeaderKey, rpctypes.MetadataHasLeader)
}

// touch is a linearizable read of nothing. It returns the store's revision.
func touch(ctx context.Context, cc *grpc.ClientConn) (int64, error) {
	response, err := pb.NewKVClient(cc).Range(ctx, &pb.RangeRequest{Key: []byte(store.Root), CountOnly: true})
	return response.GetHeader().GetRevision(), err
}

// connect returns the connection in use, looking for a member if there is none.
func (c *Client) connect(ctx context.Context) (*conn, error) {
	for {
		current, found, w, err := c.look()
		if current != nil || err != nil {
			return current, err
		}
		select {
		case <-found:
		case <-w.failed:
			if current, _, _, _ = c.look(); current != nil {
				return current, nil
			}
			return nil, w.err
		case <-time.After(time.Until(w.began.Add(c.options.Redial))):
		case <-ctx.Done():
			return nil, errors.New("no member answers")
		}
	}
}

// refusalAge is how long calls fail at once after every member has refused.
func (c *Client) refusalAge() time.Duration { return c.options.Timing.Store().Redial() / 3 }

func (c *Client) look() (*conn, <-chan struct{}, *wave, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.ctx.Err() != nil {
		return nil, nil, nil, errClosed
	}
	if c.current != nil && c.current.ctx.Err() == nil && c.current.GetState() == connectivity.Ready {
		return c.current, nil, nil, nil
	}
	if c.current != nil {
		c.current.giveUp()
		c.current, c.wave, c.found = nil, nil, make(chan struct{})
	}
	if w := c.wave; w == nil || time.Since(w.began) >= c.options.Redial || w.left == 0 && time.Since(w.began) >= c.refusalAge() {
		w = &wave{began: time.Now(), left: len(c.options.Addrs), failed: make(chan struct{})}
		c.wave = w
		for i := range c.options.Addrs {
			if c.accepted[i].Load() == 0 {
				c.running.Go(func() { c.attempt(i, w) })
			}
		}
	}
	return nil, c.found, c.wave, nil
}

// attempt tries one member. If it is the first to answer, it owns the connection until that is given up.
func (c *Client) attempt(member int, w *wave) {
	var once sync.Once
	counted, began := false, time.Now()
	cc, err := c.open(c.options.Addrs[member], func() {
		once.Do(func() {
			counted = true
			c.accepted[member].Add(1)
		})
	})
	if err == nil {
		defer cc.Close()
		err = c.try(cc, emptyRead)
	}
	if once.Do(func() {}); counted {
		c.accepted[member].Add(-1)
	}
	if chosen := c.settle(w, cc, time.Since(began), err); chosen != nil {
		c.keep(chosen)
	}
}

// keep returns once a connection can be closed.
func (c *Client) keep(chosen *conn) {
	<-chosen.ctx.Done()
	// Other requests on it may still be answered, which saves them an unknown outcome.
	select {
	case <-time.After(c.options.Timing.Store().Request()):
	case <-c.ctx.Done():
	}
}

// adopt makes a connection the one in use, given the time of its first request. The caller holds mu.
func (c *Client) adopt(cc *grpc.ClientConn, took time.Duration) {
	c.current = &conn{ClientConn: cc}
	c.current.ctx, c.current.giveUp = context.WithCancel(c.ctx)
	c.current.overtaken, c.current.markOvertaken = context.WithCancel(context.Background())
	c.reads.fastest.Store(int64(took))
	c.writes.fastest.Store(int64(took))
}

func (c *Client) settle(w *wave, cc *grpc.ClientConn, took time.Duration, err error) *conn {
	c.mu.Lock()
	defer c.mu.Unlock()
	switch {
	case err != nil:
		if w.left--; w.left == 0 {
			w.err = fmt.Errorf("no member answers (%w)", translate(err))
			close(w.failed)
		}
	case c.current == nil:
		c.adopt(cc, took)
		close(c.found)
		return c.current
	}
	return nil
}

// translate turns an error from etcd into the store's own, or into plain words.
func translate(err error) error {
	switch known := rpctypes.Error(err); {
	case err == nil:
		return nil
	case errors.Is(known, rpctypes.ErrNoSpace):
		return store.ErrReadOnly
	case errors.Is(known, rpctypes.ErrLeaseNotFound):
		return store.ErrNoLease
	}
	switch s, ok := status.FromError(err); {
	case !ok:
		return err
	case s.Code() == codes.DeadlineExceeded:
		return errSilent
	case s.Code() == codes.Unavailable:
		// gRPC puts several layers of its own before the cause.
		causes := strings.Split(s.Message(), ": ")
		return errors.New(strings.NewReplacer(`\"`, `"`, `"`, "").Replace(causes[len(causes)-1]))
	default:
		return errors.New(s.Message())
	}
}

// use makes one request.
func (c *Client) use(ctx context.Context, request func(context.Context, *grpc.ClientConn) error) error {
	current, err := c.connect(ctx)
	if err != nil {
		return err
	}
	return current.judge(request(needLeader(ctx), current.ClientConn))
}

func (c *conn) addr() string { return strings.TrimPrefix(c.Target(), unresolved) }

// judge translates a request's error, and gives the member up if it may be to blame.
func (c *conn) judge(err error) error {
	if err = translate(err); err != nil && !errors.Is(err, store.ErrReadOnly) && !errors.Is(err, store.ErrNoLease) {
		c.giveUp()
		return fmt.Errorf("%s: %w", c.addr(), err)
	}
	return err
}
