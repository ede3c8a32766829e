package load

import (
	"context"
	"errors"
	"sync"

	"cellmend/internal/sched"
)

// pgGatewayClient keeps a pool for each shard at one of the gateways, and leaves finding the primary to that.
type pgGatewayClient struct {
	database Postgres
	cell     string
	gateways []string

	mu    sync.Mutex
	pools map[string]*pgDirect
}

func (c *pgGatewayClient) pool(shard string) *pgDirect {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.pools[shard] == nil {
		c.pools[shard] = c.database.dial(c.gateways[len(c.pools)%len(c.gateways)], c.cell, "cellmend.shard="+shard)
	}
	return c.pools[shard]
}

// do repeats a request for as long as it is refused.
func (c *pgGatewayClient) do(ctx context.Context, shard string, request func(context.Context, candidate) error) error {
	for pool := c.pool(shard); ; {
		if err := request(ctx, pool); !errors.Is(err, ErrRefused) || !sched.Rest(ctx, retryPause/2) {
			return err
		}
	}
}

func (c *pgGatewayClient) Close() error {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, pool := range c.pools {
		_ = pool.Close() // never fails
	}
	return nil
}
