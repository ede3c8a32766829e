package load

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"time"

	"github.com/jackc/pgx/v5/pgconn"

	"cellmend/internal/sched"
)

// pingAfter is how long a connection may idle before it is tried ahead of a request, as in pgxpool.
const pingAfter = time.Second

// pgVisitor is one of a crowd, with a bare connection to one shard. A pool for each would take ten times the memory, and a goroutine.
type pgVisitor struct {
	configure func(shard string) (*pgconn.Config, error)
	// turn has a value while a request runs, and guards the rest.
	turn     chan struct{}
	conn     *pgconn.PgConn
	prepared []string
	used     time.Time
}

// Visit implements Visitable. The cell must have a gateway.
func (p Postgres) Visit(cell string, number int, dialled func()) Client {
	gateways := p.Gateways(cell)
	p.dialled = dialled
	return &pgVisitor{turn: make(chan struct{}, 1), configure: func(shard string) (*pgconn.Config, error) {
		config, err := p.config(gateways[number%len(gateways)], cell, "cellmend.shard="+shard)
		if err != nil {
			return nil, err
		}
		return &config.ConnConfig.Config, nil
	}}
}

// row runs a statement, with values in text, and repeats that for as long as it is refused.
func (v *pgVisitor) row(ctx context.Context, shard, sql string, values ...[]byte) (row [][]byte, err error) {
	select {
	case v.turn <- struct{}{}:
		defer func() { v.used = time.Now(); <-v.turn }()
	case <-ctx.Done():
		return nil, fmt.Errorf("%w: %w", ErrRefused, ctx.Err())
	}
	for {
		if row, err = v.try(ctx, shard, sql, values); !errors.Is(err, ErrRefused) || !sched.Rest(ctx, retryPause/2) {
			return row, err
		}
	}
}

func (v *pgVisitor) try(ctx context.Context, shard, sql string, values [][]byte) ([][]byte, error) {
	name, err := v.prepare(ctx, shard, sql)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrRefused, err)
	}
	// A bytea is sent and read as it is, and any other value in text.
	in, out := []int16{0, 1}[:len(values)], []int16(nil)
	if sql == getSQL {
		out = []int16{0, 1}
	}
	result := v.conn.ExecPrepared(ctx, name, values, in, out).Read()
	switch {
	case result.Err != nil && sql == getSQL:
		return nil, fmt.Errorf("%w: %w", ErrRefused, result.Err)
	case result.Err != nil || len(result.Rows) == 0:
		return nil, refusedByStandby(result.Err)
	case sql == getSQL && bytes.Equal(result.Rows[0][0], []byte("t")):
		return nil, fmt.Errorf("%w: it is a standby", ErrRefused)
	}
	return result.Rows[0], nil
}

// prepare returns a statement's name, on a connection that seems to work.
func (v *pgVisitor) prepare(ctx context.Context, shard, sql string) (name string, _ error) {
	if v.conn != nil && (v.conn.IsClosed() || time.Since(v.used) > pingAfter && v.conn.Ping(ctx) != nil) {
		_ = v.conn.Close(ctx) // it is of no use either way
		v.conn, v.prepared = nil, nil
	}
	if v.conn == nil {
		config, err := v.configure(shard)
		if err == nil {
			v.conn, err = pgconn.ConnectConfig(ctx, config)
		}
		if err != nil {
			return "", err
		}
	}
	name = strconv.Itoa(slices.Index([]string{getSQL, setSQL, incrementSQL}, sql))
	if !slices.Contains(v.prepared, name) {
		if _, err := v.conn.Prepare(ctx, name, sql, nil); err != nil {
			return "", err
		}
		v.prepared = append(v.prepared, name)
	}
	return name, nil
}

func (v *pgVisitor) Set(ctx context.Context, shard, key string, value []byte) error {
	_, err := v.row(ctx, shard, setSQL, []byte(key), value)
	return err
}

func (v *pgVisitor) Increment(ctx context.Context, shard, key string) (int64, error) {
	row, err := v.row(ctx, shard, incrementSQL, []byte(key))
	if err != nil {
		return 0, err
	}
	return strconv.ParseInt(string(row[0]), 10, 64)
}

func (v *pgVisitor) Get(ctx context.Context, shard, key string) ([]byte, error) {
	row, err := v.row(ctx, shard, getSQL, []byte(key))
	if err != nil {
		return nil, err
	}
	return row[1], nil
}

// Close waits for any request, which has a time limit.
func (v *pgVisitor) Close() error {
	v.turn <- struct{}{}
	defer func() { <-v.turn }()
	if v.conn == nil {
		return nil
	}
	ctx, cancel := context.WithTimeout(context.Background(), requestTimeout)
	defer cancel()
	_ = v.conn.Close(ctx) // the gateway may have gone first
	return nil
}
