package client

import (
	"context"
	"net"
	"slices"
	"strings"
	"sync"
)

// agentList is the agents that a finder knows of at one time.
type agentList struct {
	agents []Agent
	// outdated ends when there is a later list.
	outdated context.Context
	outdate  context.CancelFunc
}

func (f *finder) agents() []Agent { return f.listed.Load().agents }

func (f *finder) setAgents(agents []Agent) {
	list := &agentList{agents: agents}
	list.outdated, list.outdate = context.WithCancel(context.Background())
	if earlier := f.listed.Swap(list); earlier != nil {
		earlier.outdate()
	}
}

// withAgents calls work until ctx ends, and ends it and calls it again whenever the agents change.
func (f *finder) withAgents(ctx context.Context, work func(context.Context, []Agent)) {
	for ctx.Err() == nil {
		list := f.listed.Load()
		life, end := context.WithCancel(ctx)
		stop := context.AfterFunc(list.outdated, end)
		work(life, list.agents)
		stop()
		end()
	}
}

// followRoster learns of new and dropped agents from now on. Only gateways do, since other clients may be many.
func (f *finder) followRoster() {
	keeper := f.options.keeper
	if keeper == nil {
		return
	}
	source := ""
	if f.options.SourceIP.IsValid() {
		source = net.JoinHostPort(f.options.SourceIP.String(), "0")
	}
	link, err := keeper.Link(source)
	if err != nil {
		keeper.Log.Warn("not following the fleet's configuration", "error", err)
		return
	}
	defer link.Close()
	var following sync.WaitGroup
	defer following.Wait()
	following.Go(func() { link.Follow(f.ctx, f.options.cell) })
	sorted := func(agents []Agent) []Agent {
		return slices.SortedFunc(slices.Values(agents), func(a, b Agent) int { return strings.Compare(a.Name, b.Name) })
	}
	// The caller may have chosen its own agents, which stay until the fleet's change.
	for known := f.options.configured; f.ctx.Err() == nil; {
		now := keeper.State()
		if agents := agentsOf(now.Config, f.options.cell); !slices.Equal(sorted(agents), sorted(known)) {
			known = agents
			f.setAgents(agents)
		}
		select {
		case <-f.ctx.Done():
		case <-now.Changed:
		}
	}
}

func (f *finder) keepUp() { f.keepingUp.Do(func() { f.running.Go(f.followRoster) }) }
