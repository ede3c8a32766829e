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
	"cellmend/internal/config"
	"cellmend/internal/sched"
	"cellmend/internal/shard"
)

// ErrNoShard means that an agent knows no shard of that name, or that it has been removed.
var ErrNoShard = errors.New("there is no such shard")

// Router knows where each shard of a fleet is, whatever its engine, for a program that speaks to the
// databases itself. It follows the agents, and keeps what it knows while none answers. It is safe for concurrent use.
type Router struct {
	finder  *finder
	changed func(*api.Record)
	stale   atomic.Bool

	mu     sync.Mutex
	shards map[string]*Location
	// inUse has the shards that Locate has found.
	inUse map[string]bool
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
	r := &Router{changed: changed, shards: map[string]*Location{}, inUse: map[string]bool{}}
	var err error
	r.finder, err = newFinder(options, func(news *api.Route) { r.learn(news.GetRecord()) })
	return r, err
}

// Close ends all of the Router's work. It comes after every other call has returned.
func (r *Router) Close() { r.finder.close() }

// List asks an agent for every shard's route, in the order of their names. It prefers one that is in touch with the global store.
func (r *Router) List(ctx context.Context) ([]*api.Route, error) {
	listed, err := r.finder.listRoutes(ctx)
	if listed.GetStale() && len(listed.GetRoutes()) > 0 {
		if agent, found := r.finder.findInTouch(ctx, listed.GetRoutes()[0].GetShard()); found {
			if newer, err := r.finder.askAgent(ctx, agent, ""); err == nil {
				listed = newer
			}
		}
	}
	r.stale.Store(listed.GetStale())
	r.finder.learnAll(listed.GetRoutes())
	return listed.GetRoutes(), err
}

// Stale reports whether the latest List found no agent that is in touch with the global store, so that it may have named a deposed primary.
func (r *Router) Stale() bool { return r.stale.Load() }

// Follow keeps the Router up to date until ctx ends. It tells lost of each agent that stops answering.
func (r *Router) Follow(ctx context.Context, lost func(agent string, err error)) {
	var polling sync.WaitGroup
	defer polling.Wait()
	polling.Go(func() { r.pollWhileNoAgentAnswers(ctx) })
	// A Client searches when a request goes unanswered. A Router's user can't tell a hung primary from a long statement,
	// so it has only this news, and any agent may be the one that is left to give it.
	r.finder.keepUp()
	r.finder.withAgents(ctx, func(ctx context.Context, agents []Agent) { r.finder.followAtOnce(ctx, agents, len(agents), lost) })
}

// pollWhileNoAgentAnswers asks the replicas of the shards in use for newer records, a few shards at a time, since agents that
// this program can't reach may still be at work. An agent that is cut off counts as silent. It takes no place from the searches,
// for which clients are waiting.
func (r *Router) pollWhileNoAgentAnswers(ctx context.Context) {
	f, heard := r.finder, time.Now()
	var answers int64
	var due []string
	for sched.Rest(ctx, locateWait) {
		if now := f.watchAnswers.Load(); now != answers {
			answers, heard = now, time.Now()
		}
		if time.Since(heard) < followWait+locateWait {
			continue
		}
		if len(due) == 0 {
			r.mu.Lock()
			due = slices.Sorted(maps.Keys(r.inUse))
			r.mu.Unlock()
		}
		batch := min(len(due), mostLostSearches)
		for _, name := range due[:batch] {
			record := r.known(name).Record
			for _, member := range record.GetCohort() {
				f.running.Go(func() { f.askReplica(ctx, member, search{record: record}) })
			}
		}
		due = due[batch:]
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
		listed, err = r.finder.askAgents(ctx, name)
		r.finder.learnAll(listed)
	}
	switch at := r.known(name); {
	case at != nil && shard.Removed(at.Record):
		return nil, ErrNoShard
	case at != nil:
		r.mu.Lock()
		defer r.mu.Unlock()
		r.inUse[name] = true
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
// The time is zero unless the reason is that the primary gives no answer.
func (r *Router) Search(at *Location, silentSince time.Time) (stop func()) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if at.searchers++; at.searchers == 1 {
		ctx, cancel := context.WithCancel(r.finder.ctx)
		at.endSearch = cancel
		r.finder.search(ctx, search{record: at.Record, askAgents: func(ctx context.Context) {
			listed, _ := r.finder.askAgents(ctx, at.Record.GetShard()) // the search goes on either way
			r.finder.learnAll(listed)
		}, silentSince: silentSince})
	}
	return func() {
		r.mu.Lock()
		defer r.mu.Unlock()
		if at.searchers--; at.searchers == 0 {
			at.endSearch()
		}
	}
}
