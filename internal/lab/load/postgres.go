package load

import (
	"context"
	"errors"
	"fmt"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgxpool"

	"cellmend/api"
	"cellmend/internal/postgres/server"
)

const (
	// readOnlyError is the SQLSTATE of a write sent to a standby.
	readOnlyError = "25006"

	createSQL    = "create table if not exists drill (key text primary key, value bytea, sum bigint)"
	setSQL       = "insert into drill (key, value) values ($1, $2) on conflict (key) do update set value = $2"
	setAllSQL    = "insert into drill (key, value) select * from unnest($1::text[], $2::bytea[]) on conflict (key) do update set value = excluded.value"
	incrementSQL = "insert into drill (key, sum) values ($1, 1) on conflict (key) do update set sum = drill.sum + 1 returning sum"
	heldSQL      = "(select coalesce(value, sum::text::bytea) from drill where key = wanted)"
	getSQL       = "select pg_is_in_recovery(), " + heldSQL + " from (select $1::text) w (wanted)"
	// timelineSQL fails on a standby.
	timelineSQL = "select left(pg_walfile_name(pg_current_wal_lsn()), 8)"
	peekSQL     = "select " + heldSQL + " from unnest($1::text[]) with ordinality w (wanted, n) order by n"
)

// Postgres is a Database on pgx.
type Postgres Servers

// Prepare makes a shard's table.
func (p Postgres) Prepare(ctx context.Context, shard string) error {
	return p.connect("").prepare(ctx, shard)
}

func (p Postgres) connect(cell string) *searchingClient {
	return Servers(p).connect(func(addr string) candidate { return p.dial(addr, cell) })
}

// Connect implements Database.
func (p Postgres) Connect(_ context.Context, cell string) (Client, error) {
	if gateways := p.Gateways(cell); len(gateways) > 0 {
		return routedClient{&pgGatewayClient{database: p, cell: cell, gateways: gateways, pools: map[string]*pgDirect{}}}, nil
	}
	return routedClient{p.connect(cell)}, nil
}

// Dial implements Database.
func (p Postgres) Dial(replica *api.Member, cell string) Direct {
	return p.dial(replica.GetDbAddr(), cell)
}

// pgDirect is a pool of connections to one server.
type pgDirect struct {
	addr string
	pool *pgxpool.Pool
	// err is why there is no pool.
	err error
	// life ends at Close, and every request with it.
	life  context.Context
	close context.CancelFunc
}

// dial connects to a replica, or to a gateway if the options name a shard.
func (p Postgres) dial(addr, cell string, options ...string) *pgDirect {
	d := &pgDirect{addr: addr}
	d.life, d.close = context.WithCancel(context.Background())
	config, err := p.config(addr, cell, options...)
	if d.err = err; err == nil {
		d.pool, d.err = pgxpool.NewWithConfig(d.life, config)
	}
	return d
}

func (p Postgres) config(addr, cell string, options ...string) (*pgxpool.Config, error) {
	conninfo, err := server.Remote(addr, "drill")
	if err != nil {
		return nil, err
	}
	config, err := pgxpool.ParseConfig(conninfo)
	if err != nil {
		return nil, err
	}
	for _, option := range options {
		config.ConnConfig.RuntimeParams["options"] += " -c " + option
	}
	size := Servers(p).connections(cell)
	config.MinConns, config.MaxConns = int32(size.Least), int32(size.most())
	config.ConnConfig.Password, config.ConnConfig.DialFunc = p.Password, Servers(p).dialer(cell).DialContext
	return config, nil
}

// refusedByStandby marks the error of a write that has surely not been made.
func refusedByStandby(err error) error {
	if refusal, ok := errors.AsType[*pgconn.PgError](err); ok && refusal.Code == readOnlyError {
		return fmt.Errorf("%w: %w", ErrRefused, err)
	}
	return err
}

// use gives a request a connection. A failure to get one is a refusal.
func (d *pgDirect) use(ctx context.Context, request func(context.Context, *pgxpool.Conn) error) error {
	if d.err != nil {
		return d.err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(d.life, cancel)()
	conn, err := d.pool.Acquire(ctx)
	if err != nil {
		return fmt.Errorf("%w: %w", ErrRefused, err)
	}
	defer conn.Release()
	return request(ctx, conn)
}

func (d *pgDirect) write(ctx context.Context, result *int64, sql string, args ...any) error {
	return d.use(ctx, func(ctx context.Context, conn *pgxpool.Conn) (err error) {
		if result == nil {
			_, err = conn.Exec(ctx, sql, args...)
		} else {
			err = conn.QueryRow(ctx, sql, args...).Scan(result)
		}
		return refusedByStandby(err)
	})
}

func (d *pgDirect) prepare(ctx context.Context) error { return d.write(ctx, nil, createSQL) }

func (d *pgDirect) timeline(ctx context.Context) (timeline string) {
	_ = d.use(ctx, func(ctx context.Context, conn *pgxpool.Conn) error { // only a primary gives a timeline
		return conn.QueryRow(ctx, timelineSQL).Scan(&timeline)
	})
	return timeline
}

func (d *pgDirect) Set(ctx context.Context, _, key string, value []byte) error {
	return d.write(ctx, nil, setSQL, key, value)
}

func (d *pgDirect) SetAll(ctx context.Context, _ string, keys []string, values [][]byte) error {
	return d.write(ctx, nil, setAllSQL, keys, values)
}

func (d *pgDirect) Increment(ctx context.Context, _, key string) (sum int64, err error) {
	err = d.write(ctx, &sum, incrementSQL, key)
	return sum, err
}

// Get is a plain read, so the checker sees whatever a primary would show an application.
func (d *pgDirect) Get(ctx context.Context, _, key string) (value []byte, err error) {
	var standby bool
	err = d.use(ctx, func(ctx context.Context, conn *pgxpool.Conn) error {
		return conn.QueryRow(ctx, getSQL, key).Scan(&standby, &value)
	})
	if err == nil && standby {
		err = errors.New("it is a standby")
	}
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrRefused, err)
	}
	return value, nil
}

func (d *pgDirect) Peek(ctx context.Context, keys []string) (held [][]byte, err error) {
	err = d.use(ctx, func(ctx context.Context, conn *pgxpool.Conn) error {
		rows, _ := conn.Query(ctx, peekSQL, keys) // the rows report it
		held, err = pgx.CollectRows(rows, pgx.RowTo[[]byte])
		return err
	})
	return held, err
}

// Close does not wait for the pool, which gives a silent server 15 s to hang up.
func (d *pgDirect) Close() error {
	if d.close(); d.pool != nil {
		go d.pool.Close()
	}
	return nil
}
