package server

import (
	"context"
	"database/sql"
	"database/sql/driver"
	"errors"
	"fmt"
	"math/rand/v2"

	"cellmend/internal/mysql/binlog"
)

// Writer gives a primary's binlog what the server has told clients of, and would not log by itself. It has one connection of its own.
type Writer struct{ db *sql.DB }

// NewWriter connects when it is first used. The caller must Close it.
func (s *Session) NewWriter() (*Writer, error) {
	db, err := s.Occasional(map[string]string{
		"sql_log_bin": "1", "information_schema_stats_expiry": "0", "lock_wait_timeout": "1",
		// Whatever is declared, a Census must not count rows that may yet be rolled back.
		"transaction_isolation": "'READ-COMMITTED'",
	})
	if err != nil {
		return nil, err
	}
	return &Writer{db: db}, nil
}

// Close ends its connection.
func (w *Writer) Close() { w.db.Close() }

// ExecLogged runs a statement as a client would, so that it reaches the binlog. It has a connection of its own, since it may wait for a lock.
func (s *Session) ExecLogged(ctx context.Context, statement string) error {
	db, err := s.apart(map[string]string{"sql_log_bin": "1"})
	if err != nil {
		return err
	}
	defer db.Close()
	_, err = db.ExecContext(ctx, statement)
	return err
}

// IdleTable is one that every server has, and that no client can change.
func IdleTable() binlog.Table { return binlog.Table{Schema: "mysql", Name: "time_zone_transition"} }

// IdleWrite returns two statements that get their transaction into the binlog, and together change nothing. No zone has the id 0.
func IdleWrite() (do, undo string) {
	key := rand.Int64()
	return fmt.Sprintf("insert into %s values (0, %d, 0)", IdleTable(), key),
		fmt.Sprintf("delete from %s where time_zone_id = 0 and transition_time = %d", IdleTable(), key)
}

// LogBranch replaces an XA transaction that is prepared and is not logged, and so has changed nothing, with one that the binlog has and
// that comes to the same. It reports whether it found one. It learns that by trying, since Prepared is not safe beside clients.
//
// ifUnlogged must call rollBack only if the binlog does not have the XID prepared, and must keep it so until that returns.
func (w *Writer) LogBranch(ctx context.Context, xid binlog.XID, ifUnlogged func(rollBack func())) (found bool, _ error) {
	const unknownXID = 1397
	conn, err := w.db.Conn(ctx)
	if err != nil {
		return false, err
	}
	defer conn.Close()
	ifUnlogged(func() {
		_, err = conn.ExecContext(ctx, "xa rollback "+string(xid))
		found = Refusal(err) != unknownXID
	})
	if !found {
		return false, nil
	} else if err != nil {
		return true, err
	}
	do, undo := IdleWrite()
	for _, statement := range []string{
		"xa start " + string(xid), do, undo, "xa end " + string(xid), "xa prepare " + string(xid),
	} {
		if _, err := conn.ExecContext(ctx, statement); err != nil {
			// The connection may be amid the transaction.
			return true, errors.Join(err, conn.Raw(func(any) error { return driver.ErrBadConn }))
		}
	}
	return true, nil
}

// KeepsBranches reports whether the session with some id keeps an XA transaction that it has prepared. No other can then end that.
func (w *Writer) KeepsBranches(ctx context.Context, id uint32) (keeps bool, err error) {
	err = w.db.QueryRowContext(ctx, `select variable_value = 'OFF' from performance_schema.variables_by_thread force index (primary)
		where thread_id = ps_thread_id(?) and variable_name = 'xa_detach_on_prepare'`, id).Scan(&keeps)
	return keeps, err
}
