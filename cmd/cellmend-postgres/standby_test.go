package main

import (
	"net"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"

	"cellmend/api"
	"cellmend/internal/shard"
)

// direct opens a session at one replica's own port.
func (d door) direct(t *testing.T, m *api.Member) *pgx.Conn {
	host, port, err := net.SplitHostPort(m.GetDbAddr())
	must(t, err)
	return d.connect(t, "shop", "host="+host, "port="+port)
}

// nearStandby makes sure that the gateway's cell has one of a shard's standbys, and returns it.
func (d door) nearStandby(t *testing.T, name string) *api.Member {
	for _, m := range d.record(t, name).GetCohort() {
		if m.GetCell() != "b" {
			continue
		}
		if record := d.record(t, name); record.GetPrimary() == m.GetId() {
			output(t, d.Command(t.Context(), "switchover", name, "--to", shard.Eligible(record)[0].GetId()))
			d.awaitHealth(t)
		}
		eventually(t, func() error {
			host, port, _ := net.SplitHostPort(m.GetDbAddr())
			return d.program(t, "psql", "-Xc", "select", d.conninfo("shop", "host="+host, "port="+port)).Run()
		})
		return m
	}
	t.Fatal("the shard has no member in the gateway's cell")
	return nil
}

func (d door) testPromotedStandby(t *testing.T) {
	d.psql(t, "s0002.shop", "create table kept as select 1 as n")
	near := d.nearStandby(t, "s0002")
	pooled, own, queued := d.connect(t, "s0002_standby.shop"), d.direct(t, near), d.direct(t, near)
	// Its backend has the delete before the promotion, and would run it once that is over.
	ended := make(chan error, 1)
	go func() {
		_, err := queued.Exec(t.Context(), `set client_connection_check_interval = 0; commit;
			do 'begin while pg_is_in_recovery() loop perform pg_sleep(0.01); end loop; end'; commit; delete from kept`)
		ended <- err
	}()
	eventually(t, func() error {
		return own.QueryRow(t.Context(), "select 1 from pg_stat_activity where wait_event = 'PgSleep'").Scan(nil)
	})
	output(t, d.Command(t.Context(), "switchover", "s0002", "--to", near.GetId()))
	d.awaitHealth(t)
	for _, conn := range []*pgx.Conn{pooled, own} {
		if _, err := conn.Exec(t.Context(), "delete from kept"); err == nil {
			t.Error("a session that was opened on a standby wrote")
		}
	}
	if err := <-ended; err == nil {
		t.Error("a statement that was sent to a standby wrote")
	}
	if left := d.psql(t, "s0002.shop", "select count(*) from kept"); left != "1" {
		t.Errorf("the table has %s rows", left)
	}
}

// testStaleStandby holds replay up with a reader's lock, which is no fault, so nothing repairs it.
func (d door) testStaleStandby(t *testing.T) {
	const bound = 2 * time.Second
	d.psql(t, "s0002.shop", "create table blocked(); create table recent(n int)")
	near := d.nearStandby(t, "s0002")
	strict, blocker := d.startGateway(t, "--max-staleness", bound.String()), d.direct(t, near)
	eventually(t, func() error { _, err := blocker.Exec(t.Context(), "select from recent"); return err })
	_, err := blocker.Exec(t.Context(), "begin; select from blocked")
	must(t, err)
	idle, working := strict.connect(t, "s0002_standby.shop"), strict.connect(t, "s0002_standby.shop")
	_, err = working.Exec(t.Context(), "begin; select 1")
	must(t, err)

	piping := strict.connect(t, "s0002_standby.shop")
	_, err = piping.Exec(t.Context(), "begin")
	must(t, err)
	// The gateway prefers the near standby, but takes another if that is slow to answer.
	var behind bool
	must(t, blocker.QueryRow(t.Context(), "select exists (select from pg_stat_activity where pid = $1)", piping.PgConn().PID()).Scan(&behind))

	rolling := strict.connect(t, "s0002_standby.shop")
	_, err = rolling.Exec(t.Context(), "begin")
	must(t, err)
	var rollsBehind bool
	must(t, blocker.QueryRow(t.Context(), "select pg_stat_clear_snapshot()").Scan(nil))
	must(t, blocker.QueryRow(t.Context(), "select exists (select from pg_stat_activity where pid = $1)", rolling.PgConn().PID()).Scan(&rollsBehind))

	// The procedure's second transaction begins once the blocker lets it.
	_, err = blocker.Exec(t.Context(), "select pg_advisory_lock(1)")
	must(t, err)
	calling, called := strict.connect(t, "s0002_standby.shop"), make(chan error, 1)
	var callsBehind bool
	must(t, blocker.QueryRow(t.Context(), "select pg_stat_clear_snapshot()").Scan(nil))
	must(t, blocker.QueryRow(t.Context(), "select exists (select from pg_stat_activity where pid = $1)", calling.PgConn().PID()).Scan(&callsBehind))
	go func() {
		_, err := calling.Exec(t.Context(), "do $$ begin perform pg_advisory_lock(1); commit; perform count(*) from recent; end $$")
		called <- err
	}()

	d.psql(t, "s0002.shop", "drop table blocked")
	d.psql(t, "s0002.shop", "insert into recent values (1)")
	time.Sleep(bound)
	var rows int
	if must(t, blocker.QueryRow(t.Context(), "select count(*) from recent").Scan(&rows)); rows != 0 {
		t.Fatal("the standby is not behind")
	}
	if got := strict.psql(t, "s0002_standby.shop", "select count(*), pg_is_in_recovery() from recent"); got != "1|t" {
		t.Errorf("a new reader got %s", got)
	}
	if err := idle.QueryRow(t.Context(), "select count(*) from recent").Scan(&rows); err == nil && rows == 0 {
		t.Error("an open session began a transaction on rows that are too old")
	}
	if _, err := working.Exec(t.Context(), "select 1; commit"); err != nil {
		t.Errorf("a transaction that began in time was ended: %v", err)
	}
	sendBoth(t, piping, "rollback", "select count(*) from recent")
	if answered, err := countAnswers(t, piping, 2); behind && (answered != 1 || err == nil) {
		t.Errorf("%d queries of a pipeline were answered from rows that are too old: %v", answered, err)
	}
	if _, err := rolling.Exec(t.Context(), "rollback; select count(*) from recent"); rollsBehind && err == nil {
		t.Error("a read after a ROLLBACK in one query was answered from rows that are too old")
	}
	_, err = blocker.Exec(t.Context(), "select pg_advisory_unlock(1)")
	must(t, err)
	if err := <-called; callsBehind {
		expectCode(t, err, "57P03")
	}
	_, err = blocker.Exec(t.Context(), "commit")
	must(t, err)
	d.awaitHealth(t)
}
