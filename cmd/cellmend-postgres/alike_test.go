package main

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"cellmend/internal/lab"
)

// TestShardsThatAreAlike follows docs/postgres-shards.md on real processes.
func TestShardsThatAreAlike(t *testing.T) {
	t.Parallel()
	d := startFleet(t).startGateway(t)
	_ = t.Run("declared", d.testDeclaredObjects) && t.Run("exec", d.testExec) && t.Run("exec of text", d.testExecOfText) &&
		t.Run("exec beside an index", d.testExecBesideAnIndex) && t.Run("interrupted exec", d.testExecInterrupted) &&
		t.Run("exec on a publisher", d.testExecOnAPublisher)
}

func expectWords(t *testing.T, said string, wanted ...string) {
	t.Helper()
	for _, words := range wanted {
		if !strings.Contains(said, words) {
			t.Errorf("%q is missing from: %s", words, said)
		}
	}
}

func (d door) testDeclaredObjects(t *testing.T) {
	secret := filepath.Join(t.TempDir(), "app")
	must(t, os.WriteFile(secret, []byte("first\r\n"), 0o600))
	objects := func(extension string) string {
		return `roles: [{name: app, password-file: ` + secret + `, member-of: ['Odd "one'], attributes: [CreateDB]}, {name: 'Odd "one'}], ` +
			"databases: [{name: shop, owner: app, extensions: [" + extension + "]}]"
	}
	if said := d.mustApply(t, 3, objects("citext")); strings.Contains(said, "trying") {
		t.Errorf("a replica was restarted for roles and databases: %s", said)
	}
	d.added++
	const made = `select concat_ws(' ', 'A'::citext = 'a', pg_has_role('Odd "one', 'member'), extowner::regrole,
		(select rolcreatedb from pg_roles where rolname = user)) from pg_extension where extname = 'citext'`
	for _, name := range []string{"s0001", "s0003"} {
		expectValue(t, d.connect(t, name+".shop", "user=app", "password=first"), made, "t t postgres t")
	}
	said, _ := d.apply(t, 3, objects("absent"))
	expectWords(t, said, "the database shop can't be made as declared")

	must(t, os.WriteFile(secret, []byte("second"), 0o600))
	section := objects("citext") + ", overrides: {S0002: {work_mem: 9MB}}"
	said, err := d.apply(t, 3, section, "--dry-run")
	must(t, err)
	expectWords(t, said, "In s0002 of", "setting work_mem: (none) -> 9MB", "In 2 shards of", "role app: a new password")
	expectWords(t, d.mustApply(t, 3, section), "trying the new settings on s0002")
	d.awaitSetting(t, "s0002", "work_mem", "9MB")
	expectValue(t, d.connect(t, "s0003.shop", "user=app", "password=second"), "show work_mem", "4MB")
	said, _ = d.apply(t, 3, "overrides: {s0009: {work_mem: 9MB}}")
	expectWords(t, said, "no shard of the group")
}

// executor returns what runs exec on some shards, and gives its output.
func (d door) executor(t *testing.T, shards string) func(succeeds bool, args ...string) string {
	return func(succeeds bool, args ...string) string {
		ctx, cancel := context.WithTimeout(t.Context(), patience)
		defer cancel()
		command := append([]string{"exec", shards, "--config", d.configPath, "--database", "shop"}, args...)
		said, err := exec.CommandContext(ctx, filepath.Join(d.Programs(), "cellmend-postgres"), command...).CombinedOutput()
		if (err == nil) != succeeds {
			t.Errorf("%v ended with %v: %s", args, err, said)
		}
		return string(said)
	}
}

func (d door) testExec(t *testing.T) {
	run := d.executor(t, "cohort-of-3")
	expectWords(t, run(false, "--command", "create table paid (n int)"), "read-only")

	d.psql(t, "s0002.shop", "create table paid ()")
	create := []string{"--name", "1", "--role", "app", "--at-once", "1", "--command", "create table paid (n int); insert into paid values (1)"}
	expectWords(t, run(false, create...), "s0001\tdone", "s0002\tfailed", "1 were not tried")
	d.psql(t, "s0002.shop", "drop table paid")
	expectWords(t, run(true, create...), "s0001\tdone before", "Done on 3 of 3")
	expectWords(t, run(false, "--name", "1", "--command", "select 1"), "other SQL has run here")

	partial := []string{"--name", "2", "--command", "commit; select 1/0"}
	expectWords(t, run(false, partial...), "division by zero")
	expectWords(t, run(false, partial...), "--again")
	run(true, "--name", "2", "--again", "--no-transaction", "--command", "create index concurrently on paid (n)")

	// The script waits for a lock that only the failover takes away.
	d.awaitHealth(t)
	execute(t, d.connect(t, "s0001.shop"), "select pg_advisory_lock(7)")
	ended := make(chan string)
	go func() {
		ended <- run(true, "--name", "3", "--command", "insert into paid values (10); select pg_advisory_lock(7)")
	}()
	awaitText(t, func() string { return d.psql(t, "s0001", "select wait_event from pg_stat_activity") }, "advisory")
	d.inject(t, lab.Kill, d.record(t, "s0001").GetPrimary())
	<-ended
	expectWords(t, run(true, "--role", "app", "--command", "select sum(n), null from paid"), "s0001\t11\t\\N", "s0002\t11", "s0003\t11")
}

func (d door) testExecOfText(t *testing.T) {
	run := d.executor(t, "s0001")
	expectWords(t, run(true, "--command", "select length('a\r\nb')"), "s0001\t4")

	expectWords(t, run(true, "--name", "role", "--role", "app", "--command", "rollback; select current_user"), "s0001\tapp")

	// It fails before it has left its transaction, so it can simply be repeated.
	for _, as := range [][]string{nil, {"--role", "app"}} {
		early := append([]string{"--name", "early", "--command", "select 1/0; rollback"}, as...)
		expectWords(t, run(false, early...), "division by zero")
		expectWords(t, run(false, early...), "division by zero")
	}

	// What is put off until the commit runs as the script's role too.
	run(true, "--name", "deferred", "--role", "app", "--command", `create table late (who name);
		create function sign() returns trigger language plpgsql as $$begin update late set who = current_user; return null; end$$;
		create constraint trigger sign after insert on late initially deferred for each row execute function sign();
		insert into late default values`)
	expectWords(t, run(true, "--command", "table late"), "s0001\tapp")
}

// testExecInterrupted has scripts wait for a lock that only a failover takes away.
func (d door) testExecInterrupted(t *testing.T) {
	run := d.executor(t, "s0001")
	interrupted := func(fault lab.Action, succeeds bool, args ...string) string {
		execute(t, d.connect(t, "s0001.shop"), "select pg_advisory_lock(7)")
		ended := make(chan string, 1)
		go func() { ended <- run(succeeds, args...) }()
		awaitText(t, func() string { return d.psql(t, "s0001", "select wait_event from pg_stat_activity") }, "advisory")
		defer d.awaitHealth(t)
		defer d.awaitServers(t, "s0001")
		defer d.inject(t, fault, d.record(t, "s0001").GetPrimary())()
		return <-ended
	}
	const credit, waits = "insert into credits values (1);", "select pg_advisory_lock(7)"
	d.psql(t, "s0001.shop", "create table credits (n int)")
	d.awaitServers(t, "s0001")
	expectWords(t, interrupted(lab.Kill, false, "--name", "credit", "--command", "rollback; begin;"+credit+"commit;"+waits), "--again")
	expectWords(t, interrupted(lab.Kill, false, "--name", "credit", "--again", "--command", credit+"commit;"+waits), "--again")
	interrupted(lab.Freeze, true, "--name", "credit", "--again", "--command", credit+waits)
	expectWords(t, run(true, "--command", "select count(*) from credits"), "s0001\t3")
}

func (d door) testExecBesideAnIndex(t *testing.T) {
	run := d.executor(t, "s0001")
	activity := func() string {
		return d.psql(t, "s0001", "select wait_event, query from pg_stat_activity where application_name = 'cellmend_exec'")
	}
	writer := execute(t, d.connect(t, "s0001.shop"), "begin", "insert into paid values (0)")
	var running sync.WaitGroup
	defer running.Wait()
	running.Go(func() {
		run(true, "--name", "index", "--no-transaction", "--command", "create index concurrently on paid (n)")
	})
	awaitText(t, activity, "virtualxid")
	running.Go(func() { run(true, "--name", "second", "--command", "select") })
	awaitText(t, activity, "advisory_lock")
	execute(t, writer, "commit")
	running.Wait()

	// The first command fails after its commit, while the second waits. Nobody has looked at that.
	execute(t, writer, "begin", "lock paid")
	const partial = "commit; table paid; select 1/0"
	running.Go(func() { run(false, "--name", "third", "--command", partial) })
	awaitText(t, activity, "relation")
	running.Go(func() { expectWords(t, run(false, "--name", "third", "--again", "--command", partial), "cut short") })
	awaitText(t, activity, "ClientRead|select pg_catalog.pg_try_advisory_lock")
	execute(t, writer, "commit")
}

// The publisher's entry is copied by hand, to s0002 as by a subscription, and to s0003 as by a dump.
func (d door) testExecOnAPublisher(t *testing.T) {
	d.psql(t, "s0001.shop", "set client_min_messages = error; create publication everything for all tables")
	script := []string{"--name", "published", "--command", "create table published ()"}
	d.executor(t, "s0001")(true, script...)
	entry := d.psql(t, "s0001.shop", "select quote_literal(scripts) from cellmend.scripts where name like 'published%'")
	for _, name := range []string{"s0002.shop", "s0003.shop"} {
		d.psql(t, name, "insert into cellmend.scripts select ("+entry+"::cellmend.scripts).*")
	}
	d.psql(t, "s0002.shop", "insert into pg_subscription_rel values (1, 'cellmend.scripts'::regclass, 'r')")
	// A subscription that has been dropped leaves the same entry as a dump, though the script has not run.
	expectWords(t, d.executor(t, "s0003")(false, script...), "'published in the shard s0001' may be the publisher's", "with the name 'published'")
	d.psql(t, "s0003.shop", "insert into cellmend.scripts select 'published', digest, finished from cellmend.scripts where name like 'published%'")
	expectWords(t, d.executor(t, "cohort-of-3")(true, script...), "s0001\tdone before", "s0002\tdone\tCREATE TABLE", "s0003\tdone before")
	expectWords(t, d.executor(t, "s0002")(true, script...), "done before")
	// These are the entries of an earlier release, of a publisher with the same name, and of such a one that subscribes too.
	for i, suffix := range []string{"", " in the shard s0002", " in the shard s0002, database 5 of 7"} {
		name := fmt.Sprint("doubted", i)
		doubted := []string{"--name", name, "--command", "create table " + name + " ()"}
		d.executor(t, "s0001")(true, doubted...)
		digest := d.psql(t, "s0001.shop", "select digest from cellmend.scripts where name like '"+name+"%'")
		d.psql(t, "s0002.shop", "insert into cellmend.scripts values ('"+name+suffix+"', '"+digest+"', now())")
		expectWords(t, d.executor(t, "s0002")(false, doubted...), "may be the publisher's")
		d.psql(t, "s0002.shop", "delete from cellmend.scripts where name = '"+name+suffix+"'")
		expectWords(t, d.executor(t, "s0002")(true, doubted...), "done\tCREATE TABLE")
	}
	unrun := []string{"--name", "unrun", "--command", "create table unrun ()"}
	d.psql(t, "s0003.shop", "insert into cellmend.scripts values ('unrun in the shard s0001', 'digest', now())")
	expectWords(t, d.executor(t, "s0003")(false, unrun...), "with the name 'unrun'", "finished null", "--again")
	d.psql(t, "s0003.shop", "insert into cellmend.scripts values ('unrun', 'digest', null)")
	expectWords(t, d.executor(t, "s0003")(true, append(unrun, "--again")...), "done\tCREATE TABLE")
	d.psql(t, "s0001.shop", "drop publication everything")
	expectWords(t, d.executor(t, "s0001")(true, script...), "done before")
}
