package postgres

import (
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgproto3"

	"cellmend/internal/postgres/access"
)

// Two sessions take turns at one backend. Each step is a session's letter, its SQL, and any answer that a backend of its own would give.
// The letter x stands for a superuser, and c for a session that logs in at its first step. A step may also prepare a statement, as "p: select 1" does, or run one, as "p" does.
func TestNoCacheOfABackendCarriesOneSessionsRightsOrStateToAnother(t *testing.T) {
	t.Parallel()
	a, _, admin, _ := newPooledPair(t)
	query(t, admin, `alter role app noinherit; revoke other from app; grant other to app; set check_function_bodies = off;
		alter default privileges grant all on tables to public;
		create function secret() returns text stable language sql as $$ select 'secret' $$;
		revoke all on function secret from public; grant execute on function secret to other;
		create function tell() returns text language plpgsql as $$ begin return secret(); end $$;
		create function tenant() returns text immutable language sql as $$ select current_setting('app.tenant') $$;
		create schema x; create schema y; grant usage on schema x, y to app; create table x.paid (v numeric(9, 2)); create table y.paid (v numeric(9));
		create function rounded(n numeric) returns text language plpgsql as $$ declare v paid.v%type := n; begin return v; end $$`)
	const tenants = "a set app.tenant = 1|b set app.tenant = 2|"
	for _, c := range []struct{ name, schema, steps, undo string }{
		{"a local role", "", "a p: select secret()|b p: select secret()|a begin; set local role other|a p => secret|a commit|b p => 42501", ""},
		{"a role that is given up", "", "a set role other|a select tell() => secret|a reset role|b select tell() => 42501", ""},
		{"a function's owner", "create function owned() returns text security definer return tell()", "a select owned() => secret|b select tell() => 42501", ""},
		{"a function's role", "create function acting() returns text set role other return tell()", "a select acting() => secret|b select tell() => 42501", ""},
		{"a cascade's trigger", `create table orders (id int primary key); create table items (id int references orders on delete cascade);
			insert into orders values (1), (2); insert into items table orders;
			create function told() returns trigger language plpgsql as $$ begin perform secret(); return old; end $$;
			create trigger told before delete on items for each row execute function told()`,
			"a delete from orders where id = 1|b delete from items returning id => 42501", "drop table items, orders"},
		{"a type by the search path", "", "a set search_path = y, public|b set search_path = x, public|a select rounded(1.55) => 2|b select rounded(1.55) => 1.55", ""},
		{"a type by a local search path", "", "a set local search_path = y, public; select rounded(1)|b begin; set local search_path = x, public|" +
			"b select rounded(1.55) => 1.55|b commit", ""},
		{"a type by only one local path", `create table bills (v numeric(9)); create table x.bills (v numeric(9, 2));
			create function billed() returns text language plpgsql as $$ declare r bills%rowtype; begin r.v := 1.55; return r.v; end $$`,
			"a select billed() => 2|b begin; set local search_path = x, public|b select billed() => 1.55|b commit", ""},
		{"a collation by a local path", `create collation y.sorted from "C"; create function collated() returns text language plpgsql as $$
			declare v text collate sorted; begin return pg_collation_for(v) = 'sorted'; end $$`,
			`a select 1|x create collation x.sorted from "C"|a set local search_path = y, public; select collated()|b begin; set local search_path = x, public|` +
				"b select collated() => true|b commit", ""},
		{"a type that hides one of the server's", `create domain x.money as numeric(9); create function priced() returns text language plpgsql as $$
			declare v money := 1.55; begin return v::numeric; end $$`,
			"a select priced() => 1.55|b begin; set local search_path = x, pg_catalog, public|b select priced() => 2|b commit", ""},
		{"a table that hides one of the server's types", `create table x.point (a int, b int); create function placed() returns text language plpgsql as $$
			declare v point; begin return pg_typeof(v) = 'x.point'::regtype; end $$`,
			"a select placed() => false|b begin; set local search_path = x, pg_catalog, public|b select placed() => true|b commit", ""},
		{"a temporary table that hides a type", `create table stage (v numeric(9)); create function staged() returns text language plpgsql as $$
			declare r stage%rowtype; begin r.v := 1.55; return r.v; end $$`,
			"a select staged() => 2|b create temp table stage (v numeric(9, 2))|b select staged() => 1.55", ""},
		{"such a table from a prepared SELECT", "", "b p: select 1::numeric(9, 2) v into temp stage|a select staged() => 2|b p|b select staged() => 1.55", ""},
		{"such a table from a function", `create function restage() returns text language plpgsql as $$
			begin create table if not exists pg_temp.stage (v numeric(9, 2)); return staged(); end $$`, "a select staged() => 2|b select restage() => 1.55", ""},
		{"such a table amid a transaction", "",
			"a select staged() => 2|b begin|b create temp table stage (v numeric(9, 2))|b select count(*) from stage => 0|b select staged() => 0A000", ""},
		{"such a table by a new name", "",
			"a select staged() => 2|b create temp table draft (v numeric(9, 2))|b alter table draft rename to stage|b select staged() => 0A000", ""},
		{"a temporary table that hides nothing", "", "a select staged() => 2|b begin|b create temp table draft as select * from stage|b select staged() => 2", ""},
		{"a cursor's argument", `create function argued() returns text language plpgsql as $$ declare c cursor (p paid.v%type) for select p; v text;
			begin open c(1.55); fetch c into v; close c; return v; end $$`,
			"a set search_path = y, public|b set search_path = x, public|a select argued() => 2|b select argued() => 1.55", ""},
		{"a type that another session compiled", `create table tolls (v numeric(9)); create function toll() returns text language plpgsql as $$
			declare v tolls.v%type := 1.55; begin return v; end $$`,
			"a select toll() => 2|b select 1 => 1|x alter table tolls alter v type numeric(9, 2)|b select toll() => 1.55", ""},
		{"such a type and a pinned session", "",
			"a select toll() => 1.55|b select setseed(0)|x alter table tolls alter v type numeric(9, 1)|b select toll() => 1.6", ""},
		{"such a type and an open transaction", "",
			"a select toll() => 1.6|b begin|x alter table tolls alter v type numeric(9)|b select toll() => 2|b commit", ""},
		{"the time with a blank", "create function blank() returns bool language plpgsql as $$ begin return now() = ' now'; end $$",
			"a select blank() => t|c select blank() => t", ""},
		{"a renamed role", "create role acme; grant acme to app",
			"a set role acme|x alter role acme rename to closed; create role acme; grant acme to app|b select 1|a select current_user => closed", ""},
		{"a dropped role", "", "a set role acme|x drop role acme; create role acme; grant acme to app|b select 1|a select current_user => 22023", ""},
		{"a library's fraction", "create extension pg_trgm",
			"a select 'a' % 'b'; set pg_trgm.similarity_threshold = 0.5000001|b select 1|a select 'abc' % 'abcd' => f", ""},
		{"a revoked membership", `create role clerk; alter role app inherit; grant clerk to app;
			create table files as select 1; alter table files enable row level security; create policy p on files to clerk using (true);
			create function filed() returns int language plpgsql as $$ begin return (select count(*) from files); end $$`,
			"a select filed() => 1|x revoke clerk from app|c select filed() => 0", ""},
		{"a revoked BYPASSRLS", "alter role app bypassrls", "a p: select count(*) from files|b p: select count(*) from files|a p => 1|" +
			"x alter role app nobypassrls|b p => 0", ""},
		{"a column's new type", `create table fees (v numeric(9)); create function fee(n numeric) returns text language plpgsql set search_path = public
			as $$ declare v public.fees.v%type := n; begin return v; end $$`,
			"a select fee(1.55) => 2|x alter table fees alter v type numeric(9, 2)|c select fee(1.55) => 1.55", ""},
		{"a row's new type", `create table dues (v numeric(9)); create function due() returns text language plpgsql as $$
			declare r dues%rowtype; begin r.v := 1.55; return r.v; end $$`, "a select due() => 2|x alter table dues alter v type numeric(9, 2)|c select due() => 1.55", ""},
		{"a closer overload", `create function pick(numeric) returns text return 'old';
			create function picked() returns text language plpgsql as $$ begin return pick(1); end $$`,
			"a select picked() => old|x create function pick(int) returns text return 'new'|c select picked() => new", ""},
		{"a replaced enum", "create type mood as enum ('ok'); create function felt() returns text language plpgsql as $$ declare v mood := 'ok'; begin return v; end $$",
			"a select felt() => ok|x drop type mood; create type mood as enum ('ok')|c select felt() => ok", ""},
		{"a function's time zone", `create function epoch() returns int language plpgsql as $$ begin return extract(epoch from timestamptz '1970-01-01'); end $$;
			create function eastern() returns int set timezone = 1 return epoch()`,
			"a set time zone 0|b set time zone 0|a select eastern() => -3600|b select epoch() => 0", ""},
		{"a function's search path", "create function coarse() returns text set search_path = y return rounded(1.55)",
			"a set search_path = x, public|b set search_path = x, public|a select coarse() => 2|b select rounded(1.55) => 1.55", ""},
		{"the time in a literal", "create function fresh() returns bool language plpgsql as $$ begin return now() = 'now'; end $$",
			"a select fresh() => t|c select fresh() => t", ""},
		{"the time in a plan", "create function began() returns timestamptz immutable language sql as 'select now()'",
			"a p: select began() = now()|b p: select began() = now()|a p => t|b p => t", ""},
		{"a table's value", "create table rates as select 1 as v; create function rate() returns int immutable language sql as 'table rates'",
			"a p: select rate()|b p: select rate()|a p => 1|b update rates set v = 2|b p => 2", ""},
		{"another name for current_setting", "create function given(text) returns text immutable language internal as 'show_config_by_name'",
			tenants + "a p: select given('app.tenant')|b p: select given('app.tenant')|a p => 1|b p => 2", ""},
		{"a domain's constraint", "create domain own text check (value = tenant())", tenants + "a select '1'::own => 1|b select '1'::own => 23514", "drop domain own"},
		{"an index's predicate", "set app.tenant = 0; create table seats (t text); create unique index on seats ((1)) where t = tenant()",
			tenants + "a insert into seats values (1)|b insert into seats values (2) returning t => 23505", "drop table seats"},
		{"an operator that draws", "create operator @@@ (rightarg = regclass, function = nextval)", "a select @@@ 's'::regclass|b select lastval() => 55000",
			"drop operator @@@ (none, regclass)"},
		{"a continued literal", "", "a select e'a'\n'\\'', '\\', set_config('role', 'other', false), ''|b select current_user => app", ""},
		{"an EXECUTE of an EXECUTE", "", "a p: select set_config('role', 'other', false)|a q: execute p|a execute q|b select 1|a select current_user => other", ""},
		{"an EXPLAIN in a loop", `create function keep() returns void language plpgsql as $$ declare r record;
			begin for r in explain analyze create temp table mine as select 7 loop end loop; end $$`, "a select keep()|b table mine => 42P01|a table mine => 7", ""},
		{"a hidden operator", "create function x.never(text, text) returns bool return false; create operator x.= (leftarg = text, rightarg = text, function = x.never)",
			"a set search_path = x, pg_catalog|b select 1|a show search_path => x, pg_catalog", "drop function x.never cascade"},
		{"another encoding", "", "a set client_encoding = utf8|a p: select length('é')|a set client_encoding = latin1|b select 1|a p => 0A000", ""},
		{"another kind of literal", "", `a p: select length('\\')|a set standard_conforming_strings = off|b select 1|a p => 0A000`, ""},
	} {
		query(t, admin, c.schema+"; select")
		conns := map[byte]*pgconn.PgConn{'a': a.pooled(""), 'b': a.pooled(""), 'x': admin}
		for step := range strings.SplitSeq(c.steps, "|") {
			sql, want, checked := strings.Cut(step[2:], " => ")
			if conns[step[0]] == nil {
				conns[step[0]] = a.pooled("")
			}
			conn, got := conns[step[0]], ""
			switch name, text, prepares := strings.Cut(sql, ": "); {
			case prepares:
				_, err := conn.Prepare(t.Context(), name, text, nil)
				must(t, err)
			case sql == "p":
				result := conn.ExecPrepared(t.Context(), sql, nil, nil, nil).Read()
				if got = firstOr(nil, result.Err); len(result.Rows) > 0 {
					got = string(result.Rows[0][0])
				}
			case checked:
				got = outcome(t, conn, sql)
			default:
				query(t, conn, sql)
			}
			if got != want {
				t.Errorf("with %s, %q gave %q", c.name, step, got)
			}
		}
		delete(conns, 'x')
		for _, conn := range conns {
			must(t, conn.Close(t.Context()))
		}
		query(t, admin, c.undo+"; select pg_terminate_backend(pid, 30000) from pg_stat_activity where usename = 'app'")
		eventually(t, "both have gone", func() bool { return a.poolStats().Sessions == 0 })
	}
}

func TestAPoolDoesNotTakeADatabaseForAnEarlierOneOfItsName(t *testing.T) {
	t.Parallel()
	a, _, admin, _ := newPooledPair(t)
	for _, name := range []string{"shop", "next"} {
		query(t, admin, "create database "+name)
		query(t, admin, "grant create on database "+name+" to app")
	}
	owner := a.pooled("dbname=next")
	query(t, owner, "create schema app; create view v as select set_config('role', 'other', false)")
	must(t, owner.Close(t.Context()))
	owner = a.pooled("dbname=shop")
	query(t, owner, "create schema app; create view v as select ''")
	// The owner stays, so the pool does too. Its only backend leaves it, and the code is read for that one.
	query(t, a.pooled("dbname=shop"), "select pg_backend_pid()")
	query(t, admin, "select pg_terminate_backend(pid, 30000) from pg_stat_activity where datname in ('shop', 'next')")
	query(t, admin, "alter database shop rename to last; alter database next rename to shop")
	own, other := a.pooled("dbname=shop"), a.pooled("dbname=shop")
	query(t, own, "table v")
	if got := outcome(t, other, "select current_user") + " " + outcome(t, own, "select current_user"); got != "app other" {
		t.Errorf("the other session and the view's reader have the roles %s", got)
	}
}

func TestAChangedPasswordReachesLoginsThoughItsBackendStallsAfterTheCommit(t *testing.T) {
	t.Parallel()
	a, b, admin, stop := newPooledPair(t)
	query(t, a.pooled(""), "select 1")
	stop()
	changed := begin(t, admin, "alter role app password 'other'")
	var pid int
	eventually(t, "it waits for its quorum", func() bool { pid, _ = strconv.Atoi(a.apart(waitingPids)); return pid != 0 })
	must(t, syscall.Kill(pid, syscall.SIGSTOP))
	defer func() { _ = syscall.Kill(pid, syscall.SIGCONT) }() // it may have ended
	replicate(a, b)
	eventually(t, "the commit has long had its quorum", func() (long bool) {
		a.engine.get(func() { long = a.engine.news.catalog == 0 && time.Since(a.engine.news.shown) > access.RecentFor })
		return long
	})
	a.pooled("")
	must(t, syscall.Kill(pid, syscall.SIGCONT))
	if <-changed == "error" {
		t.Fatal("the password was not changed")
	}
	if _, err := a.dialPooled(""); firstOr(nil, err) != "28P01" {
		t.Errorf("a login with the old password gave %v", err)
	}
}

func TestAPooledSessionClosesAStatementInAFailedTransaction(t *testing.T) {
	t.Parallel()
	a, _, _, _ := newPooledPair(t)
	conn := a.pooled("")
	_, err := conn.Prepare(t.Context(), "p", "select 1", nil)
	must(t, err)
	query(t, a.pooled(""), "select 1")
	outcome(t, conn, "begin; select 1 / 0")
	conn.Frontend().SendClose(&pgproto3.Close{ObjectType: 'S', Name: "none"})
	if got := outcome(t, conn, "execute p") + outcome(t, conn, "rollback") + " " + outcome(t, conn, "execute p"); got != "25P02 1" {
		t.Errorf("the answers are %s", got)
	}
}

// The server ignores a Sync amid a COPY, so the Query is in that one's transaction.
func TestAFailedQueryUndoesThePooledCopyBeforeIt(t *testing.T) {
	t.Parallel()
	a, _, admin, _ := newPooledPair(t)
	conn := a.pooled("")
	_, err := conn.Prepare(t.Context(), "p", "select 1 / 0", nil)
	must(t, err)
	query(t, a.pooled(""), "select 1")
	for _, message := range []pgproto3.FrontendMessage{
		&pgproto3.Parse{Query: "copy t from stdin"}, &pgproto3.Bind{}, &pgproto3.Execute{}, &pgproto3.Sync{},
		&pgproto3.CopyData{Data: []byte("row\n")}, &pgproto3.CopyDone{},
	} {
		conn.Frontend().Send(message)
	}
	if got := outcome(t, conn, "execute p") + " " + query(t, admin, "select count(*) from t"); got != "22012 0" {
		t.Errorf("the Query's answer and the count of rows are %s", got)
	}
}
