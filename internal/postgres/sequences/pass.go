package sequences

import (
	"context"
	"errors"
	"log/slog"
	"maps"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/jackc/pgx/v5/pgconn"

	"cellmend/internal/postgres/server"
	"cellmend/internal/sched"
	"cellmend/internal/timing"
)

const (
	// maxVisits bounds the databases that are passed over at once while their logins wait.
	maxVisits = 4
	// patience is how long logins wait for a visit that keeps failing. Only a client may be able to cure the
	// cause, as when the server gives out no more transaction IDs, so they are let in after that.
	patience = 5 * time.Second
	// These bound the pause before a failed step is tried again.
	firstRetry, longestRetry = 20 * time.Millisecond, 2 * time.Second
)

// databasesQuery lists the databases that may have sequences, with whether each is open. A limit of -2 marks one that is
// being dropped. Those in which a worker has run since before the promotion come first, since nothing holds that.
const databasesQuery = `select coalesce(string_agg(oid || ':' || datallowconn::int, ' '
		order by oid in (select datid from pg_stat_get_activity(null) where backend_type <> 'client backend') desc, oid), '')
	from pg_database where datconnlimit <> -2 and (datallowconn or datname <> 'template0')`

// Server is the promoted server.
type Server interface {
	// Ask runs a query about the whole cluster, and returns its first row.
	Ask(ctx context.Context, query string) ([]string, error)
	// Connect opens a session of the guard's in a database.
	Connect(ctx context.Context, database string) (*pgconn.PgConn, error)
}

// Pass passes over the sequences of a server that has been promoted.
type Pass struct {
	server Server
	log    *slog.Logger
	// complete is set once every database has been passed over. Any later one is a copy of such a database.
	complete atomic.Bool
	// turns has a value for each visit that logins wait for.
	turns chan struct{}
	// changed wakes Run when a visit has been asked for.
	changed chan struct{}

	mu sync.Mutex
	// visits are by their databases' IDs, and unstarted has those that Run has yet to start.
	visits    map[uint32]*visit
	unstarted []*visit
	// unchecked has the database of each process that was let go on because that database was closed.
	unchecked map[uint32]uint32
}

// visit is the work on one database.
type visit struct {
	*database
	// admitting is closed once logins may go on. Closed is set before that, if the database could not be entered.
	admitting chan struct{}
	closed    bool
	// done says that no sequence is left. The pass's lock guards it.
	done bool
}

// NewPass returns a Pass that admits nobody until it runs.
func NewPass(promoted Server, log *slog.Logger) *Pass {
	return &Pass{
		server: promoted, log: log, turns: make(chan struct{}, maxVisits), changed: make(chan struct{}, 1),
		visits: map[uint32]*visit{}, unchecked: map[uint32]uint32{},
	}
}

// Admit waits until one of the server's processes may enter a database.
func (p *Pass) Admit(ctx context.Context, process, database uint32) error {
	closed, err := p.await(ctx, database)
	if closed {
		// The visit may have looked before the database was opened for this very login.
		closed, err = p.await(ctx, database)
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	maps.DeleteFunc(p.unchecked, func(other, _ uint32) bool { return other == process || syscall.Kill(int(other), 0) == syscall.ESRCH })
	if closed {
		p.unchecked[process] = database
	}
	return err
}

// Confirm waits until a backend's client may hear that it has logged in. The server nearly always refuses one that was
// let go on to a closed database, but the database may have been opened in between.
func (p *Pass) Confirm(ctx context.Context, backend uint32) error {
	if p.complete.Load() {
		return nil
	}
	p.mu.Lock()
	database, unchecked := p.unchecked[backend]
	p.mu.Unlock()
	if !unchecked {
		return nil
	}
	if err := ctx.Err(); err != nil {
		return err
	}
	if err := p.Admit(ctx, backend, database); err != nil {
		return err
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	if _, unchecked = p.unchecked[backend]; unchecked {
		return errors.New("the database is closed to connections")
	}
	return nil
}

// await asks for a database's visit, unless it has one, and waits until that admits logins.
func (p *Pass) await(ctx context.Context, id uint32) (closed bool, err error) {
	if p.complete.Load() {
		return false, nil
	}
	p.mu.Lock()
	v := p.visits[id]
	if v == nil {
		v = &visit{database: &database{server: p.server, id: id}, admitting: make(chan struct{})}
		p.visits[id], p.unstarted = v, append(p.unstarted, v)
		p.wake()
	}
	p.mu.Unlock()
	for {
		select {
		case <-v.admitting:
			return v.closed, nil
		case <-ctx.Done():
			return false, ctx.Err()
		case <-time.After(patience):
		}
		// A process that waits here has a lock on its database. If DROP DATABASE or the like waits for that lock,
		// the visit's login waits behind it, and the server can't see the circle. It may also have the last connection.
		if since := v.entering.Load(); since != nil && time.Since(*since) > patience/2 {
			return false, errors.New("the guard can't log in to the database")
		}
	}
}

func (p *Pass) wake() {
	select {
	case p.changed <- struct{}{}:
	default:
	}
}

// Run does the visits that logins ask for, and those of all open databases, until ctx ends.
func (p *Pass) Run(ctx context.Context) {
	var running sync.WaitGroup
	defer running.Wait()
	progress := make(chan struct{}, 1)
	running.Go(func() { p.sweep(ctx, progress) })
	for {
		p.mu.Lock()
		unstarted := p.unstarted
		p.unstarted = nil
		p.mu.Unlock()
		for _, v := range unstarted {
			running.Go(func() { p.carryOut(ctx, v, progress) })
		}
		select {
		case <-p.changed:
		case <-ctx.Done():
			return
		}
	}
}

// sweep visits the open databases one by one, and looks again after each finished visit until the pass is complete.
func (p *Pass) sweep(ctx context.Context, progress <-chan struct{}) {
	for failures := 0; ctx.Err() == nil; {
		// A copy that was begun before its template's visit is in any list that is made after that visit.
		done := p.finished()
		row, err := p.server.Ask(ctx, databasesQuery)
		if err != nil {
			sched.Rest(ctx, timing.Backoff(firstRetry, failures, longestRetry))
			failures++
			continue
		}
		complete := true
		for entry := range strings.FieldsSeq(row[0]) {
			number, open, _ := strings.Cut(entry, ":")
			database := parseID(number)
			complete = complete && done[database]
			if open == "1" {
				_, _ = p.await(ctx, database) // the next look shows how it went
			}
		}
		if complete {
			p.complete.Store(true)
			return
		}
		select {
		case <-progress:
		case <-ctx.Done():
		}
	}
}

// finished returns the databases that have no sequence left.
func (p *Pass) finished() map[uint32]bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	done := map[uint32]bool{}
	for database, v := range p.visits {
		done[database] = v.done
	}
	return done
}

// carryOut tries a visit until it has succeeded, or has found its database closed or gone.
func (p *Pass) carryOut(ctx context.Context, v *visit, progress chan<- struct{}) {
	select {
	case p.turns <- struct{}{}:
	case <-ctx.Done():
		return
	}
	admit := sync.OnceFunc(func() { close(v.admitting); <-p.turns })
	began, warned := time.Now(), false
	err := v.passOver(ctx, admit)
	for failures := 0; err != nil && !errors.Is(err, errClosed); failures++ {
		if server.Full(err) {
			began = time.Now() // that passes by itself, and a login that waits is refused meanwhile
		}
		if !warned && ctx.Err() == nil && time.Since(began) > patience {
			warned = true
			p.log.Warn("a sequence that was copied by SET LOGGED or CREATE DATABASE may give values again", "database", v.name, "error", err)
			admit()
		}
		if !sched.Rest(ctx, timing.Backoff(firstRetry, failures, longestRetry)) {
			return
		}
		err = v.passOver(ctx, admit)
	}
	p.finish(v, err == nil)
	admit()
	if err == nil {
		select {
		case progress <- struct{}{}:
		default:
		}
	}
}

// finish forgets a visit that found its database closed, so that the next login asks for another.
func (p *Pass) finish(v *visit, done bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if v.done = done; done {
		return
	}
	delete(p.visits, v.id)
	select {
	case <-v.admitting:
	default:
		v.closed = true
	}
}

func parseID(text string) uint32 {
	id, _ := strconv.ParseUint(text, 10, 32) // it is as a query wrote it
	return uint32(id)
}
