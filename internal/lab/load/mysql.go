package load

import (
	"context"
	"database/sql"
	"errors"
	"fmt"
	"net/netip"
	"strconv"
	"strings"
	"time"

	"github.com/go-sql-driver/mysql"

	"cellmend/api"
	"cellmend/internal/mysql/server"
)

const (
	// readOnlyServer is the number of the error for a write sent to a follower.
	readOnlyServer = 1290

	myCreateSQL    = "create table if not exists drill.drill (k varbinary(255) primary key, value longblob, sum bigint)"
	mySetSQL       = "insert into drill.drill (k, value) values (?, ?) as new on duplicate key update value = new.value"
	myIncrementSQL = "insert into drill.drill (k, sum) values (?, last_insert_id(1)) on duplicate key update sum = last_insert_id(sum + 1)"
	myHeldSQL      = "coalesce(value, cast(sum as binary)) from drill.drill where k"
)

// MySQL is a Database on go-sql-driver/mysql.
type MySQL Servers

// Prepare makes a shard's table.
func (m MySQL) Prepare(ctx context.Context, shard string) error {
	return m.connect("").prepare(ctx, shard)
}

// Connect implements Database.
func (m MySQL) Connect(_ context.Context, cell string) (Client, error) {
	return routedClient{m.connect(cell)}, nil
}

// Dial implements Database.
func (m MySQL) Dial(replica *api.Member, cell string) Direct {
	return m.dial(replica.GetDbAddr(), cell)
}

func (m MySQL) connect(cell string) *searchingClient {
	return Servers(m).connect(func(addr string) candidate { return m.dial(addr, cell) })
}

// myDirect is a pool of connections to one server.
type myDirect struct {
	db *sql.DB
	// life ends at Close, and every request with it.
	life  context.Context
	close context.CancelFunc
}

func (m MySQL) dial(addr, cell string) *myDirect {
	config := mysql.NewConfig()
	config.Net, config.Addr, config.User, config.Passwd = "tcp", addr, server.AdminUser, m.Password
	config.InterpolateParams, config.Logger = true, new(mysql.NopLogger)
	if to, err := netip.ParseAddrPort(addr); err != nil || !to.Addr().IsLoopback() {
		config.TLSConfig = "skip-verify"
	}
	config.DialFunc = Servers(m).dialer(cell).DialContext
	connector, _ := mysql.NewConnector(config) // It refuses only options that are not used here.
	d := &myDirect{db: sql.OpenDB(connector)}
	d.db.SetMaxOpenConns(Servers(m).connections(cell).most())
	d.db.SetMaxIdleConns(Servers(m).connections(cell).most())
	d.life, d.close = context.WithCancel(context.Background())
	return d
}

// use gives a request a connection of its own, on which nothing is sent twice. A failure to get one is a refusal.
func (d *myDirect) use(ctx context.Context, request func(context.Context, *sql.Conn) error) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(d.life, cancel)()
	conn, err := d.db.Conn(ctx)
	if err == nil {
		defer conn.Close()
		if err = request(ctx, conn); server.Refusal(err) != readOnlyServer {
			return err
		}
	}
	return fmt.Errorf("%w: %w", ErrRefused, err)
}

// write returns the value that the statement gave to last_insert_id.
func (d *myDirect) write(ctx context.Context, statement string, args ...any) (value int64, err error) {
	err = d.use(ctx, func(ctx context.Context, conn *sql.Conn) error {
		result, err := conn.ExecContext(ctx, statement, args...)
		if err == nil {
			value, err = result.LastInsertId()
		}
		return err
	})
	return value, err
}

func (d *myDirect) prepare(ctx context.Context) error {
	_, err := d.write(ctx, "create database if not exists drill")
	if err == nil {
		_, err = d.write(ctx, myCreateSQL)
	}
	return err
}

// timeline is the time of the answer, since only the shard's present primary says that it is writable.
func (d *myDirect) timeline(ctx context.Context) string {
	var primary bool
	_ = d.use(ctx, func(ctx context.Context, conn *sql.Conn) error { // One that does not answer is none.
		return conn.QueryRowContext(ctx, "select @@rpl_semi_sync_source_enabled and not @@read_only").Scan(&primary)
	})
	if !primary {
		return ""
	}
	return strconv.FormatInt(time.Now().UnixNano(), 10)
}

func (d *myDirect) Set(ctx context.Context, _, key string, value []byte) error {
	_, err := d.write(ctx, mySetSQL, key, value)
	return err
}

func (d *myDirect) SetAll(ctx context.Context, _ string, keys []string, values [][]byte) error {
	var args []any
	for i, key := range keys {
		args = append(args, key, values[i])
	}
	_, err := d.write(ctx, strings.Replace(mySetSQL, "(?, ?)", "(?, ?)"+strings.Repeat(", (?, ?)", len(keys)-1), 1), args...)
	return err
}

func (d *myDirect) Increment(ctx context.Context, _, key string) (int64, error) {
	return d.write(ctx, myIncrementSQL, key)
}

// Get is a plain read, so the checker sees whatever a primary would show an application.
func (d *myDirect) Get(ctx context.Context, _, key string) (value []byte, err error) {
	var primary bool
	err = d.use(ctx, func(ctx context.Context, conn *sql.Conn) error {
		return conn.QueryRowContext(ctx, "select @@rpl_semi_sync_source_enabled, (select "+myHeldSQL+" = ?)", key).Scan(&primary, &value)
	})
	if err == nil && !primary {
		err = errors.New("it is a follower")
	}
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrRefused, err)
	}
	return value, nil
}

func (d *myDirect) Peek(ctx context.Context, keys []string) ([][]byte, error) {
	found, args := map[string][]byte{}, make([]any, len(keys))
	for i, key := range keys {
		args[i] = key
	}
	err := d.use(ctx, func(ctx context.Context, conn *sql.Conn) error {
		rows, err := conn.QueryContext(ctx, "select k, "+myHeldSQL+" in (null"+strings.Repeat(", ?", len(keys))+")", args...)
		if err != nil {
			return err
		}
		defer rows.Close()
		for err == nil && rows.Next() {
			var key string
			var value []byte
			err = rows.Scan(&key, &value)
			found[key] = value
		}
		return errors.Join(err, rows.Err())
	})
	held := make([][]byte, len(keys))
	for i, key := range keys {
		held[i] = found[key]
	}
	return held, err
}

// Close does not wait for the pool, which says goodbye to a server that may be silent.
func (d *myDirect) Close() error {
	d.close()
	go d.db.Close()
	return nil
}
