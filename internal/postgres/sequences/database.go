package sequences

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5/pgconn"

	"cellmend/internal/postgres/server"
)

const (
	nameQuery = `select encode(textsend(datname), 'hex') from pg_database where oid = %d and datallowconn and datconnlimit <> -2`
	// enterQuery undoes what a database's own defaults may have set. It reads no catalog, since any may be locked.
	enterQuery = `set lock_timeout = 200; set synchronous_commit = off; set default_transaction_read_only = off; set search_path = ''`

	// thisDatabase is a database's ID, and directory where its files are.
	thisDatabase = `(select oid from pg_database where datname = current_database())`
	directory    = `regexp_replace(pg_relation_filepath('pg_class'), '[0-9]+$', '')`
	// prepared has the relations that prepared transactions have locked so that nobody can draw from them.
	prepared = `(select relation from pg_locks where pid is null and relation is not null and database = ` + thisDatabase + `
		and mode ~ '^(Share|ShareRowExclusive|Exclusive|AccessExclusive)Lock$')`

	// sequencesQuery gives the database's ID, whether a prepared transaction may have copied a sequence from an unlogged one, and
	// each logged sequence's ID, whether it is locked, and its quoted name. An unlogged relation that such a transaction has made shows only as a file.
	sequencesQuery = `select ` + thisDatabase + `,
		exists ` + prepared + ` and (exists (select from pg_class where relkind = 'S' and relpersistence = 'u' and oid in ` + prepared + `)
			or exists (select from pg_ls_dir(` + directory + `) file where file like '%\_init'
				and file not in (select relfilenode || '_init' from pg_class where relpersistence = 'u'))),
		coalesce(string_agg(concat_ws(':', oid, oid in ` + prepared + `, encode(textsend(oid::regclass::text), 'hex')), ' ' order by oid), '')
		from pg_class where relkind = 'S' and relpersistence = 'p'`
	// noneQuery says whether the session is in a database that has no sequence, on a server with no prepared transaction.
	noneQuery = `select case when ` + thisDatabase + ` = %d then
		not exists (select from pg_prepared_xact()) and not exists (select from pg_class where relkind = 'S') end`
	// spendQuery draws rather than sets, so it can never move a sequence back.
	spendQuery = `select count(nextval(%d)) from %s as sequence, generate_series(1, log_cnt)`
	// unspentQuery reads a locked sequence's log_cnt from its file, which a checkpoint has written. Its only row is at the end of its only page.
	unspentQuery = `select pg_read_binary_file(pg_relation_filepath(%d), current_setting('block_size')::int - 24, 8, true)
		is distinct from decode('0000000000000000', 'hex')`
	// spentQuery lists the sequences whose files have a log_cnt of zero. The page must end with a sequence's magic number,
	// since the files of a database that has been copied since the last checkpoint may still be blank.
	spentQuery = `with tails as materialized (select oid,
			pg_read_binary_file(pg_relation_filepath(oid), current_setting('block_size')::int - 24, 24, true) tail
			from pg_class where relkind = 'S' and relpersistence = 'p')
		select coalesce(string_agg(oid::text, ' '), '') from tails
		where substr(tail, 1, 8) = decode('0000000000000000', 'hex') and substr(tail, 17, 4) = decode('17170000', 'hex')`
)

// worthScreening is how many sequences must be left for spentQuery to be quicker than a draw from each.
const worthScreening = 20

var (
	errClosed   = errors.New("the database is closed to connections, or gone")
	errPrepared = errors.New("a prepared transaction has locked a sequence that may have been copied")
)

// database is one whose sequences are being passed over.
type database struct {
	server Server
	id     uint32
	name   string
	// checkpointed reports whether the files have every page as it was at the promotion.
	checkpointed func() bool
	// entering is when the guard began to wait for a login, or for a free connection. It is nil otherwise.
	entering atomic.Pointer[time.Time]
	// spent has the sequences that have nothing left to pass over.
	spent map[uint32]bool
	// waited says that a prepared transaction has been found to hide one.
	waited bool
}

type sequence struct {
	id     uint32
	name   string
	locked bool
}

// hasNone reports whether the guard's lasting session happens to be in this database, and finds no sequence there.
// That saves a login. A prepared transaction could hide one, and so could one that a guest has just committed.
func (d *database) hasNone(ctx context.Context) bool {
	if d.name != "" {
		return false // it has been entered, and may have had guests
	}
	row, err := d.server.Ask(ctx, fmt.Sprintf(noneQuery, d.id))
	return err == nil && row[0] == "t"
}

// enter opens a session in the database that has this one's name. The caller must check its ID.
func (d *database) enter(ctx context.Context) (*pgconn.PgConn, error) {
	row, err := d.server.Ask(ctx, fmt.Sprintf(nameQuery, d.id))
	if err != nil {
		return nil, err
	}
	if row == nil {
		return nil, errClosed
	}
	d.name = server.DecodeHex(row[0])
	d.entering.CompareAndSwap(nil, new(time.Now()))
	conn, err := d.server.Connect(ctx, d.name)
	if !server.Full(err) {
		d.entering.Store(nil)
	}
	if err != nil {
		return nil, err
	}
	if _, err := server.Row(ctx, conn, enterQuery); err != nil {
		return nil, errors.Join(err, conn.Close(ctx))
	}
	return conn, nil
}

// list returns the sequences that are left, as they are named now, and whether a prepared transaction may hide another.
func (d *database) list(ctx context.Context, conn *pgconn.PgConn) (sequences []sequence, hidden bool, err error) {
	row, err := server.Row(ctx, conn, sequencesQuery)
	if err != nil {
		return nil, false, err
	}
	if server.ParseOID(row[0]) != d.id {
		return nil, false, errors.New("the database has been renamed")
	}
	for entry := range strings.FieldsSeq(row[2]) {
		field := strings.Split(entry, ":")
		if s := (sequence{id: server.ParseOID(field[0]), locked: field[1] == "t", name: server.DecodeHex(field[2])}); !d.spent[s.id] {
			sequences = append(sequences, s)
		}
	}
	return sequences, row[1] == "t", nil
}

// passOver draws from each sequence that is left. It fails with errPrepared if it must wait for a prepared transaction.
// After a failed statement it runs undo, if that is given.
func (d *database) passOver(ctx context.Context, conn *pgconn.PgConn, undo string) error {
	sequences, waits, err := d.list(ctx, conn)
	// A transaction that commits during a list may show neither its locks nor its sequences.
	if err == nil && d.waited && !waits {
		sequences, waits, err = d.list(ctx, conn)
	}
	if err != nil {
		return err
	}
	d.waited = d.waited || waits
	var locked []sequence
	// In a transaction, a failure to read some file would fail the draws too.
	screened := undo != ""
	for i, s := range sequences {
		if !screened && len(sequences)-i >= worthScreening && d.checkpointed() {
			screened = true
			d.screen(ctx, conn, sequences[i:])
		}
		if s.locked {
			locked = append(locked, s)
		}
		if s.locked || d.spent[s.id] {
			continue
		}
		_, err := server.Row(ctx, conn, fmt.Sprintf(spendQuery, s.id, s.name))
		if givesNoValue(err) {
			_, err = server.Row(ctx, conn, undo)
		}
		if err != nil {
			return fmt.Errorf("%q: %w", s.name, err)
		}
		d.spent[s.id] = true
	}
	// With undo, the guard has been waiting for these already.
	if !waits && len(locked) > 0 && undo == "" {
		if locked, err = d.unspent(ctx, conn, locked); err != nil {
			return err
		}
	}
	if waits || len(locked) > 0 {
		return errPrepared
	}
	return nil
}

// screen marks those of the sequences as spent whose files show that, which is nearly all. A file is read dozens of times more
// quickly than a statement is planned. A locked sequence is left out, since its transaction may be about to give it another file.
func (d *database) screen(ctx context.Context, conn *pgconn.PgConn, sequences []sequence) {
	row, err := server.Row(ctx, conn, spentQuery)
	if err != nil {
		return // each is drawn from instead
	}
	spent := map[uint32]bool{}
	for id := range strings.FieldsSeq(row[0]) {
		spent[server.ParseOID(id)] = true
	}
	for _, s := range sequences {
		d.spent[s.id] = spent[s.id] && !s.locked
	}
}

// givesNoValue reports whether a draw failed as anybody's would: the sequence has reached its limit, or its page is damaged.
func givesNoValue(err error) bool {
	const limitExceeded = "2200H"
	said, ok := errors.AsType[*pgconn.PgError](err)
	return ok && (said.Code == limitExceeded || server.BlamesData(err) || said.Routine == "read_seq_tuple")
}

// unspent returns those of the locked sequences that have values to pass over, which few have.
func (d *database) unspent(ctx context.Context, conn *pgconn.PgConn, locked []sequence) (left []sequence, err error) {
	if _, err := server.Row(ctx, conn, "checkpoint"); err != nil {
		return nil, err
	}
	for _, s := range locked {
		row, err := server.Row(ctx, conn, fmt.Sprintf(unspentQuery, s.id))
		if err != nil {
			return nil, err
		}
		if d.spent[s.id] = row[0] == "f"; !d.spent[s.id] {
			left = append(left, s)
		}
	}
	return left, nil
}
