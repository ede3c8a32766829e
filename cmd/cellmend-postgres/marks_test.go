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
