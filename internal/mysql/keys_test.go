package mysql

import (
	"database/sql"
	"strings"
	"testing"

	"cellmend/internal/mysql/server"
)

func expectRefusal(t *testing.T, conn *sql.Conn, command string, number uint16) {
	t.Helper()
	if _, err := conn.ExecContext(t.Context(), command); server.Refusal(err) != number || !strings.Contains(err.Error(), "cellmend: ") {
		t.Errorf("%s ended with %v", command, err)
	}
}

func TestNoChildIsWrittenBehindAnOpenCascade(t *testing.T) {
	p := newPair(t)
	must(t, p.primary.send(family, `create table kept (id int primary key); insert into kept values (1), (2);
		create table keeper (id int primary key, k int, foreign key (k) references kept (id));
		create table twins (id int primary key, k int, key (k)); insert into twins values (1, 5), (2, 5); set restrict_fk_on_non_standard_key = 0;
		create table shared (id int primary key, k int, foreign key (k) references twins (k) on delete cascade)`,
		"create procedure loads() begin set foreign_key_checks = 0; insert into c values (0, 2); end"))
	app, endApp := p.primary.session()
	defer endApp()
	const unchecked = "set foreign_key_checks = 0"
	runIn(t, app, "use d", "set transaction_isolation = 'READ-COMMITTED'", "begin",
		"delete from t where id = 2", "delete from kept where id = 2", "delete from twins where id = 2")
	for _, commands := range [][]string{
		{unchecked, "insert into c values (0, 2)"},
		{unchecked, "update g set c = 2 where id = 3"},
		{unchecked, "insert into keeper values (1, 2)"},
		{"insert into c values (9, 4)", "insert /*+ set_var(foreign_key_checks = 0) */ into c values (0, 2)"},
		{"call loads"},
		{unforeseen(unchecked) + "; insert into c values (0, 2)"},
		{"prepare s from " + quote(unchecked), "insert into c values (8, 4)", "execute s", "insert into c values (0, 2)"},
		{"insert into shared values (1, 5)"},
	} {
		loader, end := p.primary.session()
		last := len(commands) - 1
		runIn(t, loader, append([]string{"use d", "set innodb_lock_wait_timeout = 1"}, commands[:last]...)...)
		expectRefusal(t, loader, commands[last], 1205)
		end()
	}
	commit, err := app.PrepareContext(t.Context(), "commit")
	must(t, err)
	defer commit.Close()
	loaded := p.primary.begin(unchecked + "; insert into d.c values (0, 2)")
	unanswered(t, loaded)
	runIn(t, app, "commit and chain")
	must(t, <-loaded)

	// Neither a failed statement nor one that waits for a dump's locks holds that dump up.
	runIn(t, app, "commit", "insert into keeper values (1, 1)")
	if _, err := app.ExecContext(t.Context(), "delete from kept"); server.Refusal(err) != 1451 {
		t.Fatal(err)
	}
	loader, end := p.primary.session()
	defer end()
	runIn(t, loader, "use d", unchecked, "insert into keeper values (2, 7)", "lock tables c write", "/*!40000 alter table c disable keys */")
	deleted := p.primary.begin("delete from d.t where id = 3")
	await(t, "the deletion waits in the server", func() bool { return strings.Contains(p.primary.ask("show processlist"), "metadata lock") })
	runIn(t, loader, "insert into c values (7, 3)", "unlock tables")
	must(t, <-deleted)
	p.expectAlike()
	p.follower.expect("select id from d.c order by 1", "0 1 4 8 9")
}

func TestAChangeThatWaitedForANewKeyCountsAsItsSearch(t *testing.T) {
	p := newPair(t)
	must(t, p.primary.send("create table d.parent (id int primary key); insert into d.parent values (1), (2)"))
	reader, endReader := p.primary.session()
	defer endReader()
	app, endApp := p.primary.session()
	defer endApp()
	awaitQueue := func(length int) {
		await(t, "a statement waits in the server", func() bool { return strings.Count(p.primary.ask("show processlist"), "metadata lock") == length })
	}
	runIn(t, app, "set transaction_isolation = 'READ-COMMITTED'", "begin")
	runIn(t, reader, "begin", "table d.parent")
	created := p.primary.begin("create table d.c (id int primary key, t int, foreign key (t) references parent (id) on delete cascade)")
	awaitQueue(1)
	deleted := make(chan error, 1)
	go func() {
		_, err := app.ExecContext(t.Context(), "delete from d.parent where id = 2")
		deleted <- err
	}()
	awaitQueue(2)
	runIn(t, reader, "commit", "set foreign_key_checks = 0, innodb_lock_wait_timeout = 1")
	must(t, <-created)
	must(t, <-deleted)
	const adds = "insert into d.c values (1, 2)"
	expectRefusal(t, reader, adds, 1205)
	runIn(t, app, "commit")
	runIn(t, reader, adds)
	p.expectAlike()
}

func TestLoadsAndTrafficDoNotHoldEachOtherUp(t *testing.T) {
	p := newPair(t)
	const child = "create table c (id int primary key, t int, foreign key (t) references parent (id) on delete cascade)"
	session := func(commands ...string) *sql.Conn {
		conn, end := p.primary.session()
		t.Cleanup(end)
		runIn(t, conn, append([]string{"set innodb_lock_wait_timeout = 1"}, commands...)...)
		return conn
	}
	app := session("use d", "create table parent (id int primary key, n int)", "insert into parent values (1, 0), (2, 0)", child)

	// A session's first write to a child is walked. With a pass for each of its rows, that would take many minutes.
	session("insert ignore into d.c values (1, 1)" + strings.Repeat(", (1, 1)", 100_000))

	// A dump makes a child before its parent, which does not make the key a loose one.
	loader := session("create database copy", "use copy", "set foreign_key_checks = 0", child)
	runIn(t, app, "begin", "update parent set n = 1 where id = 1")
	session("update d.parent set n = 1 where id = 2")

	runIn(t, app, "commit", "begin", "select * from parent for update")
	runIn(t, loader, "insert into c values (1, 1)")

	runIn(t, app, "update parent set n = 2")
	runIn(t, loader, "lock tables c write")
	// The port can't see whether a long command's end unlocks the tables.
	expectRefusal(t, loader, "insert into c values (2, 1) /*"+strings.Repeat(" ", 1<<24)+"*/", 1205)
	expectRefusal(t, loader, "insert into c values (2, 1)", 1205)
	runIn(t, loader, "lock tables c write", "insert into c values (2, 1)", "commit")
	if _, err := loader.ExecContext(t.Context(), "insert into c values (2, 1)"); server.Refusal(err) != 1062 {
		t.Fatal(err)
	}
	runIn(t, loader, "show warnings", "insert into c values (3, 1)")
	for _, frees := range []string{"commit and chain", "do 0; unlock tables"} {
		runIn(t, loader, "lock tables c write", frees)
		expectRefusal(t, loader, "insert into c values (4, 1)", 1205)
	}
}
