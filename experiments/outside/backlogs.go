package main

import (
	"context"
	"errors"
	"time"
)

// backlogs hold up each follower in turn, so that no order of preference can pass by luck.
func (f *fleet) backlogs(ctx context.Context) error {
	return f.eachShard(func(i int, shard string) error {
		for n := range 2 {
			if err := f.backlog(ctx, shard, (i+n)%2); err != nil {
				return err
			}
			if err := f.recover(ctx, shard, "a backlog"); err != nil {
				return err
			}
		}
		return nil
	})
}

// backlog stops a standby's replay with a reader's lock, which changes no setting that the guard watches.
func (f *fleet) backlog(ctx context.Context, shard string, follower int) error {
	primary, followers, err := f.roles(ctx, shard)
	if err != nil {
		return err
	}
	behind, other := followers[follower], followers[1-follower]
	for _, sql := range []string{"ALTER SYSTEM SET max_standby_streaming_delay = -1", "SELECT pg_reload_conf()"} {
		if _, err := f.ask(ctx, behind, sql); err != nil {
			return err
		}
	}
	reader, err := f.session(ctx, behind, false)
	if err != nil {
		return err
	}
	defer hangUp(reader)
	if err := reader.Exec(ctx, "BEGIN; LOCK bulk IN ACCESS SHARE MODE").Close(); err != nil {
		return err
	}
	end, err := f.ask(ctx, primary, "TRUNCATE bulk; INSERT INTO bulk SELECT repeat('x', 8000) FROM generate_series(1, 12000); SELECT pg_current_wal_insert_lsn()")
	if err != nil {
		return err
	}
	left := "SELECT '" + end + "'::pg_lsn - pg_last_wal_replay_lsn()"
	if err := errors.Join(f.awaitTrue(ctx, other, left+" <= 0"), f.awaitTrue(ctx, behind, left+" > 80e6"),
		f.awaitTrue(ctx, behind, "SELECT pg_last_wal_receive_lsn() >= '"+end+"'")); err != nil {
		return err
	}
	if err := f.inject(ctx, "keep-down "+primary.Name); err != nil {
		return err
	}
	w, err := f.written(ctx, shard, time.Now())
	f.verdict.expect(backlogPassed, err == nil && w.Via == other.Name, "%s had the backlog: %v: %v", behind.Name, w, err)
	return err
}
