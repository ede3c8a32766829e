package pool

import (
	"context"
	"errors"
	"os"
	"slices"
	"syscall"
	"time"

	"cellmend/internal/sched"
)

const (
	// ownPlaces is left for the connections that do not pass the port, such as the guard's and a backup's.
	ownPlaces = 4
	// A closed backend counts until its process has ended, or for longestLeave. A client that is not pooled waits for that up to wayPatience.
	longestLeave, wayPatience = 30 * time.Second, time.Second
)

// budget shares out one server's connections among its pools and its other clients. The pools' lock guards it.
type budget struct {
	// places is how many there are, apart from the operator's. It is 0 until a backend has told.
	places int
	// pooled counts the backends in all pools, and leaving those that have been closed. others counts the pinned ones, and the clients that are not pooled.
	pooled, leaving, others int
	pinned                  int
	// departures counts the places that have come free.
	departures uint64
	// short has the pools that wait for one, the earliest first.
	short []*pool
}

func (b *budget) taken() int { return b.pooled + b.leaving + b.others }

// share is what the pools may keep or ask for, however many other clients there are. The server still has the last word.
func (b *budget) share() int { return max(1, b.places/4) }

// hasSpareRoom reports whether a backend may be opened that nobody waits for.
func (b *budget) hasSpareRoom() bool { return b.places == 0 || 2*b.taken() < b.places }

// hasRoom reports whether a backend may be opened for a waiter. The server would not keep a superuser out of its operator's places.
func (b *budget) hasRoom(w *waiter) bool {
	share := b.share()
	if w.kind.login.Superuser {
		share = 1
	}
	return b.places == 0 || b.taken() < b.places || b.pooled+b.leaving < share || w.frees
}

// taken counts the places in the pool that are not free.
func (g *pool) taken() int { return g.backends + g.leaving }

func (g *pool) count(k *kind, more int) {
	g.backends += more
	k.backends += more
	g.all.pooled += more
}

// setCounted moves a backend between its pool and the pinned ones.
func (g *pool) setCounted(b *backend, counted bool) {
	more := -1
	if b.counted = counted; counted {
		more = 1
	}
	g.count(b.kind, more)
	g.stats.Pinned -= more
	g.all.others -= more
	g.all.pinned -= more
}

// mayPin reports whether one more session may keep a backend for good. Those must leave the pools their share.
func (g *pool) mayPin() bool {
	g.all.mu.Lock()
	defer g.all.mu.Unlock()
	return g.all.pinned < g.all.places-g.all.share()
}

// rivals returns which pools count towards the limit for which the server has refused one of this pool's logins.
func (g *pool) rivals(refusal *Refusal) func(*pool) bool {
	switch refusal.Said.Routine {
	case "InitializeSessionUserId":
		return func(other *pool) bool { return other.stats.User == g.stats.User }
	case "CheckMyDatabase":
		return func(other *pool) bool { return other.stats.Database == g.stats.Database }
	}
	return func(*pool) bool { return true }
}

// makeRoom notes that a pool waits for a place, and has an idle backend of one of some pools make way. It reports whether one is leaving.
func (p *Pools) makeRoom(needy *pool, among func(*pool) bool) (coming bool) {
	if !slices.Contains(p.short, needy) {
		p.short = append(p.short, needy)
	}
	if p.leaving < len(p.short) {
		// Two busy pools would otherwise take a place from each other at every pause.
		p.evictIdlest(func(g *pool) bool {
			return among(g) && (g == needy || needy.backends == 0 || time.Since(g.idle[0].idleSince) > patience)
		})
	}
	return p.leaving > 0
}

// owesPlace reports whether a busy pool must give up a backend, since another that has far fewer waits for a place.
func (p *Pools) owesPlace(g *pool) bool {
	return p.leaving == 0 && p.taken() >= p.places && slices.ContainsFunc(p.short, func(needy *pool) bool {
		return needy != g && len(needy.queue) > 0 && (needy.backends == 0 || needy.backends+1 < g.backends)
	})
}

// evictIdlest closes the backend that has been idle for longest in some pools, and returns it, or nil.
func (p *Pools) evictIdlest(among func(*pool) bool) *backend {
	var idlest *pool
	for _, g := range p.pools {
		if len(g.idle) > 0 && among(g) && (idlest == nil || g.idle[0].idleSince.Before(idlest.idle[0].idleSince)) {
			idlest = g
		}
	}
	if idlest == nil {
		return nil
	}
	return idlest.evict(0)
}

func (g *pool) evict(i int) *backend {
	b := g.idle[i]
	g.idle = slices.Delete(g.idle, i, i+1)
	g.close(b)
	return b
}

// supplyShort lets the pools that wait for a place try again, in order.
func (p *Pools) supplyShort() {
	short := p.short
	p.short = nil
	for _, g := range short {
		g.supply()
	}
}

// depart follows the end of one of the server's connections.
func (p *Pools) depart() {
	p.departures++
	for _, g := range p.short {
		for _, k := range g.kinds {
			if k.crowdedOut {
				k.crowdedOut, k.restUntil = false, time.Time{}
			}
		}
	}
	p.supplyShort()
}

// Admit counts a client that is not pooled until leave is called, once. If the server may be full, an idle backend first makes way for it.
func (p *Pools) Admit(ctx context.Context) (leave func()) {
	var evicted *backend
	p.mu.Lock()
	if p.others++; p.taken() > p.places && p.pooled > p.share() {
		evicted = p.evictIdlest(func(*pool) bool { return true })
	}
	if p.mu.Unlock(); evicted != nil {
		select {
		case <-evicted.gone:
		case <-time.After(wayPatience):
		case <-ctx.Done():
		}
	}
	return func() {
		p.mu.Lock()
		defer p.mu.Unlock()
		p.others--
		p.depart()
	}
}

// close ends a backend that is not among the idle ones. Its place stays taken until it has gone. The caller holds the lock.
func (g *pool) close(b *backend) {
	p := g.all
	_, _ = b.socket.Write(appendMessage(nil, 'X')) // without it, the server would log a lost connection
	_ = b.socket.Close()
	own := 1
	if delete(g.lent, b); !b.counted {
		own = 0
		g.setCounted(b, true)
	}
	g.count(b.kind, -1)
	if g.forgetIfEmpty(); p.life.Err() != nil {
		return
	}
	g.leaving, p.leaving = g.leaving+own, p.leaving+1
	p.running.Go(func() {
		awaitExit(p.life, b.pid)
		close(b.gone)
		p.mu.Lock()
		defer p.mu.Unlock()
		g.leaving, p.leaving = g.leaving-own, p.leaving-1
		p.depart()
		g.supply()
	})
}

// awaitExit returns once a process has ended. One whose client has gone may finish its statement first.
func awaitExit(ctx context.Context, pid uint32) {
	ctx, cancel := context.WithTimeout(ctx, longestLeave)
	defer cancel()
	process, err := os.FindProcess(int(pid))
	if err != nil {
		return
	}
	defer func() { _ = process.Release() }() // it only closes a handle
	const none, longestPause = syscall.Signal(0), 50 * time.Millisecond
	for pause := time.Millisecond; !errors.Is(process.Signal(none), os.ErrProcessDone) && sched.Rest(ctx, pause); {
		pause = min(pause+pause/2, longestPause)
	}
}
