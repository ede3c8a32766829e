package postgres

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5/pgconn"

	"cellmend/internal/engine"
	"cellmend/internal/postgres/server"
	"cellmend/internal/postgres/supervisor"
)

// settle has a checkpoint put all that the primary has done on the disks of both.
func (n *node) settle(primary *node, conn *pgconn.PgConn) {
	n.t.Helper()
	query(n.t, conn, "checkpoint")
	const redo = "select redo_lsn from pg_control_checkpoint()"
	session := n.engine.home.NewSession() // the probes would wait behind the restartpoint
	defer session.Close()
	eventually(n.t, "the standby has made a restartpoint", func() bool {
		// PostgreSQL's replay can read a prepared transaction's file just as a restartpoint creates it, and then ends the server.
		// It is started again, as an agent would do, after this one error only.
		if s := n.state(); slices.Contains(s.Settings.GetDrifted(), string(supervisor.Exited)) && strings.Contains(fmt.Sprint(s.Conditions), `size of file "pg_twophase/`) {
			n.mendUntil(primary, "the standby runs again", func() bool { return len(n.state().Settings.GetDrifted()) == 0 })
		}
		if _, err := session.Row(n.t.Context(), "checkpoint"); err != nil {
			if refusal, ok := errors.AsType[*pgconn.PgError](err); ok && refusal.SeverityUnlocalized == "ERROR" {
				n.t.Fatal(err)
			}
			return false
		}
		at := n.inside(redo)
		return at != "" && at == primary.inside(redo)
	})
}

// looks returns once each server has had a thorough look at its files, and fails if that found anything.
func looks(t *testing.T, nodes ...*node) {
	t.Helper()
	for _, n := range nodes {
		looked := n.engine.files.AskForLook()
		eventually(t, "it has looked", func() bool { return looked() || n.state().Why(engine.Damaged) != "" })
		if damage := n.state().Why(engine.Damaged); damage != "" {
			t.Fatal(damage)
		}
	}
}

func overwrite(path string, at int64, content []byte) error {
	file, err := os.OpenFile(path, os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	defer file.Close()
	_, err = file.WriteAt(content, at)
	return err
}

func TestHarmToAStoppedStandbyIsFoundThoughReplayCoversItUp(t *testing.T) {
	t.Parallel()
	for says, harm := range map[string]func(data, table string, earlier []byte) error{
		"lost the file base":    func(_, table string, _ []byte) error { return os.Remove(table) },
		"pages are left":        func(_, table string, _ []byte) error { return os.Truncate(table, server.PageSize) },
		"lacks a change":        func(_, table string, earlier []byte) error { return overwrite(table, 0, earlier) },
		"block 1 is invalid":    func(_, table string, _ []byte) error { return overwrite(table, server.PageSize+5000, []byte("rot")) },
		"lost the file pg_xact": func(data, _ string, _ []byte) error { return os.Remove(data + "/pg_xact/0000") },
	} {
		t.Run(says, func(t *testing.T) {
			t.Parallel()
			a, b, stop := newPair(t)
			conn := a.connect()
			query(t, conn, "create table paid with (autovacuum_enabled = off, fillfactor = 50) as select generate_series(1, 1000) n")
			table := b.path(query(t, conn, "select pg_relation_filepath('paid')"))
			b.settle(a, conn)
			earlier, err := os.ReadFile(table)
			must(t, err)
			query(t, conn, "update paid set n = 0 where n = 1")
			b.settle(a, conn)
			query(t, conn, "insert into paid values (0)")
			stop()
			b.stop()
			must(t, harm(b.path(""), table, earlier))
			b.start()
			b.damaged(says)

			// Neither a restart nor a look at what replay has made of the file clears that.
			b.stop()
			b.start()
			if err := b.do(func() error { return b.engine.Lead(2) }); err == nil || !strings.Contains(b.state().Why(engine.Damaged), says) {
				t.Fatalf("a promotion ended with %v, and its state is %+v", err, b.state())
			}
			b.reseed(a)
			replicate(a, b)
			eventually(t, "it is whole", func() bool { return b.inside("select count(*) from public.paid") == "1001" })
			looks(t, a, b)
		})
	}
}

func TestHarmThatTheServerWouldTakeForValidIsFoundInColdData(t *testing.T) {
	t.Parallel()
	for says, harm := range map[string]func(table string) error{
		"block 3 is invalid":           func(table string) error { return overwrite(table, 3*server.PageSize, make([]byte, server.PageSize)) },
		"in the closed database books": func(table string) error { return os.Truncate(table, server.PageSize) },
	} {
		t.Run(says, func(t *testing.T) {
			t.Parallel()
			a, b, stop := newPair(t)
			conn := a.connect()
			query(t, conn, "create database books")
			books, err := a.engine.home.Connect(t.Context(), server.Local+server.InDatabase("books"))
			must(t, err)
			query(t, books, "create table public.paid as select generate_series(1, 10000) n")
			query(t, books, "vacuum freeze public.paid")
			table := b.path(query(t, books, "select pg_relation_filepath('public.paid')"))
			must(t, books.Close(t.Context()))
			query(t, conn, fmt.Sprint("alter database books allow_connections ", !strings.Contains(says, "closed")))
			b.settle(a, conn)
			looks(t, a, b)
			stop()
			b.stop()
			must(t, harm(table))
			b.start()
			b.damaged(says)
		})
	}
}

func TestAPreparedTransactionsFileIsMissedOnlyWhileItIsNeeded(t *testing.T) {
	t.Parallel()
	a, b, stop := newPair(t, "max_prepared_transactions=3")
	conn := a.connect()
	for _, name := range []string{"kept", "committed", "aborted"} {
		a.run("begin; create table " + name + " (i int); prepare transaction '" + name + "'")
	}
	b.settle(a, conn)
	looks(t, a, b)
	b.restart(a, func(string) {})
	a.run("commit prepared 'committed'", "rollback prepared 'aborted'")
	b.hasReplayed(a)
	looks(t, a, b)

	stop()
	b.stop()
	files, err := filepath.Glob(b.path("pg_twophase/*"))
	if err != nil || len(files) != 1 {
		t.Fatalf("it has %v: %v", files, err)
	}
	must(t, os.Remove(files[0]))
	b.start()
	b.damaged("lost the file pg_twophase")
}

func TestHarmToARunningPrimaryIsFound(t *testing.T) {
	t.Parallel()
	a, b, _ := newPair(t, "shared_buffers=1MB", "autovacuum=off")
	conn := a.connect()
	query(t, conn, "create table short as select generate_series(1, 1000); create table rotten as select repeat('x', 500) from generate_series(1, 10000)")
	query(t, conn, "vacuum freeze rotten")
	b.settle(a, conn)
	path := func(table string) string { return a.path(query(t, conn, "select pg_relation_filepath('"+table+"')")) }
	must(t, os.Truncate(path("short"), 0))
	a.damaged("public.short")
	query(t, conn, "drop table short")
	eventually(t, "the loss has gone with the table", func() bool { return a.state().Why(engine.Damaged) == "" })

	must(t, overwrite(path("rotten"), 100*server.PageSize+5000, []byte("rot")))
	if <-begin(t, conn, "select count(*) from rotten") != "error" {
		t.Fatal("the server did not read the page")
	}
	a.damaged("block 100 is invalid")
	looks(t, b)
}

func TestPageThatReplayMendsIsNoDamage(t *testing.T) {
	t.Parallel()
	a, b, stop := newPair(t, "autovacuum=off", "bgwriter_lru_maxpages=0")
	conn := a.connect()
	query(t, conn, "create table torn as select generate_series(1, 1000) n; create table rotten as select generate_series(1, 1000)")
	b.settle(a, conn)
	query(t, conn, "delete from torn where n = 1")
	path := func(table string) string { return b.path(query(t, conn, "select pg_relation_filepath('"+table+"')")) }
	torn, rotten := path("torn"), path("rotten")
	stop()
	b.stop()
	// The second table is read after the first, and shows that the check has got that far.
	for _, file := range []string{torn, rotten} {
		must(t, overwrite(file, server.PageSize/2, make([]byte, server.PageSize/2)))
	}
	b.start()
	b.damaged("")
	if lost := b.engine.files.Findings().Losses.Files; len(lost) != 1 || !strings.Contains(lost[0].Holds, "rotten") {
		t.Errorf("it has lost %+v", lost)
	}
}

func TestFilesThatTheServerShortensOrDropsAreNoLossAcrossCrashes(t *testing.T) {
	t.Parallel()
	a, b, stop := newPair(t, unloggedGivenUp)
	conn := a.connect()
	for _, table := range []string{"table vacuumed", "table emptied", "table dropped", "table rewritten", "unlogged table unlogged"} {
		query(t, conn, "create "+table+" as select generate_series(1, 2000) n")
	}
	query(t, conn, "create database doomed")
	held := a.connect()
	query(t, held, "begin; create table unborn as select generate_series(1, 2000)")
	b.settle(a, conn)
	looks(t, a, b)
	query(t, held, "rollback")
	for _, sql := range []string{
		"delete from vacuumed where n > 300", "vacuum vacuumed", "truncate emptied", "begin; drop table dropped; prepare transaction 'p'", "commit prepared 'p'",
		"vacuum full rewritten", "vacuum full pg_class", "drop database doomed", "insert into t values ('last')",
	} {
		query(t, conn, sql)
	}
	if pages := query(t, conn, "select pg_relation_size('vacuumed') / 8192"); pages != "2" {
		t.Fatalf("the vacuum left %s pages", pages)
	}
	b.shows("last")
	looks(t, a, b)
	b.restart(a, func(string) {})
	b.shows("last")
	looks(t, b)
	stop()
	switchTo(t, a, b, 2)
	a.shows("last")
	a.settle(b, b.connect())
	looks(t, a, b)
}

func TestTableThatIsTruncatedDuringALookIsNoLoss(t *testing.T) {
	t.Parallel()
	a, b, _ := newPair(t)
	conn := a.connect()
	// With so many tables, each look overlaps a TRUNCATE.
	query(t, conn, "do $$ begin for i in 1..1000 loop execute format('create table t%s (n int)', i); end loop; end $$; create table staging ()")
	var churn task
	defer churn.stop()
	churn.start(t.Context(), func(ctx context.Context) {
		for ctx.Err() == nil {
			_, _ = server.Row(ctx, conn, "truncate staging") // it ends with the test
		}
	})
	b.shows("")
	for range 20 {
		if err := b.engine.files.SearchAll(t.Context()); errors.Is(err, server.ErrDamaged) {
			t.Error(err)
		}
	}
	looks(t, a, b)
}

func TestDatabaseThatIsDroppedDuringALookIsNoLoss(t *testing.T) {
	t.Parallel()
	a, _, _ := newPair(t)
	conn := a.connect()
	query(t, conn, "create database slow strategy file_copy")
	query(t, conn, "create database doomed strategy file_copy")
	looks(t, a)
	locker, err := a.dial(server.Superuser, "dbname=slow")
	must(t, err)
	query(t, locker, "begin; lock pg_class")
	found := make(chan error, 1)
	go func() { found <- a.engine.files.SearchAll(t.Context()) }()
	eventually(t, "the look waits", func() bool {
		return len(found) > 0 || query(t, conn, "select exists (select from pg_locks where not granted)") == "t"
	})
	query(t, conn, "drop database doomed")
	query(t, locker, "commit")
	if err := <-found; errors.Is(err, server.ErrDamaged) {
		t.Error(err)
	}
}

// The primary keeps the transaction's file while the commit waits, and a server that starts on a copy of that removes it.
func TestACopyThatIsMadeWhileAPreparedTransactionCommitsIsSound(t *testing.T) {
	t.Parallel()
	a, _, stop := newPair(t)
	a.run("begin; insert into t values ('paid'); prepare transaction 'p'", "checkpoint")
	conn := a.connect()
	stop()
	begin(t, conn, "commit prepared 'p'")
	eventually(t, "the commit waits", func() bool { return a.inside(waitingPids) != "" })
	c := a.newNode()
	c.copyFrom(a)
	replicate(a, c)
	c.hasReplayed(a)
	looks(t, c)
	c.shows("paid")
}
