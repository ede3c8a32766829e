package server

import (
	"context"
	"database/sql"
	"database/sql/driver"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"

	"cellmend/internal/mysql/binlog"
)

// Writer gives a primary's binlog what the server has told clients of, and would not log by itself. It has one connection of its own.
type Writer struct {
	db *sql.DB
	// noted has the counters that it has last logged, after the server's GTIDs as they were then. Counting guards it.
	counting sync.Mutex
	noted    string
}

// NewWriter connects when it is first used. The caller must Close it.
func (s *Session) NewWriter() (*Writer, error) {
	db, err := s.Occasional(map[string]string{"sql_log_bin": "1", "information_schema_stats_expiry": "0", "lock_wait_timeout": "1"})
	if err != nil {
		return nil, err
	}
	return &Writer{db: db}, nil
}

// Close ends its connection.
func (w *Writer) Close() { w.db.Close() }

// IdleTable is one that every server has, and that no client can change.
func IdleTable() binlog.Table { return binlog.Table{Schema: "mysql", Name: "time_zone_transition"} }

// IdleWrite returns two statements that get their transaction into the binlog, and together change nothing. No zone has the id 0.
func IdleWrite() (do, undo string) {
	key := rand.Int64()
	return fmt.Sprintf("insert into %s values (0, %d, 0)", IdleTable(), key),
		fmt.Sprintf("delete from %s where time_zone_id = 0 and transition_time = %d", IdleTable(), key)
}

// LogBranches replaces each of some XA transactions that is prepared and is not logged, and so has changed nothing,
// with one that the binlog has and that comes to the same.
func (w *Writer) LogBranches(ctx context.Context, xids []binlog.XID, logged func(binlog.XID) bool) error {
	if len(xids) == 0 {
		return nil
	}
	conn, err := w.db.Conn(ctx)
	if err != nil {
		return err
	}
	defer conn.Close()
	waiting, err := prepared(ctx, conn)
	for _, xid := range waiting {
		if err == nil && slices.Contains(xids, xid) && !logged(xid) {
			err = replaceBranch(ctx, conn, xid)
		}
	}
	return err
}

func replaceBranch(ctx context.Context, conn *sql.Conn, xid binlog.XID) error {
	if _, err := conn.ExecContext(ctx, "xa rollback "+string(xid)); err != nil {
		if waiting, unasked := prepared(ctx, conn); unasked == nil && !slices.Contains(waiting, xid) {
			return nil // Another session has ended it meanwhile.
		}
		return err
	}
	do, undo := IdleWrite()
	for _, statement := range []string{
		"xa start " + string(xid), do, undo, "xa end " + string(xid), "xa prepare " + string(xid),
	} {
		if _, err := conn.ExecContext(ctx, statement); err != nil {
			// The connection may be amid the transaction.
			return errors.Join(err, conn.Raw(func(any) error { return driver.ErrBadConn }))
		}
	}
	return nil
}
