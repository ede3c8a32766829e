package main

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"strconv"
	"time"

	"github.com/jackc/pgx/v5/pgxpool"
	"golang.org/x/sync/errgroup"
)

// standby is broken and mended as a perfect controller would mend it, with no time to notice or decide.
type standby struct {
	source       string
	own, primary *pgxpool.Pool
}

func (f fleet) connectStandby(ctx context.Context, shard int) (standby, error) {
	own, err := f.connect(ctx, shard, mendedStandby, 2)
	leader, other := f.connect(ctx, shard, primary, 1)
	return standby{f.source(shard, mendedStandby), own, leader}, errors.Join(err, other)
}

func (s standby) follow(ctx context.Context, source string) error {
	_, err := s.own.Exec(ctx, "alter system set primary_conninfo = '"+source+"'")
	if err == nil {
		_, err = s.own.Exec(ctx, "select pg_reload_conf()")
	}
	return err
}

func (s standby) await(ctx context.Context, sql string, args ...any) error {
	for began := time.Now(); ; time.Sleep(max(time.Millisecond, time.Since(began)/20)) {
		var so bool
		if err := s.own.QueryRow(ctx, sql, args...).Scan(&so); so || err != nil {
			return err
		}
	}
}

// mend breaks the standby. It is timed from when that has stopped receiving, until it shows a write that was sent afterwards.
func (s standby) mend(ctx context.Context) (began time.Time, err error) {
	if err = s.follow(ctx, ""); err == nil {
		err = s.await(ctx, "select count(*) = 0 from pg_stat_wal_receiver")
	}
	began, key := time.Now(), strconv.FormatUint(rand.Uint64(), 36)
	var parts errgroup.Group
	parts.Go(func() error { return s.follow(context.WithoutCancel(ctx), s.source) })
	parts.Go(func() error { _, err := s.primary.Exec(ctx, upsert, key, []byte{1}); return err })
	parts.Go(func() error { return s.await(ctx, "select count(*) = 1 from drill where key = $1", key) })
	return began, cmp.Or(parts.Wait(), err)
}
