package postgres

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgconn"

	"cellmend/api"
	"cellmend/internal/engine"
	"cellmend/internal/postgres/rebuild"
	"cellmend/internal/postgres/server"
	"cellmend/internal/postgres/supervisor"
)

// app connects as a superuser to a database that the tests leave alone.
func (n *node) app() (conn *pgconn.PgConn) {
	n.t.Helper()
	eventually(n.t, "the replica takes a client", func() bool {
		conn, _ = n.dial("admin", "dbname=app")
		return conn != nil
	})
	return conn
}

func (n *node) alerts(text string) bool {
	return slices.ContainsFunc(n.state().Alerts, func(alert string) bool { return strings.Contains(alert, text) })
}

func (n *node) exited() bool {
	return slices.Contains(n.state().Settings.GetDrifted(), string(supervisor.Exited))
}

func TestWhatAdministratorsDoToRolesAndDatabasesStopsNoTermChangeOrCopy(t *testing.T) {
	t.Parallel()
	for _, test := range []struct{ statement, alert string }{
		{"alter role postgres password 'another' nologin", ""},
		{"alter database postgres set default_transaction_read_only = on", ""},
		{"alter database postgres set default_transaction_isolation = serializable; alter database postgres set statement_timeout = 1", ""},
		{"alter database postgres set session_preload_libraries = missing; alter database postgres set role = pg_monitor", ""},
		{"do $$ begin execute 'alter database postgres set transaction_timeout = 5'; exception when undefined_object then end $$", ""},
		{"drop database postgres with (force)", "the database postgres is missing"},
	} {
		t.Run(test.statement, func(t *testing.T) {
			t.Parallel()
			a, b, stop := newPair(t)
			query(t, a.connect(), "create role admin superuser login password '"+password+"'")
			query(t, a.connect(), "create database app")
			query(t, a.app(), "create table t (v serial)")
			query(t, a.app(), "checkpoint") // DROP DATABASE keeps the guard out for the length of one
			query(t, a.app(), test.statement)
			stop()
			stop = switchTo(t, a, b, 2)
			// The value is not committed, so the guard must flush it.
			query(t, b.app(), "begin; insert into t default values returning v")
			query(t, b.app(), "insert into t default values")
			stop()
			c := a.newNode()
			c.copyFrom(b)
			must(t, os.Remove(c.engine.home.Path(currentData+"/"+standbyFile)))
			c.stop()
			c.start()
			replicate(b, c)
			eventually(t, "the rebuilt standby has the row", func() bool { return <-begin(t, c.app(), "select count(*) from t") == "1" })
			if b.inside("select 'slept' from pg_sleep(0.02)") != "slept" {
				t.Error("the guard's query was cut short")
			}
			for _, n := range []*node{b, c} {
				if s := n.state().Settings; len(s.GetDrifted()) > 0 || s.GetReadOnly() != (n == c) {
					t.Errorf("the settings are %v", s)
				}
			}
			if test.alert != "" {
				eventually(t, "it is reported", func() bool { return b.alerts(test.alert) })
				query(t, b.app(), "create database postgres template template0")
				eventually(t, "the report ends", func() bool { return !b.alerts(test.alert) })
			}
		})
	}
}

func TestGuardsRoleIsNoClientsAndHarmToItIsUndoneOrReported(t *testing.T) {
	testHarmToTheGuardsRole(t, steadied)
}

func TestGuardsRoleIsNoClientsAndHarmToItIsUndoneOrReportedFreeRunning(t *testing.T) {
	testHarmToTheGuardsRole(t, freeRunning)
}

func testHarmToTheGuardsRole(t *testing.T, mode testMode) {
	t.Parallel()
	a, b, _ := newPair(t)
	b.shows("")
	for _, n := range []*node{a, b} {
		for _, options := range []string{"", "replication=database", "replication=true application_name=pg_basebackup", "application_name=" + rebuild.Application(1)} {
			_, err := n.dial(server.GuardRole, options)
			if refusal, ok := errors.AsType[*pgconn.PgError](err); !ok || !strings.Contains(refusal.Message, "the guard's own") {
				t.Errorf("a login with %q gave %v", options, err)
			}
		}
	}
	conn := a.connect()
	// A session of the server's own, as dblink makes, reaches the socket past the port.
	a.engine.home.UseSecret("a guess")
	if _, err := a.engine.home.Connect(t.Context(), server.Local); server.LockedOut(err) == nil {
		t.Errorf("a login on the socket with no secret gave %v", err)
	}
	a.engine.home.UseSecret(a.engine.look().Secret)
	if <-begin(t, conn, "drop role cellmend_guard") != "error" {
		t.Error("the role was dropped")
	}
	for _, harm := range []string{"nologin", "password 'from a dump'", "valid until '2000-01-01'", "nosuperuser", "rename to former"} {
		query(t, conn, "alter role cellmend_guard "+harm)
		eventually(t, "a new session can be opened", func() bool {
			session := a.engine.home.NewSession()
			defer session.Close()
			_, err := session.Row(t.Context(), "select")
			return err == nil
		})
	}
	// The relay goes on under the renamed role.
	a.disarm()
	if alerts, err := (&auditor{e: a.engine}).audit(t.Context()); err != nil || strings.Contains(fmt.Sprint(alerts), "application_name") {
		t.Errorf("the alerts are %q, with %v", alerts, err)
	}
	for harm, cure := range map[string]string{"nosuperuser": "cellmend_guard superuser", renamedAndDemoted: "other superuser; alter role other rename to cellmend_guard"} {
		lockOut(mode, func() { query(t, conn, "alter role cellmend_guard "+harm) }, a)
		var undone bool
		eventually(t, "it is reported", func() bool {
			undone = mode == freeRunning && a.guardIsSuperuser()
			return undone || a.alerts("role cellmend_guard")
		})
		if !undone {
			query(t, conn, "alter role "+cure)
		}
		eventually(t, "the report ends", func() bool { return !a.alerts("role cellmend_guard") })
	}
	if level := a.inside("show log_min_error_statement"); level != "panic" {
		t.Errorf("a statement that fails with the verifier in it is logged, at level %s", level)
	}
}

// renamedAndDemoted is harm that a session which has the guard's own role can't undo.
const renamedAndDemoted = "rename to other; alter role other nosuperuser"

// disarm leaves the lasting session with only the guard's own role, as if the cluster's first superuser had been demoted too.
func (n *node) disarm() {
	n.t.Helper()
	eventually(n.t, "the session has the guard's role", func() bool { return n.inside("reset role; select current_user") == server.GuardRole })
}

// lockOut runs something that harms the guard's role, so that these nodes can't undo it.
//
// A lasting session logs in again after any timeout. If it does so before the harm, it borrows the first superuser's role again, and
// the next probe on a primary puts the guard's right. So the probes are held until the harm is done and such a role has been given back.
func lockOut(mode testMode, harm func(), nodes ...*node) {
	for _, n := range nodes {
		if mode == steadied {
			defer n.holdLoop(server.ProbeLoop)()
			defer n.inside("reset role")
		}
		n.disarm()
	}
	harm()
}

// lockOutPair alters the guard's role and inserts a row, and waits until the standby has both.
func lockOutPair(mode testMode, alteration string, a, b *node) {
	lockOut(mode, func() {
		query(a.t, a.connect(), "alter role cellmend_guard "+alteration+"; insert into t values ('kept')")
		b.shows("kept")
	}, a, b)
}

// guardIsSuperuser reports whether a new session of the guard's gets in, with all of its powers.
func (n *node) guardIsSuperuser() bool {
	session := n.engine.home.NewSession()
	defer session.Close()
	row, err := session.Row(n.t.Context(), "select rolsuper from pg_roles where rolname = session_user")
	return err == nil && row[0] == "t"
}

// leadLockedOut has a promotion fail for the harm to the guard's role. With free-running probes it may instead succeed, if one of
// them has put the role right. The replica is a standby afterwards either way.
func (n *node) leadLockedOut(mode testMode, term uint64) {
	n.t.Helper()
	err := n.do(func() error { return n.engine.Lead(term) })
	if mode == freeRunning && err == nil && n.guardIsSuperuser() {
		must(n.t, n.do(n.engine.Yield))
	} else if server.LockedOut(err) == nil {
		n.t.Fatalf("the promotion ended with %v", err)
	}
}

func TestPromotionRestoresTheGuardsRoleForTheNextTerm(t *testing.T) {
	testPromotionRestoresTheRole(t, steadied)
}

func TestPromotionRestoresTheGuardsRoleForTheNextTermFreeRunning(t *testing.T) {
	testPromotionRestoresTheRole(t, freeRunning)
}

func testPromotionRestoresTheRole(t *testing.T, mode testMode) {
	t.Parallel()
	for harm, restarted := range map[string]bool{"nosuperuser": false, renamedAndDemoted: true} {
		t.Run(harm, func(t *testing.T) {
			t.Parallel()
			a, b, stop := newPair(t)
			b.shows("") // a standby that is locked out before its first probe never opens
			lockOutPair(mode, harm, a, b)
			if stop(); restarted { // so that it has no session from before
				// The restarted server would otherwise let the guard in before it has replayed the harm.
				query(t, b.connect(), "checkpoint")
				b.stop()
				b.start()
			}
			must(t, a.do(a.engine.Yield))
			b.leadLockedOut(mode, 2)
			b.lead(3)
			c := b.newNode()
			c.copyFrom(b)
			replicate(b, c)
			query(t, b.connect(), "insert into t values ('since')")
			c.shows("kept since")
		})
	}
}

func TestSessionsLeaveARenamedRoleOnceTheGuardsIsBack(t *testing.T) {
	t.Parallel()
	a, b, _ := newPair(t)
	b.shows("")
	query(t, a.connect(), "alter role cellmend_guard rename to other; create role cellmend_guard superuser; insert into t values ('done')")
	b.shows("done")
	for _, n := range []*node{a, b} {
		eventually(t, "the session has the guard's role", func() bool { return n.inside("select session_user") == server.GuardRole })
	}
}

func TestRoleIsRestoredWhateverTheServersSettingsAndDatabases(t *testing.T) {
	testRoleIsRestoredWhateverTheSettings(t, steadied)
}

func TestRoleIsRestoredWhateverTheServersSettingsAndDatabasesFreeRunning(t *testing.T) {
	testRoleIsRestoredWhateverTheSettings(t, freeRunning)
}

func testRoleIsRestoredWhateverTheSettings(t *testing.T, mode testMode) {
	t.Parallel()
	for name, test := range map[string]struct{ running, pending, statement string }{
		"a lower wal_level awaits a restart": {pending: "wal_level=minimal"},
		"archive_command hangs":              {running: "archive_mode=on\narchive_command='sleep 100'"},
		"template0 is gone":                  {statement: "alter database template0 rename to blank"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			a, b, stop := newPair(t)
			configure := func(settings string) {
				must(t, b.engine.home.Put(currentData+"/postgresql.auto.conf", []byte(settings+"\n")))
			}
			stop()
			configure(test.running)
			b.stop()
			b.start()
			stop = replicate(a, b)
			b.shows("")
			query(t, a.connect(), test.statement)
			lockOutPair(mode, renamedAndDemoted, a, b)
			stop()
			must(t, a.do(a.engine.Yield))
			configure(test.pending)
			b.leadLockedOut(mode, 2)
			// The other replica replays that WAL, and needs nothing more.
			for a.state().End.Index < b.state().End.Index {
				must(t, a.pull(b))
			}
			a.lead(3)
		})
	}
}

func TestStandbyTakesOnItsPrimarysLimitsWithNoCopy(t *testing.T) {
	t.Parallel()
	a, b, stop := newPair(t)
	const limits = "select current_setting('max_connections') || ' ' || current_setting('max_locks_per_transaction')"
	kept, err := b.engine.home.Stat(currentData)
	must(t, err)
	query(t, a.connect(), "alter system set max_locks_per_transaction = 200")
	query(t, a.connect(), "alter system set max_connections = 20")
	before := a.inside("show max_connections")
	stop()
	must(t, a.do(a.engine.Yield))
	a.lead(2)
	stop = replicate(a, b)
	query(t, a.connect(), "insert into t values ('raised')")
	eventually(t, "repairs bring the standby back", func() bool {
		_ = b.do(func() error { // it fails if the server exits meanwhile
			return b.engine.Configure(&api.Settings{Fetch: true, Apply: true, Ack: true, ReadOnly: true, Source: a.addr})
		})
		return b.inside(listRows) == "raised"
	})
	stop()
	if onA, onB := a.inside(limits), b.inside(limits); onA != before+" 200" || onB != onA {
		t.Errorf("the primary has %s, and the standby %s", onA, onB)
	}
	if now, err := b.engine.home.Stat(currentData); err != nil || !os.SameFile(kept, now) {
		t.Errorf("the standby's data was replaced: %v", err)
	}
}

func TestLinkedAccessRulesAreReportedAndTheLastOnesOutlastACopy(t *testing.T) {
	t.Parallel()
	a, _, _ := newPair(t)
	rules := a.engine.home.Path(currentData + "/" + server.RulesFile)
	must(t, os.WriteFile(rules, []byte("host all postgres all scram-sha-256\n"), 0o600))
	query(t, a.connect(), "create role admin superuser login password '"+password+"'")
	elsewhere := filepath.Join(t.TempDir(), "rules")
	must(t, errors.Join(os.Rename(rules, elsewhere), os.Symlink(elsewhere, rules)))
	eventually(t, "it is reported", func() bool { return a.alerts("must be a plain file") && a.alerts("data directory: pg_hba.conf") })
	c := a.newNode()
	c.copyFrom(a)
	replicate(a, c)
	c.shows("")
	if _, err := c.dial("admin", ""); err == nil {
		t.Error("a client that the rules refuse was let in")
	}
}

func TestRebuildThatKeepsFailingIsReportedAndFillsNoDisk(t *testing.T) {
	t.Parallel()
	a, b, stop := newPair(t)
	c := a.newNode()
	c.copyFrom(a)
	stop()
	replicate(a, c)
	unreadable := a.engine.home.Path(currentData + "/kept.bak")
	must(t, os.WriteFile(unreadable, nil, 0))
	b.stop()
	must(t, os.Remove(filepath.Join(b.dir, homeDir, currentData, standbyFile)))
	b.start()
	release := a.engine.holdLog() // so that b can lag
	defer release()
	replicate(a, b)
	conn, start := a.connect(), b.engine.look().log.Start()
	eventually(t, "it is reported, and its log is trimmed", func() bool {
		query(t, conn, "insert into t values ('')")
		must(t, b.do(func() error { b.engine.Commit(a.state().Applied); return nil }))
		return b.alerts("kept.bak") && b.engine.look().log.Start() > start
	})
	must(t, os.Remove(unreadable))
	b.onceOpen("it is rebuilt", func() bool { return b.state().Why(engine.Unready) == "" && !b.alerts("kept.bak") })
}

func TestDatabaseWhoseDropWasCutShortIsNotTriedAgain(t *testing.T) {
	t.Parallel()
	a, _, _ := newPair(t)
	query(t, a.connect(), "update pg_database set datconnlimit = -2 where datname = 'postgres'")
	a.engine.session.Close()
	eventually(t, "it is reported", func() bool { return a.alerts("the database postgres is missing") })
	const backend = "select pg_backend_pid()"
	was := a.inside(backend)
	for range 3 {
		began := time.Now()
		eventually(t, "it has probed", func() (probed bool) {
			a.engine.get(func() { probed = a.engine.server.Asked.After(began) })
			return probed
		})
	}
	if now := a.inside(backend); now != was || was == "" {
		t.Errorf("the guard left its session %s in template1 for %s", was, now)
	}
}

func TestStandbyThatStopsReplayingSaysThatItIsBacklogged(t *testing.T) {
	t.Parallel()
	a, b, _ := newPair(t)
	b.shows("")
	b.inside("select pg_wal_replay_pause()")
	for conn := a.connect(); !b.state().Backlogged; {
		if s := b.state(); s.End.Index > s.Applied+2*maxBacklog {
			t.Fatalf("it is not backlogged at %+v", s)
		}
		query(t, conn, "select pg_switch_wal(); insert into t values ('')")
	}
	b.follow(a)
	eventually(t, "it has caught up", func() bool { return !b.state().Backlogged })
}

// A term change may need the copy before any promotion can put the role right.
func TestAStandbyWhoseGuardIsLockedOutGivesACopy(t *testing.T) {
	testLockedOutStandbyGivesACopy(t, steadied)
}

func TestAStandbyWhoseGuardIsLockedOutGivesACopyFreeRunning(t *testing.T) {
	testLockedOutStandbyGivesACopy(t, freeRunning)
}

func testLockedOutStandbyGivesACopy(t *testing.T, mode testMode) {
	t.Parallel()
	for _, harm := range []string{"nosuperuser", renamedAndDemoted} {
		t.Run(harm, func(t *testing.T) {
			t.Parallel()
			a, b, stop := newPair(t)
			b.shows("")
			lockOutPair(mode, harm, a, b)
			stop()
			a.stop()
			c := b.newNode()
			c.copyFrom(b)
			b.leadLockedOut(mode, 2)
			b.lead(3)
			replicate(b, c)
			query(t, b.connect(), "insert into t values ('since')")
			c.shows("kept since")
		})
	}
}
