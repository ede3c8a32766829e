package postgres

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgconn"

	"cellmend/internal/postgres/wal"
)

func TestTransactionIDIsNotGivenOutAgainAfterAFailover(t *testing.T) {
	t.Parallel()
	a, b, stop := newPair(t)
	conn, other := a.connect(), a.connect()
	stop()
	heard := query(t, conn, "begin; insert into t values ('lost') returning pg_current_xact_id()")
	// No client hears of an ID that is further on than a promotion passes over.
	query(t, a.enter("postgres"), strings.Repeat("begin; do $$ begin perform pg_current_xact_id(); end $$; rollback;", 2*wal.Stride))
	far := begin(t, other, "begin; select pg_current_xact_id()")
	if time.Sleep(quiet); len(far) > 0 {
		t.Errorf("the ID %s was given with no quorum, after %s", <-far, heard)
	}
	failOver(a, b, 2)
	b.run(insert("one"), insert("two"), insert("three"))
	if status := b.run(fmt.Sprintf("select pg_xact_status('%s')", heard)); status != "aborted" {
		t.Errorf("the lost transaction is reported as %s", status)
	}
}

func TestPreparedTransactionAndLoneMessageAreNotHeardOfWithNoQuorum(t *testing.T) {
	t.Parallel()
	a, b, stop := newPair(t)
	writer, reader := a.connect(), a.connect()
	held := func(sql string) {
		answer := begin(t, reader, sql)
		if time.Sleep(quiet); len(answer) > 0 {
			t.Fatalf("%s gave %q with no quorum", sql, <-answer)
		}
		stop = replicate(a, b)
		if got := <-answer; got == "error" || got == "" {
			t.Fatalf("with a quorum, %s gave %q", sql, got)
		}
	}
	stop()
	begin(t, writer, "begin; insert into t values ('v'); prepare transaction 'transfer'")
	eventually(t, "the server lists it", func() bool { return a.inside("select gid from pg_prepared_xacts") != "" })
	held("select gid from pg_prepared_xacts")
	stop()
	held("select pg_logical_emit_message(false, 'outbox', 'sent')")
}

// A promotion is given up once nothing has moved for a while, and no log grows while it passes over transaction IDs.
func TestPassingOverTransactionsCountsAsAPromotionsProgress(t *testing.T) {
	t.Parallel()
	a, _, _ := newPair(t)
	before := a.engine.recovered()
	must(t, (&promotion{e: a.engine}).prepareForClients(t.Context()))
	if steps := a.engine.recovered() - before; steps < 8 {
		t.Errorf("over a thousand transactions counted as %d steps", steps)
	}
}

func TestTransactionIDBeyondManyUnloggedSubtransactionsIsNotGivenOutAgain(t *testing.T) {
	testIDBeyondUnloggedSubtransactions(t, steadied)
}

func TestTransactionIDBeyondManyUnloggedSubtransactionsIsNotGivenOutAgainFreeRunning(t *testing.T) {
	testIDBeyondUnloggedSubtransactions(t, freeRunning)
}

func testIDBeyondUnloggedSubtransactions(t *testing.T, mode testMode) {
	t.Parallel()
	a, b, stop := newPair(t, unloggedGivenUp, "autovacuum=off", "wal_level=replica")
	a.run("create unlogged table scratch (v int)")
	a.awaitFirstCheckpoint(mode, b)
	conns := make([]*pgconn.PgConn, 41)
	for i := range conns {
		conns[i] = a.connect()
	}
	// The server logs the IDs of a transaction's subtransactions only once there are 64.
	for _, conn := range conns[1:] {
		query(t, conn, "begin;"+strings.Repeat("savepoint s; insert into scratch values (1); release s;", 60))
	}
	heard := query(t, conns[0], "begin; select pg_current_xact_id()")
	stop()
	failOver(a, b, 2)
	if next := b.run("select pg_current_xact_id()"); b.run(fmt.Sprintf("select %s > %s", next, heard)) != "t" {
		t.Errorf("the new primary is at the ID %s, and a client has heard of %s", next, heard)
	}
}

func TestPromotionPassesOverFewIDsHoweverManySessionsThereMayBe(t *testing.T) {
	t.Parallel()
	a, _, _ := newPair(t, "max_connections=1000")
	if a.run("select pg_current_xact_id() < '10000'") != "t" {
		t.Errorf("the first promotion went on to the ID %s", a.run("select pg_current_xact_id()"))
	}
}
