package compare

import (
	"context"
	"database/sql"
	"errors"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"cellmend/internal/mysql/binlog"
	"cellmend/internal/mysql/server"
	"cellmend/internal/mysql/txlog"
	"cellmend/internal/sched"
)

const (
	// searchStep is how many entries a new primary reads at a time, as it looks back for its predecessors' last claim.
	searchStep = 100_000
	// restShare is how many times as long as a step took the Witness rests after it, up to maxRest.
	restShare, maxRest = 2, time.Second
	// maxFailures is how often in a row the server may refuse a claim for another reason than a lock.
	maxFailures = 10
)

// The numbers of some of the server's errors.
const noSchema, noTable, lockTimeout, deadlock, timedOut, lockRefused = 1049, 1146, 1205, 1213, 3024, 3572

// Clients are a primary's, of which some would get other answers if they met its locks.
type Clients interface {
	// AllowRowLocks lets rows be locked until done is called, which is nil if they can't be now. Wanted says that clients may wait meanwhile.
	AllowRowLocks(ctx context.Context) (done func(), wanted bool)
}

// Witness logs a primary's claims.
type Witness struct {
	session *server.Session
	clients Clients
	entries *txlog.Log
	log     *slog.Logger
	wake    chan struct{}
	restate atomic.Bool

	// Only Run uses these. The debts take turns, and stand for all statements up to the index read.
	debts []*debt
	read  uint64
	// rowsOwedUntil is where the log ended when rows were last looked for. A table may have been renamed just before.
	rowsOwedUntil uint64
	// all says that every table is owed in full.
	all bool

	// mu guards the rest. Unread has the statements that have yet to become debts, and idle says that there are neither.
	mu     sync.Mutex
	unread stretch
	idle   bool
}

// stretch is the entries after one index and up to another. It is zero if there are none.
type stretch struct{ after, upTo uint64 }

// NewWitness is for a server that has applied the whole log, and has taken no write yet.
func NewWitness(session *server.Session, clients Clients, entries *txlog.Log, log *slog.Logger) *Witness {
	return &Witness{session: session, clients: clients, entries: entries, log: log, wake: make(chan struct{}, 1), read: entries.State().End.Index}
}

// Note says that the entry at an index is a statement. It does not wait.
func (w *Witness) Note(index uint64) { w.owe(stretch{index - 1, index}) }

// OweAll has every table compared in full. It must come before Run.
func (w *Witness) OweAll() { w.all = true }

func (w *Witness) owe(s stretch) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.unread != (stretch{}) {
		s = stretch{min(s.after, w.unread.after), max(s.upTo, w.unread.upTo)}
	}
	w.unread, w.idle = s, false
	sched.Nudge(w.wake)
}

// Idle reports whether the log has every claim that is owed.
func (w *Witness) Idle() bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.idle
}

// Run works until ctx ends. It lets statements gather for some time before it begins on them.
func (w *Witness) Run(ctx context.Context, gather time.Duration) error {
	db, err := connect(w.session)
	if err != nil {
		return err
	}
	defer db.Close()
	if sched.Rest(ctx, gather) {
		w.warn(ctx, w.inherit(ctx, db))
	}
	for rest := time.Duration(0); sched.Rest(ctx, rest) && ctx.Err() == nil; {
		w.mu.Lock()
		unread, idle := w.unread, w.unread == stretch{} && len(w.debts) == 0
		w.unread, w.idle = stretch{}, idle
		w.mu.Unlock()
		if idle {
			select {
			case <-w.wake:
			case <-ctx.Done():
			}
			rest = gather
			continue
		}
		began := time.Now()
		w.warn(ctx, w.oweHistograms(ctx, db))
		if err := w.takeUp(ctx, db, unread); err != nil {
			w.warn(ctx, err)
			w.owe(unread)
			rest = maxRest
		} else if rest = retryEvery; w.payNext(ctx, db) || len(w.debts) == 0 {
			rest = min(restShare*time.Since(began), maxRest)
		}
	}
	return ctx.Err()
}

func (w *Witness) warn(ctx context.Context, err error, details ...any) {
	if err != nil && ctx.Err() == nil {
		w.log.Warn("tables could not be compared with the followers'", append(details, "error", err)...)
	}
}

// each visits the transactions of a stretch that the log still has.
func (w *Witness) each(ctx context.Context, s stretch, visit func(index uint64, contents binlog.Contents)) error {
	return w.entries.Transactions(max(s.after, w.entries.State().Start), s.upTo, func(index uint64, t *binlog.Transaction) error {
		t.Watch(ctx.Err)
		visit(index, t.Contents)
		return ctx.Err()
	})
}

// inherit takes on what earlier primaries still owed.
func (w *Witness) inherit(ctx context.Context, db *sql.DB) error {
	last, listing, err := w.lastClaims(ctx)
	w.owe(stretch{last.Done, w.read})
	if err == nil && listing.Histograms != nil {
		err = buildHistograms(ctx, db, listing.Histograms)
	}
	return errors.Join(err, w.repeatAnalyses(ctx, db, listing.Done))
}

// lastClaims returns the inherited log's last claim, and its last that lists the histograms. One that it lacks owes every statement.
func (w *Witness) lastClaims(ctx context.Context) (last, listing Claim, err error) {
	start, none := w.entries.State().Start, Claim{Done: w.read}
	for upTo := w.read; upTo > start && listing.Histograms == nil && err == nil; upTo -= min(upTo, searchStep) {
		began, latest := time.Now(), last.Definition == ""
		err = w.each(ctx, stretch{upTo - min(upTo, searchStep), upTo}, func(index uint64, contents binlog.Contents) {
			if statement, found := contents.Statement(); found && statement.XID() == "" {
				none.Done = min(none.Done, index-1)
			}
			claim, found := ClaimIn(contents)
			if found && latest {
				last = claim
			}
			if found && claim.Histograms != nil {
				listing = claim
			}
		})
		sched.Rest(ctx, min(restShare*time.Since(began), maxRest))
	}
	if last.Definition == "" {
		last = none
	}
	if listing.Histograms == nil {
		listing = none
	}
	return last, listing, err
}

// takeUp adds a debt for each table that the statements of a stretch may have changed.
func (w *Witness) takeUp(ctx context.Context, db *sql.DB, unread stretch) error {
	said := newMentions()
	var last uint64
	rowsOwed := slices.ContainsFunc(w.debts, func(d *debt) bool { return d.rest != "" })
	err := w.each(ctx, unread, func(index uint64, contents binlog.Contents) {
		if statement, found := contents.Statement(); found && statement.XID() == "" {
			said.add(statement, rowsOwed || index <= w.rowsOwedUntil)
			last = index
		}
	})
	if err == nil && len(said.defined) > 0 {
		err = server.AwaitExecuted(ctx, db, w.entries.State().GTIDAt(last))
	}
	if err != nil || len(said.defined) == 0 && !w.all {
		return err
	}
	_, tables, err := server.Table(ctx, db, "select table_schema, table_name from information_schema.tables where engine = 'InnoDB' and table_schema <> 'mysql'")
	if w.all || len(said.computed) > 0 {
		w.rowsOwedUntil = w.entries.State().End.Index
	}
	owed := map[binlog.Table]*debt{}
	for _, d := range w.debts {
		owed[d.table] = d
	}
	for _, row := range tables {
		table := binlog.Table{Schema: row[0], Name: row[1]}
		if !w.all && !said.defined.names(table) {
			continue
		}
		if owed[table] == nil {
			owed[table] = &debt{table: table, after: unread.after}
			w.debts = append(w.debts, owed[table])
		}
		if w.all || said.computed.names(table) {
			owed[table].rest, owed[table].rows = everyRow, firstRows
		}
	}
	if err == nil {
		w.read, w.all = max(w.read, unread.upTo), false
	}
	return err
}

// payNext gives the first debt that is due its turn, and reports whether there was one.
func (w *Witness) payNext(ctx context.Context, db *sql.DB) bool {
	next := slices.IndexFunc(w.debts, func(d *debt) bool { return time.Now().After(d.due) })
	if next < 0 {
		return false
	}
	d, done := w.debts[next], w.read
	w.debts = slices.Delete(w.debts, next, next+1)
	for _, other := range w.debts {
		done = min(done, other.after)
	}
	d.lists = d.lists || len(w.debts) == 0
	ofRows := d.rest != ""
	ended, err := d.pay(ctx, db, w.clients, done)
	if ofRows {
		w.rowsOwedUntil = w.entries.State().End.Index
	}
	switch server.Refusal(err) {
	case 0, lockTimeout, deadlock, lockRefused:
		d.failures = 0
	case noSchema, noTable:
		ended = true
	default:
		if d.failures++; d.failures > maxFailures {
			w.warn(ctx, err, "table", d.table)
			ended, d.rest, d.failures = d.rest == "", "", 0
		}
	}
	if !ended {
		d.postpone(err)
		w.debts = append(w.debts, d)
	}
	return true
}
