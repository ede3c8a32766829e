package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"regexp"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"cellmend/internal/lab"
	"cellmend/internal/postgres/pgwire"
)

// pooledDoor is a gateway of a fleet that pools every role, and the address of its metrics.
type pooledDoor struct {
	door
	monitor string
}

func startPooled(t *testing.T) pooledDoor {
	d := startFleetWith(t, map[string]string{"cellmend.pool_size": "4"}).startPooledGateway(t)
	d.psql(t, "s0001", "create table payments(payer text, n int, primary key (payer, n))")
	return d
}

func (f *fleet) startPooledGateway(t *testing.T, flags ...string) pooledDoor {
	monitor := "127.0.0.1:" + freePort(t)
	return pooledDoor{f.startGateway(t, append(flags, "--http", monitor)...), monitor}
}

// awaitMetric waits until one of the gateway's gauges is within some bounds.
func (d pooledDoor) awaitMetric(t *testing.T, name string, least, most int) {
	t.Helper()
	eventually(t, func() error {
		request, _ := http.NewRequestWithContext(t.Context(), http.MethodGet, "http://"+d.monitor+"/metrics", nil)
		answer, err := http.DefaultClient.Do(request)
		if err != nil {
			return err
		}
		defer answer.Body.Close()
		page, _ := io.ReadAll(answer.Body)
		found := regexp.MustCompile(`(?m)^cellmend_gateway_` + name + ` (\d+)$`).FindSubmatch(page)
		if found == nil {
			return fmt.Errorf("there is no metric %s", name)
		}
		if n, _ := strconv.Atoi(string(found[1])); n < least || n > most {
			return fmt.Errorf("%s is %d, and not from %d to %d", name, n, least, most)
		}
		return nil
	})
}

// crowd connects clients that each have a setting of their own. It returns what has all of them pay at once.
func (d pooledDoor) crowd(t *testing.T, size int) (pay func()) {
	var conns []*pgx.Conn
	for i := range size {
		conns = append(conns, execute(t, d.connect(t, "s0001"), fmt.Sprintf("set app.payer = '%s %d'", t.Name(), i)))
	}
	paid := 0
	return func() {
		t.Helper()
		var paying sync.WaitGroup
		paid++
		for i, conn := range conns {
			paying.Go(func() {
				var payer string
				err := conn.QueryRow(t.Context(), "insert into payments values (current_setting('app.payer'), $1) returning payer", paid).Scan(&payer)
				if err != nil || payer != fmt.Sprint(t.Name(), " ", i) {
					t.Errorf("in round %d, client %d paid as %q: %v", paid, i, payer, err)
				}
			})
		}
		if paying.Wait(); t.Failed() {
			t.FailNow()
		}
	}
}

// awaitSleeper returns once the shard's primary runs a pg_sleep.
func (d pooledDoor) awaitSleeper(t *testing.T) {
	eventually(t, func() error {
		if d.psql(t, "s0001", "select count(*) from pg_stat_activity where wait_event = 'PgSleep'") == "0" {
			return errors.New("nobody sleeps")
		}
		return nil
	})
}

// expectNoRollback fails if an error could be read as the rollback of a transaction whose outcome is unknown.
func expectNoRollback(t *testing.T, conn *pgx.Conn, err error) {
	t.Helper()
	if said, ok := errors.AsType[*pgconn.PgError](err); err == nil || !conn.IsClosed() || ok && said.Severity != "FATAL" {
		t.Errorf("a session that lost its primary amid a request got %v, and is closed: %v", err, conn.IsClosed())
	}
}

func TestPooledSessionsOutlastTheirPrimary(t *testing.T) {
	t.Parallel()
	d := startPooled(t)
	pay := d.crowd(t, 60)
	pay()
	d.awaitMetric(t, "pooled_sessions", 60, 60)
	d.awaitMetric(t, "spare_links", 3, 12)

	inTransaction := execute(t, d.connect(t, "s0001"), "begin", "insert into payments values ('open', 1)")
	locker := execute(t, d.connect(t, "s0001"), "select pg_advisory_lock(1)")
	busy := d.connect(t, "s0001")
	sleeping := busy.PgConn().Exec(t.Context(), "insert into payments select 'busy', 1 from pg_sleep(100)")
	d.awaitSleeper(t)
	d.inject(t, lab.Kill, "s0001/primary")
	expectNoRollback(t, busy, sleeping.Close())
	_, err := inTransaction.Exec(t.Context(), "commit")
	expectNoRollback(t, inTransaction, err)
	expectFarewell(t, locker, "connect again")
	pay()

	// A primary that is silent gets no request from a session that has been idle.
	d.awaitServers(t, "s0001")
	d.awaitHealth(t)
	time.Sleep(1100 * time.Millisecond)
	d.inject(t, lab.Freeze, "s0001/primary")
	pay()
	if got := d.psql(t, "s0001", "select count(*) from payments"); got != "180" {
		t.Errorf("three rounds of 60 payments left %s", got)
	}
}

// TestPooledGateway has parts that each leave the fleet healthy for the next.
func TestPooledGateway(t *testing.T) {
	t.Parallel()
	d := startPooled(t)
	for _, part := range []struct {
		name string
		run  func(pooledDoor, *testing.T)
	}{
		{"planned moves", pooledDoor.testPlannedMoves},
		{"cancel", pooledDoor.testCancels},
		{"large messages", pooledDoor.testLargeRequests},
		{"a request and a hang-up", pooledDoor.testParting},
		{"a client's aside", pooledDoor.testClientsAside},
		{"standby", pooledDoor.testStandbySessions},
		{"no primary", pooledDoor.testNoPrimary},
		{"drain", pooledDoor.testDraining},
		{"status", pooledDoor.testStatus},
	} {
		if !t.Run(part.name, func(t *testing.T) { part.run(d, t) }) {
			return
		}
	}
	d.awaitMetric(t, "sessions", 0, 0)
	d.awaitMetric(t, "pooled_links", 0, 0)
}

func (d pooledDoor) testPlannedMoves(t *testing.T) {
	pay, stops := d.crowd(t, 20), map[string]func() (int, error){}
	for i := range 12 {
		name := fmt.Sprint("busy ", i)
		stops[name] = d.pgxPayer([]func(context.Context, *pgx.Conn, string, int) error{payAlone, payInTransaction, payInPipeline}[i%3])(t, name)
	}
	for range 2 {
		d.switchOver(t)
		pay()
	}
	for name, stop := range stops {
		paid, err := stop()
		if got := d.psql(t, "s0001", "select count(*) from payments where payer = '"+name+"'"); err != nil || got != strconv.Itoa(paid) {
			t.Errorf("%s was told of %d payments, and there are %s: %v", name, paid, got, err)
		}
	}
}

func (d pooledDoor) testCancels(t *testing.T) {
	idle, busy := d.connect(t, "s0001"), d.connect(t, "s0001")
	sleeping := busy.PgConn().Exec(t.Context(), "select pg_sleep(100)")
	d.awaitSleeper(t)
	must(t, idle.PgConn().CancelRequest(t.Context()))
	d.awaitSleeper(t)
	must(t, busy.PgConn().CancelRequest(t.Context()))
	expectCode(t, sleeping.Close(), "57014")
	expectValue(t, busy, "select 'on'", "on")
}

func (d pooledDoor) testLargeRequests(t *testing.T) {
	conn, text := d.connect(t, "s0001"), strings.Repeat("0123456789", 1<<20)
	var echo string
	if err := conn.QueryRow(t.Context(), "select $1::text", text).Scan(&echo); err != nil || echo != text {
		t.Errorf("%d bytes came back as %d: %v", len(text), len(echo), err)
	}
	rows := pgx.CopyFromSlice(50000, func(i int) ([]any, error) { return []any{"copied", i}, nil })
	if n, err := conn.CopyFrom(t.Context(), pgx.Identifier{"payments"}, []string{"payer", "n"}, rows); err != nil || n != 50000 {
		t.Errorf("%d rows were copied: %v", n, err)
	}
}

// testParting leaves within a transaction, whose link no other session may get.
func (d pooledDoor) testParting(t *testing.T) {
	stayer := d.connect(t, "s0001")
	for range 8 {
		leaver := execute(t, d.connect(t, "s0001"), "begin", "insert into payments values ('leaver', 1)")
		must(t, leaver.PgConn().Conn().Close())
		execute(t, stayer, "commit")
	}
	expectValue(t, stayer, "select count(*)::text from payments where payer = 'leaver'", "0")
}

func (d pooledDoor) testClientsAside(t *testing.T) {
	conn := d.connect(t, "s0001")
	_, err := conn.PgConn().Conn().Write(pgwire.Aside(pgwire.DetachAside))
	must(t, err)
	_, err = conn.WaitForNotification(t.Context())
	expectCode(t, err, pgwire.ProtocolViolation)
}

func (d pooledDoor) testStandbySessions(t *testing.T) {
	reader := execute(t, d.connect(t, "s0001_standby"), "set app.reader = 'kept'")
	for range 2 {
		// One of these promotes the standby that the session has been using.
		d.switchOver(t, "--to", d.nearStandby(t))
		expectValue(t, reader, "select current_setting('app.reader') || ' ' || pg_is_in_recovery()", "kept true")
	}
}

// nearStandby returns one that is in the gateway's cell, if there is one.
func (d pooledDoor) nearStandby(t *testing.T) (id string) {
	record := d.record(t, "s0001")
	for _, m := range record.GetCohort() {
		if m.GetId() != record.GetPrimary() && (id == "" || m.GetCell() == "b") {
			id = m.GetId()
		}
	}
	return id
}

func (d pooledDoor) testNoPrimary(t *testing.T) {
	brief := d.startPooledGateway(t, "--timeout", "3s")
	late, cancelled := brief.connect(t, "s0001"), d.connect(t, "s0001")
	output(t, d.Command(t.Context(), "hold", "s0001", "--reason", "it stays down"))
	undo := d.inject(t, lab.Freeze, "s0001/primary")
	time.Sleep(1100 * time.Millisecond)

	waiting := cancelled.PgConn().Exec(t.Context(), "insert into payments values ('unsent', 1)")
	_, err := late.Exec(t.Context(), "insert into payments values ('unsent', 2)")
	expectCode(t, err, pgwire.CannotConnectNow)
	must(t, cancelled.PgConn().CancelRequest(t.Context()))
	expectCode(t, waiting.Close(), "57014")

	undo()
	output(t, d.Command(t.Context(), "release", "s0001"))
	if !cancelled.IsClosed() {
		t.Error("a session went on after its waiting request was cancelled")
	}
	expectValue(t, d.connect(t, "s0001"), "select count(*)::text from payments where payer = 'unsent'", "0")
}

func (d pooledDoor) testDraining(t *testing.T) {
	stopping := d.startPooledGateway(t)
	idle, open := stopping.connect(t, "s0001"), execute(t, stopping.connect(t, "s0001"), "begin", "insert into payments values ('drained', 1)")
	must(t, stopping.cmd.Process.Signal(syscall.SIGTERM))
	_, err := idle.WaitForNotification(t.Context())
	expectCode(t, err, pgwire.CannotConnectNow)
	_, err = execute(t, open, "commit").WaitForNotification(t.Context())
	expectCode(t, err, pgwire.CannotConnectNow)
	if got := d.psql(t, "s0001", "select count(*) from payments where payer = 'drained'"); got != "1" {
		t.Errorf("the open transaction left %s rows", got)
	}
}

func (d pooledDoor) testStatus(t *testing.T) {
	execute(t, d.connect(t, "s0001"), "begin", "select 1")
	said := output(t, d.Command(t.Context(), "status", "s0001"))
	if !regexp.MustCompile(`"postgres" +"postgres" +[1-4] of 4 +1 `).MatchString(said) || !strings.Contains(said, " of 100") {
		t.Errorf("the status shows no pool with one busy backend:\n%s", said)
	}
}
