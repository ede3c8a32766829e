package main

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgproto3"

	"cellmend/api"
	"cellmend/internal/lab"
	"cellmend/internal/pki"
	"cellmend/internal/postgres/pgwire"
	"cellmend/internal/shard"
)

// TestGateway follows docs/postgres-gateway.md and docs/upkeep.md on real processes. Each part leaves the fleet healthy for the next.
func TestGateway(t *testing.T) {
	f := startFleet(t)
	d := f.startGateway(t)
	for _, name := range []string{"s0001", "s0002"} {
		d.psql(t, name, "create database shop")
		d.psql(t, name+".shop", fmt.Sprintf("create table owner as select '%s' as name; create table writes(n int)", name))
	}
	for _, part := range []struct {
		name string
		run  func(door, *testing.T)
	}{
		{"names", door.testNames},
		{"a shard that is named apart from its database", door.testShardApart},
		{"restore of a database that is named like a shard", door.testRestoreByName},
		{"the manual's first example", door.testFirstExample},
		{"large messages", door.testLargeMessages},
		{"cancel", door.testCancel},
		{"wasted logins", door.testWastedLogins},
		{"access rules", door.testAccessRules},
		{"introductions", door.testIntroductions},
		{"failovers", door.testFailovers},
		{"a login that is cut", door.testCutLogin},
		{"silent standby", door.testSilentStandby},
		{"promoted standby", door.testPromotedStandby},
		{"stale standby", door.testStaleStandby},
		{"logical slot", door.testLogicalSlot},
		{"replacement", door.testReplacement},
		{"stores and agents down", door.testControlPlaneDown},
		{"limits", door.testLimits},
		{"full standby", door.testFullStandby},
		{"drain", door.testDrain},
		{"shown certificate", door.testShownCertificate},
		{"pgbench", door.testPgbench},
		{"pgbouncer", door.testPgbouncer},
		{"roll", door.testRoll},
		{"roll of a bad setting", door.testBadRoll},
		{"removal", door.testRemoval},
	} {
		if !t.Run(part.name, func(t *testing.T) { part.run(d, t) }) {
			return
		}
	}
}

const whoami = "select name, pg_is_in_recovery() from owner"

func (d door) expect(t *testing.T, database, want string, more ...string) {
	t.Helper()
	if got := d.psql(t, database, whoami, more...); got != want {
		t.Errorf("%s led to %s, want %s", database, got, want)
	}
}

func expectCode(t *testing.T, err error, code string) {
	t.Helper()
	if refused, ok := errors.AsType[*pgconn.PgError](err); !ok || refused.Code != code {
		t.Errorf("got %v, want SQLSTATE %s", err, code)
	}
}

func (d door) testNames(t *testing.T) {
	d.expect(t, "s0001.shop", "s0001|f", "sslmode=disable")
	d.expect(t, "S0002.shop", "s0002|f", "sslmode=verify-full", "host=db.example", "hostaddr=127.0.0.1")
	// The gateway may choose any standby, so each must have replayed the table.
	for _, m := range d.record(t, "s0002").GetCohort() {
		host, port, _ := net.SplitHostPort(m.GetDbAddr())
		eventually(t, func() error {
			return d.program(t, "psql", "-Xc", whoami, d.conninfo("shop", "host="+host, "port="+port)).Run()
		})
	}
	d.expect(t, "s0002_standby.shop", "s0002|t", "sslmode=verify-full")
	url := fmt.Sprintf("postgresql://postgres@127.0.0.1:%s/s0002", d.port)
	if got := output(t, d.program(t, "psql", "-XAtc", "select current_database()", url)); got != "postgres" {
		t.Errorf("a shard's name alone led to the database %s", got)
	}
	for _, database := range []string{"shop", "s0003.shop", "s0001_primary.shop", ".shop", "s0001.absent"} {
		_, err := d.dial(t.Context(), "127.0.0.1", database)
		expectCode(t, err, "3D000")
	}
	_, err := d.dial(t.Context(), "127.0.0.77", "s0001.shop", "password=wrong")
	expectCode(t, err, "28P01")
	pid := d.connect(t, "s0001.shop").PgConn().PID()
	for _, line := range []string{`"client":"127.0.0.77:.*password authentication failed`, fmt.Sprintf(`"client":"127.0.0.1:.*"replica":"s0001-.*"pid":%d`, pid)} {
		// The log is written in the background.
		eventually(t, func() error {
			if !regexp.MustCompile(line).MatchString(d.log()) {
				return fmt.Errorf("the log has no line like %s", line)
			}
			return nil
		})
	}
}

func (d door) testShardApart(t *testing.T) {
	d.expect(t, "shop", "s0002|f", "options='-c cellmend.shard=s0002'")
	d.expect(t, "shop", "s0002|t", "options=--cellmend.shard=s0002_standby")
	d.expect(t, "shop", "s0001|f", "sslmode=verify-full", "host=s0001.db.example", "hostaddr=127.0.0.1")
	d.expect(t, "shop", "s0002|t", "sslmode=verify-full", "host=s0002-standby.db.example", "hostaddr=127.0.0.1")
	// The database's name is then only that.
	_, err := d.dial(t.Context(), "127.0.0.1", "s0001.shop", "cellmend.shard=s0002")
	if expectCode(t, err, "3D000"); !strings.Contains(fmt.Sprint(err), `database "s0001.shop" does not exist`) {
		t.Errorf("a name like a shard's gave %v", err)
	}
}

// testRestoreByName restores into the first shard a database whose name would lead to the second.
func (d door) testRestoreByName(t *testing.T) {
	other, dir := d.startGateway(t), t.TempDir()
	archive, script := filepath.Join(dir, "archive"), filepath.Join(dir, "script")
	const first = "options='-c cellmend.shard=s0001'"
	for name, stray := range map[string]string{"s0002": "s0002.postgres", "s0002.shop": "s0002.shop"} {
		d.psql(t, "s0001", `create database "`+name+`"`)
		d.psql(t, name, "create table paid as select 1", first)
		output(t, d.program(t, "pg_dump", "-Fc", "-f", archive, d.conninfo(name, first)))
		output(t, d.program(t, "pg_dump", "-C", "-f", script, d.conninfo(name, first)))
		for _, restore := range []struct {
			cmd  *exec.Cmd
			said string
		}{
			{d.program(t, "psql", "-X", "-f", script, d.conninfo("s0001")), "cellmend.shard=s0001"},
			{d.program(t, "pg_restore", "-C", "--clean", "-d", d.conninfo("s0001.postgres"), archive), "cellmend.shard=s0001"},
			{d.program(t, "pg_restore", "-C", "-j2", "-d", d.conninfo("s0001"), archive), "cellmend.shard=s0001"},
			// This is that restore's second session, as it would be if it reached another gateway.
			{d.program(t, "pg_restore", "-d", other.conninfo(name), archive), "the database that is being restored"},
		} {
			if said, err := restore.cmd.CombinedOutput(); err == nil || !strings.Contains(string(said), restore.said) {
				t.Errorf("%s gave %v: %s", restore.cmd, err, said)
			}
		}
		if got := d.psql(t, stray, "select to_regclass('paid') is null"); got != "t" {
			t.Errorf("%s was filled", stray)
		}
		// The refusals have changed nothing, a restore that makes no database works as ever, and so does their advice.
		d.psql(t, name, "drop table paid", first)
		output(t, d.program(t, "pg_restore", "-d", d.conninfo("s0001."+name), archive))
		d.psql(t, name, "drop table paid", first)
		output(t, d.program(t, "pg_restore", "-C", "--clean", "-d", d.conninfo("postgres", first), archive))
		d.psql(t, name, "table paid", first)
		d.psql(t, "s0001", `drop database "`+name+`" with (force);`)
		output(t, d.program(t, "psql", "-X", "-v", "ON_ERROR_STOP=1", "-f", script, d.conninfo("postgres", first)))
		d.psql(t, name, "table paid", first)
		d.psql(t, "s0001", `DROP DATABASE "`+name+`";`)
	}
}

// testFirstExample runs the connection string with which docs/postgres.md begins.
func (d door) testFirstExample(t *testing.T) {
	page, err := os.ReadFile("../../docs/postgres.md")
	must(t, err)
	conninfo := string(regexp.MustCompile(`psql "(host=HOST1.*)"`).FindSubmatch(page)[1])
	for i, m := range d.record(t, "s0001").GetCohort() {
		host, _, _ := net.SplitHostPort(m.GetDbAddr())
		conninfo = strings.Replace(conninfo, fmt.Sprint("HOST", i+1), host, 1)
	}
	if got := output(t, d.program(t, "psql", "-XAtc", "select pg_is_in_recovery()", conninfo)); got != "f" {
		t.Errorf("it led to a server that says %q", got)
	}
}

func (d door) testLargeMessages(t *testing.T) {
	sent := strings.Repeat("0123456789", 1<<20)
	for _, mode := range []string{"disable", "verify-full"} {
		var got string
		must(t, d.connect(t, "s0001", "sslmode="+mode).QueryRow(t.Context(), "select $1::text", sent).Scan(&got))
		if got != sent {
			t.Errorf("with sslmode=%s, %d bytes came back for %d", mode, len(got), len(sent))
		}
	}
}

func (d door) awaitSleeper(t *testing.T, database string) {
	watcher := d.connect(t, database)
	eventually(t, func() error {
		return watcher.QueryRow(t.Context(), "select 1 from pg_stat_activity where wait_event = 'PgSleep'").Scan(nil)
	})
}

func (d door) interruptPsql(t *testing.T, database string) {
	psql := d.program(t, "psql", "-Xc", "select pg_sleep(600)", d.conninfo(database))
	said := background(t, psql)
	d.awaitSleeper(t, database)
	must(t, psql.Process.Signal(os.Interrupt))
	awaitText(t, said, "canceling statement due to user request")
}

// testWastedLogins has a client give up each session after one answer, as a pool does whose queue is as long as its patience.
func (d door) testWastedLogins(t *testing.T) {
	const from, rests = "127.0.0.78", (125 + 250 + 500 + 1000) * time.Millisecond
	eventually(t, func() error {
		conn, err := d.dial(t.Context(), from, "s0001.shop")
		must(t, err)
		_, err = conn.Exec(t.Context(), "select")
		must(t, errors.Join(err, conn.PgConn().CancelRequest(t.Context()), conn.Close(t.Context())))
		if !strings.Contains(d.log(), "logins will wait") {
			return errors.New("the gateway has not noticed")
		}
		return nil
	})
	// The first is alone, and each of the others waits twice as long as the last.
	began := time.Now()
	for range 5 {
		conn, err := d.dial(t.Context(), from, "s0001.shop")
		must(t, err)
		defer conn.Close(t.Context())
	}
	if took := time.Since(began); took < rests {
		t.Errorf("five logins took only %v", took)
	}
}

func (d door) testCancel(t *testing.T) {
	d.interruptPsql(t, "s0002.shop")
	for database, mode := range map[string]string{"s0001": "disable", "s0002_standby": "verify-full"} {
		conn, ended := d.connect(t, database, "sslmode="+mode), make(chan error, 1)
		go func() {
			_, err := conn.Exec(t.Context(), "select pg_sleep(60)")
			ended <- err
		}()
		eventually(t, func() error { // a request that comes before the query does nothing
			must(t, conn.PgConn().CancelRequest(t.Context()))
			select {
			case err := <-ended:
				expectCode(t, err, "57014")
				return nil
			default:
				return errors.New("the query goes on")
			}
		})
	}
}

func (d door) testAccessRules(t *testing.T) {
	primary, err := d.Processes(t.Context(), "s0001/primary")
	must(t, err)
	path := filepath.Join(primary[0].DataDir, "postgres/current/data/pg_hba.conf")
	before, err := os.ReadFile(path)
	must(t, err)
	// The gateway's own address, 127.0.0.1, is allowed everything.
	must(t, os.WriteFile(path, []byte("host all all 127.0.0.1/32 scram-sha-256\nhostssl shop all 127.0.0.8/32 scram-sha-256\nhostnossl all all 127.0.0.9/32 scram-sha-256\n"), 0o600))
	defer func() { must(t, os.WriteFile(path, before, 0o600)) }()
	for _, c := range []struct {
		source, database, mode string
		allowed                bool
	}{
		{"127.0.0.7", "s0001.shop", "require", false},
		{"127.0.0.8", "s0001.shop", "require", true},
		{"127.0.0.8", "s0001.shop", "disable", false},
		{"127.0.0.8", "s0001.postgres", "require", false},
		{"127.0.0.9", "s0001.shop", "require", false},
		{"127.0.0.9", "s0001.shop", "disable", true},
	} {
		conn, err := d.dial(t.Context(), c.source, c.database, "sslmode="+c.mode)
		if c.allowed {
			must(t, err)
			must(t, conn.Close(t.Context()))
		} else if expectCode(t, err, "28000"); !strings.Contains(fmt.Sprint(err), `host "`+c.source) {
			t.Errorf("%+v: the refusal does not name the client: %v", c, err)
		}
	}
}

// testIntroductions speaks to a replica as a gateway with a wrong route would, and as one with a wrong certificate.
func (d door) testIntroductions(t *testing.T) {
	record := d.record(t, "s0001")
	primary, standby := shard.Primary(record), shard.Eligible(record)[0]
	for _, c := range []struct {
		holder, shard string
		member        *api.Member
		standby       bool
		refusal       string
	}{
		{"gateway1", "s0001", primary, false, ""},
		{"gateway1", "s0002", primary, false, "s0002"},
		{"gateway1", "s0001", primary, true, "is the primary"},
		{"gateway1", "s0001", standby, false, "is not the primary"},
		{pki.Client, "s0001", primary, false, "only a gateway"},
	} {
		creds, err := pki.Load(d.config.Certs, d.config.Fleet, c.holder)
		must(t, err)
		conn, err := pgwire.DialPeer(t.Context(), new(net.Dialer), creds, c.member.GetDbAddr())
		must(t, err)
		packets, err := pgwire.Introduce(&api.Introduction{Target: shard.Identity(d.config.Fleet, c.shard, c.member), Client: "127.0.0.1:1", Standby: c.standby})
		must(t, err)
		packets, err = (&pgproto3.StartupMessage{ProtocolVersion: pgproto3.ProtocolVersion30, Parameters: map[string]string{"user": "postgres"}}).Encode(packets)
		must(t, err)
		_, err = conn.Write(packets)
		must(t, err)
		answer, err := pgproto3.NewFrontend(conn, conn).Receive()
		must(t, errors.Join(err, conn.NetConn().Close()))
		if refused, ok := answer.(*pgproto3.ErrorResponse); ok != (c.refusal != "") || ok && !strings.Contains(refused.Message, c.refusal) {
			t.Errorf("%+v: got %+v", c, answer)
		}
	}
}

func (d door) testFailovers(t *testing.T) {
	for _, action := range []lab.Action{lab.Kill, lab.Freeze} {
		t.Run(string(action), func(t *testing.T) {
			old, bystander := d.connect(t, "s0001.shop"), d.connect(t, "s0002.shop")
			d.inject(t, action, "s0001/primary")
			start := time.Now()
			d.psql(t, "s0001.shop", "insert into writes values (1)") // psql tries once
			t.Logf("a new session wrote after %v", time.Since(start))
			ctx, cancel := context.WithTimeout(t.Context(), patience)
			defer cancel()
			if err := old.Ping(ctx); err == nil || ctx.Err() != nil {
				t.Errorf("a session of the deposed primary was not ended: %v", err)
			}
			must(t, bystander.Ping(ctx))
		})
	}
	t.Run("with no new session", func(t *testing.T) {
		old := d.connect(t, "s0002.shop")
		d.inject(t, lab.Freeze, "s0002/primary", "a/agent")
		ctx, cancel := context.WithTimeout(t.Context(), patience)
		defer cancel()
		if err := old.Ping(ctx); err == nil || ctx.Err() != nil {
			t.Errorf("a session of the silent primary was not ended: %v", err)
		}
	})
}

func (d door) testSilentStandby(t *testing.T) {
	output(t, d.Command(t.Context(), "hold", "s0001", "--reason", "it stays frozen"))
	for _, m := range shard.Eligible(d.record(t, "s0001")) {
		d.awaitServers(t, "s0001") // only one is to be silent
		thaw := d.inject(t, lab.Freeze, m.GetId())
		d.expect(t, "s0001_standby.shop", "s0001|t", "connect_timeout=4")
		thaw()
	}
	output(t, d.Command(t.Context(), "release", "s0001"))
}

func (d door) testReplacement(t *testing.T) {
	routes := background(t, d.Command(context.Background(), "routes", "--watch"))
	old := shard.Eligible(d.record(t, "s0002"))[0]
	awaitText(t, routes, old.GetDbAddr())
	output(t, d.Command(t.Context(), "replace", old.GetId()))
	var successor *api.Member
	eventually(t, func() error {
		for _, m := range d.record(t, "s0002").GetCohort() {
			if m.GetCell() == old.GetCell() && m.GetId() != old.GetId() {
				successor = m
				return d.Command(t.Context(), "switchover", "s0002", "--to", m.GetId()).Run()
			}
		}
		return errors.New("it was not replaced")
	})
	d.expect(t, "s0002.shop", "s0002|f")
	awaitText(t, routes, fmt.Sprintf("s0002 %s %s ", shard.FormatTerm(d.record(t, "s0002").GetTerm()), successor.GetDbAddr()))
	listed := output(t, d.Command(t.Context(), "routes", "--json"))
	if want := `"primary":{"replica":"` + successor.GetId(); strings.Count(listed, "\n") != 1 || !strings.Contains(listed, want) {
		t.Errorf("the routes are %s", listed)
	}
	d.awaitHealth(t)
}

func (d door) testControlPlaneDown(t *testing.T) {
	d.inject(t, lab.Freeze, "global-store")
	fresh := d.startGateway(t)
	fresh.expect(t, "s0001.shop", "s0001|f")
	d.inject(t, lab.Freeze, "agent", "cell-store")
	d.expect(t, "s0002.shop", "s0002|f")
}

func (d door) testLimits(t *testing.T) {
	small := d.startGateway(t, "--max-connections", "4", "--timeout", "2s")
	output(t, d.Command(t.Context(), "hold", "s0001", "--reason", "it stays down"))
	defer func() { output(t, d.Command(t.Context(), "release", "s0001")) }()
	d.inject(t, lab.Freeze, "s0001/primary")
	ended := make(chan error)
	for range 2 {
		go func() {
			_, err := small.dial(t.Context(), "127.0.0.1", "s0001", "sslmode=disable")
			ended <- err
		}()
	}
	expectCode(t, <-ended, "53300") // one shard's clients may wait in a quarter of the places
	for range 3 {
		small.connect(t, "s0002")
	}
	expectCode(t, <-ended, "57P03")
	eventually(t, func() error {
		conn, err := small.dial(t.Context(), "127.0.0.1", "s0002")
		if err == nil {
			t.Cleanup(func() { _ = conn.PgConn().Conn().Close() })
		}
		return err
	})
	_, err := small.dial(t.Context(), "127.0.0.1", "s0002")
	expectCode(t, err, "53300")
}

const balanced = `select (select sum(abalance) from pgbench_accounts) = sum(delta) and (select sum(bbalance) from pgbench_branches) = sum(delta) from pgbench_history`

func (d door) testPgbench(t *testing.T) {
	database := d.conninfo("s0001.shop", "sslmode=verify-full")
	output(t, d.program(t, "pgbench", "-iq", database))
	output(t, d.program(t, "pgbench", "-n", "-M", "prepared", "-c", "4", "-t", "25", database))
	d.inject(t, lab.Kill, "s0001/primary")
	output(t, d.program(t, "pgbench", "-n", "-C", "-c", "4", "-t", "5", database))
	if got := d.psql(t, "s0001.shop", "select count(*), ("+balanced+") from pgbench_history"); got != "120|t" {
		t.Errorf("the transactions and whether they add up: %s", got)
	}
}

// testPgbouncer runs the configuration that the page gives, with this test's ports and paths.
// startPgbouncer puts it in front of a gateway, as the manual does.
func (d door) startPgbouncer(t *testing.T) (_ door, found bool) {
	program, err := exec.LookPath("pgbouncer")
	if err != nil {
		if program, err = exec.LookPath("/usr/sbin/pgbouncer"); err != nil {
			return door{}, false
		}
	}
	page, err := os.ReadFile("../../docs/postgres-gateway.md")
	must(t, err)
	_, ini, _ := strings.Cut(string(page), "```ini\n")
	ini, _, _ = strings.Cut(ini, "```")
	dir, pooler := openDir(t), door{fleet: d.fleet, port: freePort(t)}
	authority, err := os.ReadFile(pki.Paths(d.config.Certs, "").CA)
	must(t, err)
	for name, content := range map[string]string{
		"pgbouncer.ini": strings.NewReplacer("db.shop.example", "127.0.0.1", "5432", d.port, "6432", pooler.port, "/etc/pgbouncer", dir).Replace(ini) + "unix_socket_dir =\n",
		"userlist.txt":  fmt.Sprintf("%q %q\n", "postgres", d.Password()),
		"ca.crt":        string(authority),
	} {
		must(t, os.WriteFile(filepath.Join(dir, name), []byte(content), 0o644))
	}
	args := []string{filepath.Join(dir, "pgbouncer.ini")}
	if os.Getuid() == 0 {
		args = append(args, "-u", "nobody")
	}
	awaitText(t, background(t, exec.Command(program, args...)), "process up")
	return pooler, true
}

func (d door) testPgbouncer(t *testing.T) {
	pooler, found := d.startPgbouncer(t)
	if !found {
		t.Skip("pgbouncer is not installed")
	}
	pooler.expect(t, "s0001.shop", "s0001|f")
	pooler.expect(t, "s0002_standby.shop", "s0002|t")
	pooler.interruptPsql(t, "s0002.shop")
	idle := pooler.connect(t, "s0001.shop")
	before := d.record(t, "s0001").GetTerm()
	d.inject(t, lab.Freeze, "s0001/primary")
	eventually(t, func() error {
		if d.record(t, "s0001").GetTerm() == before {
			return errors.New("no failover")
		}
		return nil
	})
	d.psql(t, "s0001.shop", "select") // the gateway has heard of it
	output(t, d.program(t, "pgbench", "-n", "-c", "4", "-t", "10", pooler.conninfo("s0001.shop")))
	must(t, idle.Ping(t.Context()))
}
