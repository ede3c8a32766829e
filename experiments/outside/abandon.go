package main

import (
	"context"
	"errors"
	"fmt"
	"time"
)

// abandonCommits makes a PostgreSQL commit stop waiting in each of the ways that journal/postgres-relay.md lists.
func (f *fleet) abandonCommits(ctx context.Context) error {
	ways := []string{"a cancel request", "pg_cancel_backend", "pg_terminate_backend", "statement_timeout", serverAlone, "a closed connection"}
	return f.eachShard(func(i int, shard string) error {
		for _, way := range append(dealt(ways, i), dealt(ways, (i+1)%usualShards)...) {
			if err := f.abandon(ctx, shard, way); err != nil {
				return fmt.Errorf("%s: %w", way, err)
			}
			if err := f.recover(ctx, shard, way); err != nil {
				return err
			}
		}
		return nil
	})
}

// abandon commits with both standbys down, while another session looks for the row. The standbys
// then go on without the primary, so the commit is lost.
func (f *fleet) abandon(ctx context.Context, shard, way string) error {
	// This is sooner than the other writers' patience ends, which would silence the port by itself.
	const wait = 40 * time.Millisecond
	primary, followers, err := f.roles(ctx, shard)
	if err != nil {
		return err
	}
	writer, reader, admin := f.openPostgres(primary.Addr), f.openPostgres(primary.Addr), f.openPostgres(primary.Addr)
	for _, db := range []*postgresDB{writer, reader, admin} {
		defer db.close()
		if err := db.connect(ctx); err != nil {
			return err
		}
	}
	e := f.history.ownCounter(shard)[0]
	pid := writer.conn.PgConn().PID()
	setting := "SET statement_timeout = 0"
	if way == "statement_timeout" {
		setting = fmt.Sprint("SET statement_timeout = ", wait.Milliseconds())
	}
	if _, err := writer.conn.Exec(ctx, setting); err != nil {
		return err
	}
	if err := f.inject(ctx, "keep-down "+followers[0].Name+" "+followers[1].Name); err != nil {
		return err
	}
	tryCtx, cancel := context.WithTimeout(ctx, 1500*time.Millisecond)
	defer cancel()
	e.Via, e.Direct, e.Start, e.Kind = primary.Name, true, time.Now(), unknown
	var shown int64
	conn := writer.conn.PgConn()
	err = each([]func() error{
		func() error {
			if _, err := writer.conn.Exec(tryCtx, fmt.Sprintf("CALL put('%s', %d)", e.Key, e.Delta)); err == nil {
				e.Kind, e.Value = acknowledged, e.Delta
			}
			return nil
		},
		func() error {
			for err := error(nil); err == nil && shown == 0; {
				shown, _, err = reader.get(tryCtx, e.Key)
			}
			return nil
		},
		func() error {
			sleep(ctx, wait)
			switch way {
			case "a cancel request":
				return conn.CancelRequest(tryCtx)
			case "pg_cancel_backend", "pg_terminate_backend":
				// Its own answer is held back too.
				_, _ = admin.conn.Exec(tryCtx, fmt.Sprintf("SELECT %s(%d)", way, pid))
			case "a closed connection":
				return conn.Conn().Close()
			case serverAlone:
				return killServer(primary)
			}
			return nil
		},
	}, func(_ int, do func() error) error { return do() })
	f.history.add(e)
	f.verdict.expect(abandonedHidden, e.Kind == unknown && shown == 0, "after %s: %v, and a reader saw %d", way, e, shown)
	if err := errors.Join(err, f.inject(ctx, "keep-down "+primary.Name, "heal "+followers[0].Name)); err != nil {
		return err
	}
	return f.expectWrite(ctx, failsOver, shard, way)
}
