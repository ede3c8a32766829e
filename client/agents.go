package client

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"cellmend/api"
	"cellmend/internal/transport"
)

const (
	// Another agent is asked this often while none has answered.
	nextAgentAfter = 250 * time.Millisecond
	agentTimeout   = 5 * time.Second
	// inTouchTimeout allows for a new connection to a far cell.
	inTouchTimeout = 2 * time.Second
	// noSuchShard is no shard's name, so an agent that is ready has a short answer for it.
	noSuchShard = "?"
)

// ErrNoAgent is returned by New if it could not get the routes in time.
var ErrNoAgent = errors.New("no agent gave the routes")

// listRoutes returns every route. That list is long, so only one agent is asked
// for it: asking more whenever one is slow would make a busy fleet's agents slower still.
func (f *finder) listRoutes(ctx context.Context) (*api.Routes, error) {
	if _, err := f.askAgents(ctx, noSuchShard); err != nil {
		return nil, err
	}
	agent := f.agent.Load()
	listed, err := f.askAgent(ctx, int(agent), "")
	if err != nil {
		f.agent.CompareAndSwap(agent, (agent+1)%int64(len(f.agents())))
		return nil, fmt.Errorf("%w: %w", ErrNoAgent, err)
	}
	if !listed.GetStale() {
		f.noteTold()
	}
	return listed, nil
}

// askAgents returns the first answer of any agent about one shard. It asks one at
// a time, but does not wait long for one that is silent.
func (f *finder) askAgents(ctx context.Context, shard string) ([]*api.Route, error) {
	var asking sync.WaitGroup
	defer asking.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	agents, first := len(f.agents()), int(f.agent.Load())
	answers, errs, ended := make([]*api.Routes, agents), make([]error, agents), make(chan int, agents)
	for asked, failed := 0, 0; failed < agents; {
		if i := (first + asked) % agents; asked < agents {
			asked++
			asking.Go(func() {
				answers[i], errs[i] = f.askAgent(ctx, i, shard)
				ended <- i
			})
		}
		select {
		case i := <-ended:
			if errs[i] == nil || api.Refused(errs[i], api.Code_CODE_NOT_FOUND) {
				next := i
				if answers[i].GetStale() {
					next = (i + 1) % agents // it may know more
				}
				f.agent.Store(int64(next))
				return answers[i].GetRoutes(), nil
			}
			failed++
		case <-time.After(nextAgentAfter):
		}
	}
	return nil, fmt.Errorf("%w (%d asked): %w", ErrNoAgent, agents, errs[first])
}

// findInTouch asks every agent about one shard, and returns the first that is in touch with the global store.
func (f *finder) findInTouch(ctx context.Context, shard string) (agent int, found bool) {
	ctx, cancel := context.WithTimeout(ctx, inTouchTimeout)
	defer cancel()
	var asking sync.WaitGroup
	var first sync.Once
	for i := range f.agents() {
		asking.Go(func() {
			if answer, err := f.askAgent(ctx, i, shard); err == nil && !answer.GetStale() {
				first.Do(func() { agent, found = i, true })
				cancel()
			}
		})
	}
	asking.Wait()
	return agent, found
}

func (f *finder) askAgent(ctx context.Context, agent int, shard string) (*api.Routes, error) {
	agents := f.agents() // the list may have changed since the index was chosen
	var all []*api.Route
	request := &api.RoutesRequest{Fleet: f.options.Fleet, Shard: shard, Paged: true}
	for {
		var answer api.Routes
		if err := f.api.CallContext(ctx, agents[agent%len(agents)].endpoint(), request, &answer, agentTimeout); err != nil {
			return nil, err
		}
		if all = append(all, answer.GetRoutes()...); !answer.GetMore() || len(answer.GetRoutes()) == 0 {
			return &api.Routes{Routes: all, Stale: answer.GetStale()}, nil
		}
		request.After = all[len(all)-1].GetShard()
	}
}

func (a Agent) endpoint() transport.Endpoint { return transport.Endpoint{Name: a.Name, Addr: a.Addr} }
