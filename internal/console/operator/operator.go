// Package operator is the client of the operator API.
//
// Each call goes to whichever agent shows first that it can serve it. A report
// is asked again elsewhere if that agent then falls silent. A change is sent
// once, since a lost answer does not mean that nothing happened.
package operator

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"os/user"
	"slices"
	"strconv"
	"sync"
	"time"

	"cellmend/api"
	"cellmend/internal/config"
	"cellmend/internal/pki"
	"cellmend/internal/transport"
	"cellmend/internal/transport/mtls"
	"cellmend/internal/version"
)

const (
	// helloTimeout allows for a new connection's three round trips, at half a second each.
	helloTimeout = 2 * time.Second
	// grace is how long a better agent may take once a usable one has answered.
	grace = 50 * time.Millisecond
	// reportTimeout outlasts an agent's own waits for other agents and for replicas.
	reportTimeout = 6 * time.Second
	// changeTimeout outlasts a switchover's wait for a lagging target.
	changeTimeout = 5 * time.Minute
)

// Client talks to a fleet's agents. It is safe for concurrent use.
type Client struct {
	fleet  string
	agents []*api.Agent
	dialer *mtls.Dialer
	notary transport.Notary
	// user is the login on this machine, and holder the name in the certificate.
	user, holder string
}

// Dial returns a Client with the operator's certificate. It connects on first use.
func Dial(cfg *config.Config) (*Client, error) { return DialAs(cfg, pki.Operator) }

// DialAs returns a Client with the named certificate.
func DialAs(cfg *config.Config, name string) (*Client, error) {
	credentials, err := pki.Load(cfg.Certs, cfg.Fleet, name)
	if err != nil {
		return nil, err
	}
	login := "uid " + strconv.Itoa(os.Getuid())
	if current, err := user.Current(); err == nil {
		login = current.Username
	}
	return &Client{cfg.Fleet, cfg.Agents(), mtls.NewDialer(credentials, mtls.Options{}), credentials, login, credentials.Peer().Name}, nil
}

// Close ends every call and connection.
func (c *Client) Close() { c.dialer.Close() }

// anyCell lets every agent serve a call.
const anyCell = ""

// shortfall is 0 for an agent that could not be better. One that reaches the
// global store can change terms, and is on the larger side of any partition.
func shortfall(hello *api.Hello) int {
	switch {
	case version.Check("", hello) != nil:
		return 4
	case !hello.GetReady():
		return 3
	case !hello.GetGlobalStoreUp():
		return 2
	case !hello.GetCellStoreUp():
		return 1
	default:
		return 0
	}
}

type greeting struct {
	at    transport.Endpoint
	hello *api.Hello
	err   error
}

// pick greets the agents all at once, so that frozen ones cost nothing.
func (c *Client) pick(ctx context.Context, cell string) (greeting, error) {
	var greeters sync.WaitGroup
	defer greeters.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()

	agents := slices.DeleteFunc(slices.Clone(c.agents), func(a *api.Agent) bool { return cell != anyCell && a.GetCell() != cell })
	if len(agents) == 0 {
		return greeting{}, fmt.Errorf("this needs an agent of cell %s, and the configuration lists none. A replica is replaced only within its cell, "+
			"so list that cell again, on new machines if the old are lost. A shard that still has a primary can instead be given "+
			"members in other cells, by `cellmend apply`", cell)
	}
	greetings := make(chan greeting, len(agents))
	for _, agent := range agents {
		greeters.Go(func() {
			g := greeting{at: transport.Endpoint{Name: agent.GetName(), Addr: agent.GetAddr()}, hello: new(api.Hello)}
			if g.err = c.dialer.TCP.LookUp(ctx, g.at.Addr); g.err == nil {
				g.err = c.dialer.CallContext(ctx, g.at, &api.HelloRequest{Fleet: c.fleet}, g.hello, helloTimeout)
			}
			greetings <- g
		})
	}
	var (
		best     *greeting
		failure  error
		patience <-chan time.Time
	)
	for range agents {
		select {
		case <-patience:
			return *best, nil
		case g := <-greetings:
			switch {
			case g.err != nil:
				if failure = cmp.Or(failure, g.err); pki.RefusedByPeer(g.err) {
					failure = g.err
				}
			case shortfall(g.hello) == 0:
				return g, nil
			case best == nil:
				best, patience = &g, time.After(grace)
			case shortfall(g.hello) < shortfall(best.hello):
				best = &g
			}
		}
	}
	if best != nil {
		return *best, nil
	}
	if ctx.Err() != nil {
		return greeting{}, ctx.Err()
	}
	if pki.RefusedByPeer(failure) {
		return greeting{}, fmt.Errorf("the agents refuse the certificate of %s: it may have been revoked (%w)", c.holder, failure)
	}
	if errors.Is(failure, transport.ErrNotTried) {
		return greeting{}, fmt.Errorf("none of the %d agents was reached, and a name can't be looked up (%w): check the name servers, and the addresses in the configuration", len(agents), failure)
	}
	return greeting{}, fmt.Errorf("none of the %d agents asked answers (%w): start one with `cellmend agent`, or check the addresses in the configuration. An isolated lab is reached with `cellmend lab exec`", len(agents), failure)
}

func unanswered(err error) bool {
	return errors.Is(err, transport.ErrSilent) || errors.Is(err, transport.ErrDown)
}

type answer[A any] interface {
	*A
	transport.Message
}

func report[A any, Answer answer[A]](ctx context.Context, c *Client, request transport.Message) (Answer, error) {
	const tries = 2
	for try := 1; ; try++ {
		agent, err := c.pick(ctx, anyCell)
		if err != nil {
			return nil, err
		}
		got := Answer(new(A))
		switch err := c.dialer.CallContext(ctx, agent.at, request, got, reportTimeout); {
		case err == nil:
			return got, nil
		case !unanswered(err) || try == tries:
			return nil, err
		}
	}
}

func change[A any, Answer answer[A]](ctx context.Context, c *Client, cell string, request transport.Message) (Answer, error) {
	agent, err := c.pick(ctx, cell)
	if err != nil {
		return nil, err
	}
	if err := version.Check("agent "+agent.at.Name, agent.hello); err != nil {
		return nil, fmt.Errorf("refused: %w. Nothing was changed", err)
	}
	got := Answer(new(A))
	switch err := c.dialer.CallContext(ctx, agent.at, request, got, changeTimeout); {
	case unanswered(err):
		return nil, fmt.Errorf("%w, so the command may or may not take effect: see `cellmend history` and `cellmend status`", err)
	case err != nil:
		return nil, err
	}
	return got, nil
}

func (c *Client) asker() *api.Asker { return &api.Asker{User: c.user, CommandId: rand.Uint64() | 1} }
