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
}

// lend notes whose a backend is. The caller holds the lock.
func (g *pool) lend(b *backend, w *waiter) {
	g.stats.Borrows++
	g.lent[b] = Holder{Process: b.pid, Address: w.address, Since: time.Now()}
}

// holders lists those who have had their backends since the last round of tending, in the order of their processes. The caller holds mu.
func (p *Pools) holders(now time.Time) []Holder {
	all := []Holder{}
	for _, g := range p.pools {
		for b, h := range g.lent {
			if h.Pinned = !b.counted; now.Sub(h.Since) >= tendEvery {
				all = append(all, h)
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
