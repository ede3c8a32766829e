package commitgate

import (
	"context"
	"time"

	"cellmend/internal/postgres/wal"
	"cellmend/internal/sched"
)

// A backend that has lost its processor in the middle of a record is waited for vainPulls times, for twice as long each time.
// A flush then waits for it inside the server.
const vainPulls, firstPullRest = 6, 100 * time.Microsecond

// pulls bring records from the server's memory into the log, and sync them there, so that no answer waits for the server to flush.
type pulls struct {
	// wanted is the furthest record that anyone has waited for. Any up to givenUp is left to a flush.
	wanted, givenUp wal.LSN
	wake            chan struct{}
}

// pull reports whether a record that is not durable yet will be made so with no flush, and if so starts that. The caller holds mu.
func (g *Gate) pull(goal wal.LSN) bool {
	p := &g.pulls
	if !g.log.Gated || g.memory.finished == nil || goal <= g.log.Durable || goal <= p.givenUp || goal-g.log.Durable > wal.MaxFinished {
		return false
	}
	if goal > p.wanted {
		p.wanted = goal
		sched.Nudge(p.wake)
	}
	return true
}

// keepPulling runs until ctx ends. All that is wanted during one sync shares the next.
func (g *Gate) keepPulling(ctx context.Context, finished *wal.Finished) {
	for {
		select {
		case <-g.pulls.wake:
		case <-ctx.Done():
			return
		}
		for vain := 0; ctx.Err() == nil; {
			durable, wanted := g.pullState()
			if durable >= wanted {
				break
			}
			err := g.opts.Replica.Take(finished.Records)
			if now, _ := g.pullState(); now > durable {
				vain = 0
			} else if err != nil || vain == vainPulls {
				g.set(func() { g.pulls.givenUp = g.pulls.wanted }) // the stream meets the same error, and reports it
				break
			} else {
				sched.Rest(ctx, firstPullRest<<vain)
				vain++
			}
		}
	}
}

func (g *Gate) pullState() (durable, wanted wal.LSN) {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.log.Durable, g.pulls.wanted
}
