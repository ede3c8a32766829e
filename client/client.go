// Package client reads and writes the keys of a simdb fleet.
//
// It learns where the shards are from any agent, and is told of each change. If no agent
// answers, it follows failovers by asking the replicas, so it needs no store. A request is sent again
// until its deadline, and a write applies once at most however often it is sent.
//
// A key belongs to the shard whose slot is the key's xxhash modulo the number of
// slots. If the key holds a {tag}, only the tag is hashed, and the tag {@name}
// picks the shard of that name.
//
// A Client is safe for concurrent use, and keeps one pipelined connection to each
// shard that it has used.
package client

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"cellmend/api"
	"cellmend/internal/command"
	"cellmend/internal/config"
	"cellmend/internal/password"
	"cellmend/internal/sched"
)

// refreshEvery paces requests for routes until every slot has a shard.
const refreshEvery = 200 * time.Millisecond

// Client is a connection to a fleet.
type Client struct {
	*finder
	prover *password.Prover
	// proofOnly is set for good once an agent has said that every replica takes a proof of the password.
	proofOnly atomic.Bool

	mu     sync.RWMutex
	routes map[string]*route
	// slots has nil for a shard that the agents have not listed yet.
	slots []*route
}

// New returns a Client once an agent has told it the routes. It tries until ctx
// ends, for Options.Timeout at most.
func New(ctx context.Context, options Options) (*Client, error) {
	if len(options.Agents) == 0 || options.Password == "" || options.Timeout < 0 {
		return nil, errors.New("the options need an agent, a password, and a timeout that is not negative")
	}
	c, err := newClient(options)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, c.options.Timeout)
	defer cancel()
	complete, err := c.refresh(ctx)
	for err != nil && sched.Rest(ctx, refreshEvery) {
		if now, again := c.refresh(ctx); again == nil || ctx.Err() == nil {
			complete, err = now, again
		}
	}
	if err != nil {
		c.Close()
		return nil, err
	}
	c.running.Go(func() {
		for !complete && sched.Rest(c.ctx, refreshEvery) {
			complete, _ = c.refresh(c.ctx) // meanwhile requests say what is missing
		}
	})
	c.running.Go(func() { c.follow(c.ctx, func(string, error) {}) })
	return c, nil
}

// newClient returns a Client that has asked nobody anything yet.
func newClient(options Options) (*Client, error) {
	c := &Client{routes: map[string]*route{}, prover: &password.Prover{Password: options.Password}}
	var err error
	c.finder, err = newFinder(options, c.learn)
	return c, err
}

// learn takes news of a shard, if the client has a route to it.
func (c *Client) learn(news *api.Route) {
	c.noteProofOnly(news)
	c.mu.RLock()
	r := c.routes[news.GetShard()]
	c.mu.RUnlock()
	if r == nil {
		return
	}
	if after := news.GetFailoverAfterMs(); after > 0 {
		r.failoverAfterMs.Store(after)
	}
	r.learn(news.GetRecord())
}

func (c *Client) noteProofOnly(route *api.Route) {
	if route.GetProofOnly() {
		c.proofOnly.Store(true)
	}
}

// Close fails the calls that are running, and returns once all have been told.
func (c *Client) Close() {
	c.mu.Lock()
	c.cancel()
	routes := slices.Collect(maps.Values(c.routes))
	c.mu.Unlock()
	for _, r := range routes {
		r.abandon(errClosed, everyCall)
	}
	c.close()
}

var errClosed = errors.New("the client is closed")

// refresh asks for every route, and reports whether each slot now has a shard.
func (c *Client) refresh(ctx context.Context) (complete bool, err error) {
	listed, err := c.listRoutes(ctx)
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, l := range listed.GetRoutes() {
		r := c.named(l.GetShard())
		r.take(l)
		if c.slots == nil && l.GetSlots() > 0 {
			c.slots = make([]*route, l.GetSlots())
		}
		if l.GetSlot() < l.GetSlots() && int(l.GetSlots()) == len(c.slots) {
			c.slots[l.GetSlot()] = r
		}
	}
	return len(c.slots) > 0 && !slices.Contains(c.slots, nil), err
}

// named returns a shard's route, adding it if need be. The caller holds the lock.
func (c *Client) named(shard string) *route {
	if c.routes[shard] == nil {
		c.routes[shard] = newRoute(c, shard)
	}
	return c.routes[shard]
}

// forget drops the route to a shard that turned out not to exist.
func (c *Client) forget(r *route) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.routes[r.shard] == r && !r.listed.Load() {
		delete(c.routes, r.shard)
	}
}

func (c *Client) slotRoute(tag []byte) (*route, error) {
	c.mu.RLock()
	defer c.mu.RUnlock()
	if len(c.slots) > 0 {
		if r := c.slots[command.SlotOf(tag, len(c.slots))]; r != nil {
			return r, nil
		}
	}
	return nil, errors.New("no shard owns this key yet: the fleet's shards have not all been created")
}

func (c *Client) routeOf(key []byte) (*route, error) {
	tag, named := command.Tag(key)
	if !named {
		return c.slotRoute(tag)
	}
	c.mu.RLock()
	r := c.routes[string(tag)]
	c.mu.RUnlock()
	if r != nil {
		return r, nil
	}
	// It may have been created since the routes were listed.
	if config.CheckName(string(tag)) != nil {
		return nil, noShard(string(tag))
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.named(string(tag)), nil
}

func noShard(name string) error { return fmt.Errorf("there is no shard %.64q", name) }

// ShardOf returns the name of the shard that a key goes to.
func (c *Client) ShardOf(key string) (string, error) {
	tag, named := command.Tag([]byte(key))
	if named {
		return string(tag), nil
	}
	r, err := c.slotRoute(tag)
	if err != nil {
		return "", err
	}
	return r.shard, nil
}

// Timeout is the time that a call gets if it has no deadline.
func (c *Client) Timeout() time.Duration { return c.options.Timeout }

// Shards returns the names of the shards that the client has heard of, sorted.
func (c *Client) Shards() []string {
	c.mu.RLock()
	defer c.mu.RUnlock()
	return slices.DeleteFunc(slices.Sorted(maps.Keys(c.routes)), func(shard string) bool { return !c.routes[shard].listed.Load() })
}
