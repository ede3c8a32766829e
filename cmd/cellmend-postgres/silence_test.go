package main

import (
	"context"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"

	"cellmend/internal/lab"
	"cellmend/internal/postgres/pgwire"
)

func TestNoReaderHangsOnASilentStandby(t *testing.T) {
	t.Parallel()
	d := startFleet(t).startGateway(t)
	d.psql(t, "s0001", "create database shop")
	near := d.nearStandby(t, "s0001")
	output(t, d.Command(t.Context(), "hold", "s0001", "--reason", "its standby is not to be replaced"))
	// The gateway prefers the near standby, but takes another if that is slow to answer.
	reader := func() (conn *pgx.Conn) {
		eventually(t, func() error {
			if conn != nil {
				_ = conn.Close(t.Context())
			}
			conn = d.connect(t, "s0001_standby.shop")
			direct := d.direct(t, near)
			defer direct.Close(t.Context())
			return direct.QueryRow(t.Context(), "select 1 from pg_stat_activity where pid = $1", conn.PgConn().PID()).Scan(nil)
		})
		return conn
	}
	idle, reporting, late := reader(), reader(), reader()
	_, err := reporting.Exec(t.Context(), "select pg_sleep($1)", (pgwire.DefaultStaleness + time.Second).Seconds())
	must(t, err) // a long report on a live standby goes on

	ended := make(chan error)
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	defer cancel()
	go func() { ended <- idle.PgConn().WaitForNotification(ctx) }()
	go func() { ended <- reporting.PgConn().Exec(ctx, "select pg_sleep(600)").Close() }()
	watcher := d.direct(t, near)
	eventually(t, func() error {
		return watcher.QueryRow(t.Context(), "select 1 from pg_stat_activity where wait_event = 'PgSleep'").Scan(nil)
	})
	thaw := d.inject(t, lab.Freeze, near.GetId())
	go func() { ended <- late.PgConn().Exec(ctx, "select 1").Close() }()
	for range 3 {
		err := <-ended
		if expectCode(t, err, pgwire.AdminShutdown); err == nil || !strings.Contains(err.Error(), "stopped answering") {
			t.Errorf("a session ended with %v", err)
		}
	}
	if got := d.psql(t, "s0001_standby", "select pg_is_in_recovery()"); got != "t" {
		t.Errorf("a new session reached a server that says %q", got)
	}
	thaw()
	output(t, d.Command(t.Context(), "release", "s0001"))
}
