package server

import (
	"context"
	"database/sql/driver"
	"encoding/base64"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"cellmend/internal/mysql/binlog"
	"cellmend/internal/mysql/syntax"
)

// Only an ALTER TABLE sets an AUTO_INCREMENT counter, and in the log it would hold up each follower until its readers' transactions had
// ended. So a planned move logs the counters in a statement that does nothing, and the next primary sets its own before it takes clients.
const countersHead, countersTail = "drop view /* ", " */ if exists mysql.cellmend_counters"

type counter struct {
	Table binlog.Table
	Next  uint64
}

const counterOf = "select auto_increment from information_schema.tables t where (t.table_schema, t.table_name) = "

// LogCounters logs each counter that is ahead of its table's rows, as after a rollback. No client may be writing.
// It looks for them only until some time.
func (w *Writer) LogCounters(ctx context.Context, until time.Time) error {
	w.counting.Lock()
	defer w.counting.Unlock()
	ahead, missed := w.countersAhead(ctx, until)
	if len(ahead) == 0 {
		return missed
	}
	list, _ := json.Marshal(ahead) // Any counters can be.
	note := countersHead + base64.StdEncoding.EncodeToString(list) + countersTail
	// A move asks more than once, and the log must then stand still.
	var state string
	const askState = "select concat(@@global.gtid_executed, ?)"
	err := w.db.QueryRowContext(ctx, askState, note).Scan(&state)
	if err == nil && state != w.noted {
		if _, err = w.db.ExecContext(ctx, note); err == nil {
			err = w.db.QueryRowContext(ctx, askState, note).Scan(&w.noted)
		}
	}
	return errors.Join(missed, err)
}

func (w *Writer) countersAhead(ctx context.Context, until time.Time) (ahead []counter, _ error) {
	_, tables, err := Table(ctx, w.db, "select table_schema, table_name, replace(column_name, '`', '``'), ("+counterOf+`(c.table_schema, c.table_name))
		from information_schema.columns c where extra like '%auto_increment%'
			and table_schema not in ('mysql', 'sys', 'performance_schema', 'information_schema')`)
	for _, row := range tables {
		c, column := counter{Table: binlog.Table{Schema: row[0], Name: row[1]}}, row[2]
		if c.Next, _ = strconv.ParseUint(row[3], 10, 64); c.Next <= 1 {
			continue
		}
		if time.Now().After(until) {
			return ahead, errors.Join(err, context.DeadlineExceeded)
		}
		var is bool
		query := fmt.Sprintf("select coalesce(max(`%s`), 0) < %d from %s", column, c.Next-1, c.Table.Quoted())
		if failure := w.db.QueryRowContext(ctx, query).Scan(&is); failure != nil {
			err = errors.Join(err, fmt.Errorf("%s: %w", c.Table, failure))
		} else if is {
			ahead = append(ahead, c)
		}
	}
	return ahead, err
}

// Counters keeps, for a follower, those that its primary has last logged. It is safe for concurrent use.
type Counters struct {
	mu     sync.Mutex
	logged []counter
}

// Note is given each of the log's statements.
func (c *Counters) Note(statement string) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if strings.HasPrefix(statement, countersHead) && strings.HasSuffix(statement, countersTail) {
		list, _ := base64.StdEncoding.DecodeString(strings.TrimSuffix(statement[len(countersHead):], countersTail))
		if c.logged = nil; json.Unmarshal(list, &c.logged) != nil {
			c.logged = nil // It is no guard's.
		}
		return
	}
	// It may have set the table's counter anew.
	c.logged = slices.DeleteFunc(c.logged, func(one counter) bool {
		return slices.Contains(syntax.Phrase(slices.Collect(syntax.Dialect{ANSIQuotes: true}.Tokens(statement))).Names(), strings.ToLower(one.Table.Name))
	})
}

// RaiseCounters brings a new primary's up to those that were logged, and logs nothing. It begins on no table after some time.
func (w *Writer) RaiseCounters(ctx context.Context, counters *Counters, until time.Time) error {
	counters.mu.Lock()
	logged := counters.logged
	counters.logged = nil
	if counters.mu.Unlock(); len(logged) == 0 {
		return nil
	}
	conn, err := w.db.Conn(ctx)
	if err != nil {
		return err
	}
	// The connection must not be used again, since it no longer logs.
	defer func() { _ = conn.Raw(func(any) error { return driver.ErrBadConn }) }()
	if _, err := conn.ExecContext(ctx, "set sql_log_bin = 0"); err != nil {
		return err
	}
	for _, c := range logged {
		if time.Now().After(until) {
			return errors.Join(err, context.DeadlineExceeded)
		}
		var behind bool
		failure := conn.QueryRowContext(ctx, "select coalesce(("+counterOf+"(?, ?)), 0) < ?", c.Table.Schema, c.Table.Name, c.Next).Scan(&behind)
		if behind {
			_, failure = conn.ExecContext(ctx, fmt.Sprintf("alter table %s auto_increment = %d, algorithm = inplace", c.Table.Quoted(), c.Next))
		}
		if failure != nil {
			err = errors.Join(err, fmt.Errorf("%s: %w", c.Table, failure))
		}
	}
	return err
}
