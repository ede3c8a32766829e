package sequences

import (
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5/pgconn"

	"cellmend/internal/postgres/server"
	"cellmend/internal/sched"
)

const (
	// maxQueued bounds the sessions in one database that wait for sequences which prepared transactions have locked.
	maxQueued = 16
	queuePoll = 2 * time.Millisecond
)

const (
	// nameQuery gives an open database's name, and whether a prepared transaction has locked one of its catalogs.
	nameQuery = `select encode(textsend(datname), 'hex'), exists (select from pg_locks
			where pid is null and mode = 'AccessExclusiveLock' and relation < 16384 and database in (0, d.oid))
		from pg_database d where oid = %d and datallowconn and datconnlimit <> -2`
	// enterQuery undoes what a database's own defaults may have set, and gives its ID. As a replica, the session fires no event trigger.
	enterQuery = `set lock_timeout = 0; set synchronous_commit = off; set default_transaction_read_only = off;
		set session_replication_role = replica; select oid from pg_database where datname = current_database()`
	// sequencesQuery gives each sequence's ID, whether a prepared transaction keeps it from being drawn, and its quoted
	// name and owner. Such a transaction may be making an unlogged one logged.
	sequencesQuery = `select coalesce(string_agg(concat_ws(':', oid, locked, encode(textsend(oid::regclass::text), 'hex'),
			encode(textsend(relowner::regrole::text), 'hex')), ' ' order by oid), '')
		from (select *, oid in (select relation from pg_locks where pid is null and relation is not null and database = %d
			and mode ~ '^(Share|ShareRowExclusive|Exclusive|AccessExclusive)Lock$') as locked from pg_class where relkind = 'S') s
		where relpersistence = 'p' or locked`
	// spendQuery draws rather than sets, so it can never move a sequence back.
	spendQuery = `select count(nextval(%d)) from %s as sequence, generate_series(1, log_cnt)`
	// lockedSpendQuery first waits for a lock that keeps every later draw behind it, which only DDL can take. A rollback undoes no draw.
	lockedSpendQuery = `begin; alter sequence %s owner to %s; %s; rollback`
	queuedQuery      = `select exists (select from pg_locks where pid = %d and not granted)`
)

var errClosed = errors.New("the database is closed to connections, or gone")

// database is one whose sequences are being passed over.
type database struct {
	server Server
	id     uint32
	name   string
	// entering is when the guard began to wait for a login, or for a free connection. It is nil otherwise.
	entering atomic.Pointer[time.Time]

	mu sync.Mutex
	// left has the sequences that remain, of those that the first try found. Any later one is new, and has nothing to pass over.
	left map[uint32]bool
}

type sequence struct {
	id          uint32
	name, owner string
	locked      bool
}

func (s sequence) spend() string { return fmt.Sprintf(spendQuery, s.id, s.name) }

// passOver is one try. It calls admit before it waits for a prepared transaction, which only a client can end.
func (d *database) passOver(ctx context.Context, admit func()) error {
	row, err := d.server.Ask(ctx, fmt.Sprintf(nameQuery, d.id))
	if err != nil {
		return err
	}
	if row == nil {
		return errClosed
	}
	if d.name = decode(row[0]); row[1] == "t" {
		admit()
	}
	conn, err := d.enter(ctx)
	if err != nil {
		return err
	}
	defer conn.Close(ctx)
	sequences, err := d.list(ctx, conn)
	var locked []sequence
	for _, s := range sequences {
		if s.locked {
			locked = append(locked, s)
		} else if !conn.IsClosed() {
			err = errors.Join(err, d.run(ctx, conn, s, s.spend()))
		}
	}
	if len(locked) == 0 || conn.IsClosed() {
		return err
	}
	return errors.Join(err, d.passOverLocked(ctx, conn, locked, admit))
}

// enter fails if the name has passed to another database since it was looked up.
func (d *database) enter(ctx context.Context) (*pgconn.PgConn, error) {
	d.entering.CompareAndSwap(nil, new(time.Now()))
	conn, err := d.server.Connect(ctx, d.name)
	if !server.Full(err) {
		d.entering.Store(nil)
	}
	if err != nil {
		return nil, err
	}
	row, err := server.Row(ctx, conn, enterQuery)
	if err == nil && (row == nil || parseID(row[0]) != d.id) {
		err = errors.New("the database has been renamed")
	}
	if err != nil {
		return nil, errors.Join(err, conn.Close(ctx))
	}
	return conn, nil
}

// list returns the sequences that are left, as they are named now.
func (d *database) list(ctx context.Context, conn *pgconn.PgConn) (sequences []sequence, err error) {
	row, err := server.Row(ctx, conn, fmt.Sprintf(sequencesQuery, d.id))
	if err != nil {
		return nil, err
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	first, left := d.left == nil, map[uint32]bool{}
	for entry := range strings.FieldsSeq(row[0]) {
		field := strings.Split(entry, ":")
		s := sequence{id: parseID(field[0]), locked: field[1] == "t", name: decode(field[2]), owner: decode(field[3])}
		if first || d.left[s.id] {
			sequences, left[s.id] = append(sequences, s), true
		}
	}
	d.left = left
	return sequences, nil
}

// run passes over one sequence. One that has reached its limit gives no value at all.
func (d *database) run(ctx context.Context, conn *pgconn.PgConn, s sequence, query string) error {
	const limitExceeded = "2200H"
	_, err := server.Row(ctx, conn, query)
	if conn.TxStatus() != 'I' {
		_, _ = server.Row(ctx, conn, "rollback") // if that fails, so does the next statement
	}
	if said, ok := errors.AsType[*pgconn.PgError](err); err != nil && (!ok || said.Code != limitExceeded) {
		return fmt.Errorf("%q: %w", s.name, err)
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	delete(d.left, s.id)
	return nil
}

// passOverLocked puts a session first in line for each locked sequence, admits logins, and waits for those sessions.
// Past maxQueued sequences, a session takes its further ones as soon as it has had its first.
func (d *database) passOverLocked(ctx context.Context, watcher *pgconn.PgConn, locked []sequence, admit func()) error {
	var waiting sync.WaitGroup
	defer waiting.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	failures := make([]error, min(len(locked), maxQueued))
	for first := range failures {
		conn, err := d.enter(ctx)
		if err != nil {
			return err
		}
		backend := conn.PID()
		busy, finished := context.WithCancel(ctx)
		waiting.Go(func() {
			defer finished()
			defer conn.Close(ctx)
			for i := first; i < len(locked) && !conn.IsClosed(); i += len(failures) {
				s := locked[i]
				failures[first] = errors.Join(failures[first], d.run(ctx, conn, s, fmt.Sprintf(lockedSpendQuery, s.name, s.owner, s.spend())))
			}
		})
		for queued := false; !queued && sched.Rest(busy, queuePoll); {
			row, err := server.Row(ctx, watcher, fmt.Sprintf(queuedQuery, backend))
			if err != nil {
				return err
			}
			queued = row[0] == "t"
		}
	}
	_ = watcher.Close(ctx) // its place is wanted, whatever it says
	admit()
	waiting.Wait()
	return errors.Join(failures...)
}

func decode(text string) string {
	name, _ := hex.DecodeString(text) // it is as a query wrote it
	return string(name)
}
