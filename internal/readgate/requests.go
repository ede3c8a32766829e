package readgate

import (
	"context"
	"time"

	"cellmend/internal/sched"
)

// tellEvery keeps the telling of requests from costing a busy primary anything.
const tellEvery = 500 * time.Millisecond

// requestWatcher is a Quorum that wants to know of requests, as package engine describes.
type requestWatcher interface{ NoteRequests() }

// tellOfRequests tells the guard that clients send requests, for as long as they do. It never wakes an idle primary.
func (g *Gate) tellOfRequests(ctx context.Context) {
	watcher, watches := g.opts.Quorum.(requestWatcher)
	for watches && sched.Rest(ctx, tellEvery) {
		came := make(chan struct{})
		g.set(func() { g.rounds.nextRequest = came })
		select {
		case <-came:
			sched.Ask(ctx, g.opts.Sched, func() struct{} { watcher.NoteRequests(); return struct{}{} })
		case <-ctx.Done():
		}
	}
}
