package client

import (
	"context"
	"sync"
	"time"

	"cellmend/api"
	"cellmend/internal/sched"
)

const (
	// beatEvery is a fraction of the silence after which an agent calls a gateway down.
	beatEvery = 2 * time.Second
	// farewellTimeout bounds how long an agent that does not answer can delay a gateway's exit.
	farewellTimeout = time.Second
)

// Gateway describes a program through which others reach the fleet.
type Gateway struct {
	// Name must be its own, and stay the same when it starts again.
	Name, Cell, Addr, Engine string
}

// Announce makes a gateway known to every agent until ctx ends, and then says farewell.
// If the program dies before that, `cellmend status` reports it. The Client must stay open until Announce has returned.
func (c *Client) Announce(ctx context.Context, g Gateway) { c.announce(ctx, g) }

// Announce is as Client.Announce.
func (r *Router) Announce(ctx context.Context, g Gateway) { r.finder.announce(ctx, g) }

func (f *finder) announce(ctx context.Context, g Gateway) {
	f.keepUp()
	f.withAgents(ctx, func(life context.Context, agents []Agent) { f.announceTo(life, agents, g) })
	var leaving sync.WaitGroup
	defer leaving.Wait()
	for _, agent := range f.agents() {
		leaving.Go(func() {
			farewell := &api.GatewayBeat{Fleet: f.options.Fleet, Name: g.Name, Leaving: true}
			_ = f.api.CallContext(context.WithoutCancel(ctx), agent.endpoint(), farewell, new(api.GatewayHeard), farewellTimeout)
		})
	}
}

func (f *finder) announceTo(ctx context.Context, agents []Agent, g Gateway) {
	var beating sync.WaitGroup
	defer beating.Wait()
	for _, agent := range agents {
		beating.Go(func() {
			beat := &api.GatewayBeat{Fleet: f.options.Fleet, Name: g.Name, Cell: g.Cell, Addr: g.Addr, Engine: g.Engine}
			// An agent that misses a call reports the gateway, which is all that could be done about it here.
			for rest := time.Duration(0); sched.Rest(ctx, rest); rest = beatEvery {
				_ = f.api.CallContext(ctx, agent.endpoint(), beat, new(api.GatewayHeard), agentTimeout)
			}
		})
	}
}
