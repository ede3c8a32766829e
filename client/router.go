package client

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"cellmend/api"
	"cellmend/internal/config"
	"cellmend/internal/sched"
	"cellmend/internal/shard"
)

const (
	// followedAgents is how many agents a Router follows at once, so that one that falls silent delays no news.
	followedAgents = 3
	// followWait is how long an agent holds the question while it has no news.
	followWait = 2 * time.Second
	// followPause lets changes gather while there are many.
	followPause = 10 * time.Millisecond
)

// ErrNoShard means that an agent knows no shard of that name, or that it has been removed.
var ErrNoShard = errors.New("there is no such shard")

// Router knows where each shard of a fleet is, whatever its engine, for a program that speaks to the
// databases itself. It follows the agents, and keeps what it knows while none answers. It is safe for concurrent use.
type Router struct {
	client  *Client
	changed func(*api.Record)
	stale   atomic.Bool

	mu     sync.Mutex
	shards map[string]*Location
}

// Location is where a shard is in one term.
type Location struct {
	Record *api.Record
	// Superseded is closed once the Router has a newer record.
	Superseded chan struct{}

	// The router's lock guards these.
	searchers int
	endSearch context.CancelFunc
}

// NewRouter returns a Router that knows nothing yet. It needs no password. Unless changed is nil,
// it is called with each newer record, one at a time, and must not call the Router.
func NewRouter(options Options, changed func(*api.Record)) (*Router, error) {
	if len(options.Agents) == 0 {
		return nil, errors.New("the options need an agent")
	}
	c, err := newClient(options)
	return &Router{client: c, changed: changed, shards: map[string]*Location{}}, err
}

// Close ends all of the Router's work. It comes after every other call has returned.
func (r *Router) Close() { r.client.Close() }

// List asks an agent for every shard's route, in the order of their names. It prefers one that is in touch with the global store.
func (r *Router) List(ctx context.Context) ([]*api.Route, error) {
	listed, err := r.client.listRoutes(ctx)
	if listed.GetStale() && len(listed.GetRoutes()) > 0 {
		if agent, found := r.client.findInTouch(ctx, listed.GetRoutes()[0].GetShard()); found {
			if newer, err := r.client.askAgent(ctx, agent, ""); err == nil {
				listed = newer
			}
		}
	}
	r.stale.Store(listed.GetStale())
	r.learnAll(listed.GetRoutes())
	return listed.GetRoutes(), err
}

// Stale reports whether the latest List found no agent that is in touch with the global store, so that it may have named a deposed primary.
func (r *Router) Stale() bool { return r.stale.Load() }

// Follow keeps the Router up to date until ctx ends. It tells lost of each agent that stops answering.
func (r *Router) Follow(ctx context.Context, lost func(agent string, err error)) {
	var following sync.WaitGroup
	defer following.Wait()
	agents := r.client.options.Agents
	for share := range slices.Chunk(agents, (len(agents)+followedAgents-1)/followedAgents) {
		following.Go(func() { r.follow(ctx, share, lost) })
	}
}

// follow stays with one agent for as long as that is in touch with the global store.
func (r *Router) follow(ctx context.Context, agents []Agent, lost func(string, error)) {
	cursors, failing := make([]*api.Cursor, len(agents)), make([]bool, len(agents))
	for i := 0; ctx.Err() == nil; {
		var answer api.RouteChanges
		request := &api.RouteChangesRequest{Fleet: r.client.options.Fleet, After: cursors[i], WaitMs: uint32(followWait.Milliseconds())}
		err := r.client.api.CallContext(ctx, agents[i].endpoint(), request, &answer, followWait+agentTimeout)
		if err == nil {
			cursors[i] = answer.GetCursor()
			r.learnAll(answer.GetRoutes())
		} else if !failing[i] && ctx.Err() == nil {
			lost(agents[i].Name, err)
		}
		pause := followPause
		if failing[i] = err != nil; failing[i] || answer.GetStale() {
			i, pause = (i+1)%len(agents), nextAgentAfter
		}
		sched.Rest(ctx, pause)
	}
}

func (r *Router) learnAll(routes []*api.Route) {
	for _, route := range routes {
		r.learn(route.GetRecord())
	}
}

func (r *Router) learn(record *api.Record) {
	r.mu.Lock()
	defer r.mu.Unlock()
	old := r.shards[record.GetShard()]
	if record == nil || old != nil && record.GetTerm() <= old.Record.GetTerm() {
		return
	}
	r.shards[record.GetShard()] = &Location{Record: record, Superseded: make(chan struct{})}
	if old != nil {
		close(old.Superseded)
	}
	if r.changed != nil {
		r.changed(record)
	}
}

func (r *Router) known(name string) *Location {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.shards[name]
}

// Locate returns the newest that is known of a shard, and asks the agents only if that is nothing.
func (r *Router) Locate(ctx context.Context, name string) (*Location, error) {
	var listed []*api.Route
	var err error
	if r.known(name) == nil && config.CheckName(name) == nil {
		listed, err = r.client.askAgents(ctx, name)
		r.learnAll(listed)
	}
	switch at := r.known(name); {
	case at != nil && shard.Removed(at.Record):
		return nil, ErrNoShard
	case at != nil:
		return at, nil
	case err != nil:
		return nil, err
	case len(listed) == 0:
		return nil, ErrNoShard
	default:
		return nil, fmt.Errorf("shard %s has no primary yet", name)
	}
}

// Search asks a location's own replicas for a newer record until stop is called, which finds
// one even if no agent can be reached. Those who search for the same one share the work.
func (r *Router) Search(at *Location) (stop func()) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if at.searchers++; at.searchers == 1 {
		ctx, cancel := context.WithCancel(r.client.ctx)
		at.endSearch = cancel
		r.client.search(ctx, at.Record, search{learn: r.learn, askAgents: func(ctx context.Context) {
			listed, _ := r.client.askAgents(ctx, at.Record.GetShard()) // the search goes on either way
			r.learnAll(listed)
		}})
	}
	return func() {
		r.mu.Lock()
		defer r.mu.Unlock()
		if at.searchers--; at.searchers == 0 {
			at.endSearch()
		}
	}
}
