package pool

import (
	"fmt"
	"slices"
	"time"

	"cellmend/internal/postgres/pgwire"
)

const (
	// maxOpening bounds the logins that one pool has under way.
	maxOpening = 4
	// A backend that does not fit the first waiter may go to a later one, among the first lookAhead. Once a waiter has been
	// passed over for patience, such a backend is replaced with one for it.
	lookAhead = 64
	patience  = 50 * time.Millisecond
	// openRest follows a login that failed.
	openRest = time.Second
)

// waiter is one session's wish for a backend. The pools' lock guards it.
type waiter struct {
	kind     *kind
	custom   []string
	settings []setting
	address  string
	// turn is that of the session's last transaction.
	turn uint64

	since, passedOver time.Time
	// served says that a backend is being opened for it.
	served bool
	// wake is called with no lock held, once it has left the queue with a backend or an error.
	wake    func()
	backend *backend
	err     error
}

// borrow returns an idle backend, or an error if the queue is full. With neither, the waiter has joined the queue.
func (g *pool) borrow(w *waiter) (*backend, error) {
	g.all.mu.Lock()
	defer g.all.mu.Unlock()
	for {
		// The session's last backend needs no reset. Otherwise the longest idle goes, so that the others may still meet their last sessions.
		i := slices.IndexFunc(g.idle, func(b *backend) bool { return b.turn == w.turn && w.turn != 0 })
		if i < 0 {
			i = slices.IndexFunc(g.idle, func(b *backend) bool { return b.fits(w) })
		}
		if i < 0 {
			break
		}
		b := g.idle[i]
		// A server says nothing to an idle backend's client, except that it is ending it.
		if g.idle = slices.Delete(g.idle, i, i+1); !b.socket.Stirred() {
			g.lend(b, w)
			return b, nil
		}
		g.close(b)
	}
	if len(g.queue) >= g.config.Queue {
		g.stats.Refusals++
		return nil, fmt.Errorf("%w wait for the %d backends of this role and database, so this transaction was not begun", pgwire.ErrFull, g.config.Size)
	}
	w.since = time.Now()
	g.queue = append(g.queue, w)
	g.supply()
	return nil, nil
}

// withdraw takes a waiter out of the queue, and reports whether it was there. It is then not woken.
func (g *pool) withdraw(w *waiter) (waited bool) {
	g.all.mu.Lock()
	defer g.all.mu.Unlock()
	i := slices.Index(g.queue, w)
	if i >= 0 {
		g.queue = slices.Delete(g.queue, i, i+1)
	}
	return i >= 0
}

// turnAway refuses the waiters for which there is a reason.
func (g *pool) turnAway(reason func(*waiter) error) {
	g.queue = slices.DeleteFunc(g.queue, func(w *waiter) bool {
		if w.err = reason(w); w.err != nil {
			g.stats.Refusals++
			g.all.woken = append(g.all.woken, w)
		}
		return w.err != nil
	})
}

// expire refuses those who have waited for too long.
func (g *pool) expire(now time.Time) {
	if len(g.queue) == 0 || now.Sub(g.queue[0].since) < g.config.Wait {
		return
	}
	late := fmt.Errorf("%w: none of the %d backends of this role and database came free within %v, so this transaction was not begun",
		pgwire.ErrFull, g.config.Size, g.config.Wait)
	g.turnAway(func(w *waiter) error {
		if now.Sub(w.since) < g.config.Wait {
			return nil
		}
		return late
	})
}

// unlock frees mu, and returns what wakes those who have left a queue meanwhile. That must be called, and not within a pump's step.
func (p *Pools) unlock() (wake func()) {
	woken := p.woken
	p.woken = nil
	p.mu.Unlock()
	return func() {
		for _, w := range woken {
			w.wake()
		}
	}
}

// giveBack takes a backend that is between transactions. A greeting that is not nil replaces its kind's. It returns what unlock does.
func (g *pool) giveBack(b *backend, greeting []setting) (wake func()) {
	g.all.mu.Lock()
	if delete(g.lent, b); greeting != nil {
		b.kind.greeting = greeting
	}
	if !b.counted {
		g.stats.Pinned--
		g.backends, b.kind.backends, b.counted = g.backends+1, b.kind.backends+1, true
	}
	g.offer(b)
	return g.all.unlock()
}

func (g *pool) offer(b *backend) {
	if g.backends > g.config.Size || b.spoiled && len(g.queue) > 0 {
		g.close(b)
		g.supply()
		return
	}
	now := time.Now()
	for i, w := range g.queue[:min(len(g.queue), lookAhead)] {
		if b.fits(w) {
			// The few before it move back, so that a long queue need not move up.
			copy(g.queue[1:], g.queue[:i])
			g.queue[0], g.queue, w.backend = nil, g.queue[1:], b
			g.lend(b, w)
			g.stats.Waits, g.stats.Waited = g.stats.Waits+1, g.stats.Waited+now.Sub(w.since)
			g.all.woken = append(g.all.woken, w)
			return
		}
		if w.passedOver.IsZero() {
			w.passedOver = now
		} else if !w.served && now.Sub(w.passedOver) > patience && now.After(w.kind.restUntil) {
			break
		}
	}
	b.idleSince, g.idle = now, append(g.idle, b)
	g.supply()
}

// discard ends a backend that a session had.
func (g *pool) discard(b *backend) {
	g.all.mu.Lock()
	defer g.all.mu.Unlock()
	g.close(b)
	g.supply()
}

// pin frees the place of a backend that its session keeps.
func (g *pool) pin(b *backend) {
	g.all.mu.Lock()
	defer g.all.mu.Unlock()
	if b.counted {
		b.counted = false
		g.stats.Pinned++
		g.uncount(b.kind)
		g.supply()
	}
}

// supply opens backends for the first waiters, as far as there are free places, or idle backends to make way.
func (g *pool) supply() {
	for _, w := range g.queue[:min(len(g.queue), lookAhead)] {
		if g.opening >= maxOpening || g.backends >= g.config.Size && len(g.idle) == 0 {
			return
		}
		if w.served || time.Now().Before(w.kind.restUntil) {
			continue
		}
		if g.backends >= g.config.Size {
			i := max(0, slices.IndexFunc(g.idle, func(b *backend) bool { return b.spoiled }))
			g.close(g.idle[i])
			g.idle = slices.Delete(g.idle, i, i+1)
		}
		w.served = true
		g.open(w.kind, w)
	}
}

// open begins the login of a backend, for a waiter or for none. The caller holds the lock.
func (g *pool) open(k *kind, w *waiter) {
	if g.all.life.Err() != nil {
		k.restUntil = time.Now().Add(openRest)
		return
	}
	var reader *codeReader
	var query string
	if g.current() == nil && g.opening == 0 {
		reader, query = g.all.Changes.beginReading(g.code.Load(), k.login.LogEnd, true)
	}
	g.backends, g.opening, k.backends = g.backends+1, g.opening+1, k.backends+1
	login := k.login
	g.all.running.Go(func() {
		b, err := open(g.all.life, k, login, reader, query)
		if err == nil && reader != nil {
			g.learn(reader.finish())
		}
		g.all.mu.Lock()
		if g.opening--; w != nil {
			w.served = false
		}
		if err != nil {
			g.fail(k, err)
		} else {
			b.counted, k.greeting = true, b.reported
			g.offer(b)
		}
		g.supply()
		g.all.unlock()()
	})
}

// fail takes the error of a login. The kind's waiters go on with the backends that it has, as a plain server's sessions would.
func (g *pool) fail(k *kind, err error) {
	g.uncount(k)
	if g.forgetIfEmpty(); k.backends > 0 || len(k.warmers) > 0 {
		k.restUntil = time.Now().Add(openRest)
	}
	if k.backends > 0 {
		return
	}
	k.greeting = nil // so that the server judges the next login
	g.turnAway(func(w *waiter) error {
		if w.kind != k {
			return nil
		}
		return err
	})
}
