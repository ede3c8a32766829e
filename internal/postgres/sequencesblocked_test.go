package postgres

import (
	"fmt"
	"log/slog"
	"os"
	"strconv"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5/pgconn"

	"cellmend/internal/postgres/sequences"
	"cellmend/internal/postgres/server"
)

// In each case the client draws in the same breath as it ends the prepared transaction, or has been waiting for that.
func TestNobodyDrawsBeforeThePassWhateverAPreparedTransactionHasLocked(t *testing.T) {
	t.Parallel()
	a, b, stop := newPair(t, unloggedGivenUp, "max_prepared_transactions=10", "autovacuum=off")
	var many strings.Builder
	for i := range 40 {
		fmt.Fprintf(&many, "alter sequence other%d cache 2; ", i)
	}
	const hidden = `create unlogged sequence made; select nextval('made'); alter sequence made set logged;
		select nextval('made') from generate_series(1, 5)`
	cases := []struct{ database, prepares, draws string }{
		{"many", many.String() + "alter sequence s owner to postgres", "s"},
		{"renamed", "alter sequence s rename to ids", "ids"},
		{"hidden", hidden, "made"},
		{"catalog", "lock pg_catalog.pg_rewrite", "s"},
		{"sequences", "lock pg_catalog.pg_sequence", "s"},
	}
	for _, c := range cases {
		a.run("create database " + c.database + " template template0")
	}
	for _, c := range cases {
		conn := a.clientOf(c.database)
		query(t, conn, "do $$ begin for i in 0..39 loop execute 'create sequence other' || i; end loop; end $$")
		copiedSequence(t, a, conn, "s")
	}
	a.run(insert("one"))
	b.shows("one")
	for _, c := range cases {
		// A server's first login to a database, and the first after a vacuum of its catalogs, reads them all. No stock server
		// takes such a login while one is locked.
		must(t, b.enter(c.database).Close(t.Context()))
		query(t, a.clientOf(c.database), "begin; "+c.prepares+"; prepare transaction '"+c.database+"'")
	}
	replacePrimary(a, b, stop)

	for _, c := range cases {
		batch := new(pgconn.Batch)
		batch.ExecParams("commit prepared '"+c.database+"'", nil, nil, nil, nil)
		batch.ExecParams("select nextval('"+c.draws+"')", nil, nil, nil, nil)
		results, err := b.clientOf(c.database).ExecBatch(t.Context(), batch).ReadAll()
		must(t, err)
		expectNewValue(t, c.database, string(results[1].Rows[0][0]))
	}
}

func TestNobodyDrawsBeforeThePassWhenTransactionIDsComeBack(t *testing.T) {
	t.Parallel()
	a, b, stop := leadNearTheLimit(t, stopsAfter-5000, 5500, unloggedGivenUp)
	conn := a.connect()
	query(t, conn, "begin; lock pg_catalog.pg_description in share mode; prepare transaction 'forgotten'") // no vacuum gets past this
	copiedSequence(t, a, conn, "s")
	// After these checkpoints, the pass needs an ID too.
	a.run("checkpoint", "alter database template0 allow_connections true", "create table t (v text)", insert("one"))
	b.shows("one")
	b.run("checkpoint")
	eventually(t, "the limit is reached", func() bool {
		_, err := server.Row(t.Context(), conn, strings.Repeat("begin; select pg_current_xact_id(); rollback;", 500))
		return server.OutOfIDs(err)
	})
	replacePrimary(a, b, stop)

	// This client draws as soon as it can.
	early := b.clientOf("postgres")
	drawn := make(chan []string, 1)
	go func() {
		row, err := server.Row(t.Context(), early, "select nextval('s')")
		for server.OutOfIDs(err) {
			row, err = server.Row(t.Context(), early, "select nextval('s')")
		}
		drawn <- row
	}()
	// Autovacuum may end this session before it has its answer.
	_, _ = server.Row(t.Context(), b.clientOf("postgres"), "rollback prepared 'forgotten'")
	eventually(t, "a vacuum has brought the IDs back", func() bool {
		for _, database := range []string{"template0", "template1", "postgres"} {
			if conn, err := b.client(database); err == nil {
				_, _ = server.Row(t.Context(), conn, "vacuum") // the last one ends its own session
				_ = conn.Close(t.Context())
			}
		}
		return len(drawn) > 0
	})
	if row := <-drawn; row != nil {
		expectNewValue(t, "the session from before", row[0])
	}
	expectNewValue(t, "a new session", query(t, b.clientOf("postgres"), "select nextval('s')"))
}

// A session past the port stands in for the worker, since PostgreSQL comes with none that stays in a standby's database.
func TestAStandbysWorkerIsEndedOnlyIfItCouldDrawAValueAgain(t *testing.T) {
	t.Parallel()
	a, b, _ := newPair(t, unloggedGivenUp)
	a.run("create database shop template template0", "create sequence ordinary", "select nextval('ordinary')")
	copiedSequence(t, a, a.clientOf("shop"), "s")
	a.run(insert("one"))
	b.shows("one")
	pass := sequences.NewPass(promoted{b.engine}, slog.New(slog.DiscardHandler))
	for database, lives := range map[string]bool{"postgres": true, "shop": false} {
		worker := b.enter(database)
		id, err := strconv.Atoi(query(t, worker, "select oid from pg_database where datname = current_database()"))
		must(t, err)
		process, err := os.FindProcess(int(worker.PID()))
		must(t, err)
		eventually(t, "the promotion may go on", func() bool {
			return pass.EndWorkers(t.Context(), []server.Resident{{Process: process, Database: uint32(id)}}) == nil
		})
		if _, err := server.Row(t.Context(), worker, "select"); (err == nil) != lives {
			t.Errorf("the worker in %s then got %v", database, err)
		}
	}
}

// Without its database's cache file, a login reads every catalog, and so waits for the guard's lock.
func TestAPreparedTransactionCanBeEndedThoughLoginsNeedTheLockedCatalog(t *testing.T) {
	t.Parallel()
	a, b, stop := newPair(t, unloggedGivenUp, "autovacuum=off") // which could remove that file a second time
	a.run("create database shop template template0")
	conn := a.clientOf("shop")
	copiedSequence(t, a, conn, "s")
	id := query(t, conn, "select oid from pg_database where datname = 'shop'")
	query(t, conn, "begin; alter sequence s owner to postgres; prepare transaction 'owner'")
	replacePrimary(a, b, stop)

	first := b.clientOf("shop")
	must(t, b.engine.home.RemoveAll(currentData+"/base/"+id+"/pg_internal.init"))
	eventually(t, "the guard has begun again", func() bool { _, err := server.Row(t.Context(), first, "select"); return err != nil })
	second := b.clientOf("shop")
	query(t, second, "commit prepared 'owner'")
	expectNewValue(t, "the sequence", query(t, second, "select nextval('s')"))
}
