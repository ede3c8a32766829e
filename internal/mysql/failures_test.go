package mysql

import (
	"strings"
	"testing"

	"cellmend/internal/mysql/server"
)

func TestAFailedStatementLeavesTheSameRowsEverywhere(t *testing.T) {
	p := newPair(t)
	must(t, p.primary.send("create table o (id int primary key)",
		"create procedure scratch() begin create temporary table if not exists s (id int primary key); drop temporary table s; end",
		"create procedure fill() insert into o values (1), (2), (1)"))
	conn, end := p.primary.session()
	defer end()
	runIn(t, conn, "use d")
	fails := func(number uint16, command string) {
		t.Helper()
		if _, err := conn.ExecContext(t.Context(), command); server.Refusal(err) != number {
			t.Errorf("%s ended with %v, want error %d", command, err, number)
		}
	}
	const twice = "insert into o values (1), (2), (1)"
	for _, body := range []string{"call scratch", "begin savepoint a; rollback to a; end"} {
		runIn(t, conn, "drop trigger if exists r", "create trigger r after insert on o for each row "+body)
		for _, command := range []string{twice, "select 1; " + twice, "call fill", unforeseen(twice)} {
			runIn(t, conn, "begin", "insert into t values (2, 2)")
			fails(1213, command)
			runIn(t, conn, "commit")
			p.expectAlike()
			p.primary.expect(rows, "1")
		}
		fails(1213, "set autocommit = 0; "+twice)
		runIn(t, conn, "set autocommit = 1", "create procedure careful() begin declare continue handler for 1062 do 0; call fill; end", "begin")
		fails(1592, "call careful")
		fails(1592, unforeseen("call careful"))
		// Other failures keep their errors and their transactions.
		runIn(t, conn, "insert into o values (7)")
		fails(1062, "insert into t values (1, 1)")
		runIn(t, conn, "commit")
		fails(1062, twice)
		p.expectAlike()
		p.follower.expect("table d.o", "7")
		runIn(t, conn, "delete from o", "drop procedure careful")
	}

	runIn(t, conn, "xa start 'x'")
	_, _ = conn.ExecContext(t.Context(), twice) // Only the session's end can roll this back.
	if _, err := conn.ExecContext(t.Context(), "xa end 'x'; xa commit 'x' one phase"); err == nil {
		t.Error("an XA transaction was committed after such a failure")
	}
	must(t, p.primary.send("create function ending() returns int begin xa commit 'y'; return 1; end"))
	if err := p.primary.send("do ending()"); server.Refusal(err) != 1592 {
		t.Errorf("a function that ends an XA transaction ended with %v", err)
	}
	p.expectAlike()
}

func TestATableWithItsOwnDocumentIDsTakesNoWrite(t *testing.T) {
	p := newPair(t)
	refused := func(commands ...string) {
		t.Helper()
		for _, command := range commands {
			if err := p.primary.send(command); server.Refusal(err) != 1592 || !strings.Contains(err.Error(), server.DocumentID) {
				t.Errorf("%s ended with %v", command, err)
			}
		}
	}
	refused("create table f (FTS_DOC_ID serial primary key, body text, fulltext (body))", "alter table t add (`FTS_DOC_ID` bigint unsigned not null)",
		"alter table t change v FTS_DOC_ID bigint unsigned not null", "alter table t rename column v to FTS_DOC_ID")
	// Such a table can still come about, and an earlier release may have left one.
	must(t, p.primary.send(unforeseen("create table f (id int primary key, body text, FTS_DOC_ID bigint unsigned not null)"),
		"insert into f values (1, 'one', 1)", "create fulltext index i on f (body)",
		"create view w as table f", "create table plain (id int primary key, body text, fulltext (body))"))
	refused("insert into f set id = 2, body = 'two'", "update w set body = 'one', FTS_DOC_ID = 3", unforeseen("insert into f set id = 2, body = 'two'"))
	await(t, "it alerts", func() bool { return strings.Contains(strings.Join(p.primary.State().Alerts, " "), "d.f") })
	must(t, p.primary.send("select * from f for update", "insert into plain select id, body from f",
		"alter table f drop index i", "alter table f rename column FTS_DOC_ID to number, algorithm = copy", "create fulltext index i on f (body)",
		"insert into f set id = 2, body = 'two', number = 2"))
	p.expectAlike()
}
