package server

import (
	"context"
	"database/sql"
	"encoding/base64"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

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

const (
	ofClients = " and table_schema not in ('mysql', 'sys', 'performance_schema', 'information_schema')"
	// numberedColumns lists each AUTO_INCREMENT column, as it is written between backquotes, and its table.
	numberedColumns = "select replace(column_name, '`', '``'), table_schema, table_name from information_schema.columns where extra like '%auto_increment%'"
)

// namesIn returns, in lower case, those of the tables whose counters a statement may set anew.
func namesIn(statement string) []string {
	return syntax.Phrase(slices.Collect(syntax.Dialect{ANSIQuotes: true}.Tokens(statement))).Names()
}

// Census finds the counters that a primary must hand on. Followers have any that the committed rows account for, and it takes a query of
// each table to know that. So most of those run before clients are held. A counter that it has had no time for is handed on.
type Census struct {
	writer  *Writer
	columns map[binlog.Table]string
	// known says of each counter that it has looked at whether that was ahead of its rows.
	known map[counter]bool

	mu sync.Mutex
	// redefined has the names in the statements that have been logged since it began. It is nil once they are too many, and may be any.
	redefined map[string]bool
}

// NewCensus begins one. It must be given each statement that is logged from now on.
func (w *Writer) NewCensus() *Census {
	return &Census{writer: w, columns: map[binlog.Table]string{}, known: map[counter]bool{}, redefined: map[string]bool{}}
}

// Note may be called beside the other methods.
func (c *Census) Note(statement string) {
	c.mu.Lock()
	defer c.mu.Unlock()
	const most = 10_000
	if c.redefined == nil {
		return
	}
	for _, name := range namesIn(statement) {
		c.redefined[strings.Clone(name)] = true
	}
	if len(c.redefined) > most {
		c.redefined = nil
	}
}

// Prepare works beside clients, and looks at no table after some time. It only makes Log quicker.
func (c *Census) Prepare(ctx context.Context, until time.Time) {
	_, columns, _ := Table(ctx, c.writer.db, numberedColumns+ofClients)
	for _, row := range columns {
		c.columns[binlog.Table{Schema: row[1], Name: row[2]}] = row[0]
	}
	_, _ = c.ahead(ctx, until)
}

// Log logs every counter that may be ahead of its table's rows, as after a rollback. No client may be writing.
func (c *Census) Log(ctx context.Context, lookUntil time.Time) error {
	ahead, err := c.ahead(ctx, lookUntil)
	if err != nil || len(ahead) == 0 {
		return err
	}
	list, _ := json.Marshal(ahead) // Any counters can be.
	_, err = c.writer.db.ExecContext(ctx, countersHead+base64.StdEncoding.EncodeToString(list)+countersTail)
	return err
}

func (c *Census) ahead(ctx context.Context, lookUntil time.Time) (ahead []counter, _ error) {
	db := c.writer.db
	_, tables, err := Table(ctx, db, "select table_schema, table_name, auto_increment from information_schema.tables where table_type = 'BASE TABLE'"+ofClients)
	for _, row := range tables {
		one := counter{Table: binlog.Table{Schema: row[0], Name: row[1]}}
		if one.Next, _ = strconv.ParseUint(row[2], 10, 64); one.Next <= 1 {
			continue
		}
		is, known := c.known[one]
		c.mu.Lock()
		known = known && c.redefined != nil && !c.redefined[strings.ToLower(one.Table.Name)]
		c.mu.Unlock()
		if !known && c.columns[one.Table] != "" && time.Now().Before(lookUntil) {
			query := fmt.Sprintf("select coalesce(max(`%s`), 0) < %d from %s", c.columns[one.Table], one.Next-1, one.Table.Quoted())
			if known = db.QueryRowContext(ctx, query).Scan(&is) == nil; known {
				c.known[one] = is
			}
		}
		if is || !known {
			ahead = append(ahead, one)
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
	} else if len(c.logged) > 0 {
		names := namesIn(statement)
		c.logged = slices.DeleteFunc(c.logged, func(one counter) bool { return slices.Contains(names, strings.ToLower(one.Table.Name)) })
	}
}

// Raising describes the work of RaiseCounters.
type Raising struct {
	// Connections is how many it may open.
	Connections int
	// Prepared says that the server has prepared XA transactions.
	Prepared bool
	// Each is given the work on each table, and runs it.
	Each func(func(context.Context) error) error
	// Refused is told of a counter that the server will not raise.
	Refused func(binlog.Table, error)
}

// RaiseCounters brings all of a new primary's up to those that were logged, and logs nothing. If it fails it can be called again.
func (s *Session) RaiseCounters(counters *Counters, how Raising) error {
	counters.mu.Lock()
	defer counters.mu.Unlock()
	if len(counters.logged) == 0 {
		return nil
	}
	db, err := s.apart(map[string]string{
		"information_schema_stats_expiry": "0", "lock_wait_timeout": "1", "innodb_lock_wait_timeout": "1", "foreign_key_checks": "0",
	})
	if err != nil {
		return err
	}
	defer db.Close()
	db.SetMaxOpenConns(how.Connections)
	db.SetMaxIdleConns(how.Connections)
	// An earlier reader's query may run on, and would keep its table from being altered.
	if err := how.Each(s.EndClients); err != nil {
		return err
	}
	triggered := map[binlog.Table]bool{}
	err = how.Each(func(ctx context.Context) error {
		_, tables, err := Table(ctx, db, "select distinct event_object_schema, event_object_table from information_schema.triggers")
		for _, row := range tables {
			triggered[binlog.Table{Schema: row[0], Name: row[1]}] = true
		}
		return err
	})
	if err != nil {
		return err
	}
	raising, failed := errgroup.WithContext(context.Background())
	raising.SetLimit(how.Connections)
	for _, c := range counters.logged {
		if failed.Err() != nil {
			break
		}
		raising.Go(func() error {
			err := how.Each(func(ctx context.Context) error { return c.raise(ctx, db, how.Prepared || !triggered[c.Table]) })
			if Refusal(err) == 0 {
				return err
			}
			how.Refused(c.Table, err)
			return nil
		})
	}
	if err = raising.Wait(); err == nil {
		counters.logged = nil
	}
	return err
}

// raise tries draw first if it may, which is far quicker than an ALTER TABLE. But a trigger would run, and could do anything.
func (c counter) raise(ctx context.Context, db *sql.DB, mayDraw bool) error {
	behind, err := c.isBehind(ctx, db)
	if behind && mayDraw && c.draw(ctx, db) == nil {
		behind, err = c.isBehind(ctx, db)
	}
	if behind {
		_, err = db.ExecContext(ctx, fmt.Sprintf("alter table %s auto_increment = %d, algorithm = inplace", c.Table.Quoted(), c.Next))
	}
	return err
}

const ofTable = " table_schema = ? and table_name = ?"

func (c counter) isBehind(ctx context.Context, db *sql.DB) (behind bool, err error) {
	err = db.QueryRowContext(ctx, "select count(*) > 0 from information_schema.tables where"+ofTable+" and coalesce(auto_increment, 0) < ?",
		c.Table.Schema, c.Table.Name, c.Next).Scan(&behind)
	return behind, err
}

// draw writes a row with the last number that was given, and rolls it back. Unlike an ALTER TABLE, that need not wait for a prepared
// transaction on the table. If the table refuses a row that has only defaults, one that it has is given the number.
func (c counter) draw(ctx context.Context, db *sql.DB) error {
	var column, ignored string
	if err := db.QueryRowContext(ctx, numberedColumns+" and"+ofTable, c.Table.Schema, c.Table.Name).Scan(&column, &ignored, &ignored); err != nil {
		return err
	}
	err := rolledBack(ctx, db, func(tx *sql.Tx) error {
		_, err := tx.ExecContext(ctx, fmt.Sprintf("insert into %s (`%s`) values (%d)", c.Table.Quoted(), column, c.Next-1))
		return err
	})
	if err == nil {
		return nil
	}
	return rolledBack(ctx, db, func(tx *sql.Tx) error {
		var free uint64
		err := tx.QueryRowContext(ctx, fmt.Sprintf("select `%s` from %s limit 1 for update skip locked", column, c.Table.Quoted())).Scan(&free)
		if err == nil {
			_, err = tx.ExecContext(ctx, fmt.Sprintf("update %s set `%s` = %d where `%[2]s` = %[4]d limit 1", c.Table.Quoted(), column, c.Next-1, free))
		}
		return err
	})
}

// rolledBack undoes some work, which must stop at its first error. That may have ended the transaction, and a later write would then commit.
func rolledBack(ctx context.Context, db *sql.DB, work func(*sql.Tx) error) error {
	tx, err := db.BeginTx(ctx, nil)
	if err != nil {
		return err
	}
	return errors.Join(work(tx), tx.Rollback())
}
