package main

import (
	"fmt"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
)

// testDoubtfulSessions has sessions with state that no query lists, each of which must be ended.
func (d door) testDoubtfulSessions(t *testing.T) {
	d.psql(t, "s0001", `create function perform(text) returns void language plpgsql as $$begin execute $1; end$$;
		create function relay(text) returns void language sql as 'select perform($1)'`)
	d.psql(t, "s0001", "create database alike")
	d.psql(t, "s0001.alike", "create extension pg_trgm; create extension tablefunc")
	d.psql(t, "s0001", "create database migrated")
	const enter = "create or replace function enter() returns text return set_config('app.%s', '5', false)"
	d.psql(t, "s0001.migrated", fmt.Sprintf(enter, "tenant"))
	stay := map[string]*pgx.Conn{
		"has changed since it logged in": execute(t, d.connect(t, "s0001.migrated"), "select enter(); commit; begin"),
		"only rounded":                   execute(t, d.connect(t, "s0001.alike"), "select set_limit(2::real / 3::real)"),
		"loaded tablefunc": execute(t, d.connect(t, "s0001.alike"),
			"select from crosstab('select 1, 1, set' || '_config(''app.tenant'', ''5'', false)') c (n int, v text)"),
		"unnamed statement": d.connect(t, "s0001"),
	}
	d.psql(t, "s0001.migrated", fmt.Sprintf(enter, "customer"))
	execute(t, stay["has changed since it logged in"], "commit") // An earlier survey would have found the setting, and rightly moved it.
	for reason, statement := range map[string]string{
		"put together in the server": "select relay(reverse('5 = tnanet.ppa tes'))",
		"a temporary slot":           "select pg_create_physical_replication_slot('mine', temporary => true)",
		"seeded random":              "-- a sample\nset seed to 0.5",
		"did not wait":               "set synchronous_commit = off",
		"another time":               "prepare p as select '[now,)'::tstzrange",
	} {
		stay[reason] = execute(t, d.connect(t, "s0001"), statement)
	}
	var failing pgconn.Batch
	failing.ExecParams("select 1 / (random() * 0)::int", nil, nil, nil, nil)
	failing.ExecParams("delete from payments", nil, nil, nil, nil)
	expectCode(t, stay["unnamed statement"].PgConn().ExecBatch(t.Context(), &failing).Close(), "22012")
	// No word of a request shows that this code has run.
	const seeded, runsText = "seeded random", "put together in the server"
	const many = `do $$begin for i in 1..300 loop
		execute format('create function f%s() returns void language plpgsql as ''begin perform f%s(); end''', i, i + 1); end loop; end$$;`
	unnamed := map[*pgx.Conn]string{}
	for database, c := range map[string]struct{ code, reason string }{
		"quoted":   {`create function "a b"() returns void language sql as 'select setseed(0)'`, seeded},
		"viewed":   {"create function f() returns int language sql as 'select 1 from setseed(0)'; create view v as select f()", seeded},
		"searched": {"create table q (q text); create view v as select * from ts_stat((table q))", runsText},
		"checked":  {"create table q (q text check (query_to_xml(q, true, true, '') is not null))", runsText},
		"operated": {"create operator ### (function = ts_rewrite, leftarg = tsquery, rightarg = text)", runsText},
		"deep": {many + `create function f301() returns void language sql as 'select setseed(0)';
			create view v as select from f1()`, seeded},
		"caught": {many + `create function f301() returns bigint language sql as 'select lastval()';
			create function g() returns void language plpgsql as 'begin perform f1(); exception when others then end'`, "lastval"},
	} {
		d.psql(t, "s0001", "create database "+database)
		d.psql(t, "s0001."+database, c.code)
		unnamed[d.connect(t, "s0001."+database)] = c.reason
	}
	for database, c := range map[string]struct{ make, use, drop string }{
		"fleeting": {fmt.Sprintf(enter, "tenant"), "select enter()", "drop function enter"},
		"glimpsed": {"create view v as select set_config('app.tenant', '5', false)", "table v", "drop view v"},
	} {
		d.psql(t, "s0001", "create database "+database)
		conn := execute(t, d.connect(t, "s0001."+database), "select")
		// No survey sees the code, since the session is in a transaction until that is gone.
		execute(t, conn, "begin")
		d.psql(t, "s0001."+database, c.make)
		execute(t, conn, c.use+"; commit; begin")
		d.psql(t, "s0001."+database, c.drop)
		unnamed[execute(t, conn, "commit")] = "has changed since it logged in"
	}
	// The gateway's own queries must not wait for this writer, as the bystander's defaults would have them do.
	writer := execute(t, d.connect(t, "s0001"), "begin isolation level serializable", "insert into payments values ('writer', 1)")
	bystander := d.connect(t, "s0001", "default_transaction_isolation=serializable", "default_transaction_read_only=on",
		"default_transaction_deferrable=on", "statement_timeout=1min")
	execute(t, bystander, "begin not deferrable; select; commit")
	execute(t, writer, "rollback")

	d.switchOver(t)
	for reason, conn := range stay {
		expectFarewell(t, conn, reason)
	}
	for conn, reason := range unnamed {
		expectFarewell(t, conn, reason)
	}
	execute(t, bystander, "select")
}

// testSameSession has state that is easily changed on the way, and moves it twice.
func (d door) testSameSession(t *testing.T) {
	d.psql(t, "s0001", `create extension pg_trgm; create role lodger;
		create function thaw() returns text return set_config('app.frozen', 'no', true);
		create function claused() returns int set app.claused = 1 return 1`)
	configure := func(value string) {
		execute(t, d.connect(t, "s0001"), "set app.frozen = ''", "alter system set app.frozen = "+value, "select pg_reload_conf()").Close(t.Context())
		awaitText(t, func() string { return d.psql(t, "s0001", "select current_setting('app.frozen', true)") }, value)
	}
	configure("no")
	conn := execute(t, d.connect(t, "s0001"), "select set_limit(0.9), claused()", "begin; set local app.local = 5; commit", "set role lodger")
	d.psql(t, "s0001", "alter role lodger rename to former; create role lodger")
	// Another session's temporary code comes and goes. After the checkpoint its rows are logged as whole pages.
	const temporary = "create temp view v as select 1; create function pg_temp.f() returns int return 1"
	execute(t, d.connect(t, "s0001"), temporary, "discard temp", "checkpoint", temporary, "discard temp", "grant execute on function pg_reload_conf to lodger").Close(t.Context())
	for range 2 {
		d.switchOver(t)
		execute(t, conn, "select")
	}
	expectValue(t, conn, "select format('%s %s %L %L', current_user, show_limit(), current_setting('app.local', true), "+
		"current_setting('app.claused', true))", "former 0.9 '' ''")
	configure("yes")
	awaitText(t, func() (value string) {
		must(t, conn.QueryRow(t.Context(), "select current_setting('app.frozen')").Scan(&value))
		return value
	}, "yes")
}

// testLoginTrigger has code that runs in a moved session's new backend before the gateway can speak.
func (d door) testLoginTrigger(t *testing.T) {
	if d.psql(t, "s0001", "select current_setting('server_version_num')::int < 170000") == "t" {
		t.Skip("login triggers came with PostgreSQL 17")
	}
	d.psql(t, "s0001", "create database greeted")
	d.psql(t, "s0001.greeted", `create sequence logins; create function greet() returns event_trigger language plpgsql as
		$$begin if not pg_is_in_recovery() then perform nextval('logins'); set work_mem = 777; end if; end$$;
		create event trigger greet on login execute function greet()`)
	asks, undid := d.connect(t, "s0001.greeted"), execute(t, d.connect(t, "s0001.greeted"), "reset work_mem")
	d.switchOver(t)
	if _, err := execute(t, asks, "select").Exec(t.Context(), "select lastval()"); !strings.Contains(fmt.Sprint(err), "stay behind") {
		t.Errorf("lastval gave %v", err)
	}
	expectFarewell(t, undid, "other settings")
}
