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
