package main

import (
	"errors"
	"fmt"
	"testing"

	"github.com/jackc/pgx/v5"
)

// unmarkedSession returns a session for whose login the gateway has run no query. A busy server may need a few for that.
func (d door) unmarkedSession(t *testing.T, watcher *pgx.Conn) (conn *pgx.Conn) {
	eventually(t, func() error {
		conn = d.connect(t, "s0001")
		// This waits for any query of the gateway's, and does not show as one itself.
		must(t, conn.PgConn().Deallocate(t.Context(), "none"))
		var last string
		must(t, watcher.QueryRow(t.Context(), "select query from pg_stat_activity where pid = $1", conn.PgConn().PID()).Scan(&last))
		if last != "" {
			return errors.Join(fmt.Errorf("its login ran %.60q", last), conn.Close(t.Context()))
		}
		return nil
	})
	return conn
}

// A function comes and goes around a login. Marks that were shared from before it would look right again.
func TestLoginsShareMarksOnlyWhileTheCatalogsStayTheSame(t *testing.T) {
	t.Parallel()
	d := startFleet(t).startGateway(t)
	watcher := d.connect(t, "s0001")
	d.unmarkedSession(t, watcher)

	execute(t, watcher, fmt.Sprintf(replaceEnter, "hidden"))
	caller := d.unmarkedSession(t, watcher)
	execute(t, caller, "begin", "select enter()") // No survey comes within a transaction.
	execute(t, watcher, "drop function enter")
	execute(t, caller, "commit")
	plain := execute(t, d.unmarkedSession(t, watcher), "set app.tenant = 5")

	d.switchOver(t)
	expectValue(t, plain, "show app.tenant", "5")
	expectFarewell(t, caller, "has changed since it logged in")
}

// Sessions that log in together wait for one of them to read the marks. Each must have its own even if that one never finishes.
func TestLoginsThatWaitForLostMarksReadTheirOwn(t *testing.T) {
	t.Parallel()
	d := startFleet(t).startGateway(t)
	watcher, locker := d.connect(t, "s0001"), d.connect(t, "s0001")
	execute(t, watcher, "create table outdates_the_marks ()", "begin") // Outside a transaction it could be surveyed, which would wait for the lock.
	execute(t, locker, "begin", "lock pg_policy")
	reader := d.connect(t, "s0001")
	eventually(t, func() error {
		var one int
		return watcher.QueryRow(t.Context(), "select 1 where pg_blocking_pids($1) <> '{}'", reader.PgConn().PID()).Scan(&one)
	})
	others := []*pgx.Conn{d.connect(t, "s0001"), d.connect(t, "s0001"), d.connect(t, "s0001")}
	execute(t, watcher, fmt.Sprintf("select pg_terminate_backend(%d)", reader.PgConn().PID()), "commit")
	execute(t, locker, "commit")
	for _, conn := range others {
		execute(t, conn, "set app.tenant = 5")
	}

	d.switchOver(t)
	for _, conn := range others {
		expectValue(t, conn, "show app.tenant", "5")
	}
}

// The marks of these sessions are read only after their defaults have changed, so only their tickets can show that.
func TestADefaultThatChangesJustAfterALoginKeepsItsSessionFromMoving(t *testing.T) {
	t.Parallel()
	d := startFleet(t).startGateway(t)
	for _, change := range []string{"set work_mem = '7MB'", "reset work_mem", "set app.tenant = 5", "set app.tenant = 6"} {
		watcher, locker := d.connect(t, "s0001"), d.connect(t, "s0001")
		execute(t, watcher, "create temp table outdates_the_marks ()", "alter role current_user set app.other = 1", "begin") // as above
		execute(t, locker, "begin", "lock pg_policy")
		early := []*pgx.Conn{d.connect(t, "s0001"), d.connect(t, "s0001")}
		execute(t, watcher, "alter role current_user "+change, "commit")
		execute(t, locker, "commit")
		late := d.connect(t, "s0001")
		for _, conn := range append(early, late) {
			execute(t, conn, "set app.other = 2")
		}

		d.switchOver(t)
		expectValue(t, late, "show app.other", "2")
		for _, conn := range early {
			expectFarewell(t, conn, "default settings")
		}
	}
}
