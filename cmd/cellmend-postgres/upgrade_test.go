package main

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"runtime"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"golang.org/x/sync/errgroup"

	"cellmend/internal/lab"
	"cellmend/internal/need"
	"cellmend/internal/postgres/pgbackrest"
	"cellmend/internal/postgres/server"
	"cellmend/internal/sched"
	"cellmend/internal/shard"
)

// upgradable is a fleet whose hosts have the programs of two major versions.
type upgradable struct {
	backedUp
	from, to string
}

func majorVersion(t *testing.T, programs string) string {
	return regexp.MustCompile(`\d+`).FindString(output(t, exec.Command(filepath.Join(programs, "postgres"), "--version")))
}

// TestUpgrades goes from the usual PostgreSQL to the one in NEWER_POSTGRES, and gives each story a lab of its own.
func TestUpgrades(t *testing.T) {
	usual, err := server.FindPrograms()
	need.Postgres.Require(t, err)
	newer := os.Getenv("NEWER_POSTGRES")
	if newer == "" || majorVersion(t, newer) <= majorVersion(t, usual) {
		t.Skip("set NEWER_POSTGRES to the programs of a later PostgreSQL than the usual one")
	}
	if testing.Short() {
		t.Skip("it runs pg_upgrade dozens of times")
	}
	t.Setenv("PATH", usual+":"+os.Getenv("PATH")+":"+newer)
	var labs errgroup.Group
	labs.SetLimit(min(max(runtime.NumCPU()/3, 1), 4))
	for name, story := range map[string]func(upgradable){
		"AGroupUnderLoadAndTheWayBack": testUpgradeUnderLoad,
		"KeepsAllThroughAKill":         testUpgradeKeepsAllThroughAKill,
		"BackupsGoOn":                  testBackupsGoOnThroughAnUpgrade,
		"ObserversAndSequences":        testUpgradeOfObserversAndSequences,
		"Refusals":                     testUpgradeRefusals,
		"OutlastsAgents":               testUpgradeOutlastsAgents,
		"OutlastsReplicas":             testUpgradeOutlastsReplicas,
	} {
		labs.Go(func() error {
			t.Run(name, func(t *testing.T) {
				story(upgradable{backedUp{t: t}, majorVersion(t, usual), majorVersion(t, newer)})
			})
			return nil
		})
	}
	_ = labs.Wait() // each lab reports its own failures
}

func (u upgradable) start(settings map[string]string) upgradable {
	u.door = startFleetWith(u.t, settings).startGateway(u.t)
	for _, name := range []string{"s0001", "s0002"} {
		u.ask(name, "create table paid (id bigserial primary key); create table t (v text); insert into t values ('a')")
	}
	return u
}

func (u upgradable) upgrade(name string, more ...string) []string {
	return append([]string{"upgrade", name, "--to", u.to}, more...)
}

func (u upgradable) serves(name, version string) {
	u.t.Helper()
	if got := u.ask(name, "select current_setting('server_version_num')::int / 10000"); got != version {
		u.t.Fatalf("%s serves PostgreSQL %s, want %s", name, got, version)
	}
}

// payments are clients that add rows to a shard, and remember each that was acknowledged.
type payments struct {
	upgradable
	name string
	stop func()

	mu           sync.Mutex
	acknowledged []int64
	last         time.Time
	longestGap   time.Duration
}

func (u upgradable) pay(name string) *payments {
	ctx, cancel := context.WithCancel(u.t.Context())
	var clients sync.WaitGroup
	p := &payments{upgradable: u, name: name, stop: func() { cancel(); clients.Wait() }, last: time.Now()}
	u.t.Cleanup(p.stop)
	for range 3 {
		clients.Go(func() {
			for sched.Rest(ctx, 20*time.Millisecond) {
				if conn, err := u.dial(ctx, "127.0.0.1", name); err == nil {
					p.payOn(ctx, conn)
				}
			}
		})
	}
	p.awaitMore()
	return p
}

func (p *payments) payOn(ctx context.Context, conn *pgx.Conn) {
	defer conn.Close(ctx)
	for id := int64(0); conn.QueryRow(ctx, "insert into paid default values returning id").Scan(&id) == nil; time.Sleep(10 * time.Millisecond) {
		p.mu.Lock()
		p.acknowledged, p.longestGap, p.last = append(p.acknowledged, id), max(p.longestGap, time.Since(p.last)), time.Now()
		p.mu.Unlock()
	}
}

// awaitMore waits until the shard takes writes.
func (p *payments) awaitMore() {
	p.t.Helper()
	count := func() int { p.mu.Lock(); defer p.mu.Unlock(); return len(p.acknowledged) }
	before := count()
	eventually(p.t, func() error {
		if count() < before+10 {
			return fmt.Errorf("%s takes no writes", p.name)
		}
		return nil
	})
}

// readBack stops the clients, and finds each of their writes on every member.
func (p *payments) readBack() {
	p.t.Helper()
	p.awaitMore()
	p.stop()
	if slices.Sort(p.acknowledged); len(slices.Compact(slices.Clone(p.acknowledged))) < len(p.acknowledged) {
		p.t.Fatal("a sequence gave a value twice")
	}
	eventually(p.t, func() error {
		for _, m := range p.record(p.t, p.name).GetCohort() {
			host, port, _ := strings.Cut(m.GetDbAddr(), ":")
			conn, err := p.dial(p.t.Context(), "127.0.0.1", "postgres", "host="+host, "port="+port)
			if err != nil {
				return err
			}
			var found int
			err = conn.QueryRow(p.t.Context(), "select count(*) from paid where id = any($1)", p.acknowledged).Scan(&found)
			if err = errors.Join(err, conn.Close(p.t.Context())); found != len(p.acknowledged) {
				return errors.Join(fmt.Errorf("%s has %d of %d acknowledged writes", m.GetId(), found, len(p.acknowledged)), err)
			}
		}
		return nil
	})
	p.t.Logf("%s has all %d writes, and paused for %v at most", p.name, len(p.acknowledged), p.longestGap)
}

func (u upgradable) awaitFiles(selector, pattern string, want int) {
	u.t.Helper()
	eventually(u.t, func() error {
		if found := u.inHomes(selector, pattern); len(found) != want {
			return fmt.Errorf("%s has %v, want %d of %s", selector, found, want, pattern)
		}
		return nil
	})
}

// testUpgradeKeepsAllThroughAKill is the quick one. Its primary dies within pg_upgrade, and the same command goes on with the next.
func testUpgradeKeepsAllThroughAKill(u upgradable) {
	u = u.start(nil)
	t := u.t
	u.ask("s0001", "alter role all set timezone = 'Asia/Tokyo'")
	paying, primary := u.pay("s0001"), u.record(t, "s0001").GetPrimary()
	_, said, wait := u.begin(u.upgrade("s0001", "--yes")...)
	awaitText(t, said, "is being fenced")
	u.awaitFiles(primary, "upgrading/result/data/pg_upgrade_output.d", 1)
	u.strike(lab.Kill, primary)
	wait()
	u.serves("s0001", u.to)
	paying.readBack()
	if zone := u.ask("s0001", "show timezone"); zone != "Asia/Tokyo" {
		t.Errorf("the default of all roles is now %s", zone)
	}
}

func testUpgradeUnderLoad(u upgradable) {
	t, archive := u.t, openDir(u.t)
	for _, name := range []string{"s0001", "s0002"} {
		must(t, errors.Join(os.Mkdir(filepath.Join(archive, name), 0o777), os.Chmod(filepath.Join(archive, name), 0o777)))
	}
	file := archive + "/{shard}/%f"
	u = u.start(map[string]string{"archive_mode": "on", "archive_command": "test ! -f " + file + " && cp %p " + file})
	for _, statement := range []string{
		"create extension amcheck", "create role app login password 'secret'", "select lo_from_bytea(7, 'large')",
		"alter system set work_mem = '7MB'", "select pg_reload_conf()",
		"create table big as select g, md5(g::text) v from generate_series(1, 50000) g", "create index on big (v)", "vacuum big",
		"create database latin encoding latin1 locale 'C' template template0", "alter database latin set default_transaction_read_only = on",
	} {
		u.ask("s0001", statement)
	}
	const facts = `select current_setting('work_mem'), current_setting('data_checksums'), lo_get(7), (select count(*) from big where v > ''),
		(select pg_encoding_to_char(encoding) from pg_database where datname = 'latin'), (select rolpassword from pg_authid where rolname = 'app'),
		bt_index_check('big_v_idx', true), bt_index_check('paid_pkey', true), (select count(*) from verify_heapam('paid'))`
	before, term := u.ask("s0001", facts), u.record(t, "s0001").GetTerm()
	nextHistory := u.ask("s0001", "select upper(lpad(to_hex(max(('x' || left(name, 8))::bit(32)::int) + 1), 8, '0')) "+
		"from pg_ls_waldir() where name like '%.history'")
	first, second, idle := u.pay("s0001"), u.pay("s0002"), u.connect(t, "s0002")

	if said := u.run(u.upgrade("s0001", "--dry-run")...); !strings.Contains(said, "can be upgraded") || u.record(t, "s0001").GetTerm() != term {
		t.Fatalf("a dry run changed the term, or said:\n%s", said)
	}
	u.awaitFiles("s0001", "upgrading", 0)
	u.run(u.upgrade("cohort-of-3", "--yes", "--at-once", "1")...)
	u.serves("s0001", u.to)
	u.serves("s0002", u.to)
	second.readBack()
	if _, err := idle.Exec(t.Context(), "insert into t values ('idle')"); err != nil {
		t.Errorf("a session that was idle at the gateway got %v", err)
	} else if told := idle.PgConn().ParameterStatus("server_version"); !strings.HasPrefix(told, u.to) {
		t.Errorf("a session that was idle at the gateway takes its server for %s", told)
	}
	// A follower has joined its own tables to the primary's catalog.
	u.awaitServers(t, "s0001")
	u.run("failover", "s0001")
	first.readBack()
	if after := u.ask("s0001", facts); after != before {
		t.Errorf("before the upgrade the shard had %s, and afterwards %s", before, after)
	}
	if u.ask("s0001", "select count(*) from pg_stats where tablename = 'big'") != "2" {
		t.Error("a table has no statistics")
	}
	u.write("s0001", "later")
	u.awaitArchive()
	if _, err := os.Stat(filepath.Join(archive, "s0001", nextHistory+".history")); err == nil {
		t.Error("the recovery of an older backup would follow the archive into the new cluster's timelines")
	}
	u.awaitOutput("upgraded from version "+u.from, "status", "s0001")
	u.awaitOutput("already", u.upgrade("cohort-of-3")...)

	u.ask("s0001", "alter role app nologin")
	u.refused("GIVES UP every write", "upgrade", "s0001", "--back")
	u.shows("s0001", "a later")
	u.run("upgrade", "s0001", "--back", "--yes")
	u.serves("s0001", u.from)
	u.write("s0001", "b")
	eventually(t, func() error {
		if u.ask("s0001", "select rolcanlogin from pg_roles where rolname = 'app'") != "f" {
			return errors.New("the way back has brought back a revoked login")
		}
		return nil
	})
	u.awaitArchive()
	u.awaitOutput("no upgrade to go back from", "upgrade", "s0001", "--back", "--yes")
	u.shows("s0001", "a b")
	u.run("upgrade", "s0002", "--discard-old", "--yes")
	u.refused("no longer has the data", "upgrade", "s0002", "--back", "--yes")
}

func (u upgradable) newKeepsColumnVersions() bool {
	program, err := os.ReadFile(filepath.Join(os.Getenv("NEWER_POSTGRES"), "pg_dump"))
	must(u.t, err)
	return bytes.Contains(program, []byte("pg_attver"))
}

func testUpgradeRefusals(u upgradable) {
	u = u.start(map[string]string{"wal_level": "logical", "max_prepared_transactions": "4"})
	t, term := u.t, u.record(u.t, "s0001").GetTerm()
	u.refused("only to a later version", "upgrade", "s0001", "--to", "14")
	u.refused("runs only", "upgrade", "s0001", "--to", "99")
	u.refused("viewer", u.upgrade("s0001", "--as", "viewer")...)
	type obstacle struct{ do, undo, want string }
	obstacles := []obstacle{
		{"begin; prepare transaction 'open'", "rollback prepared 'open'", "'open' is prepared"},
		{"select pg_create_logical_replication_slot('feed', 'pgoutput')", "select pg_drop_replication_slot('feed')", "slot feed"},
		{
			"create subscription sub connection '' publication p with (connect = false, slot_name = none)",
			"drop subscription sub", "subscription sub",
		},
		{"select pg_create_physical_replication_slot('copy')", "select pg_drop_replication_slot('copy')", "slot copy"},
		{"create table information_schema.hidden as select 1", "drop table information_schema.hidden", `"information_schema"."hidden"`},
		{"create function pg_catalog.mine() returns int return 1", "drop function mine", `"pg_catalog"."mine"()`},
		{"alter tablespace pg_default set (seq_page_cost = 2)", "alter tablespace pg_default reset (seq_page_cost)", "seq_page_cost=2"},
		{"revoke select on information_schema.tables from public", "grant select on information_schema.tables to public", `"information_schema"."tables"`},
		{"create table odd (p regproc)", "drop table odd", "public.odd.p"},
	}
	if u.from == "15" && u.to >= "17" {
		obstacles = append(obstacles, []obstacle{
			{"create extension adminpack", "drop extension adminpack", "adminpack"},
			{"alter system set vacuum_defer_cleanup_age = 1", "alter system reset vacuum_defer_cleanup_age", "vacuum_defer_cleanup_age"},
		}...)
	}
	if u.ask("s0001", "select count(attoptions) from pg_attribute where attrelid = 't'::regclass") == "1" && !u.newKeepsColumnVersions() {
		obstacles = append(obstacles, obstacle{"create type pair as (a t[]); create table nested (p pair)", "drop table nested", "nested.p holds"})
	}
	for _, obstacle := range obstacles {
		u.ask("s0001", obstacle.do)
		u.refused(obstacle.want, u.upgrade("s0001", "--dry-run")...)
		u.ask("s0001", obstacle.undo)
		u.pay("s0001").readBack() // so that no standby still has it
	}
	if u.record(t, "s0001").GetTerm() != term {
		t.Error("a refusal changed the term")
	}

	// What comes to be after the check is found behind the fence, and the shard goes on as it was.
	paying, late := u.pay("s0001"), u.connect(t, "s0001")
	_, err := late.Exec(t.Context(), "begin; insert into t values ('late')")
	must(t, err)
	command, said, _ := u.begin(u.upgrade("s0001", "--yes", "--grace", "1m")...)
	awaitText(t, said, "is being fenced")
	_, err = late.Exec(t.Context(), "prepare transaction 'late'")
	if must(t, err); command.Wait() == nil || !strings.Contains(said(), "'late' is prepared") {
		t.Fatalf("with a transaction that was prepared late, it said:\n%s", said())
	}
	paying.readBack()
	u.serves("s0001", u.from)
	u.ask("s0001", "commit prepared 'late'")
	u.shows("s0001", "a late")
	u.awaitFiles("s0001", "upgrading", 0)
}

// testUpgradeOutlastsAgents kills the command and every agent at each step behind the fence.
func testUpgradeOutlastsAgents(u upgradable) {
	u = u.start(nil)
	for _, cut := range []struct {
		name, method string
		cells        string
		// serves is empty where either version may win, according to the members that answer first.
		serves string
	}{
		{"s0001", "ConvertRequest", "abc", u.from},
		{"s0001", "InstallRequest", "abc", u.from},
		{"s0001", "InstallRequest", "ab", ""},
		{"s0002", "MendRequest", "abc", u.to},
	} {
		var members []string
		for _, cell := range cut.cells {
			members = append(members, fmt.Sprintf("%s-%c1", cut.name, cell))
		}
		u.awaitHealth(u.t)
		paying, killAgents := u.pay(cut.name), u.holdRequests(cut.method, members...)
		command, said, _ := u.begin(u.upgrade(cut.name, "--yes")...)
		awaitText(u.t, said, "is being fenced")
		if cut.serves != u.from {
			u.awaitFiles(cut.name+"-c1", "before-restore/*", 1)
		}
		killAgents(len(members), func() { must(u.t, command.Process.Kill()) })
		if paying.readBack(); cut.serves != "" {
			u.serves(cut.name, cut.serves)
		}
	}
	u.run(u.upgrade("cohort-of-3", "--yes")...)
	u.serves("s0001", u.to)
}

func testUpgradeOutlastsReplicas(u upgradable) {
	u = u.start(nil)
	t, paying := u.t, u.pay("s0001")

	// The primary dies in the middle of pg_upgrade. The same command goes on with its successor, and it returns on the old version.
	primary := u.record(t, "s0001").GetPrimary()
	_, said, wait := u.begin(u.upgrade("s0001", "--yes")...)
	awaitText(t, said, "is being fenced")
	u.awaitFiles(primary, "upgrading/result/data/pg_upgrade_output.d", 1)
	back := u.strike(lab.KeepDown, primary)
	paying.awaitMore()
	u.run("hold", primary, "--reason", "it is to come back as it was")
	wait()
	u.serves("s0001", u.to)
	back()
	u.run("release", primary)
	paying.readBack()
	u.awaitFiles("s0001", "upgrading", 0)
	u.awaitHealth(t)

	// The only member that has taken the upgraded data is away for the next term, and must give that data up when it returns.
	record := u.record(t, "s0002")
	lone, other := shard.Eligible(record)[0].GetId(), shard.Eligible(record)[1].GetId()
	u.run("hold", lone, "--reason", "it is to come back as it was")
	paying, killAgents := u.pay("s0002"), u.holdRequests("InstallRequest", record.GetPrimary(), other)
	command, _, _ := u.begin(u.upgrade("s0002", "--yes")...)
	u.awaitFiles(lone, "before-restore/*", 1)
	killAgents(2, func() {
		must(t, command.Process.Kill())
		back = u.strike(lab.KeepDown, lone)
	})
	paying.awaitMore()
	back()
	u.run("release", lone)
	paying.readBack()
	u.serves("s0002", u.from)

	// A follower that goes once its copy is staged returns on the old version.
	u.run("hold", other, "--reason", "it is to come back as it was")
	paying = u.pay("s0002")
	_, said, wait = u.begin(u.upgrade("s0002", "--yes")...)
	awaitText(t, said, "is being fenced")
	back = u.strike(lab.KeepDown, other)
	wait()
	back()
	u.run("release", other)
	paying.readBack()
	u.serves("s0002", u.to)
	u.awaitHealth(t)
}

func testBackupsGoOnThroughAnUpgrade(u upgradable) {
	u.backedUp = startBackedUp(u.t)
	if pgbackrest.Supports(u.t.Context(), os.Getenv("NEWER_POSTGRES")) != nil {
		u.refused("need pgBackRest 2.", u.upgrade("s0001", "--dry-run")...)
		return
	}
	before := u.write("s0001", "b")
	u.run(u.upgrade("s0001", "--yes")...)
	u.awaitOutput("a restore can go back to", "status", "s0001")
	time.Sleep(time.Second) // a backup's end is known only to the second
	afterC := u.write("s0001", "c")
	u.run("switchover", "s0001")
	u.write("s0001", "wrong")
	u.refused("no backup leads up to", "restore", "s0001", "--yes", "--to", before)
	u.run("restore", "s0001", "--yes", "--to", afterC)
	u.serves("s0001", u.to)
	u.shows("s0001", "a b c")

	u.run("upgrade", "s0001", "--back", "--yes")
	u.run("backup", "s0001")
	u.write("s0001", "d")
	u.restoreEveryDisk()
	u.serves("s0001", u.from)
	u.shows("s0001", "a b d")
}

func testUpgradeOfObserversAndSequences(u upgradable) {
	t := u.t
	u.door = startFleetAs(t, func(topology lab.Topology) {
		topology.Groups[0].Observers = map[string]int{"c": 1}
		topology.Declare(map[string]string{server.ExpendableSetting: "unlogged"})
	}).startGateway(t)
	u.ask("s0001", "create unlogged table scratch (v text primary key); insert into scratch values ('a')")
	u.ask("s0001", "create table t (v text); insert into t values ('a')")
	command, _, _ := u.begin(u.upgrade("s0001", "--yes")...)
	u.awaitFiles("s0001-c2", "upgrading/staged", 1)
	must(t, command.Process.Kill())

	// A check outlasts a failover, and the old primary's rewind.
	_, said, wait := u.begin(u.upgrade("s0001", "--dry-run")...)
	awaitText(t, said, "is looking for the new programs")
	u.strike(lab.Kill, u.record(t, "s0001").GetPrimary())
	wait()

	// The last draw is in no record, and comes after the copies were staged.
	holder := u.connect(t, "s0001")
	_, err := holder.Exec(t.Context(), "begin; select from t")
	must(t, err)
	_, said, wait = u.begin(u.upgrade("s0001", "--yes", "--grace", "1m")...)
	awaitText(t, said, "is being fenced")
	_, err = holder.Exec(t.Context(), "create unlogged sequence s; select nextval('s'); alter sequence s set logged; select nextval('s'); commit")
	must(t, err)
	wait()
	if got := u.ask("s0001", "select nextval('s') > 2, count(*) from scratch"); got != "t|0" {
		t.Errorf("whether the sequence goes on, and the rows of the unlogged table: %s", got)
	}

	eventually(t, func() error {
		if status := u.run("status", "s0001"); len(regexp.MustCompile(` `+u.to+`\.\d+\n`).FindAllString(status+"\n", -1)) != 4 {
			return fmt.Errorf("not every replica runs the new version:\n%s", status)
		}
		return nil
	})
	u.awaitHealth(t)
}
