package sequences

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5/pgconn"

	"cellmend/internal/postgres/server"
	"cellmend/internal/postgres/wal"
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
	// each logged sequence's ID, whether it is locked, its quoted name, and its file's number if that is in the usual tablespace. An unlogged relation that such a transaction has made shows only as a file.
	sequencesQuery = `select ` + thisDatabase + `,
		exists ` + prepared + ` and (exists (select from pg_class where relkind = 'S' and relpersistence = 'u' and oid in ` + prepared + `)
			or exists (select from pg_ls_dir(` + directory + `) file where file like '%\_init'
				and file not in (select relfilenode || '_init' from pg_class where relpersistence = 'u'))),
		coalesce(string_agg(concat_ws(':', c.oid, c.oid in ` + prepared + `, encode(textsend(quote_ident(nspname) || '.' || quote_ident(relname)), 'hex'),
			case reltablespace when 0 then relfilenode else 0 end), ' ' order by c.oid), '')
		from pg_class c join pg_namespace n on n.oid = relnamespace where relkind = 'S' and relpersistence = 'p'`
	// noneQuery says whether the session is in a database that has no sequence, on a server with no prepared transaction.
	noneQuery = `select case when ` + thisDatabase + ` = %d then
		not exists (select from pg_prepared_xact()) and not exists (select from pg_class where relkind = 'S') end`
	// spendQuery draws rather than sets, so it can never move a sequence back.
	spendQuery = `select count(nextval(%d)) from %s as sequence, generate_series(1, log_cnt)`
	// unspentQuery reads a locked sequence's log_cnt from its file, which a checkpoint has written. Its only row is at the end of its only page.
	unspentQuery = `select pg_read_binary_file(pg_relation_filepath(%d), current_setting('block_size')::int - 24, 8, true)
		is distinct from decode('0000000000000000', 'hex')`
)

const (
	// worthScreening is how many sequences must be left for a look at their files to be quicker than a draw from each.
	worthScreening = 20
	// together is how many are drawn from in one transaction. Each takes two of the server's locks, of which a session can count on 64.
	together = 32
)

var (
	errClosed   = errors.New("the database is closed to connections, or gone")
	errPrepared = errors.New("a prepared transaction has locked a sequence that may have been copied")
)

// database is one whose sequences are being passed over.
type database struct {
	server Server
	id     uint32
	name   string
	// checkpointed reports whether the server has written every page that it had changed at the promotion.
	checkpointed func() bool
	// entering is when the guard began to wait for a login, or for a free connection. It is nil otherwise.
	entering atomic.Pointer[time.Time]
	// spent has the sequences that have nothing left to pass over.
	spent map[uint32]bool
	// waited says that a prepared transaction has been found to hide one.
	waited bool
}

type sequence struct {
	id, file uint32
	name     string
	locked   bool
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
		if s := (sequence{id: server.ParseOID(field[0]), locked: field[1] == "t", name: server.DecodeHex(field[2]), file: server.ParseOID(field[3])}); !d.spent[s.id] {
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
	// With undo there are guests, who may change a sequence, and a failed statement would end the guard's transaction.
	if undo == "" && len(sequences) >= worthScreening {
		d.spendTogether(ctx, conn, sequences)
	}
	for _, s := range sequences {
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
func (d *database) screen(ctx context.Context, sequences []sequence) {
	const usualSpace = 1663
	ids, files := map[wal.File]uint32{}, map[wal.File]bool{}
	for _, s := range sequences {
		if file := (wal.File{Space: usualSpace, Database: d.id, Number: s.file}); !s.locked && s.file != 0 {
			ids[file], files[file] = s.id, true
		}
	}
	for _, file := range d.server.FirstPagesThat(ctx, files, isSpent) {
		d.spent[ids[file]] = true
	}
}

// isSpent reports whether a page is a sequence's, with a log_cnt of zero. Its only row is at its end, before a magic number.
func isSpent(page []byte) bool {
	const magic = 0x1717
	tail := page[len(page)-24:]
	return binary.LittleEndian.Uint64(tail) == 0 && binary.LittleEndian.Uint32(tail[16:]) == magic
}

// spendTogether draws from the sequences that their files don't show to be spent, a few in each transaction. Where one of those fails, it leaves them all.
func (d *database) spendTogether(ctx context.Context, conn *pgconn.PgConn, sequences []sequence) {
	left := slices.Clone(sequences)
	for first, checkpointed := true, false; len(left) > 0; first = false {
		if now := d.checkpointed(); first || now != checkpointed {
			checkpointed = now
			d.screen(ctx, left)
			left = slices.DeleteFunc(left, func(s sequence) bool { return s.locked || d.spent[s.id] })
		}
		some := left[:min(together, len(left))]
		left = left[len(some):]
		var statements strings.Builder
		for _, s := range some {
			fmt.Fprintf(&statements, spendQuery+";", s.id, s.name)
		}
		_, err := server.Row(ctx, conn, statements.String())
		if err != nil && !givesNoValue(err) {
			return
		}
		for _, s := range some {
			d.spent[s.id] = err == nil
		}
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
