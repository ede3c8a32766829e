package load

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"slices"
	"sync"
	"syscall"
	"time"
)

const (
	// A request that fails, or has waited for doubtAfter, sends its client looking
	// for a newer primary, as a multi-host connection string does after a timeout.
	doubtAfter    = 250 * time.Millisecond
	searchTimeout = 2 * time.Second
	retryPause    = 25 * time.Millisecond
	// relistAfter spaces a client's requests to the lab for a shard's addresses, which cost more than its searches do.
	relistAfter = time.Second
)

// candidate is a server that may be its shard's primary.
type candidate interface {
	Direct
	BatchSetter
	// timeline is empty unless it is a primary. That of a later primary sorts later.
	timeline(ctx context.Context) string
	// prepare makes the drill's table, and can be repeated.
	prepare(ctx context.Context) error
}

// Servers is what a client knows of a fleet of SQL servers.
type Servers struct {
	Password string
	// Source is the address that a cell's clients call from, if it matters.
	Source func(cell string) netip.Addr
	// Addrs lists the database ports of a shard's replicas as they are now.
	Addrs func(ctx context.Context, shard string) ([]string, error)
	// Gateways lists those that a cell's clients come through. With none, they search among the replicas.
	Gateways func(cell string) []string
	// Connections applies to the load's clients. The probes, which are of no cell, keep the default.
	Connections Connections
	// dialled is nil except for one of a crowd.
	dialled func()
}

func (s Servers) connections(cell string) Connections {
	if cell == "" {
		return Connections{}
	}
	return s.Connections
}

func (s Servers) dialer(cell string) *net.Dialer {
	dialer := new(net.Dialer)
	if source := s.Source(cell); source.IsValid() {
		dialer.LocalAddr = net.TCPAddrFromAddrPort(netip.AddrPortFrom(source, 0))
	}
	if s.dialled != nil {
		dialer.Control = func(string, string, syscall.RawConn) error { s.dialled(); return nil }
	}
	return dialer
}

// searchingClient sends each shard's requests to the writable server with the newest timeline.
type searchingClient struct {
	servers Servers
	dial    func(addr string) candidate
	life    context.Context
	close   context.CancelFunc

	mu     sync.Mutex
	routes map[string]*searchedRoute
}

type searchedRoute struct {
	primary candidate
	addr    string
	// timeline is empty from a refusal until some server says that it is the primary.
	timeline string
	// asking holds the addresses with a question under way.
	asking   map[string]bool
	searched time.Time
	// addrs are the shard's servers, as they were at listed.
	addrs  []string
	listed time.Time
	// doubters counts the requests for which the search goes on, and searching says that it does.
	doubters  int
	searching bool
	// found is closed, and replaced, when a primary is.
	found chan struct{}
}

func (s Servers) connect(dial func(addr string) candidate) *searchingClient {
	c := &searchingClient{servers: s, dial: dial, routes: map[string]*searchedRoute{}}
	c.life, c.close = context.WithCancel(context.Background())
	return c
}

func (c *searchingClient) route(shard string) (*searchedRoute, candidate) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.routes[shard] == nil {
		c.routes[shard] = &searchedRoute{asking: map[string]bool{}, found: make(chan struct{})}
	}
	// A retry on a server that refused could be cut short by the move to the next.
	if route := c.routes[shard]; route.timeline != "" {
		return route, route.primary
	}
	return c.routes[shard], nil
}

// search asks all of a shard's servers at once, and waits for none.
func (c *searchingClient) search(shard string, route *searchedRoute) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if time.Since(route.searched) < retryPause {
		return
	}
	if route.searched = time.Now(); time.Since(route.listed) >= relistAfter {
		route.listed = route.searched
		go c.list(shard, route)
	}
	c.askAll(route)
}

// list finds a shard's servers afresh, and asks them if they have changed.
func (c *searchingClient) list(shard string, route *searchedRoute) {
	addrs, err := c.servers.Addrs(c.life, shard)
	c.mu.Lock()
	defer c.mu.Unlock()
	if err != nil {
		route.listed = time.Time{} // the next search tries again
	} else if !slices.Equal(addrs, route.addrs) {
		route.addrs = addrs
		c.askAll(route)
	}
}

// askAll is called under mu.
func (c *searchingClient) askAll(route *searchedRoute) {
	for _, addr := range route.addrs {
		if !route.asking[addr] {
			route.asking[addr] = true
			go c.ask(route, addr)
		}
	}
}

func (c *searchingClient) ask(route *searchedRoute, addr string) {
	ctx, cancel := context.WithTimeout(c.life, searchTimeout)
	defer cancel()
	direct := c.dial(addr)
	timeline := direct.timeline(ctx)
	c.mu.Lock()
	defer c.mu.Unlock()
	delete(route.asking, addr)
	if timeline > route.timeline && c.life.Err() == nil {
		close(route.found)
		route.found = make(chan struct{})
		// The same server may have led again since, and then has requests under way.
		if route.timeline = timeline; route.primary == nil || route.addr != addr {
			route.addr, route.primary, direct = addr, direct, route.primary
		}
	}
	if direct != nil {
		_ = direct.Close() // what the old primary still owes becomes unknown
	}
}

// do repeats a request for as long as it is refused.
func (c *searchingClient) do(ctx context.Context, shard string, request func(context.Context, candidate) error) error {
	for {
		route, primary := c.route(shard)
		err := errors.Join(ErrRefused, errors.New("no primary is known"))
		if primary != nil {
			doubt := time.AfterFunc(doubtAfter, func() { c.addDoubters(shard, route, 1) })
			if err = request(ctx, primary); !doubt.Stop() {
				c.addDoubters(shard, route, -1)
			}
		}
		if err == nil {
			return nil
		}
		c.mu.Lock()
		// A standby that was promoted by hand had the number that the next primary will take.
		if errors.Is(err, ErrRefused) && route.primary == primary {
			route.timeline = ""
		}
		c.mu.Unlock()
		if c.search(shard, route); !errors.Is(err, ErrRefused) || ctx.Err() != nil {
			return err
		}
		c.awaitRetry(ctx, shard, route)
	}
}

// addDoubters keeps one search going for all the requests that are in doubt. With a loop for each, a backlog would starve the drill itself.
func (c *searchingClient) addDoubters(shard string, route *searchedRoute, more int) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if route.doubters += more; route.searching || route.doubters <= 0 {
		return
	}
	route.searching = true
	go func() {
		for doubted := true; doubted; {
			c.search(shard, route)
			time.Sleep(retryPause)
			c.mu.Lock()
			doubted = route.doubters > 0
			route.searching = doubted
			c.mu.Unlock()
		}
	}()
}

// awaitRetry returns when a request that looked twice in each retryPause would next see a primary.
func (c *searchingClient) awaitRetry(ctx context.Context, shard string, route *searchedRoute) {
	const lookEvery = retryPause / 2
	began := time.Now()
	c.mu.Lock()
	known, found := route.timeline != "", route.found
	c.mu.Unlock()
	if !known {
		c.addDoubters(shard, route, 1)
		select {
		case <-found:
		case <-ctx.Done():
		}
		c.addDoubters(shard, route, -1)
	}
	time.Sleep(lookEvery - time.Since(began)%lookEvery)
}

// prepare makes a shard's table, and closes the client.
func (c *searchingClient) prepare(ctx context.Context, shard string) error {
	defer c.Close()
	return c.do(ctx, shard, func(ctx context.Context, primary candidate) error {
		if err := primary.prepare(ctx); err != nil {
			return fmt.Errorf("%w: %w", ErrRefused, err) // as good as, since it can be repeated
		}
		return nil
	})
}

// router takes a request to its shard's primary.
type router interface {
	do(ctx context.Context, shard string, request func(context.Context, candidate) error) error
	Close() error
}

// routedClient is a Client on a router.
type routedClient struct{ router }

func (c routedClient) Set(ctx context.Context, shard, key string, value []byte) error {
	return c.do(ctx, shard, func(ctx context.Context, d candidate) error { return d.Set(ctx, shard, key, value) })
}

func (c routedClient) SetAll(ctx context.Context, shard string, keys []string, values [][]byte) error {
	return c.do(ctx, shard, func(ctx context.Context, d candidate) error { return d.SetAll(ctx, shard, keys, values) })
}

func (c routedClient) Increment(ctx context.Context, shard, key string) (sum int64, err error) {
	err = c.do(ctx, shard, func(ctx context.Context, d candidate) (err error) {
		sum, err = d.Increment(ctx, shard, key)
		return err
	})
	return sum, err
}

func (c routedClient) Get(ctx context.Context, shard, key string) (value []byte, err error) {
	err = c.do(ctx, shard, func(ctx context.Context, d candidate) (err error) {
		value, err = d.Get(ctx, shard, key)
		return err
	})
	return value, err
}

func (c *searchingClient) Close() error {
	c.close()
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, route := range c.routes {
		if route.primary != nil {
			_ = route.primary.Close() // never fails
		}
	}
	return nil
}
