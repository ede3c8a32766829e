package lab_test

import (
	"context"
	"database/sql"
	"errors"
	"fmt"
	"net"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/go-sql-driver/mysql"
	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/stdlib"

	"cellmend/internal/sched"
)

// connectionLife must be shorter than the gateways' lingering, as the docs ask of any client's pool.
const connectionLife = 5 * time.Second

var firstNodes = []int{1, 2, 3}

// open returns a client's pool for one database at an address. For PostgreSQL that may be a list, with commas.
func (f *fleet) open(address, database string) *sql.DB {
	var db *sql.DB
	if f.engine == "mysql" {
		c := mysql.NewConfig()
		c.Net, c.Addr, c.User, c.Passwd, c.TLSConfig, c.DialFunc, c.Logger = "tcp", address, "admin", f.password, "skip-verify", f.dial, new(mysql.NopLogger)
		db = sql.OpenDB(must(mysql.NewConnector(c)))
	} else {
		c := must(pgx.ParseConfig(fmt.Sprintf("postgres://postgres:%s@%s/%s?sslmode=require&connect_timeout=%d", f.password, address, database, 3*strings.Count(address, ","))))
		c.DialFunc = f.dial
		db = stdlib.OpenDB(*c)
	}
	db.SetConnMaxLifetime(connectionLife)
	f.t.Cleanup(func() { db.Close() })
	return db
}

func (f *fleet) viaGateway(gateway, shard string) *sql.DB {
	port := 5432
	if f.engine == "mysql" {
		port = 3306 + slices.Index(shards, shard)
	}
	return f.open(net.JoinHostPort(gateway, strconv.Itoa(port)), shard)
}

// fromNode returns the pool of a client on a node, with the addresses that the docs give it. It uses the node's own network.
func (f *fleet) fromNode(node int, shard string) *sql.DB {
	there, network := *f, *f.cluster
	there.cluster, network.first = &network, f.processes("--node-ip " + addressOf(node))[0]
	local := f.run("kubectl get service shop-local -o 'jsonpath={.spec.clusterIP}'")
	if f.engine == "mysql" {
		return there.viaGateway(local, shard)
	}
	return there.open(local+":5432,"+f.service()[0]+":5432", shard)
}

type ack struct {
	key int64
	at  time.Time
	// node is the writer's, or 0 for one outside the nodes.
	node int
}

// load writes to every shard through each of some gateways, and remembers what was acknowledged.
type load struct {
	*fleet
	running context.Context
	stop    context.CancelFunc
	writers sync.WaitGroup

	mu     sync.Mutex
	key    int64
	acks   map[string][]ack
	errors []error
	// gaveUp has each node on which a writer has waited in vain for as long as it would.
	gaveUp map[int]bool
}

func (f *fleet) startLoad(gateways []string) *load {
	ctx, stop := context.WithCancel(context.Background())
	l := &load{fleet: f, running: ctx, stop: stop, acks: map[string][]ack{}, gaveUp: map[int]bool{}}
	for _, shard := range shards {
		for _, statement := range []string{"create schema shop", "create table shop.writes (k bigint primary key)"} {
			_, err := f.viaGateway(gateways[0], shard).ExecContext(ctx, statement)
			f.check(err)
		}
		for _, gateway := range slices.Repeat(gateways, 3/len(gateways)) {
			db := f.viaGateway(gateway, shard)
			l.writers.Go(func() { l.write(db, shard, 0) })
		}
	}
	f.t.Cleanup(func() { stop(); l.writers.Wait() })
	l.awaitWrites()
	return l
}

// addClientsOnNodes starts a writer for each shard on each of the first nodes.
func (l *load) addClientsOnNodes() {
	for _, node := range firstNodes {
		for _, shard := range shards {
			db := l.fromNode(node, shard)
			l.writers.Go(func() { l.write(db, shard, node) })
		}
	}
	l.pauseOnNodes(time.Now(), firstNodes)
}

// pauseOnNodes waits for more writes from each client on some nodes, and returns the longest that any one of them has paused since a moment.
func (l *load) pauseOnNodes(since time.Time, nodes []int) (longest time.Duration) {
	l.t.Helper()
	began := time.Now()
	for _, node := range nodes {
		for _, shard := range shards {
			own := func(since time.Time) []ack {
				return slices.DeleteFunc(l.acksSince(shard, since), func(a ack) bool { return a.node != node })
			}
			l.await(fmt.Sprintf("writes to %s from node %d", shard, node), func() bool { return len(own(began)) >= 20 })
			longest = max(longest, longestGap(since, own(since)))
		}
		l.mu.Lock()
		if l.gaveUp[node] {
			l.t.Errorf("a client on node %d has waited for its timeout", node)
		}
		l.mu.Unlock()
	}
	return longest
}

// write takes its connection explicitly, so that database/sql hides no error by trying again.
func (l *load) write(db *sql.DB, shard string, node int) {
	for sched.Rest(l.running, 50*time.Millisecond) {
		l.mu.Lock()
		l.key++
		key := l.key
		l.mu.Unlock()
		patient, cancel := context.WithTimeout(context.Background(), 10*time.Second)
		conn, err := db.Conn(patient)
		if err == nil {
			_, err = conn.ExecContext(patient, fmt.Sprintf("insert into shop.writes values (%d)", key))
			conn.Close()
		}
		cancel()
		l.mu.Lock()
		if err != nil {
			l.gaveUp[node] = l.gaveUp[node] || errors.Is(patient.Err(), context.DeadlineExceeded)
			l.errors = append(l.errors, fmt.Errorf("%s, %s: %w", time.Now().Format("15:04:05.000"), shard, err))
		} else {
			l.acks[shard] = append(l.acks[shard], ack{key, time.Now(), node})
		}
		l.mu.Unlock()
	}
}

func (l *load) acksSince(shard string, since time.Time) []ack {
	l.mu.Lock()
	defer l.mu.Unlock()
	return slices.DeleteFunc(slices.Clone(l.acks[shard]), func(a ack) bool { return a.at.Before(since) })
}

// awaitWrites waits until some shards, or all, have acknowledged a good many more.
func (l *load) awaitWrites(only ...string) {
	l.t.Helper()
	if only == nil {
		only = shards
	}
	began := time.Now()
	for _, shard := range only {
		l.await("writes to "+shard, func() bool { return len(l.acksSince(shard, began)) >= 50 })
	}
}

// longestPause is the longest time since a moment in which some shard acknowledged nothing.
func (l *load) longestPause(since time.Time) (longest time.Duration) {
	for _, shard := range shards {
		longest = max(longest, longestGap(since, l.acksSince(shard, since)))
	}
	return longest
}

func longestGap(since time.Time, acks []ack) (longest time.Duration) {
	for _, a := range acks {
		longest, since = max(longest, a.at.Sub(since)), a.at
	}
	return longest.Round(time.Millisecond)
}

// finish stops the writers, and reads every acknowledged row back.
func (l *load) finish() {
	l.t.Helper()
	l.awaitWrites()
	l.stop()
	l.writers.Wait()
	total := 0
	for _, shard := range shards {
		var stored map[int64]bool
		db := l.viaGateway(l.service()[0], shard)
		l.await("the rows of "+shard, func() bool { stored = keysIn(db); return stored != nil })
		total += len(l.acks[shard])
		if lost := slices.DeleteFunc(slices.Clone(l.acks[shard]), func(a ack) bool { return stored[a.key] }); len(lost) > 0 {
			l.t.Errorf("%s has lost %d acknowledged writes, the first at %v", shard, len(lost), lost[0].at)
		}
	}
	l.t.Logf("%d writes were acknowledged, and %d failed", total, len(l.errors))
}

// keysIn returns nil if they could not all be read.
func keysIn(db *sql.DB) map[int64]bool {
	ctx, cancel := context.WithTimeout(context.Background(), 10*time.Second)
	defer cancel()
	rows, err := db.QueryContext(ctx, "select k from shop.writes")
	if err != nil {
		return nil
	}
	defer rows.Close()
	keys := map[int64]bool{}
	for key := int64(0); rows.Next(); keys[key] = true {
		if rows.Scan(&key) != nil {
			return nil
		}
	}
	if rows.Err() != nil {
		return nil
	}
	return keys
}

// finishWithNoError is finish, for planned changes.
func (l *load) finishWithNoError() {
	l.t.Helper()
	l.finish()
	for _, err := range l.errors[:min(10, len(l.errors))] {
		l.t.Errorf("a client saw an error: %v", err)
	}
}
