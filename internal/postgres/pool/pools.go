package pool

import (
	"cmp"
	"context"
	"log/slog"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"cellmend/internal/postgres/relogin"
	"cellmend/internal/sched"
)

const (
	// A backend closes after idleFor with no work, or after deserted with no session that could use it. The latter is well within the
	// five seconds for which DROP DATABASE waits.
	idleFor, deserted = 5 * time.Minute, 2 * time.Second
	// A backend that can't change hands waits this long for its session, so that a run of DDL needs only one.
	spoiledFor = 250 * time.Millisecond
	tendEvery  = 250 * time.Millisecond
	// refreshEvery bounds how often a pool with no work reads its database's code again.
	refreshEvery = 5 * time.Second
)

// Server is a replica's, as one login sees it.
type Server interface {
	Dial(context.Context) (net.Conn, error)
	// CheckUnchanged fails if the login would now have another Identity.
	CheckUnchanged(context.Context) error
}

// Login is all that decides what a new backend is like. Its client has proved the password, and has passed the access rules.
type Login struct {
	User, Database string
	// DatabaseID tells the database from an earlier one of its name, which may have had other code.
	DatabaseID uint32
	// Packet is the startup packet, with no application_name. Identity stands for the role, the database and their defaults.
	Packet   []byte
	Identity string
	Key      relogin.Key
	// Superuser says that the server would give the role the places that it keeps for its operator.
	Superuser bool
	Config    Config
	Server    Server
	// Standby says that the server is one, and LogEnd is where the replica's log ended at the login.
	Standby bool
	LogEnd  uint64
}

// Pools has one server's pools, one for each role and database. It is safe for concurrent use.
type Pools struct {
	// Changes must be told of each commit that changes a catalog.
	Changes Changes
	// AwaitChanges may be set before any session begins. It returns once Changes has been told of all that the server shows.
	// If its context has ended, it fails only if it would have to wait.
	AwaitChanges func(context.Context) error
	// ShowHolders may be set before any session begins. It is told of each change in who has kept a backend for a quarter of a second.
	ShowHolders func([]Holder)
	// Log may be set before any session begins.
	Log *slog.Logger
	// showing guards shown, and is held while that is being told.
	showing sync.Mutex
	shown   []Holder

	life    context.Context
	stop    context.CancelFunc
	running sync.WaitGroup
	turns   atomic.Uint64
	// hurried is a context that has ended.
	hurried context.Context
	// prepared is the sum of the sessions' charged bytes.
	prepared atomic.Int64

	// mu guards all pools, their kinds and their queues.
	mu      sync.Mutex
	pools   map[poolKey]*pool
	tending bool
	budget
	// woken has the waiters that have left a queue since mu was taken.
	woken []*waiter
	// sessions has the open ones by their keys for cancelling.
	sessions map[CancelKey]*Session
}

// New returns Pools with no backend. The caller must call Close.
func New() *Pools {
	p := &Pools{Log: slog.New(slog.DiscardHandler), pools: map[poolKey]*pool{}, sessions: map[CancelKey]*Session{}}
	p.life, p.stop = context.WithCancel(context.Background())
	hurried, end := context.WithCancel(p.life)
	end()
	p.hurried = hurried
	return p
}

// Close ends the idle backends. Every session must have been closed.
func (p *Pools) Close() {
	p.stop()
	p.running.Wait()
	p.Flush()
}

type poolKey struct {
	user, database string
	databaseID     uint32
}

// kindKey has the password's key, so that a backend which a new password has opened never serves a client of the old one.
type kindKey struct {
	identity, packet string
	password         relogin.Key
}

// pool is that of one role in one database.
type pool struct {
	all    *Pools
	config Config
	kinds  map[kindKey]*kind
	// idle has the longest idle first. None of them fits any of the first waiters.
	idle  []*backend
	queue []*waiter
	lent  map[*backend]lending
	// backends counts those that take up a place, which include the opening ones. So do the leaving ones, which have been closed.
	backends, opening, leaving int
	// logged has the reasons for pins that the log has been given since loggedSince.
	logged      []string
	loggedSince time.Time
	stats       Stats
	// refreshed is when a backend last made way for a reading of the code.
	refreshed time.Time
	// code may be read without the lock.
	code atomic.Pointer[code]
}

// kind is a login whose backends can stand for each other.
type kind struct {
	pool  *pool
	login Login
	// greeting is what a new backend last reported, or nil.
	greeting []setting
	// users counts its sessions and those who keep it warm, and left is when the last of them went.
	users, backends int
	left            time.Time
	// warmers has how many backends each of the latter wants.
	warmers []int
	// No backend is opened before restUntil, since the last try failed.
	restUntil time.Time
	// crowdedOut says that this was for want of a place, so that the rest ends when a backend has gone.
	crowdedOut bool
}

// Stats describes one pool.
type Stats struct {
	User, Database string
	// Backends counts those in the pool, of which some are Busy. Pinned ones are not among them.
	Size, Backends, Busy, Pinned int
	// Sessions counts those that are attached here, of which some are Waiting.
	Sessions, Waiting int
	// Of the Borrows of a backend, some were Waits, which took Waited in all. Refusals got none.
	Borrows, Waits, Refusals uint64
	Waited                   time.Duration
}

// Stats describes each pool, by role and then by database.
func (p *Pools) Stats() (all []Stats) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, g := range p.pools {
		s := g.stats
		s.Size, s.Backends, s.Waiting = g.config.Size, g.backends-g.opening, len(g.queue)
		s.Busy = s.Backends - len(g.idle)
		all = append(all, s)
	}
	byName := func(a, b Stats) int { return cmp.Or(cmp.Compare(a.User, b.User), cmp.Compare(a.Database, b.Database)) }
	slices.SortFunc(all, func(a, b Stats) int { return cmp.Or(byName(a, b), b.Backends-a.Backends) })
	// The pool of a database that has been replaced has no backends, and is left out.
	return slices.CompactFunc(all, func(a, b Stats) bool { return byName(a, b) == 0 })
}

// Idle lists the processes of the backends that no session has. They have no request to run, so they may outlast a promotion.
func (p *Pools) Idle() (processes []uint32) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, g := range p.pools {
		for _, b := range g.idle {
			processes = append(processes, b.pid)
		}
	}
	return processes
}

// Flush ends the idle backends.
func (p *Pools) Flush() {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, g := range p.pools {
		g.closeIdle(func(*backend) bool { return true })
	}
}

// Warm keeps some backends ready for a login until ctx ends. It returns once there is one, or at once if the server has no room for spares.
func (p *Pools) Warm(ctx context.Context, login Login, backends int) error {
	p.mu.Lock()
	k := p.join(login)
	k.warmers = append(k.warmers, backends)
	room := p.hasSpareRoom()
	p.mu.Unlock()
	context.AfterFunc(ctx, func() {
		p.mu.Lock()
		defer p.mu.Unlock()
		i := slices.Index(k.warmers, backends)
		k.warmers = slices.Delete(k.warmers, i, i+1)
		k.leave()
	})
	if !room {
		return nil
	}
	_, err := p.greet(ctx, k)
	return err
}

// join counts one more user of a login's kind. The caller holds mu.
func (p *Pools) join(login Login) *kind {
	names, id := poolKey{login.User, login.Database, login.DatabaseID}, kindKey{login.Identity, string(login.Packet), login.Key}
	g := p.pools[names]
	if g == nil {
		g = &pool{all: p, kinds: map[kindKey]*kind{}, lent: map[*backend]lending{}, stats: Stats{User: login.User, Database: login.Database}}
		p.pools[names] = g
	}
	k := g.kinds[id]
	if k == nil {
		k = &kind{pool: g}
		g.kinds[id] = k
	}
	// The latest login has the present configuration.
	k.login, g.config = login, login.Config
	if k.users++; !p.tending {
		p.tending = true
		p.running.Go(p.tend)
	}
	return k
}

func (k *kind) leave() { k.users, k.left = k.users-1, time.Now() }

// greet returns what a new backend of a kind reports. Only the first login of a kind waits for one.
func (p *Pools) greet(ctx context.Context, k *kind) ([]setting, error) {
	p.mu.Lock()
	greeting := k.greeting
	if p.mu.Unlock(); greeting != nil {
		return greeting, nil
	}
	return p.sample(ctx, &waiter{kind: k})
}

// hasLiveBackend reports whether the pool has one that has logged in, and is not known to have ended.
func (g *pool) hasLiveBackend() bool {
	g.all.mu.Lock()
	defer g.all.mu.Unlock()
	for len(g.idle) > 0 && g.idle[0].socket.Stirred() {
		g.evict(0)
	}
	return g.backends > g.opening
}

// sample waits for a backend, and gives it straight back. It returns what a new one of that kind reports.
func (p *Pools) sample(ctx context.Context, w *waiter) ([]setting, error) {
	k, done := w.kind, make(chan struct{})
	w.wake = func() { close(done) }
	b, err := k.pool.borrow(w)
	if b == nil && err == nil {
		select {
		case <-done:
		case <-ctx.Done():
			if k.pool.withdraw(w) {
				return nil, ctx.Err()
			}
			<-done
		}
		b, err = w.backend, w.err
	}
	if err != nil {
		return nil, err
	}
	p.mu.Lock()
	greeting := k.greeting
	if p.mu.Unlock(); greeting == nil {
		greeting = with(b.reported, applicationName, b.firstName)
	}
	k.pool.giveBack(b, nil)()
	return greeting, nil
}

// tend runs while there is a pool.
func (p *Pools) tend() {
	for more := true; more && sched.Rest(p.life, tendEvery); {
		p.mu.Lock()
		for names, g := range p.pools {
			if g.tend(time.Now()); len(g.kinds) == 0 {
				delete(p.pools, names)
			}
		}
		more = len(p.pools) > 0
		p.tending = more
		holders := p.holders(time.Now())
		p.unlock()()
		p.show(holders)
	}
}

func (g *pool) tend(now time.Time) {
	g.closeIdle(func(b *backend) bool {
		k := b.kind
		spare := now.Sub(b.idleSince) > idleFor && k.backends > g.warmCount(k) || b.spent() && now.Sub(b.idleSince) > spoiledFor
		return spare || g.backends > g.config.Size || k.users == 0 && now.Sub(k.left) > deserted || b.socket.Stirred()
	})
	g.expire(now)
	g.refresh(now)
	g.supply()
	for id, k := range g.kinds {
		if k.users == 0 && k.backends == 0 {
			delete(g.kinds, id)
		}
		for k.backends < g.warmCount(k) && g.taken() < g.config.Size && g.opening < maxOpening && now.After(k.restUntil) && g.all.hasSpareRoom() {
			g.open(k, nil)
		}
	}
}

// refresh keeps a warm pool's code up to date, so that the first transaction after a failover need not read it. It replaces one
// backend, since a new one reads the code as it opens.
func (g *pool) refresh(now time.Time) {
	if g.current() != nil || g.opening > 0 || len(g.idle) == 0 || now.Sub(g.refreshed) < refreshEvery {
		return
	}
	if b := g.idle[0]; len(b.kind.warmers) > 0 && now.Sub(b.idleSince) > time.Second && now.After(b.kind.restUntil) {
		g.idle, g.refreshed = slices.Delete(g.idle, 0, 1), now
		g.close(b)
		g.open(b.kind, nil)
	}
}

// warmCount is how many backends a kind is to have with no demand. It leaves room for the other kinds.
func (g *pool) warmCount(k *kind) int {
	if len(k.warmers) == 0 {
		return 0
	}
	return min(slices.Max(k.warmers), max(1, g.config.Size/len(g.kinds)))
}

func (g *pool) closeIdle(due func(*backend) bool) {
	g.idle = slices.DeleteFunc(g.idle, func(b *backend) bool {
		if !due(b) {
			return false
		}
		g.close(b)
		return true
	})
}

// forgetIfEmpty drops the code of a pool with no backend, since the next may be of a server with other data.
func (g *pool) forgetIfEmpty() {
	if g.backends == 0 {
		g.code.Store(nil)
	}
}

// current returns the pool's code if no commit has outdated it, and otherwise nil.
func (g *pool) current() *code {
	if c := g.code.Load(); c != nil && c.count == g.all.Changes.count.Load() {
		return c
	}
	return nil
}

// learn keeps some code that has been read, unless it is in doubt or the pool has newer.
func (g *pool) learn(c *code) {
	if old := g.code.Load(); !c.pending && (old == nil || old.count < c.count) {
		g.code.CompareAndSwap(old, c)
	}
}
