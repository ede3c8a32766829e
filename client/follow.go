package client

import (
	"context"
	"slices"
	"sync"
	"time"

	"cellmend/api"
	"cellmend/internal/sched"
)

const (
	// followedAgents is how many agents a Client follows at once, so that one that is frozen or cut off delays no news.
	followedAgents = 3
	// followWait is how long an agent holds the question while it has no news.
	followWait = 2 * time.Second
	// A pause after each answer lets changes gather while there are many. All but the first watch are spares, which pause for longer.
	followPause, sparePause = 10 * time.Millisecond, 100 * time.Millisecond
)

func (f *finder) noteTold() { f.told.Store(new(time.Now())) }

// following reports whether an agent has brought every route up to date as lately as a watch would.
func (f *finder) following() bool {
	told := f.told.Load()
	return told != nil && time.Since(*told) < 2*followWait
}

// follow watches a few agents at a time until ctx ends. It tells lost of each that stops answering.
func (f *finder) follow(ctx context.Context, lost func(agent string, err error)) {
	f.withAgents(ctx, func(ctx context.Context, agents []Agent) { f.followAtOnce(ctx, agents, followedAgents, lost) })
}

func (f *finder) followAtOnce(ctx context.Context, agents []Agent, watches int, lost func(agent string, err error)) {
	var watching sync.WaitGroup
	defer watching.Wait()
	for i, share := range slices.Collect(slices.Chunk(agents, (len(agents)+watches-1)/watches)) {
		pause := sparePause
		if i == 0 {
			pause = followPause
		}
		watching.Go(func() { f.watch(ctx, share, pause, lost) })
	}
}

// watch stays with one of the agents for as long as that is in touch with the global store.
func (f *finder) watch(ctx context.Context, agents []Agent, usualPause time.Duration, lost func(string, error)) {
	cursors, failing := make([]*api.Cursor, len(agents)), make([]bool, len(agents))
	for i := 0; ctx.Err() == nil; {
		var answer api.RouteChanges
		// An agent that failed may have been silent for seconds, and the others with it. The next must tell of that time too.
		fromNow := f.following() && !slices.Contains(failing, true)
		request := &api.RouteChangesRequest{
			Fleet: f.options.Fleet, After: cursors[i], WaitMs: uint32(followWait.Milliseconds()), FromNow: fromNow,
		}
		err := f.api.CallContext(ctx, agents[i].endpoint(), request, &answer, followWait+agentTimeout)
		if err == nil {
			if !answer.GetStale() {
				f.watchAnswers.Add(1)
			}
			cursors[i] = answer.GetCursor()
			if f.learnAll(answer.GetRoutes()); cursors[i].GetListed() == "" && !answer.GetStale() {
				f.noteTold()
			}
		} else if !failing[i] && ctx.Err() == nil {
			lost(agents[i].Name, err)
		}
		pause := usualPause
		if failing[i] = err != nil; failing[i] || answer.GetStale() {
			i, pause = (i+1)%len(agents), nextAgentAfter
		}
		sched.Rest(ctx, pause)
	}
}
