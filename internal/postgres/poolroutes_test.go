package postgres

import (
	"errors"
	"fmt"
	"testing"

	"github.com/jackc/pgx/v5/pgconn"
)

// Each case reaches a session's state by a route that the words of its request do not show.
func TestNoRouteThroughTheCatalogHidesStateFromAPool(t *testing.T) {
	t.Parallel()
	a, _, admin, _ := newPooledPair(t)
	const tenant = "select coalesce(current_setting('app.tenant', true), 'undefined')"
	query(t, admin, `set role app;
		create function choose() returns trigger language plpgsql as $$ begin set app.tenant = 7; return null; end $$;
		create function chosen(int) returns bool language plpgsql as $$ begin set app.tenant = 7; return true; end $$;
		create table emptied (v int); create table plain (v int); create table guarded (v int); insert into guarded values (1);
		create table parent (v int) partition by list (v); create table child (v int); create domain checked int; create table typed (v checked);
		create table old (v int); 
		create trigger x before insert on old for each row execute function choose();
		create trigger x before insert on child for each row execute function choose(); reset role`)
	for _, c := range []struct{ name, schema, act, undo, ask, own, others string }{
		{"a TRUNCATE that cascades", `create table head (v int primary key); create table tail (v int references head);
			create trigger x after truncate on tail execute function choose()`, "truncate head cascade", "", tenant, "7", "undefined"},
		{"SELECT INTO in a function", "create function keep() returns void language sql as 'select 7 into temp mine'",
			"select keep()", "", "table mine", "7", "42P01"},
		{"an event trigger", `reset role; create function on_ddl() returns event_trigger language plpgsql as $$ begin
			if session_user = 'app' then set app.tenant = 7; end if; end $$; create event trigger e on ddl_command_end execute function on_ddl()`,
			"comment on table plain is 'x'", "drop event trigger e", tenant, "7", "undefined"},
		{"a function with a name of the server's", `create function set_config(text, int, bool) returns bool return chosen(1)`,
			"select set_config('work_mem', 777, true)", "drop function set_config(text, int, bool)", tenant, "7", "undefined"},
		{"an extension's function", "reset role; create extension pg_trgm", "select set_limit(0.7)", "",
			"select show_limit()", "0.7", "0.3"},
		{"a new trigger", "create trigger x before insert on plain for each row execute function choose()",
			"insert into plain values (1)", "", tenant, "7", "undefined"},
		{"a new default", "alter table emptied add w bool; alter table emptied alter w set default pg_try_advisory_lock(7)",
			"insert into emptied values (1)", "", "select pg_advisory_unlock(7)", "t", "f"},
		{"a new policy", `alter table guarded enable row level security, force row level security;
			create policy p on guarded using (set_config('app.tenant', '7', false) > '')`, "table guarded", "", tenant, "7", "undefined"},
		{"a new partition", "alter table parent attach partition child default", "insert into parent values (1)", "", tenant, "7", "undefined"},
		{"a new name", "alter table old rename to renamed", "insert into renamed values (1)", "", tenant, "7", "undefined"},
		{"an operator made beside a temporary table", "create temp table passing (); create operator @@@ (rightarg = int, function = chosen)",
			"select @@@ 1", "drop operator @@@ (none, int)", tenant, "7", "undefined"},
		{"a domain's check made beside a TRUNCATE", "truncate head, tail; reset all; set role app; alter domain checked add constraint c check (pg_try_advisory_lock(7))",
			"select 1::checked", "alter domain checked drop constraint c", "select pg_advisory_unlock(7)", "t", "f"},
	} {
		own, other := a.pooled(""), a.pooled("")
		query(t, own, "select 1")
		query(t, admin, "set role app;"+c.schema+"; reset role")
		query(t, own, c.act)
		if got := outcome(t, other, c.ask); got != c.others {
			t.Errorf("after %s, another session has %q", c.name, got)
		}
		query(t, own, "set lock_timeout = '1h'") // so that it is surveyed again
		if got := outcome(t, own, c.ask); got != c.own {
			t.Errorf("after %s, the session has %q", c.name, got)
		}
		must(t, errors.Join(own.Close(t.Context()), other.Close(t.Context())))
		query(t, admin, c.undo+"; select pg_advisory_xact_lock(7)")
		eventually(t, "both have gone", func() bool { return a.poolStats().Sessions == 0 })
	}

	// The pool never reads this function, which is made and dropped between two of its readings.
	own, other := a.pooled(""), a.pooled("")
	query(t, own, "select 1")
	query(t, admin, "create function brief() returns text return set_config('role', 'other', false)")
	query(t, own, "begin; select brief()")
	query(t, admin, "drop function brief")
	query(t, own, "commit")
	if got := outcome(t, other, "select current_user") + " " + outcome(t, own, "select current_user"); got != "app other" {
		t.Errorf("after a function that is gone, the other session and its caller have the roles %s", got)
	}
}

// Each case runs code that is gone when its transaction ends, and that was not there before.
func TestCodeThatComesAndGoesPinsOnlyThoseWhoMayHaveRunIt(t *testing.T) {
	t.Parallel()
	a, _, admin, _ := newPooledPair(t, "cellmend.pool_size=2")
	const (
		tenant = "select coalesce(current_setting('app.tenant', true), 'undefined')"
		seeded = "select random() = (select random() from setseed(0))"
		sets   = " returns text language plpgsql as $$ begin set app.tenant = 7; return ''; end $$"
		idles  = " returns text language plpgsql as $$ begin return ''; end $$"
	)
	query(t, admin, "set role app; create table plain (v text); create view over as table plain; create function lasting()"+idles+
		"; create function caller() returns text language plpgsql as $$ begin return lasting(); end $$; create function chooser()"+sets+"; reset role")
	// A transaction that has used a table holds up changes to it, so it gives up its locks.
	const unlocked = "savepoint s; insert into over default values; rollback to s"
	cases := []struct {
		name, add, act, remove, ask, own string
		// anybody says that the log does not show who can have run it.
		anybody bool
	}{
		{"a dropped function", "create function brief()" + sets, "select brief()", "drop function brief", tenant, "7", false},
		{"a replaced one", "create or replace function lasting()" + sets, "select caller()", "create or replace function lasting()" + idles, tenant, "7", false},
		{"a seed", "begin; savepoint s; create function brief() returns void return setseed(0); commit", "select brief()", "drop function brief", seeded, "t", false},
		{"a view", "create view brief as select chooser(); grant select on brief to app", "savepoint s; table brief; rollback to s", "drop view brief", tenant, "", false},
		{"a default", "alter table plain alter v set default setseed(0)::text", unlocked, "alter table plain alter v drop default", seeded, "t", false},
		{"a passing name", "alter function chooser rename to brief", "select brief()", "alter function brief rename to chooser", tenant, "7", true},
		{"its own function", "", "create function brief()" + sets + "; select brief(); drop function brief", "", tenant, "7", false},
		{"one that it takes back", "", "savepoint s; create function brief() returns void language sql as 'select setseed(0)'; select brief(); rollback to s", "", seeded, "t", false},
		{"one in a block", "", "do $do$ begin create function brief()" + sets + "; perform brief(); drop function brief; end $do$", "", tenant, "7", false},
	}
	for _, before := range []string{"", "vacuum full pg_proc, pg_class, pg_attrdef, pg_rewrite, pg_type"} {
		query(t, admin, before)
		for _, c := range cases {
			own, bystander := a.pooled(""), a.pooled("")
			query(t, own, "begin")
			query(t, bystander, "begin; select count(*) from t")
			query(t, admin, c.add)
			query(t, own, c.act)
			query(t, admin, c.remove)
			query(t, bystander, "commit")
			if query(t, bystander, ""); a.poolStats().Pinned > 0 != c.anybody {
				t.Errorf("%s: after %s, %d sessions that did not run it are pinned", before, c.name, a.poolStats().Pinned)
			}
			query(t, own, "commit")
			query(t, own, "set lock_timeout = '1h'") // so that it is surveyed again
			if got := outcome(t, own, c.ask); got != c.own {
				t.Errorf("%s: after %s, the session has %q", before, c.name, got)
			}
			must(t, errors.Join(own.Close(t.Context()), bystander.Close(t.Context())))
			eventually(t, "both have gone", func() bool { return a.poolStats().Sessions == 0 })
		}
	}

	// Neither what came and went before a transaction, nor the routine changes during it, can have left it anything.
	own := a.pooled("")
	query(t, admin, "alter function chooser rename to brief")
	query(t, admin, "alter function brief rename to chooser")
	query(t, own, "begin; select caller(); "+unlocked)
	for _, routine := range []string{"truncate plain", "analyze plain", "create temp table plain (v int primary key default 1)", "drop table plain", "truncate plain"} {
		query(t, admin, routine)
	}
	query(t, own, "commit")
	if query(t, own, ""); a.poolStats().Pinned > 0 {
		t.Error("routine changes have pinned a session")
	}
}

// Applications mark such a function IMMUTABLE so that row security can use an index. That works while each session keeps its tenant.
func TestNoPlanCarriesATenantToAnotherPooledSession(t *testing.T) {
	t.Parallel()
	a, _, admin, _ := newPooledPair(t)
	query(t, admin, `create function tenant() returns text immutable language sql as $$ select current_setting('app.tenant') $$;
		create table accounts (owner text); insert into accounts values ('0'), ('1'); grant select on accounts to app;
		alter table accounts enable row level security; create policy own on accounts using (owner = tenant());
		create function mine() returns text language plpgsql as $$ begin return (select owner from accounts); end $$`)
	for _, scope := range []string{"session", "local"} {
		conns := []*pgconn.PgConn{a.pooled(""), a.pooled("")}
		for turn := range 6 {
			conn, tenant := conns[turn%2], fmt.Sprint(turn%2)
			if query(t, conn, "begin"); scope == "local" || turn < 2 {
				query(t, conn, "set "+scope+" app.tenant = "+tenant)
			}
			if turn < 2 {
				_, err := conn.Prepare(t.Context(), "p", "table accounts", nil)
				must(t, err)
			}
			if got := outcome(t, conn, "execute p") + outcome(t, conn, "select mine()"); got != tenant+tenant {
				t.Errorf("with SET %s, tenant %s has read the rows of %q", scope, tenant, got)
			}
			query(t, conn, "commit")
		}
	}
}

func TestARevokedRightToALoginsOptionReachesAPool(t *testing.T) {
	t.Parallel()
	a, _, admin, _ := newPooledPair(t)
	query(t, admin, "create role middle; create role far; grant far to middle; grant middle to app; grant set on parameter session_replication_role, deadlock_timeout to app")
	for _, c := range [][2]string{
		{"options='-c role=other'", "revoke other from app"},
		{"role=far", "revoke far from middle"},
		{"options='-c deadlock-timeout=7s'", "revoke set on parameter deadlock_timeout from app"},
	} {
		query(t, a.pooled(c[0]), "select 1")
		query(t, admin, c[1])
		if _, err := a.dialPooled(c[0]); firstOr(nil, err) != "42501" {
			t.Errorf("after %s, a login with %s gave %v", c[1], c[0], err)
		}
	}
	query(t, admin, "grant far to middle; alter role app set role = far")
	before := query(t, a.pooled(""), "select current_user")
	query(t, admin, "revoke far from middle")
	if got := before + " " + query(t, a.pooled(""), "select current_user"); got != "far app" {
		t.Errorf("before and after a default role was revoked, logins had the roles %s", got)
	}
}

// With commits that wait in the guard, the server shows new code before the guard's log has it.
func TestCodeThatIsShownBeforeItIsLoggedHidesNothingFromAPool(t *testing.T) {
	t.Parallel()
	a, _, admin, _ := newPooledPair(t, "cellmend.commit_wait=guard")
	for n := range 30 {
		own, other := a.pooled(""), a.pooled("")
		query(t, admin, fmt.Sprintf("create view v%[1]d as select ''::text as v; grant select on v%[1]d to app", n))
		query(t, own, "select 1")
		query(t, admin, fmt.Sprintf("begin; create or replace view v%d as select set_config('role', 'other', false) as v", n))
		first := begin(t, own, fmt.Sprintf("table v%d", n))
		eventually(t, "it waits for the view", func() bool { return query(t, admin, "select count(*) from pg_locks where not granted") == "1" })
		second := begin(t, other, "select current_user")
		eventually(t, "the other waits for the backend", func() bool { return a.poolStats().Waiting == 1 })
		query(t, admin, "commit")
		if got := <-first + " " + <-second + " " + outcome(t, own, "select current_user"); got != "other app other" {
			t.Fatalf("in round %d, the view, the other session and the first have the roles %s", n, got)
		}
		must(t, errors.Join(own.Close(t.Context()), other.Close(t.Context())))
	}
}

func TestALoginTriggerJudgesEachPooledRolesLogin(t *testing.T) {
	t.Parallel()
	a, _, admin, _ := newPooledPair(t)
	if query(t, admin, "select current_setting('server_version_num')::int < 170000") == "t" {
		t.Skip("this server has no login triggers")
	}
	query(t, a.pooled(""), "select 1")
	query(t, admin, `create function refuse() returns event_trigger language plpgsql as $$ begin
		if session_user = 'app' then raise insufficient_privilege; end if; end $$; create event trigger e on login execute function refuse()`)
	if _, err := a.dialPooled(""); firstOr(nil, err) != "42501" {
		t.Errorf("a login that the trigger refuses gave %v", err)
	}
}
