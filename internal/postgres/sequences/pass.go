package sequences

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/jackc/pgx/v5/pgconn"

	"cellmend/internal/postgres/server"
	"cellmend/internal/postgres/wal"
	"cellmend/internal/sched"
	"cellmend/internal/timing"
)

const (
	// maxVisits bounds the databases that are passed over at once while their logins wait.
	maxVisits = 4
	// patience is how long a login waits for a visit that is stuck, before it is refused.
	patience = 5 * time.Second
	// clientsFirst is how long after the promotion only those databases are visited that logins ask for.
	clientsFirst = 500 * time.Millisecond
	// warnAfter is how many tries fail before that is logged, and the visit gives up its turn.
	warnAfter = 5
	// These bound the pause before a failed step is tried again.
	firstRetry, longestRetry = 20 * time.Millisecond, 2 * time.Second
)

// databasesQuery lists the databases that may have sequences, with whether each is open. A limit of -2 marks one that is
// being dropped.
const databasesQuery = `select coalesce(string_agg(oid || ':' || datallowconn::int, ' ' order by oid), '')
	from pg_database where datconnlimit <> -2 and (datallowconn or datname <> 'template0')`

// Server is the promoted server.
type Server interface {
	// Ask runs a query about the whole cluster, and returns its first row.
	Ask(ctx context.Context, query string) ([]string, error)
	// Prepare does whatever else must come before anybody enters a database, given its ID.
	Prepare(ctx context.Context, database uint32) error
	// Connect opens a session of the guard's in a database.
	Connect(ctx context.Context, database string) (*pgconn.PgConn, error)
	// FirstPagesThat returns files whose first page, as the server has it, is sure to pass a test.
	FirstPagesThat(ctx context.Context, files map[wal.File]bool, passes func(page []byte) bool) []wal.File
}

// Pass passes over the sequences of a server that has been promoted.
type Pass struct {
	server Server
	log    *slog.Logger
	// complete is set once every database has been passed over. Any later one is a copy of such a database.
	complete atomic.Bool
	// checkpointed is set once the files have every page as it was at the promotion.
	checkpointed atomic.Bool
	// turns has a value for each visit that logins wait for.
	turns chan struct{}
	// changed wakes Run when a visit has been asked for.
	changed chan struct{}
	// limit keeps the limit of transaction IDs from moving while guests are admitted on the strength of it. It is taken before mu.
	limit sync.Mutex

	mu sync.Mutex
	// visits are by their databases' IDs, and unstarted has those that Run has yet to start.
	visits    map[uint32]*visit
	unstarted []*visit
	// unchecked has the database of each process that was let go on because that database was closed.
	unchecked map[uint32]uint32
}

// admission says who may enter a database.
type admission int

const (
	nobody admission = iota
	// guests are clients that can't draw, since the guard has locked pg_sequence, and guestsAtLimit since there are no transaction IDs.
	guests
	guestsAtLimit
	// everybody says that no sequence is left.
	everybody
	// closed says that the database could not be entered, so the server will refuse a login itself.
	closed
)

// visit is the work on one database. The pass's lock guards all but that.
type visit struct {
	*database
	admits admission
	// moved is closed, and replaced, when admits changes.
	moved chan struct{}
	// guests are by their process IDs.
	guests map[uint32]*os.Process
	// since is when admits last changed, and failing since when each try has failed, with failure for the last.
	since, failing time.Time
	failure        error
	// yield gives up its turn, if it still has that.
	yield func()
}

func (v *visit) setAdmits(admits admission) {
	if admits != guests && admits != guestsAtLimit {
		for _, guest := range v.guests {
			_ = guest.Release() // that only closes a descriptor
		}
		clear(v.guests)
	}
	close(v.moved)
	v.admits, v.moved, v.since, v.failing = admits, make(chan struct{}), time.Now(), time.Time{}
}

func (p *Pass) admit(v *visit, admits admission) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if v.setAdmits(admits); admits == closed {
		delete(p.visits, v.id) // the next login asks for another visit
	}
	v.yield()
}

func (p *Pass) admits(v *visit) admission {
	p.mu.Lock()
	defer p.mu.Unlock()
	return v.admits
}

// NewPass returns a Pass that admits nobody until it runs.
func NewPass(promoted Server, log *slog.Logger) *Pass {
	return &Pass{
		server: promoted, log: log, turns: make(chan struct{}, maxVisits), changed: make(chan struct{}, 1),
		visits: map[uint32]*visit{}, unchecked: map[uint32]uint32{},
	}
}

// Checkpointed says that a checkpoint which began after the promotion has ended. The files then show which sequences need no draw.
func (p *Pass) Checkpointed() { p.checkpointed.Store(true) }

// HasCheckpointed reports whether Checkpointed has been called.
func (p *Pass) HasCheckpointed() bool { return p.checkpointed.Load() }

// Admit implements server.Entrance.
func (p *Pass) Admit(ctx context.Context, entrant server.Entrant) error {
	process, database := entrant.Process, entrant.Database
	var asGuest func(*visit) error
	if entrant.Client {
		asGuest = func(v *visit) error { return v.addGuest(process) }
	}
	shut, err := p.await(ctx, database, asGuest)
	if shut {
		// The visit may have looked before the database was opened for this very login.
		shut, err = p.await(ctx, database, asGuest)
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	maps.DeleteFunc(p.unchecked, func(other, _ uint32) bool { return other == process || syscall.Kill(int(other), 0) == syscall.ESRCH })
	if shut {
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
	if err := p.Admit(ctx, server.Entrant{Process: backend, Database: database, Client: true}); err != nil {
		return err
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	if _, unchecked = p.unchecked[backend]; unchecked {
		return errors.New("the database is closed to connections")
	}
	return nil
}

// visitTo returns a database's visit, and asks for one if it has none.
func (p *Pass) visitTo(id uint32) *visit {
	p.mu.Lock()
	defer p.mu.Unlock()
	v := p.visits[id]
	if v == nil {
		v = &visit{
			database: &database{server: p.server, id: id, checkpointed: p.HasCheckpointed, spent: map[uint32]bool{}},
			moved:    make(chan struct{}), guests: map[uint32]*os.Process{}, since: time.Now(),
		}
		p.visits[id], p.unstarted = v, append(p.unstarted, v)
		p.wake()
	}
	return v
}

// await waits until a database's visit admits a process, or has found the database closed.
// If the process may be a guest, asGuest is called under the pass's lock when it becomes one.
func (p *Pass) await(ctx context.Context, database uint32, asGuest func(*visit) error) (shut bool, err error) {
	if p.complete.Load() {
		return false, nil
	}
	for v := p.visitTo(database); ; {
		p.mu.Lock()
		admits, moved := v.admits, v.moved
		guest := asGuest != nil && (admits == guests || admits == guestsAtLimit)
		if guest {
			err = asGuest(v)
		}
		if p.mu.Unlock(); guest || admits == everybody || admits == closed {
			return admits == closed, err
		}
		select {
		case <-moved:
		case <-ctx.Done():
			return false, ctx.Err()
		case <-time.After(patience):
			if p.isStuck(v) {
				return false, errors.New("the guard can't pass over the database's sequences")
			}
		}
	}
}

// isStuck reports whether a visit keeps failing, or can't log in. A process that waits for it has a lock on its database. If DROP DATABASE
// or the like waits for that lock, the visit's login waits behind it, and the server can't see the circle. It may also have the last connection.
func (p *Pass) isStuck(v *visit) bool {
	if since := v.entering.Load(); since != nil && time.Since(*since) > patience/2 {
		return true
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	return v.admits == nobody && !v.failing.IsZero() && time.Since(v.failing) > patience/2
}

// Alerts has one for the first database whose clients have long been held up. It does not wait.
func (p *Pass) Alerts() []string {
	if p.complete.Load() {
		return nil
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, id := range slices.Sorted(maps.Keys(p.visits)) {
		if v := p.visits[id]; v.admits != everybody && time.Since(v.since) > patience {
			return []string{fmt.Sprintf("the sequences of the database with the ID %d have yet to be passed over, so %s", id, v.holdsUp())}
		}
	}
	return nil
}

func (v *visit) holdsUp() string {
	switch {
	case v.admits == guests:
		return "draws from them wait: end the prepared transaction that has locked one of them, or a catalog"
	case v.admits == guestsAtLimit:
		return "its sessions will be ended when a vacuum has brought transaction IDs back"
	case !v.failing.IsZero():
		return "logins to it are refused: " + strings.ToValidUTF8(v.failure.Error(), "?")
	}
	return "logins to it wait"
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
	sched.Rest(ctx, clientsFirst)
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
			database := server.ParseOID(number)
			complete = complete && done[database]
			if open == "1" {
				p.awaitTried(ctx, p.visitTo(database))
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

// AwaitUsual waits for as long as a login to the usual database would.
func (p *Pass) AwaitUsual(ctx context.Context) {
	row, _ := p.server.Ask(ctx, "select oid from pg_database where datname = '"+server.UsualDatabase+"'") // logins show what a failure means
	if row != nil {
		_, _ = p.await(ctx, server.ParseOID(row[0]), func(*visit) error { return nil })
	}
}

// awaitTried waits until a visit admits somebody, or for as long as a login would.
func (p *Pass) awaitTried(ctx context.Context, v *visit) {
	p.mu.Lock()
	admits, moved := v.admits, v.moved
	if p.mu.Unlock(); admits != nobody {
		return
	}
	select {
	case <-moved:
	case <-ctx.Done():
	case <-time.After(patience):
	}
}

// finished returns the databases that have no sequence left.
func (p *Pass) finished() map[uint32]bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	done := map[uint32]bool{}
	for database, v := range p.visits {
		done[database] = v.admits == everybody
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
	v.yield = sync.OnceFunc(func() { <-p.turns })
	for failures := 0; ; failures++ {
		err := p.try(ctx, v)
		if errors.Is(err, errClosed) {
			p.endGuests(v)
			p.admit(v, closed)
			return
		}
		if err == nil {
			break
		}
		p.mu.Lock()
		if v.failure = err; v.failing.IsZero() {
			v.failing = time.Now()
		}
		p.mu.Unlock()
		if failures == warnAfter {
			p.log.Warn("nobody may draw from a database's sequences, since they can't be passed over yet", "database", v.name, "error", err)
			v.yield()
		}
		if !sched.Rest(ctx, timing.Backoff(firstRetry, failures, longestRetry)) {
			return
		}
	}
	select {
	case progress <- struct{}{}:
	default:
	}
}

// try admits everybody if it succeeds.
func (p *Pass) try(ctx context.Context, v *visit) error {
	if err := p.server.Prepare(ctx, v.id); err != nil {
		return err
	}
	if v.hasNone(ctx) {
		p.admit(v, everybody)
		return nil
	}
	conn, err := v.enter(ctx)
	if err != nil {
		return err
	}
	defer conn.Close(ctx)
	if err = v.passOver(ctx, conn, ""); errors.Is(err, errPrepared) || server.Blocked(err) {
		p.log.Warn("draws from a database's sequences wait until a transaction that has locked one, or a catalog, ends", "database", v.name)
		err = p.passOverLocked(ctx, v, conn)
	}
	if server.OutOfIDs(err) {
		return errors.Join(err, p.admitAtLimit(ctx, v, conn))
	}
	if err == nil {
		p.admit(v, everybody)
	}
	return err
}
