package mysql

import (
	"strings"
	"testing"

	"cellmend/internal/mysql/server"
)

func TestDDLThatWasPreparedInAnotherDialectIsRefused(t *testing.T) {
	p := newPair(t)
	for statement, change := range map[string]string{
		`alter table d.t add y varchar(9) default 'a\\b'`:           "set sql_mode = no_backslash_escapes",
		"alter table d.t add r real":                                "set sql_mode = ansi",
		"create view d.v as select 1 || 0 as either":                "set sql_mode = concat(@@sql_mode, ',pipes_as_concat')",
		"create table d.n (id int primary key) comment 'caf\u00e9'": "set names latin1",
	} {
		expectRefusal := func(err error) {
			t.Helper()
			if server.Refusal(err) != 1592 || !strings.Contains(err.Error(), "prepare it again") {
				t.Fatalf("%s, after %s, ended with %v", statement, change, err)
			}
		}
		text := "set @s = " + quote(strings.ReplaceAll(statement, `\`, `\\`))
		expectRefusal(p.primary.send(text, "prepare s from @s", change, "execute s"))
		expectRefusal(p.primary.send(text, "prepare s from @s; "+change+"; execute s"))

		conn, end := p.primary.session()
		byDriver, err := conn.PrepareContext(t.Context(), statement)
		must(t, err)
		_, err = conn.ExecContext(t.Context(), change)
		must(t, err)
		_, err = byDriver.ExecContext(t.Context())
		expectRefusal(err)
		end()

		must(t, p.primary.send(text, "prepare s from @s", change, "prepare s from @s", "set sql_mode = concat(@@sql_mode, ',no_zero_date')", "execute s"))
	}
	p.expectAlike()
}

func TestPreparedDDLIsJudgedByTheDialectThatASetOrAProcedureGives(t *testing.T) {
	p := newPair(t)
	must(t, p.primary.send("create procedure run() execute s"))
	add := func(column string) string { return "prepare s from 'alter table t add " + column + " int'" }
	const raw = "set sql_mode = no_backslash_escapes"
	// A | ends a command.
	for commands, refused := range map[string]bool{
		"set names utf8; " + add("a") + "|execute s":                                                 false,
		"set sql_mode = concat(@@sql_mode, ',no_auto_value_on_zero'); " + add("b") + "|execute s":    false,
		"set @old = @@sql_mode|" + add("c") + "|set sql_mode = @old; execute s":                      false,
		add("d") + "|" + raw + "|call run":                                                           false,
		add("e") + "|set character set latin1; execute s":                                            true,
		raw + "|" + add("f") + "|call run":                                                           true,
		"set @new = 'ansi'|" + add("g") + "|set sql_mode = @new; execute s":                          true,
		raw + "|set sql_mode = concat(@@sql_mode, ''); " + add("h") + "|set sql_mode = ''|execute s": true,
	} {
		if err := p.primary.send(strings.Split(commands, "|")...); refused && server.Refusal(err) != 1592 || !refused && err != nil {
			t.Errorf("%s ended with %v", commands, err)
		}
	}
	p.expectAlike()
}
