package postgres

import (
	"strconv"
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
			conn := n.enter(s.database)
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

	stop()
	a.stop()
	b.lead(2)
	c := b.newNode()
	c.copyFrom(b)
	replicate(b, c)
	for i, next := range draw(b, 1) {
		if next <= heard[i] {
			t.Errorf("%+v had come to %d, and to %d after the failover", sequences[i], heard[i], next)
		}
	}
}

func TestAPromotionWaitsForNoSequenceThatAPreparedTransactionHasLocked(t *testing.T) {
	t.Parallel()
	a, _, _ := newPair(t)
	a.run("create sequence dropped; create sequence altered", "begin; drop sequence dropped; alter sequence altered restart; prepare transaction 'p'")
	eventually(t, "no wait for a lock runs out", func() bool { return a.engine.passOverSequences(t.Context()) == nil })
}
