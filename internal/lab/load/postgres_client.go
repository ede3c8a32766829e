package load

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/jackc/pgx/v5/pgxpool"
)

const (
	// A request that fails, or has waited for doubtAfter, sends its client looking
	// for a newer primary, as a multi-host connection string does after a timeout.
	doubtAfter    = 250 * time.Millisecond
	searchTimeout = 2 * time.Second
	retryPause    = 25 * time.Millisecond
	// timelineSQL fails on a standby.
	timelineSQL = "select left(pg_walfile_name(pg_current_wal_lsn()), 8)"
)

// pgClient sends each shard's requests to the writable server with the newest timeline.
type pgClient struct {
	database Postgres
	cell     string
	life     context.Context
	close    context.CancelFunc

	mu     sync.Mutex
	routes map[string]*pgRoute
}

type pgRoute struct {
	primary *pgDirect
	// timeline is empty from a refusal until some server says that it is the primary.
	timeline string
	// asking holds the addresses with a question under way.
	asking   map[string]bool
	searched time.Time
}

func (p Postgres) connect(cell string) *pgClient {
	c := &pgClient{database: p, cell: cell, routes: map[string]*pgRoute{}}
	c.life, c.close = context.WithCancel(context.Background())
	return c
}

func (c *pgClient) route(shard string) (*pgRoute, *pgDirect) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.routes[shard] == nil {
		c.routes[shard] = &pgRoute{asking: map[string]bool{}}
	}
	// A retry on a server that refused could be cut short by the move to the next.
	if route := c.routes[shard]; route.timeline != "" {
		return route, route.primary
	}
	return c.routes[shard], nil
}

// search asks all of a shard's servers at once, and waits for none.
func (c *pgClient) search(shard string, route *pgRoute) {
	c.mu.Lock()
	due := time.Since(route.searched) >= retryPause
	if due {
		route.searched = time.Now()
	}
	c.mu.Unlock()
	if !due {
		return
	}
	addrs, _ := c.database.Addrs(c.life, shard) // the next search tries again
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, addr := range addrs {
		if !route.asking[addr] {
			route.asking[addr] = true
			go c.ask(route, addr)
		}
	}
}

func (c *pgClient) ask(route *pgRoute, addr string) {
	ctx, cancel := context.WithTimeout(c.life, searchTimeout)
	defer cancel()
	direct, timeline := c.database.dial(addr, c.cell), ""
	_ = direct.use(ctx, func(ctx context.Context, conn *pgxpool.Conn) error { // only a primary gives a timeline
		return conn.QueryRow(ctx, timelineSQL).Scan(&timeline)
	})
	c.mu.Lock()
	defer c.mu.Unlock()
	delete(route.asking, addr)
	if timeline > route.timeline && c.life.Err() == nil {
		// The same server may have led again since, and then has requests under way.
		if route.timeline = timeline; route.primary == nil || route.primary.addr != addr {
			route.primary, direct = direct, route.primary
		}
	}
	if direct != nil {
		_ = direct.Close() // what the old primary still owes becomes unknown
	}
}

// do repeats a request for as long as it is refused.
func (c *pgClient) do(ctx context.Context, shard string, request func(context.Context, *pgDirect) error) error {
	for {
		route, primary := c.route(shard)
		err := errors.Join(ErrRefused, errors.New("no primary is known"))
		if primary != nil {
			pending, done := context.WithCancel(ctx)
			doubt := time.AfterFunc(doubtAfter, func() {
				for ; pending.Err() == nil; time.Sleep(2 * retryPause) {
					c.search(shard, route)
				}
			})
			err = request(ctx, primary)
			doubt.Stop()
			done()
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
		time.Sleep(retryPause / 2)
	}
}

// pgRouter takes a request to its shard's primary.
type pgRouter interface {
	do(ctx context.Context, shard string, request func(context.Context, *pgDirect) error) error
	Close() error
}

// routedClient is a Client on a router.
type routedClient struct{ pgRouter }

func (c routedClient) Set(ctx context.Context, shard, key string, value []byte) error {
	return c.do(ctx, shard, func(ctx context.Context, d *pgDirect) error { return d.Set(ctx, shard, key, value) })
}

func (c routedClient) Increment(ctx context.Context, shard, key string) (sum int64, err error) {
	err = c.do(ctx, shard, func(ctx context.Context, d *pgDirect) (err error) {
		sum, err = d.Increment(ctx, shard, key)
		return err
	})
	return sum, err
}

func (c routedClient) Get(ctx context.Context, shard, key string) (value []byte, err error) {
	err = c.do(ctx, shard, func(ctx context.Context, d *pgDirect) (err error) {
		value, err = d.Get(ctx, shard, key)
		return err
	})
	return value, err
}

func (c *pgClient) Close() error {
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
