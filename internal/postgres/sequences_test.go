package postgres

import (
	"context"
	"errors"
	"fmt"
	"os"
	"strconv"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5/pgconn"

	"cellmend/internal/postgres/server"
)

// enter logs in to one database, past the front.
func (n *node) enter(database string) *pgconn.PgConn {
	n.t.Helper()
	conn, err := n.engine.home.Connect(n.t.Context(), server.Local+server.InDatabase(database))
	must(n.t, err)
	n.t.Cleanup(func() { _ = conn.Conn().Close() })
	query(n.t, conn, "set search_path = public; set default_transaction_read_only = off")
	return conn
}

func TestCopiedSequenceGivesNoValueAgainAfterAFailover(t *testing.T) {
	t.Parallel()
	a, b, stop := newPair(t, unloggedGivenUp)
	// The first value that a sequence gives after a checkpoint has begun is always logged.
	eventually(t, "the checkpoint that follows the promotion has begun", func() bool { return a.checkpoints.Load() > 0 })
	admin := a.connect()
	query(t, admin, "create database shop template template0 encoding 'SQL_ASCII' locale 'C'")
	shop := a.enter("shop")
	const odd = "\"caf\xe9 \"\"%s\""
	query(t, shop, "create sequence s; create sequence "+odd+"; select nextval('s'), nextval('"+odd+"')")
	must(t, shop.Close(t.Context()))
	query(t, admin, "create database tenant template shop")
	query(t, admin, "alter database tenant set default_transaction_read_only = on")
	query(t, admin, `create sequence locked; create unlogged table paid (id serial); create unlogged sequence down increment -3 cache 5;
		select nextval('paid_id_seq'), nextval('down')`)
	query(t, admin, "create unlogged sequence generate_series; select nextval('generate_series')")
	query(t, admin, "alter table paid set logged; alter sequence down set logged; alter sequence generate_series set logged")

	sequences := []struct {
		database, name string
		direction      int
	}{{"postgres", "paid_id_seq", 1}, {"postgres", "down", -1}, {"postgres", "generate_series", 1}, {"tenant", "s", 1}, {"tenant", odd, 1}}
	draw := func(n *node, times int) (last []int) {
		for _, s := range sequences {
			conn := n.clientOf(s.database)
			query(t, conn, "set default_transaction_read_only = off")
			value, err := strconv.Atoi(query(t, conn, "select max("+strconv.Itoa(s.direction)+" * nextval('"+s.name+"')) from generate_series(1, "+strconv.Itoa(times)+")"))
			must(t, err)
			last = append(last, value)
		}
		return last
	}
	heard := draw(a, 30)
	// Neither lock may hold the promotion up, or keep it from the other sequences.
	query(t, a.enter("shop"), "begin; lock pg_class; prepare transaction 'catalog'")
	query(t, admin, "begin; drop sequence locked; prepare transaction 'sequence'")
	query(t, admin, "insert into t values ('last')")

	replacePrimary(a, b, stop)
	for i, next := range draw(b, 1) {
		if next <= heard[i] {
			t.Errorf("%+v had come to %d, and to %d after the failover", sequences[i], heard[i], next)
		}
	}
}

// replacePrimary promotes b in a's place, with a new follower.
func replacePrimary(a, b *node, stop func()) {
	stop()
	a.stop()
	b.lead(2)
	c := b.newNode()
	c.copyFrom(b)
	replicate(b, c)
}

// copiedSequence makes a sequence that has given the values up to 6, though the log shows only the first.
func copiedSequence(t *testing.T, a *node, conn *pgconn.PgConn, name string) {
	// The first value that a sequence gives after a checkpoint has begun is always logged.
	eventually(t, "the checkpoint that follows the promotion has begun", func() bool { return a.checkpoints.Load() > 0 })
	query(t, conn, "create unlogged sequence "+name+"; select nextval('"+name+"')")
	query(t, conn, "alter sequence "+name+" set logged")
	query(t, conn, "select nextval('"+name+"') from generate_series(1, 5)")
}

func expectNewValue(t *testing.T, where, value string) {
	t.Helper()
	if n, err := strconv.Atoi(value); err != nil || n <= 6 {
		t.Errorf("%s gave %s, after an earlier primary had given 6", where, value)
	}
}

// client logs in to one database through the port.
func (n *node) client(database string) (*pgconn.PgConn, error) {
	conninfo, err := server.Remote(n.addr, "test")
	must(n.t, err)
	conn, err := pgconn.Connect(n.t.Context(), conninfo+" connect_timeout=60 password='"+password+"'"+server.InDatabase(database))
	if err == nil {
		n.t.Cleanup(func() { _ = conn.Conn().Close() })
	}
	return conn, err
}

func (n *node) clientOf(database string) (conn *pgconn.PgConn) {
	n.t.Helper()
	n.onceOpen(database+" takes a client", func() bool { conn, _ = n.client(database); return conn != nil })
	return conn
}

func TestAClosedDatabaseAndItsCopyGiveNoValueAgain(t *testing.T) {
	t.Parallel()
	a, b, stop := newPair(t, unloggedGivenUp)
	a.run("create database shop template template0")
	shop := a.clientOf("shop")
	copiedSequence(t, a, shop, "s")
	must(t, shop.Close(t.Context()))
	a.run("alter database shop allow_connections false")
	replacePrimary(a, b, stop)

	b.run("create database tenant template shop")
	expectNewValue(t, "the copy", query(t, b.clientOf("tenant"), "select nextval('s')"))
	_, err := b.client("shop")
	if said, ok := errors.AsType[*pgconn.PgError](err); !ok || said.Code != "55000" {
		t.Errorf("a login to the closed database gave %v", err)
	}
	// The client keeps trying while the database is opened.
	opened := begin(t, b.connect(), "alter database shop allow_connections true")
	expectNewValue(t, "the closed database", query(t, b.clientOf("shop"), "select nextval('s')"))
	<-opened
}

func TestALockedSequenceIsPassedOverBeforeItsWaitingClient(t *testing.T) {
	t.Parallel()
	a, b, stop := newPair(t, unloggedGivenUp, "autovacuum=off") // a vacuum of the catalogs has the guard end these sessions
	conn := a.connect()
	copiedSequence(t, a, conn, "dropped")
	query(t, conn, "create unlogged sequence made; select nextval('made')")
	query(t, conn, "begin; drop sequence dropped; prepare transaction 'drop'")
	query(t, conn, "begin; alter sequence made set logged; select nextval('made') from generate_series(1, 5); prepare transaction 'make'")
	replacePrimary(a, b, stop)

	admin := b.connect()
	dropped, made := begin(t, b.connect(), "select nextval('dropped')"), begin(t, b.connect(), "select nextval('made')")
	eventually(t, "both clients wait", func() bool {
		return query(t, admin, "select count(*) from pg_locks where not granted and mode in ('RowExclusiveLock', 'AccessShareLock')") == "2"
	})
	var process *server.Process
	if b.engine.get(func() { process = b.engine.server.process }); process.GuardWaitsForLock() {
		t.Error("the sessions that stand in line would excuse a hung server")
	}
	query(t, admin, "rollback prepared 'drop'")
	query(t, admin, "commit prepared 'make'")
	expectNewValue(t, "the sequence that was nearly dropped", <-dropped)
	expectNewValue(t, "the sequence that was made logged", <-made)
}

type entrance func(context.Context, server.Entrant) error

func (e entrance) Admit(ctx context.Context, entrant server.Entrant) error { return e(ctx, entrant) }
func (entrance) BeforeLimitMoves(context.Context)                          {}

// A worker passes no port, so only the entrance can keep it from drawing before the pass.
func TestABackgroundWorkerWaitsAtTheEntranceOfItsDatabase(t *testing.T) {
	t.Parallel()
	_, subscribe := newPublisher(t)
	a, b, _ := newPair(t)
	conn := a.connect()
	var process *server.Process
	a.engine.get(func() { process = a.engine.server.process })
	held, admitted := make(chan string, 1), make(chan struct{})
	process.HoldEntrance(entrance(func(ctx context.Context, entrant server.Entrant) error {
		worker, database := entrant.Process, entrant.Database
		title, _ := os.ReadFile(fmt.Sprintf("/proc/%d/cmdline", worker))
		select {
		case held <- fmt.Sprintf("%d %t", database, !entrant.Client && strings.Contains(string(title), "logical replication")):
		default:
		}
		select {
		case <-admitted:
		case <-ctx.Done():
		}
		return ctx.Err()
	}))
	query(t, conn, subscribe)
	eventually(t, "a worker is held", func() bool { return len(held) > 0 })
	if got, want := <-held, query(t, conn, "select oid from pg_database where datname = current_database()")+" true"; got != want {
		t.Errorf("the database, and whether it is the subscription's worker: %s, want %s", got, want)
	}
	if rows := query(t, conn, listRows); rows != "" {
		t.Errorf("it has written %q", rows)
	}
	close(admitted)
	b.shows("copied")
}

// Their files are read after the promotion's checkpoint. Those of the copy are still blank then.
func TestACopiedSequenceIsFoundAmongManyByItsFile(t *testing.T) {
	t.Parallel()
	a, b, stop := newPair(t, unloggedGivenUp)
	a.run("create database shop template template0")
	shop := a.clientOf("shop")
	query(t, shop, "do $$ begin for i in 1..50 loop execute 'create sequence other' || i; end loop; end $$")
	copiedSequence(t, a, shop, "s")
	must(t, shop.Close(t.Context()))
	a.run("alter database shop allow_connections false")
	replacePrimary(a, b, stop)
	b.checkpoint()
	b.engine.sequences.Load().Checkpointed()

	b.run("create database tenant template shop")
	expectNewValue(t, "the copy", query(t, b.clientOf("tenant"), "select nextval('s')"))
	b.run("alter database shop allow_connections true")
	expectNewValue(t, "the template", query(t, b.clientOf("shop"), "select nextval('s')"))
}
