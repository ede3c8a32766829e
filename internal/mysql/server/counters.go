package server

import (
	"context"
	"database/sql"
	"encoding/base64"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"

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
		// With these an ALTER TABLE would refuse some tables that were made under other settings.
		"sql_require_primary_key": "0", "innodb_strict_mode": "0",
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

// isBehind may say so of a closed table that is level, which costs only some needless work.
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
