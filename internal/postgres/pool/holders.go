package pool

import (
	"cmp"
	"slices"
	"time"
)

// Holder is a client that has had a backend for some time. The server sees only the port, so it can't say who that is.
type Holder struct {
	Process uint32    `json:"pid"`
	Address string    `json:"client"`
	Since   time.Time `json:"since"`
	Pinned  bool      `json:"pinned"`
	// Reason says what has pinned it.
	Reason string `json:"reason,omitempty"`
}

// lending is a backend's Holder, and the wish that it was lent for.
type lending struct {
	Holder
	wish *waiter
}

// lend notes whose a backend is. The caller holds the lock.
func (g *pool) lend(b *backend, w *waiter) {
	g.stats.Borrows++
	g.lent[b] = lending{Holder{Process: b.pid, Address: w.address, Since: time.Now()}, w}
}

// pin frees the place of a backend that its session keeps. The log gets each of a pool's reasons at most once in logEvery.
func (g *pool) pin(b *backend, why string) {
	const logEvery, mostReasons = time.Minute, 100
	g.all.mu.Lock()
	defer g.all.mu.Unlock()
	h := g.lent[b]
	h.Pinned, h.Reason = true, why
	if g.lent[b] = h; !b.counted {
		return
	}
	g.setCounted(b, false)
	g.supply()
	if time.Since(g.loggedSince) > logEvery {
		g.logged, g.loggedSince = nil, time.Now()
	}
	if len(g.logged) < mostReasons && !slices.Contains(g.logged, why) {
		g.logged = append(g.logged, why)
		stats := g.stats
		g.all.running.Go(func() {
			g.all.Log.Info("a pooled session keeps its backend", "reason", why, "user", stats.User, "database", stats.Database,
				"client", h.Address, "pid", h.Process, "pinned", stats.Pinned)
		})
	}
}

// holders lists those who have had their backends since the last round of tending, in the order of their processes. The caller holds mu.
func (p *Pools) holders(now time.Time) []Holder {
	all := []Holder{}
	for _, g := range p.pools {
		for _, h := range g.lent {
			if now.Sub(h.Since) >= tendEvery {
				all = append(all, h.Holder)
			}
		}
	}
	slices.SortFunc(all, func(a, b Holder) int { return cmp.Compare(a.Process, b.Process) })
	return all
}

// show passes a list on to ShowHolders if it is new. That may wait for a disk, so a list that finds it busy is left for the next round.
func (p *Pools) show(holders []Holder) {
	if p.ShowHolders == nil || !p.showing.TryLock() {
		return
	}
	if p.shown != nil && slices.Equal(holders, p.shown) {
		p.showing.Unlock()
		return
	}
	p.shown = holders
	p.running.Go(func() {
		defer p.showing.Unlock()
		p.ShowHolders(holders)
	})
}
