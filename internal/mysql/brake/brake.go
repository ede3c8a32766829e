package brake

import (
	"sync/atomic"
	"time"
)

const (
	// An applier lags once an entry has waited for lagging. Its backlog may then be what it applies in longestBacklog.
	lagging, longestBacklog = time.Second, 2 * time.Second
	// A pause changes by an eighth at each step.
	shortestPause, longestPause, step = 200 * time.Microsecond, 100 * time.Millisecond, 20 * time.Millisecond
)

// Gauge is that of one run of a follower's server. It is not for concurrent use.
type Gauge struct {
	// At began, the applier had got to from, and had been given the entries up to goal.
	began      time.Time
	from, goal uint64
	// backlog is the most entries that it should have waiting, or 0 while it does not lag.
	backlog uint64
}

// Note takes how far the applier has got and should get. It returns the index up to which the follower has room, or 0 for no limit.
func (g *Gauge) Note(now time.Time, applied, commit uint64) (roomUntil uint64) {
	switch passed := now.Sub(g.began); {
	case passed >= lagging && g.from < g.goal:
		g.backlog = uint64(float64(applied-g.from) * longestBacklog.Seconds() / passed.Seconds())
	case applied >= g.goal:
		g.backlog = 0
	}
	if applied >= g.goal {
		g.began, g.from, g.goal = now, applied, commit
	}
	if g.backlog == 0 {
		return 0
	}
	return applied + g.backlog
}

// Brake is a primary's.
type Brake struct {
	roomUntil atomic.Uint64
	// These belong to the caller of Pause.
	pause   time.Duration
	stepped time.Time
}

// QuorumHasRoom takes the index up to which a write quorum has room, or 0 for no limit.
func (b *Brake) QuorumHasRoom(until uint64) { b.roomUntil.Store(until) }

// Pause says how long the next batch must wait to enter a log that has this end.
func (b *Brake) Pause(now time.Time, end uint64) time.Duration {
	const eighth = 8
	switch until := b.roomUntil.Load(); {
	case now.Sub(b.stepped) < step:
		return b.pause
	case until > 0 && end > until:
		b.pause = min(max(b.pause+b.pause/eighth, shortestPause), longestPause)
	case b.pause <= shortestPause || now.Sub(b.stepped) > lagging:
		b.pause = 0
	default:
		b.pause -= b.pause / eighth
	}
	b.stepped = now
	return b.pause
}
