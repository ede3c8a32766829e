package main

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgproto3"

	"cellmend/api"
	"cellmend/internal/lab"
	"cellmend/internal/pki"
	"cellmend/internal/postgres/pgwire"
	"cellmend/internal/shard"
)

// TestMoves follows what docs/postgres-moves.md says that applications see when their primary changes.
func TestMoves(t *testing.T) {
	t.Parallel()
	d := startFleet(t).startGateway(t)
	d.psql(t, "s0001", `create table payments(payer text, n int, primary key (payer, n)); grant all on payments to public;
		create role clerk; create role app login password 'first' in role clerk; create role leaver login password 'first';
		create role barred login password 'first'; create role expired login password 'first';
		create role tenant login password 'first'; alter role tenant set app.tenant = 1; alter role app set lock_timeout = '9s';
		create function become(who text) returns text language plpgsql as $$begin return set_config('app.hidden', who, false); end$$;
		create view enter as select set_config('app.viewed', 'v', false);
		create table visits(at text default set_config('app.default', 'd', false));
		alter table visits enable row level security; create policy p on visits using (set_config('app.policy', 'p', false) = 'p');
		grant all on enter, visits to public;
		create extension dblink; create sequence tickets; create function seed() returns void language sql as 'select setseed(0.5)';
		create function shuffle() returns void language plpgsql as $$begin perform seed(); end$$;
		create function grab() returns void language plpgsql as $$begin perform pg_advisory_lock(7); end$$`)
	for _, part := range []struct {
		name string
		run  func(door, *testing.T)
	}{
		{"busy clients", door.testBusyClients},
		{"state", door.testSessionState},
		{"doubtful sessions", door.testDoubtfulSessions},
		{"the same session", door.testSameSession},
		{"login trigger", door.testLoginTrigger},
		{"long transactions", door.testLongTransactions},
		{"pipelined calls", door.testPipelinedCalls},
		{"failover", door.testIdleThroughFailover},
		// This comes last, since it revokes the gateway's certificate.
		{"tickets", door.testTickets},
	} {
		if !t.Run(part.name, func(t *testing.T) { part.run(d, t) }) {
			return
		}
	}
}

func (d door) switchOver(t *testing.T, flags ...string) string {
	t.Helper()
	said := output(t, d.Command(t.Context(), append([]string{"switchover", "s0001"}, flags...)...))
	d.awaitServers(t, "s0001")
	d.awaitHealth(t)
	return said
}

func execute(t *testing.T, conn *pgx.Conn, statements ...string) *pgx.Conn {
	t.Helper()
	for _, statement := range statements {
		_, err := conn.Exec(t.Context(), statement)
		must(t, err)
	}
	return conn
}

func expectValue(t *testing.T, conn *pgx.Conn, query, want string) {
	t.Helper()
	var got string
	if err := conn.QueryRow(t.Context(), query).Scan(&got); err != nil || got != want {
		t.Errorf("%s gave %q and %v, want %q", query, got, err, want)
	}
}

// expectFarewell reads with no request, whose write might fail first.
func expectFarewell(t *testing.T, conn *pgx.Conn, reason string) {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	defer cancel()
	_, err := conn.WaitForNotification(ctx)
	if expectCode(t, err, pgwire.AdminShutdown); !strings.Contains(fmt.Sprint(err), reason) {
		t.Errorf("got %v, want the reason %q", err, reason)
	}
}

// payer makes payments until stop is called, which returns how many were acknowledged.
type payer func(t *testing.T, name string) (stop func() (int, error))

func (d door) pgxPayer(pay func(ctx context.Context, conn *pgx.Conn, name string, n int) error, more ...string) payer {
	return func(t *testing.T, name string) func() (int, error) {
		conn, ended, paid := d.connect(t, "s0001", more...), make(chan error, 1), 0
		paying, stop := context.WithCancel(t.Context())
		go func() {
			var err error
			for ; paying.Err() == nil && err == nil; paid++ {
				err = pay(t.Context(), conn, name, paid)
			}
			ended <- err
		}()
		return func() (int, error) {
			stop()
			err := <-ended
			return paid, err
		}
	}
}

const payment = "insert into payments values ($1, $2)"

func payAlone(ctx context.Context, conn *pgx.Conn, name string, n int) error {
	_, err := conn.Exec(ctx, payment, name, n)
	return err
}

func payInTransaction(ctx context.Context, conn *pgx.Conn, name string, n int) error {
	return pgx.BeginFunc(ctx, conn, func(pgx.Tx) error { return payAlone(ctx, conn, name, n) })
}

// payInPipeline sends several transactions before it reads any answer.
func payInPipeline(ctx context.Context, conn *pgx.Conn, name string, n int) error {
	pipeline := conn.PgConn().StartPipeline(ctx)
	for _, statement := range []string{"select 1", "begin", fmt.Sprintf("insert into payments values ('%s', %d)", name, n), "commit", "select 2"} {
		pipeline.SendQueryParams(statement, nil, nil, nil, nil)
		pipeline.SendPipelineSync()
	}
	return errors.Join(pipeline.Flush(), pipeline.Close())
}

// programPayer is nil if the check fails, since the driver is then not installed.
func (d door) programPayer(check, command string) payer {
	if exec.Command("sh", "-c", check).Run() != nil {
		return nil
	}
	return func(t *testing.T, _ string) func() (int, error) {
		var out, complaints bytes.Buffer
		cmd := exec.CommandContext(t.Context(), "sh", "-c", "exec "+command)
		cmd.Env = append(os.Environ(), "PGHOST=127.0.0.1", "PGPORT="+d.port, "PGUSER=postgres", "PGDATABASE=s0001", "PGPASSWORD="+d.Password())
		cmd.Dir, cmd.Stdout, cmd.Stderr = "testdata/drivers", &out, &complaints
		input, err := cmd.StdinPipe()
		must(t, errors.Join(err, cmd.Start()))
		return func() (int, error) {
			_, _ = input.Write([]byte("\n"))
			if _ = input.Close(); cmd.Wait() != nil {
				return 0, errors.New(complaints.String())
			}
			return strconv.Atoi(strings.TrimSpace(out.String()))
		}
	}
}

func (d door) testBusyClients(t *testing.T) {
	const jdbc = "/usr/share/java/postgresql.jar"
	payers := map[string]payer{
		"pgx":           d.pgxPayer(payInTransaction),
		"unnamed":       d.pgxPayer(payAlone, "default_query_exec_mode=describe_exec"),
		"simple":        d.pgxPayer(payAlone, "default_query_exec_mode=simple_protocol", "sslmode=disable"),
		"pipeline":      d.pgxPayer(payInPipeline),
		"psycopg":       d.programPayer("/usr/bin/python3 -c 'import psycopg'", "/usr/bin/python3 pay.py"),
		"node-postgres": d.programPayer(`node -e 'require("pg")'`, "node pay.js"),
		"JDBC":          d.programPayer("test -f "+jdbc+" && java --describe-module jdk.compiler", "java -cp "+jdbc+" Pay.java"),
		"PgBouncer":     nil,
	}
	if pooler, found := d.startPgbouncer(t); found {
		payers["PgBouncer"] = pooler.pgxPayer(payInTransaction, "default_query_exec_mode=exec", "sslmode=disable")
	}
	stops := map[string]func() (int, error){}
	for name, start := range payers {
		if start == nil {
			t.Logf("%s is not installed", name)
		} else {
			stops[name] = start(t, name)
		}
	}
	auditor := d.connect(t, "s0001")
	count := func(name string) (n int) {
		must(t, auditor.QueryRow(t.Context(), "select count(*) from payments where payer = $1", name).Scan(&n))
		return n
	}
	allGoOn := func() {
		for name := range stops {
			for before, began := count(name), time.Now(); count(name) < before+10; time.Sleep(10 * time.Millisecond) {
				if time.Since(began) > patience {
					_, err := stops[name]()
					t.Fatalf("%s has stopped paying: %v", name, err)
				}
			}
		}
	}
	for range 2 {
		allGoOn()
		t.Log(d.switchOver(t))
	}
	host := shard.Primary(d.record(t, "s0001")).GetHost()
	// It would not end within the default grace.
	patient := execute(t, d.connect(t, "s0001"), "begin", "select pg_sleep(0.1)")
	slept := patient.PgConn().Exec(t.Context(), "select pg_sleep(6.5); commit")
	if said := output(t, d.Command(t.Context(), "drain", host, "--grace", "1m")); !strings.Contains(said, "has a long transaction") {
		t.Errorf("the drain named no long transaction: %s", said)
	}
	must(t, slept.Close())
	output(t, d.Command(t.Context(), "undrain", host))
	allGoOn()
	for name, stop := range stops {
		if paid, err := stop(); err != nil || paid != count(name) {
			t.Errorf("%s was told of %d payments, and there are %d: %v", name, paid, count(name), err)
		}
	}
	d.awaitServers(t, "s0001")
	d.awaitHealth(t)
}

// statefulSession returns a session with one of each thing that moves, and what checks them.
func (d door) statefulSession(t *testing.T) (conn *pgx.Conn, check func()) {
	conn = execute(t, d.connect(t, "s0001", "user=app", "password=first"),
		"set work_mem = '7MB'", "set time zone 'Asia/Tokyo'", `SET /* whose */ "App".tenant TO 'é''x'`, "select become('me')",
		"select * from enter", "insert into visits default values",
		"prepare twice(int) as select 2 * $1", "begin; set app.tenant = 'undone'; rollback", "set role clerk",
		"create temp table gone(); drop table gone", "select pg_advisory_lock(1), pg_advisory_unlock(1)")
	_, err := conn.Prepare(t.Context(), "kept", "select 'kept'::text")
	must(t, err)
	first := conn.PgConn().PID()
	return conn, func() {
		t.Helper()
		expectValue(t, conn, `select concat_ws(' ', current_setting('work_mem'), current_setting('timezone'), current_setting('app.tenant'),
			current_setting('app.hidden'), current_user, session_user)`, "7MB Asia/Tokyo é'x me clerk app")
		expectValue(t, conn, "select current_setting('app.viewed') || current_setting('app.default') || current_setting('app.policy')", "vdp")
		expectValue(t, conn, "kept", "kept")
		expectValue(t, conn, fmt.Sprintf("select (pg_backend_pid() <> %d and not pg_is_in_recovery())::text", first), "true")
		execute(t, conn, "execute twice(4)")
	}
}

func (d door) testSessionState(t *testing.T) {
	conn, check := d.statefulSession(t)
	stay := map[string]*pgx.Conn{
		"password has changed": d.connect(t, "s0001", "user=leaver", "password=first"),
		"not permitted":        d.connect(t, "s0001", "user=barred", "password=first"),
		"no longer log in":     d.connect(t, "s0001", "user=expired", "password=first"),
		"default settings":     d.connect(t, "s0001", "user=tenant", "password=first"),
	}
	d.psql(t, "s0001", "alter role leaver password 'second'; alter role barred nologin")
	d.psql(t, "s0001", "alter role expired valid until '2000-01-01'; alter role tenant reset app.tenant")
	for reason, statement := range map[string]string{
		"an advisory lock":   "select grab()",
		"its time zone":      "prepare p as select '2020-01-01'::timestamptz",
		"a LISTEN":           "listen news",
		"seeded random":      "select Shuffle()",
		"has loaded dblink":  "select dblink_get_connections()",
		"has run LOAD":       "load 'auto_explain'",
		"currval or lastval": "do $$begin perform lastval(); exception when others then null; end$$",
		"a temporary object": "create function pg_temp.f() returns int return 1",
		"a cursor":           "declare c cursor with hold for select 1",
		"name is computed":   "select set_config('app' || '.x', '1', false)",
		"multiple commands":  "prepare p as select 1; insert into payments values ('once', (random() * 1e9)::int)",
	} {
		stay[reason] = execute(t, d.connect(t, "s0001"), statement)
	}
	execute(t, stay["its time zone"], "set time zone 'Asia/Tokyo'")
	host, port, _ := net.SplitHostPort(shard.Primary(d.record(t, "s0001")).GetDbAddr())
	stay["primary has moved"] = d.connect(t, "postgres", "host="+host, "port="+port)
	drawer := func() *pgx.Conn { return execute(t, d.connect(t, "s0001"), "select nextval('tickets')") }
	redraws, asks := drawer(), map[string]*pgx.Conn{
		"select currval('tickets')": drawer(), "select lastval()": drawer(),
		"do $$begin perform lastval(); exception when others then null; end$$": drawer(),
	}

	d.switchOver(t)
	check()
	expectValue(t, redraws, "select (nextval('tickets') = lastval())::text", "true")
	for statement, conn := range asks {
		_, err := conn.Exec(t.Context(), statement)
		expectCode(t, err, pgwire.AdminShutdown)
	}
	for reason, conn := range stay {
		expectFarewell(t, conn, reason)
	}
	expectValue(t, conn, "select count(*)::text from payments where payer = 'once'", "1")

	// The key that the client was given at first still cancels its statements.
	slept := make(chan error, 1)
	go func() {
		_, err := conn.Exec(t.Context(), "select pg_sleep(600)")
		slept <- err
	}()
	d.awaitSleeper(t, "s0001")
	must(t, conn.PgConn().CancelRequest(t.Context()))
	expectCode(t, <-slept, "57014")
}

// payForMinutes sends a pipeline of short transactions, with two rows each, that would hold a move for long.
// It returns what waits for the session's end, and gives the number of commits that were acknowledged.
func payForMinutes(t *testing.T, conn *pgx.Conn, name string) func() int {
	raw, err := conn.PgConn().Hijack()
	must(t, err)
	t.Cleanup(func() { _ = raw.Conn.Close() })
	go func() {
		for n, err := 1, error(nil); err == nil; n++ {
			var requests []byte
			const insert = "insert into payments select '%s', %d from pg_sleep(0.001)"
			for _, statement := range []string{"begin", fmt.Sprintf(insert, name, n), fmt.Sprintf(insert, name, -n), "commit"} {
				requests, _ = (&pgproto3.Query{String: statement}).Encode(requests)
			}
			_, err = raw.Conn.Write(requests)
		}
	}()
	paid, last, ended := 0, "", make(chan struct{})
	go func() {
		defer close(ended)
		for message, err := raw.Frontend.Receive(); err == nil; message, err = raw.Frontend.Receive() {
			if done, ok := message.(*pgproto3.CommandComplete); ok && string(done.CommandTag) == "COMMIT" {
				paid++
			} else if failure, ok := message.(*pgproto3.ErrorResponse); ok {
				last = failure.Code
			}
		}
	}()
	return func() int {
		must(t, raw.Conn.SetDeadline(time.Now().Add(patience)))
		if <-ended; last != pgwire.AdminShutdown {
			t.Errorf("the pipeline %s ended with the code %q", name, last)
		}
		return paid
	}
}

func (d door) testLongTransactions(t *testing.T) {
	forgotten := execute(t, d.connect(t, "s0001", "application_name=forgotten"), "begin", "insert into payments values ('long', 1)")
	sleeper, slept := d.connect(t, "s0001", "application_name=sleeper"), make(chan error, 1)
	go func() {
		_, err := sleeper.Exec(t.Context(), "select pg_sleep(600); insert into payments values ('long', 2)")
		slept <- err
	}()
	d.awaitSleeper(t, "s0001")
	host, port, _ := net.SplitHostPort(shard.Primary(d.record(t, "s0001")).GetDbAddr())
	pipelines := map[string]func() int{
		"relayed": payForMinutes(t, d.connect(t, "s0001", "application_name=pipeline"), "relayed"),
		"direct":  payForMinutes(t, d.connect(t, "postgres", "host="+host, "port="+port), "direct"),
	}
	time.Sleep(200 * time.Millisecond) // the first two must be long by the time of the move
	said := d.switchOver(t, "--grace", "300ms")
	for _, name := range []string{"forgotten", "sleeper"} {
		if strings.Count(said, `application "`+name) != 2 {
			t.Errorf("%s was not named both before the move and after it: %s", name, said)
		}
	}
	if !strings.Contains(said, `application "pipeline"`) {
		t.Errorf("the pipeline was not ended: %s", said)
	}
	for name, paid := range pipelines {
		want := strconv.Itoa(2 * paid())
		expectValue(t, d.connect(t, "s0001"), "select count(*)::text from payments where payer = '"+name+"'", want)
	}
	expectFarewell(t, forgotten, "did not end in time")
	if err := <-slept; !strings.Contains(fmt.Sprint(err), "SQLSTATE 57") {
		t.Errorf("the running statement ended with %v", err)
	}
	expectValue(t, d.connect(t, "s0001"), "select count(*)::text from payments where payer = 'long'", "0")
}

// The calls look like short reads, so the server has many when one of them sticks.
func (d door) testPipelinedCalls(t *testing.T) {
	const calls, stuck = 600, 400
	d.psql(t, "s0001", fmt.Sprintf(`create function pay(n int) returns void language plpgsql as $$begin
		insert into payments values ('calls', n); if n = %d then perform pg_sleep(600); end if; end$$`, stuck))
	pipeline := d.connect(t, "s0001").PgConn().StartPipeline(t.Context())
	for n := range calls {
		pipeline.SendQueryParams(fmt.Sprintf("select pay(%d) where %[1]d > %d", n, stuck-4), nil, nil, nil, nil)
		pipeline.SendPipelineSync()
	}
	must(t, pipeline.Flush())
	d.awaitSleeper(t, "s0001")
	d.switchOver(t, "--grace", "300ms")
	acknowledged := 0
	result, err := pipeline.GetResults()
	for ; err == nil && result != nil; result, err = pipeline.GetResults() {
		if rows, is := result.(*pgconn.ResultReader); !is {
			acknowledged++
		} else if _, err = rows.Close(); err != nil {
			break
		}
	}
	if acknowledged != stuck || !strings.Contains(fmt.Sprint(err), "SQLSTATE 57") {
		t.Errorf("%d calls were acknowledged, and then came %v", acknowledged, err)
	}
	expectValue(t, d.connect(t, "s0001"), "select string_agg(n::text, ' ' order by n) from payments where payer = 'calls'", "397 398 399")
}

func (d door) awaitSurvey(t *testing.T, conn *pgx.Conn) {
	awaitText(t, func() string {
		return d.psql(t, "s0001", fmt.Sprintf(`select 'surveyed' from pg_stat_activity where pid = %d and state = 'idle'
			and query like '%%gateway reads%%' and state_change < now() - interval '1s'`, conn.PgConn().PID()))
	}, "surveyed")
}

func (d door) testIdleThroughFailover(t *testing.T) {
	conn, check := d.statefulSession(t)
	listener, ended := execute(t, d.connect(t, "s0001"), "listen news"), d.connect(t, "s0001")
	amid := execute(t, d.connect(t, "s0001"), "begin", "insert into payments values ('amid', 1)")
	for _, conn := range []*pgx.Conn{conn, listener, ended} {
		d.awaitSurvey(t, conn)
	}
	d.psql(t, "s0001", fmt.Sprintf("select pg_terminate_backend(%d)", ended.PgConn().PID()))
	expectFarewell(t, ended, "administrator command")

	d.inject(t, lab.Kill, d.record(t, "s0001").GetPrimary())
	expectFarewell(t, listener, "a LISTEN")
	awaitText(t, func() string { return d.psql(t, "s0001", "select usename from pg_stat_activity") }, "app")
	check()
	if _, err := amid.Exec(t.Context(), "commit"); err == nil {
		t.Error("a transaction that was open at the failover seemed to commit")
	}
}

// ticketTaker is a gateway's connection to a port, whose user does not hear the ticket.
type ticketTaker struct {
	net.Conn
	ticket []byte
}

func (c *ticketTaker) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	if at := bytes.Index(p[:n], []byte("cellmend ticket")); at >= 0 {
		c.ticket = bytes.Clone(p[at:n])
		return 0, errors.New("the ticket has come")
	}
	return n, err
}

func (d door) testTickets(t *testing.T) {
	creds, err := pki.Load(d.config.Certs, d.config.Fleet, "gateway1")
	must(t, err)
	logIn := func(name, login string, ticket []byte) (*pgconn.PgConn, *ticketTaker, error) {
		primary := shard.Primary(d.record(t, name))
		link, err := pgwire.DialPeer(t.Context(), new(net.Dialer), creds, primary.GetDbAddr())
		must(t, err)
		t.Cleanup(func() { _ = link.NetConn().Close() })
		said := &api.Introduction{Target: shard.Identity(d.config.Fleet, name, primary), Client: "127.0.0.1:1", Moves: true, Ticket: ticket}
		packet, err := pgwire.Introduce(said)
		must(t, err)
		_, err = link.Write(packet)
		must(t, err)
		settings, err := pgconn.ParseConfig("host=127.0.0.1 sslmode=disable dbname=postgres " + login)
		must(t, err)
		taker := &ticketTaker{Conn: link}
		settings.DialFunc = func(context.Context, string, string) (net.Conn, error) { return taker, nil }
		conn, err := pgconn.ConnectConfig(t.Context(), settings)
		return conn, taker, err
	}
	conn, taker, err := logIn("s0001", "user=app password=first", nil)
	must(t, err)
	_, _ = conn.ReceiveMessage(t.Context())
	_, _, err = logIn("s0001", "user=app", taker.ticket)
	must(t, err)
	for _, c := range []struct {
		shard, login string
		ticket       []byte
	}{
		{"s0001", "user=postgres", taker.ticket},
		{"s0001", "user=app dbname=template1", taker.ticket},
		{"s0002", "user=app", taker.ticket},
		{"s0001", "user=app", []byte("cellmend ticket 1:made-up")},
	} {
		_, _, err := logIn(c.shard, c.login, c.ticket)
		expectCode(t, err, "28000")
	}

	output(t, d.Command(t.Context(), "init", "--dir", filepath.Dir(d.configPath), "--revoke", "gateway1"))
	creds, err = pki.Load(d.config.Certs, d.config.Fleet, "gateway1")
	must(t, err)
	_, _, err = logIn("s0001", "user=app password=first", nil)
	must(t, err)
	_, _, err = logIn("s0001", "user=app", taker.ticket)
	expectCode(t, err, "28000")
}
