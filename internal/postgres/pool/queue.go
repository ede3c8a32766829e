package pool

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"cellmend/internal/postgres/pgwire"
	"cellmend/internal/postgres/relogin"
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
	kind    *kind
	custom  []string
	key     string
	address string
	// turn is that of the session's last transaction.
	turn uint64
	// first puts it at the head of the queue. frees says that it ends a prepared transaction, for whose locks all backends may be waiting.
	first, frees bool
	// needsUnused says that only a backend which has served nobody will do.
	needsUnused bool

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
		i := slices.IndexFunc(g.idle, func(b *backend) bool { return b.awaits(w) })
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
	if len(g.queue) >= g.config.Queue && !w.first {
		g.stats.Refusals++
		return nil, fmt.Errorf("%w wait for the %d backends of this role and database, so this transaction was not begun", pgwire.ErrFull, g.config.Size)
	}
	if w.since = time.Now(); w.first {
		g.queue = slices.Insert(g.queue, 0, w)
	} else {
		g.queue = append(g.queue, w)
	}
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
	if len(g.queue) == 0 || !g.queue[0].first && now.Sub(g.queue[0].since) < g.config.Wait {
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
		g.setCounted(b, true)
	}
	g.offer(b)
	return g.all.unlock()
}

func (g *pool) offer(b *backend) {
	var first *waiter
	if len(g.queue) > 0 {
		first = g.queue[0]
	}
	if g.backends > g.sizeFor(first) || b.spent() && first != nil || b.turn != 0 && g.all.owesPlace(g) {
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
	g.all.supplyShort()
}

// sizeFor is how many backends the pool may have if a waiter needs one more. That may be nil.
func (g *pool) sizeFor(w *waiter) int {
	if w != nil && w.frees {
		return g.config.Size + 1
	}
	return g.config.Size
}

// discard ends a backend that a session had.
func (g *pool) discard(b *backend) {
	g.all.mu.Lock()
	defer g.all.mu.Unlock()
	g.close(b)
	g.supply()
}

// supply opens backends for the first waiters, as far as there are free places. For the others it has idle backends make way.
func (g *pool) supply() {
	coming := g.leaving
	for _, w := range g.queue[:min(len(g.queue), lookAhead)] {
		switch full := g.taken() >= g.sizeFor(w); {
		case g.opening >= maxOpening:
			return
		case w.served || time.Now().Before(w.kind.restUntil):
		case full && coming > 0:
			coming--
		case full && len(g.idle) > 0:
			g.evict(max(0, slices.IndexFunc(g.idle, (*backend).spent)))
		case full:
			return
		case !g.all.hasRoom(w):
			g.all.makeRoom(g, func(*pool) bool { return true })
			return
		default:
			w.served = true
			g.open(w.kind, w)
		}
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
	g.count(k, 1)
	g.opening++
	login, departures := k.login, g.all.departures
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
			g.fail(k, err, departures != g.all.departures)
		} else {
			b.counted, k.greeting, g.all.places = true, b.reported, max(1, b.places-ownPlaces)
			g.offer(b)
		}
		g.supply()
		g.all.unlock()()
	})
}

// fail takes the error of a login. The kind's waiters go on with those of its backends that suit them, as a plain server's sessions would.
// freed says that a backend has gone since the login began.
func (g *pool) fail(k *kind, err error, freed bool) {
	g.count(k, -1)
	g.forgetIfEmpty()
	refusal, _ := errors.AsType[*Refusal](err)
	full := refusal != nil && refusal.Said.Code == pgwire.TooManyConnections
	if k.crowdedOut = full && slices.ContainsFunc(g.queue, func(w *waiter) bool { return w.kind == k }); k.crowdedOut {
		if freed {
			return
		}
		if g.all.makeRoom(g, g.rivals(refusal)) || g.backends > 0 {
			k.restUntil = time.Now().Add(openRest)
			return
		}
	}
	if k.backends > 0 || len(k.warmers) > 0 {
		k.restUntil = time.Now().Add(openRest)
	}
	if k.backends == 0 {
		k.greeting = nil // so that the server judges the next login
	} else if !isBarred(err) {
		return
	}
	g.turnAway(func(w *waiter) error {
		if w.kind != k || g.mayServe(w) {
			return nil
		}
		return err
	})
}

// isBarred reports whether a login has failed for a reason that no wait will mend, such as a new password or a lost right.
func isBarred(err error) bool {
	const notAuthorized, noRight, databaseClosed = "28000", "42501", "55000"
	if refusal, ok := errors.AsType[*Refusal](err); ok {
		return slices.Contains([]string{notAuthorized, noRight, databaseClosed}, refusal.Said.Code)
	}
	return errors.Is(err, pgwire.ErrForbidden) || errors.Is(err, relogin.ErrRefused)
}

// mayServe reports whether one of the pool's present backends may yet come to a waiter.
func (g *pool) mayServe(w *waiter) bool {
	for b, l := range g.lent {
		if b.counted && b.kind == w.kind && w.mayFollow(l.wish.key, l.wish.custom) {
			return true
		}
	}
	return slices.ContainsFunc(g.idle, func(b *backend) bool { return b.fits(w) })
}
