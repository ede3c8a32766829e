package client

import (
	"cmp"
	"context"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"cellmend/api"
	"cellmend/internal/pki"
	"cellmend/internal/transport/mtls"
)

// A search costs each member of a shard a handshake, so a whole client runs only so many at once. Primaries that are
// merely silent get few, since an overloaded machine has hundreds of them. The figures are in journal/routes.md.
const mostSilentSearches, mostLostSearches = 4, 32

// finder learns where a fleet's shards are, for a Client or a Router. Agents tell it of each change. It asks a shard's
// own replicas only when that shard fails it, and within a budget, so that lateness never makes much work.
type finder struct {
	options Options
	// learn is given all that is heard of any shard, old news too.
	learn     func(*api.Route)
	tcp       *mtls.TCP
	creds     *pki.Credentials
	api       *mtls.Dialer
	ctx       context.Context
	cancel    context.CancelFunc
	running   sync.WaitGroup
	listed    atomic.Pointer[agentList]
	keepingUp sync.Once
	// agent is the index of the agent that answered last.
	agent atomic.Int64
	// told is when an agent last brought every route up to date, or nil.
	told atomic.Pointer[time.Time]
	// watchAnswers counts the answers to watches, those with no news too, of agents that are in touch with the global store.
	// Any other agent may never hear of a failover.
	watchAnswers atomic.Int64
	// silentPlaces are for shards whose primary is silent while an agent is being followed, and lostPlaces for all others.
	silentPlaces, lostPlaces *semaphore.Weighted
	complaints               complaints
}

// newFinder returns a finder that has asked nobody anything yet.
func newFinder(options Options, learn func(*api.Route)) (*finder, error) {
	creds, err := pki.Load(options.Certs, options.Fleet, pki.Client)
	if err != nil {
		return nil, err
	}
	options.Timeout = cmp.Or(options.Timeout, DefaultTimeout)
	f := &finder{
		options: options, learn: learn, creds: creds,
		silentPlaces: semaphore.NewWeighted(mostSilentSearches), lostPlaces: semaphore.NewWeighted(mostLostSearches),
	}
	f.setAgents(slices.Clone(options.Agents))
	if f.tcp = mtls.NewTCP(""); options.SourceIP.IsValid() {
		f.tcp = mtls.TCPFrom(options.SourceIP)
	}
	f.api = mtls.NewDialer(creds, mtls.Options{Wrap: func(mtls.DialFunc) mtls.DialFunc { return f.dial }})
	f.ctx, f.cancel = context.WithCancel(context.Background())
	return f, nil
}

func (f *finder) close() {
	f.cancel()
	f.running.Wait()
	f.api.Close()
}

func (f *finder) dial(ctx context.Context, addr string) (net.Conn, error) {
	return f.tcp.DialContext(ctx, "tcp", addr)
}

func (f *finder) learnAll(routes []*api.Route) {
	for _, route := range routes {
		f.learn(route)
	}
}
