package mysql

import (
	"context"
	"database/sql"
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"cellmend/api"
	"cellmend/internal/engine"
	"cellmend/internal/mysql/mysqltest"
	"cellmend/internal/mysql/server"
)

func TestWhatAFailoverWouldNotKeepIsRefused(t *testing.T) {
	p := newPair(t)
	guard := p.primary.ask("select min(id) from information_schema.processlist where user = 'cellmend'")
	for _, statement := range []string{
		"create table d.m (id int primary key) engine = myisam", "create table d.m (id int primary key) engine = memory",
		"alter table d.t engine = myisam", "create table d.m (id int)", "set sql_require_primary_key = 0",
		"create table d.m (id int primary key) data directory = '/nowhere'", "create undo tablespace u add datafile 'u.ibu'",
		"set sql_log_bin = 0", "set gtid_next = 'AUTOMATIC:tag'", "set binlog_format = STATEMENT",
		"set global rpl_semi_sync_source_enabled = 0", "set persist read_only = 0", "uninstall plugin rpl_semi_sync_source",
		"reset binary logs and gtids", "flush tables with read lock", "shutdown", "stop replica", "show binlog events",
		"grant super on *.* to admin", "grant replication slave on *.* to admin", "grant cellmend@localhost to admin",
		"grant insert on mysql.* to admin", "update mysql.user set super_priv = 'Y'", "drop user cellmend@localhost", "kill " + guard,
		"set div_precision_increment = 12; alter table d.t add third double as (id / 3) stored",
		"alter table d.t add who int default (connection_id())",
		"create definer = cellmend@localhost procedure d.p() set sql_log_bin = 0",
	} {
		if err := p.primary.admin.Do(t.Context(), statement); server.Refusal(err) == 0 || server.Refusal(err) == 1064 {
			t.Errorf("%s ended with %v", statement, err)
		}
	}
}

func TestUnsafeAccountsAndEventsRaiseAlerts(t *testing.T) {
	p := newPair(t)
	alerts := func() string { return strings.Join(p.primary.State().Alerts, "\n") }
	p.primary.meddle("create role strong", "grant system_variables_admin on *.* to strong", "create user holder, writer",
		"grant strong to holder", "grant update on *.* to writer")
	p.primary.write("create user app; grant all on d.* to app; grant update on *.* to app; create event d.e on schedule every 1 day do do 1")
	// An audit that is under way can see the event and not the accounts. The next one sees both.
	await(t, "it alerts about the event, and just those accounts", func() bool {
		said := alerts()
		return strings.Contains(said, "d.e") && strings.Contains(said, "revoke those: 'holder'@'%', 'writer'@'%'\n")
	})
	p.primary.write("drop user if exists holder, writer; drop event d.e")
	await(t, "the alerts end", func() bool { return alerts() == "" })
}

func TestOnlyEnabledEventsRaiseAnAlertAfterAFailover(t *testing.T) {
	p := newPair(t)
	const daily = " on schedule every 1 day "
	must(t, p.primary.send("create event made"+daily+"disable do do 1", "create event altered"+daily+"do do 1", "alter event altered disable",
		"create event enabled"+daily+"comment 'disable' do alter table t disable keys"))
	p.failOver()
	await(t, "it alerts", func() bool { return len(p.primary.State().Alerts) > 0 })
	if alerts := p.primary.State().Alerts; !strings.HasSuffix(alerts[0], "drop them: d.enabled") {
		t.Fatalf("it alerts about %q", alerts)
	}
}

func TestLogins(t *testing.T) {
	p := newPair(t, func(o *Options) { o.Settings = append(o.Settings, "max_connections=20") })
	logIn := func(user, password, options string) error {
		client := mysqltest.Connect(t, user, password, p.primary.addr, options)
		defer client.Close()
		return client.PingContext(t.Context())
	}
	for _, options := range []string{"tls=false", "tls=skip-verify", "tls=skip-verify&compress=true"} {
		p.primary.write("drop user if exists u; create user u identified by 'secret'")
		// The first login gives the password itself, and later ones a proof.
		for range 2 {
			if err := logIn("u", "wrong", options); server.Refusal(err) != 1045 {
				t.Fatalf("with %s, a wrong password gave %v", options, err)
			}
			must(t, logIn("u", "secret", options))
		}
	}
	// The server takes every client for a local one.
	for _, user := range []string{"root", server.GuardUser} {
		if logIn(user, "", "tls=skip-verify") == nil || logIn(user, adminPassword, "tls=skip-verify") == nil {
			t.Fatalf("%s can log in", user)
		}
	}

	// Clients can't take the connections that the guard needs.
	for {
		conn, err := p.primary.admin.Conn(t.Context())
		if err != nil {
			if !strings.Contains(err.Error(), "cellmend: too many connections") {
				t.Fatal(err)
			}
			break
		}
		t.Cleanup(func() { conn.Close() })
	}
	p.primary.meddle("do 1")
}

func TestDeclaredSettings(t *testing.T) {
	parallel(t)
	n := seededNode(t, t.TempDir())
	n.server() // It must not start with the first declaration.
	var revision uint64
	declare := func(settings ...string) *api.Declared {
		t.Helper()
		revision++
		_ = n.try(func() error { return n.Declare(&api.Declaration{Revision: revision, Settings: settings}) }) // It may only be slow.
		await(t, "it is checked", func() bool { return n.Declared().GetChecked() && n.Declared().GetRevision() == revision })
		return n.Declared()
	}
	expect := func(name, want string) {
		t.Helper()
		if got, err := n.server().Show(t.Context(), name); got != want {
			t.Fatalf("%s is %q (%v), want %s", name, got, err, want)
		}
	}
	good := []string{"innodb_buffer_pool_instances=1", "long_query_time=0.5", "max_allowed_packet=128M", "time_zone=+01:00", "ft_min_word_len=2"}
	if has := declare(good...); !slices.Equal(has.GetAwaitsRestart(), []string{"ft_min_word_len", "innodb_buffer_pool_instances"}) {
		t.Fatalf("it has %v", has)
	}
	expect("max_allowed_packet", "134217728")
	expect("long_query_time", "0.5")

	n.meddle("set global time_zone = '+02:00'")
	await(t, "the drift is reported", func() bool { return len(n.Declared().GetDrift()) == 1 })
	await(t, "the drift is put right", func() bool {
		return n.try(func() error { return n.Declare(&api.Declaration{Revision: revision, Settings: good}) }) == nil
	})
	expect("time_zone", "+01:00")

	n.halt()
	n.start()
	expect("ft_min_word_len", "2")
	if has := declare("ft_min_word_len=2", "no_such_thing=1", "sync_binlog=1"); len(has.GetObjections()) != 2 {
		t.Fatalf("it has %v", has)
	}
	expect("max_allowed_packet", "67108864")

	// A server that can't start with its settings runs with the last that it could.
	n.halt()
	n.start()
	n.awaitCondition(engine.SettingsRejected, "no_such_thing")
	if has := declare(good...); len(has.GetObjections()) > 0 || n.State().Why(engine.SettingsRejected) != "" {
		t.Fatalf("it has %v", has)
	}
}

func TestAPlannedMoveLetsTransactionsEndAndHoldsNewOnes(t *testing.T) {
	p := newPair(t)
	n := p.primary
	quiesce := func(request *api.QuiesceRequest) (report *api.Transactions) {
		n.do(func() (err error) { report, err = n.Quiesce(request); return err })
		return report
	}
	open := func(statement string) *sql.Tx {
		transaction, err := n.admin.BeginTx(t.Context(), nil)
		must(t, err)
		_, err = transaction.ExecContext(t.Context(), statement)
		must(t, err)
		return transaction
	}
	// Each request has a term of its own, so that it is not refused if the test has stood still and the move has lapsed.
	var term uint64
	quiet := func(graceMs uint32) bool {
		term++
		return quiesce(&api.QuiesceRequest{Term: term, GraceMs: graceMs}).GetQuiet()
	}
	const longGrace = 100_000
	patient := open("insert into d.t values (2, 2)")
	if quiet(longGrace) {
		t.Fatal("it is quiet with a transaction open")
	}
	must(t, patient.Commit())
	var asked time.Time
	await(t, "it is quiet", func() bool { asked = time.Now(); return quiet(longGrace) })
	held := n.begin("insert into d.t values (3, 3)")
	// A hold lapses 3 s after it was last asked for.
	if time.Sleep(grace); len(held) > 0 && time.Since(asked) < 3*time.Second {
		t.Fatal("a transaction began during the hold")
	}
	quiesce(&api.QuiesceRequest{Term: term, Release: true})
	must(t, <-held)

	overdue := open("insert into d.t values (4, 4)")
	await(t, "it is quiet", func() bool { return quiet(1) })
	if overdue.Commit() == nil {
		t.Fatal("a transaction outlasted its grace")
	}
	n.expect(rows, "1 2 3")
}

func TestAPlannedMoveLeavesNoCommitInDoubt(t *testing.T) {
	p := newPair(t)
	n := p.primary
	var term uint64
	quiesce := func(release bool) {
		term++
		request := &api.QuiesceRequest{Term: term, GraceMs: 1, Release: release}
		// If the test has stood still the move is given up, and the next request begins another.
		_ = n.try(func() error { _, err := n.Quiesce(request); return err })
	}
	n.write("create function d.pay() returns int begin update d.t set v = 4; return 1; end")
	for _, statement := range []string{
		"create table d.u (id int primary key)", "select d.pay()", "update d.t set v = 5", "begin; update d.t set v = 6; commit",
	} {
		// The commit is the older, so it has been interrupted by the time that the other has.
		commit := p.hold(statement)
		slow := n.begin("insert into d.t values (3, sleep(3600))")
		await(t, "it runs", func() bool {
			return n.ask("select 1 from information_schema.processlist where state = 'User sleep'") == "1"
		})
		await(t, "the slow statement is ended", func() bool { quiesce(false); return len(slow) > 0 })
		if err := <-slow; server.Refusal(err) == 0 {
			t.Fatalf("its client heard %v", err)
		}
		unanswered(t, commit)
		p.holding.Store(false)
		must(t, <-commit)
		quiesce(true)
	}
	n.expect("select * from d.t", "1 6")
}

func TestAFollowerWithABoundShowsNothingStale(t *testing.T) {
	p := newPair(t, func(o *Options) { o.MaxStaleness = 2 * time.Second })
	p.follower.expect(rows, "1")
	p.follower.meddle("stop replica sql_thread")
	p.primary.write("insert into d.t values (2, 2)")
	await(t, "the follower knows of the commit", func() bool { return p.follower.committed.Load() == p.primary.State().End.Index })
	if answer, err := p.follower.admin.Ask(t.Context(), rows); err == nil || !strings.Contains(err.Error(), "--max-staleness is 2s") {
		t.Fatalf("it answered %q, %v", answer, err)
	}
	await(t, "the fault is reported", func() bool { return !p.follower.State().Settings.GetApply() })
	p.follower.repair()
	p.follower.expect(rows, "1 2")
}

func TestBusySessionsArePutBehindTheGuard(t *testing.T) {
	p := newPair(t)
	process := p.primary.server()
	// The server's new threads are kept to one processor, so that a few sessions are a crowd, and take little from other tests.
	var allowed, one unix.CPUSet
	must(t, unix.SchedGetaffinity(0, &allowed))
	for id := 0; one.Count() == 0; id++ {
		if allowed.IsSet(id) {
			one.Set(id)
		}
	}
	must(t, unix.SchedSetaffinity(process.PID(), &one))
	for range 8 {
		p.primary.begin("do benchmark(1e15, rand())")
	}
	await(t, "the crowd is reported", func() bool { return p.primary.State().Crowded })
	// The kernel's number falls as a thread is put behind.
	own, _ := unix.Getpriority(unix.PRIO_PROCESS, process.PID())
	await(t, "its sessions are behind", func() bool {
		_, sessions := process.Processes()
		priority, _ := unix.Getpriority(unix.PRIO_PROCESS, sessions[len(sessions)-1])
		return priority < own || own == 1
	})
}

func TestAStatementWhoseClientHasLeftIsEnded(t *testing.T) {
	p := newPair(t)
	const orphans = "select count(*) from information_schema.processlist where info = 'update d.t set v = 7'"
	holder, err := p.primary.admin.BeginTx(t.Context(), nil)
	must(t, err)
	_, err = holder.ExecContext(t.Context(), "update d.t set v = 2")
	must(t, err)
	p.primary.meddle("set global innodb_lock_wait_timeout = 3600")
	ctx, leave := context.WithCancel(t.Context())
	defer leave()
	impatient := mysqltest.Connect(t, server.AdminUser, adminPassword, p.primary.addr, "")
	go func() { _ = impatient.Do(ctx, "update d.t set v = 7") }()
	await(t, "it waits for the row", func() bool { return p.primary.ask(orphans) == "1" })
	leave()
	await(t, "it has been ended", func() bool { return p.primary.ask(orphans) == "0" })
	must(t, holder.Commit())
	p.primary.expect("select v from d.t for update", "2")
}
