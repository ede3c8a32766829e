package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/bits"
	"net/url"
	"strings"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/redis/go-redis/v9"
)

const (
	dialTimeout = time.Second
	// requestTimeout is longer than a gateway's own, and than any fault here, so that a
	// request caught by a fault gets its answer when the fault ends.
	requestTimeout = 15 * time.Second
	// postgresReadLag is how long docs/postgres.md lets a deposed primary answer reads by default.
	postgresReadLag = 950 * time.Millisecond
	// patience is how long an impatient PostgreSQL client waits before it cancels a commit.
	patience = 200 * time.Millisecond
)

// database is one connection, for one goroutine. It never retries.
type database interface {
	increment(ctx context.Context, key string, delta int64) (int64, kind, error)
	// get returns read or localRead, by what the server claims for its answer.
	get(ctx context.Context, key string) (int64, kind, error)
	localGet(ctx context.Context, key string) (int64, error)
	// following fails unless the server is a follower with the right settings.
	following(ctx context.Context) error
	close()
}

func (f *fleet) open(addr string) database {
	if f.postgres {
		return f.openPostgres(addr)
	}
	return f.openRedis(addr)
}

type redisDB struct{ client *redis.Client }

func (f *fleet) openRedis(addr string) redisDB {
	return redisDB{redis.NewClient(&redis.Options{
		Addr: addr, Password: f.password, Protocol: 2, MaxRetries: -1, DialerRetries: 1,
		DialTimeout: dialTimeout, ReadTimeout: requestTimeout, ContextTimeoutEnabled: true,
	})}
}

// quiet drops go-redis's line for each failed dial.
type quiet struct{}

func (quiet) Printf(context.Context, string, ...any) {}

func (d redisDB) increment(ctx context.Context, key string, delta int64) (int64, kind, error) {
	return outcome(d.client.IncrBy(ctx, key, delta).Result())
}

func outcome(value int64, err error) (int64, kind, error) {
	switch {
	case err == nil:
		return value, acknowledged, nil
	case strings.HasPrefix(err.Error(), "REFUSED"):
		return 0, refused, err
	}
	return 0, unknown, err
}

func (d redisDB) number(ctx context.Context, command, key string) (int64, error) {
	value, err := d.client.Do(ctx, command, key).Int64()
	if isNil(err) {
		return 0, nil
	}
	return value, err
}

func isNil(err error) bool { return errors.Is(err, redis.Nil) }

func (d redisDB) get(ctx context.Context, key string) (int64, kind, error) {
	value, err := d.number(ctx, "GET", key)
	return value, read, err
}

func (d redisDB) localGet(ctx context.Context, key string) (int64, error) {
	return d.number(ctx, "LOCALGET", key)
}

func (d redisDB) info(ctx context.Context) (map[string]string, error) {
	sections, err := d.client.InfoMap(ctx, "replication").Result()
	return sections["Replication"], err
}

func (d redisDB) following(ctx context.Context) error {
	info, err := d.info(ctx)
	if err != nil {
		return err
	}
	for _, name := range []string{"fetch", "apply", "ack", "read-only", "streaming", "proven"} {
		if info[name] != "yes" {
			return fmt.Errorf("%s is %q", name, info[name])
		}
	}
	return nil
}

func (d redisDB) close() { _ = d.client.Close() }

type postgresDB struct {
	url     string
	conn    *pgx.Conn
	patient bool
}

// openPostgres takes an address, which a slash and the name of a database may follow.
func (f *fleet) openPostgres(addr string) *postgresDB {
	addr, name, _ := strings.Cut(addr, "/")
	u := url.URL{Scheme: "postgres", User: url.UserPassword(f.user, f.password), Host: addr, Path: cmp.Or(name, "postgres"), RawQuery: "connect_timeout=2"}
	return &postgresDB{url: u.String(), patient: f.calm}
}

func (d *postgresDB) connect(ctx context.Context) (err error) {
	if d.conn == nil || d.conn.IsClosed() {
		d.conn, err = pgx.Connect(ctx, d.url)
	}
	return err
}

func (d *postgresDB) increment(ctx context.Context, key string, delta int64) (value int64, _ kind, err error) {
	const readOnlyTransaction = "25006"
	if err := d.connect(ctx); err != nil {
		return 0, refused, err
	}
	// Plain PostgreSQL reports success for a cancelled commit that no standby has.
	if conn := d.conn.PgConn(); !d.patient && bits.Len64(uint64(delta))%4 == 1 {
		defer time.AfterFunc(patience, func() { _ = conn.CancelRequest(ctx) }).Stop()
	}
	err = d.conn.QueryRow(ctx, `INSERT INTO counters AS c VALUES ($1, $2)
		ON CONFLICT (key) DO UPDATE SET value = c.value + $2 RETURNING value`, key, delta).Scan(&value)
	if err == nil {
		return value, acknowledged, nil
	}
	if answer, ok := errors.AsType[*pgconn.PgError](err); ok && answer.Code == readOnlyTransaction {
		return 0, refused, err
	}
	return 0, unknown, err
}

func (d *postgresDB) get(ctx context.Context, key string) (value int64, _ kind, err error) {
	if err := d.connect(ctx); err != nil {
		return 0, read, err
	}
	// The role is asked first, since a standby may be promoted between two statements.
	var standby bool
	if err := d.conn.QueryRow(ctx, "SELECT pg_is_in_recovery()").Scan(&standby); err != nil {
		return 0, read, err
	}
	err = d.conn.QueryRow(ctx, "SELECT coalesce((SELECT value FROM counters WHERE key = $1), 0)", key).Scan(&value)
	if standby {
		return value, localRead, err
	}
	return value, read, err
}

func (d *postgresDB) localGet(ctx context.Context, key string) (int64, error) {
	value, _, err := d.get(ctx, key)
	return value, err
}

func (d *postgresDB) following(ctx context.Context) error {
	if err := d.connect(ctx); err != nil {
		return err
	}
	var right bool
	err := d.conn.QueryRow(ctx, `SELECT CASE WHEN pg_is_in_recovery() THEN NOT pg_is_wal_replay_paused()
		AND EXISTS (SELECT FROM pg_stat_wal_receiver WHERE status = 'streaming') ELSE false END`).Scan(&right)
	if err == nil && !right {
		return errors.New("it is not a streaming standby")
	}
	return err
}

func (d *postgresDB) close() {
	if d.conn != nil {
		_ = d.conn.Close(context.Background())
	}
}

func (f *fleet) connectPrimary(ctx context.Context, shard string) (process, *postgresDB, error) {
	primary, _, err := f.roles(ctx, shard)
	if err != nil {
		return primary, nil, err
	}
	db := f.openPostgres(primary.Addr)
	return primary, db, db.connect(ctx)
}

func (f *fleet) createTables(ctx context.Context) error {
	if !f.postgres {
		redis.SetLogger(quiet{})
		return nil
	}
	return f.eachShard(func(_ int, shard string) error {
		_, db, err := f.connectPrimary(ctx, shard)
		if err != nil {
			return err
		}
		defer db.close()
		_, err = db.conn.Exec(ctx, `CREATE TABLE counters (key text PRIMARY KEY, value bigint NOT NULL);
			CREATE SEQUENCE ids;
			CREATE PROCEDURE put(k text, v bigint) LANGUAGE plpgsql AS 'BEGIN INSERT INTO counters VALUES (k, v); COMMIT; END';`+drawSchema)
		return err
	})
}

// ask runs statements in a new session, and returns the last one's first value, if it has one.
func (f *fleet) ask(ctx context.Context, p process, sql string) (string, error) {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	conn, err := f.session(ctx, p, false)
	if err != nil {
		return "", err
	}
	defer hangUp(conn)
	results, err := conn.Exec(ctx, sql).ReadAll()
	if err != nil {
		return "", fmt.Errorf("%s: %s: %w", p.Name, sql, err)
	}
	if rows := results[len(results)-1].Rows; len(rows) > 0 {
		return string(rows[0][0]), nil
	}
	return "", nil
}

func (f *fleet) askPrimary(ctx context.Context, shard, sql string) (string, error) {
	primary, _, err := f.roles(ctx, shard)
	if err != nil {
		return "", err
	}
	return f.ask(ctx, primary, sql)
}
