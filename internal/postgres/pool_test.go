package postgres

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgconn"

	"cellmend/internal/postgres/pool"
	"cellmend/internal/postgres/server"
)

// newPooledPair returns replicas that pool the role app, and an unpooled superuser's session on the primary.
func newPooledPair(t *testing.T, settings ...string) (a, b *node, admin *pgconn.PgConn, stop func()) {
	a, b, stop = newPair(t, append([]string{"cellmend.pool_roles=app", "cellmend.pool_size=1"}, settings...)...)
	admin = a.connect()
	query(t, admin, `create role app login password 'secret'; create role other; grant other to app; grant all on schema public to app;
		grant all on t to app; create sequence s; grant all on s to app`)
	return a, b, admin, stop
}

func (n *node) dialPooled(options string) (*pgconn.PgConn, error) {
	host, port, _ := strings.Cut(n.addr, ":")
	return pgconn.Connect(n.t.Context(), fmt.Sprintf("host=%s port=%s user=app password=secret dbname=postgres sslmode=disable %s", host, port, options))
}

func (n *node) pooled(options string) (conn *pgconn.PgConn) {
	n.t.Helper()
	n.onceOpen("the replica takes a pooled client", func() bool { conn, _ = n.dialPooled(options); return conn != nil })
	n.t.Cleanup(func() { _ = conn.Close(context.Background()) })
	return conn
}

func (n *node) poolStats() pool.Stats {
	return append(n.engine.front.Pools.Stats(), pool.Stats{})[0]
}

// outcome is a statement's first value, or its error's code.
func outcome(t *testing.T, conn *pgconn.PgConn, sql string) string {
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	defer cancel()
	row, err := server.Row(ctx, conn, sql)
	return firstOr(row, err)
}

func firstOr(row []string, err error) string {
	if said, ok := errors.AsType[*pgconn.PgError](err); ok {
		return said.Code
	} else if err != nil {
		return err.Error()
	}
	return append(row, "")[0]
}

func TestAPooledSessionKeepsItsStateAndNoOtherSeesIt(t *testing.T) {
	t.Parallel()
	a, _, admin, _ := newPooledPair(t)
	const tenant, locks = "select coalesce(current_setting('app.tenant', true), 'undefined')", "select pg_advisory_unlock(7)"
	hidden := func(name, body string) string {
		return fmt.Sprintf("create function %s() returns int language plpgsql as $$ begin %s; return 1; end $$;", name, body)
	}
	triggered := func(table, body string) string {
		return fmt.Sprintf(`create table %[1]s (v int); create function on_%[1]s() returns trigger language plpgsql as $$ begin %[2]s; return new; end $$;
			create trigger x before insert on %[1]s for each row execute function on_%[1]s();`, table, body)
	}
	for _, c := range []struct {
		schema, act, ask, own, others string
		pinned                        bool
	}{
		{"", "set work_mem = 777", "show work_mem", "777kB", "4MB", false},
		{"", "set time zone 'Asia/Tokyo'", "select current_setting('timezone') = 'Asia/Tokyo'", "t", "f", false},
		{"", "set jit = off; set enable_sort = off", "show jit", "off", "on", false},
		{"", "set work_mem = 777", "show jit", "on", "on", false},
		{"", "set role other", "select current_user", "other", "app", false},
		{"", "set application_name = mine", "show application_name", "mine", "", false},
		{"", "update pg_settings set setting = 777 where name = 'work_mem'", "show work_mem", "777kB", "4MB", false},
		{"", "set app.tenant = 7", tenant, "7", "undefined", false},
		{"", "select set_config('app.tenant', '7', true)", tenant, "", "undefined", false},
		{"", "do $$ begin set app.tenant = 7; end $$", tenant, "7", "undefined", false},
		{hidden("f1", "perform set_config('app.tenant', '7', false)") + hidden("f2", "perform f1()"), "select f2()", tenant, "7", "undefined", false},
		{triggered("t1", "set work_mem = 777") + "create view v1 as table t1", "insert into v1 values (1)", "show work_mem", "777kB", "4MB", false},
		{"reset role; create function f3() returns int set app.tenant = 7 return 1", "select f3()", tenant, "", "undefined", false},
		{"create function f7() returns int language plpgsql as $$ begin return extract(epoch from '1970-01-01 12:00'::timestamptz) / 3600; end $$",
			"set time zone 'Asia/Tokyo'; select f7()", "select f7() = 3", "t", "f", false},
		{"reset role; create function f8() returns int security definer set plpgsql.variable_conflict = use_column language plpgsql as 'begin return 1; end'",
			"select f8()", "select f8()", "1", "1", false},
		{"reset role; create function f9() returns text security definer language sql as $$ select set_config('deadlock_timeout', '7s', false) $$",
			"select f9()", "show deadlock_timeout", "7s", "1s", true},
		{"", "select set_config('app.' || 'tenant', '7', false)", tenant, "7", "undefined", true},
		{"create view v2 as select set_config('app.tenant', '7', false)", "table v2", tenant, "7", "undefined", true},
		{hidden("f4", "execute 'se' || 't app.tenant = 7'"), "select f4()", tenant, "7", "undefined", true},
		{triggered("t2", "perform pg_advisory_lock(7)"), "insert into t2 values (1)", locks, "t", "f", true},
		{"create table t4 (v int); create trigger x before insert on t4 for each row execute function on_t1()",
			"insert into t4 values (1)", "show work_mem", "777kB", "4MB", false},
		{"create temp table passing (v int); drop table passing", "select f2()", tenant, "7", "undefined", false},
		{"create table t3 (v bool default pg_try_advisory_lock(7))", "insert into t3 default values", locks, "t", "f", true},
		{hidden("f5", "create temp table mine as select 7"), "select f5()", "table mine", "7", "42P01", true},
		{"", "select 7 into temp mine", "table mine", "7", "42P01", true},
		{hidden("f6", "listen news"), "select f6()", "select pg_listening_channels()", "news", "", true},
		{"", "declare c cursor with hold for select 7", "fetch c", "7", "34000", true},
		{"", "prepare p as select 7", "execute p", "7", "26000", true},
		{"", "select setseed(0)", "select random() = (select random() from setseed(0))", "t", "f", true},
		{"", "select setval('s', 7), currval('s')", "select currval('s')", "7", "55000", true},
	} {
		// The code is made while the pool is in use, so what the pool knows of it is out of date.
		own, other := a.pooled(""), a.pooled("")
		query(t, own, "select 1")
		if c.schema != "" {
			query(t, admin, "set role app;"+c.schema+"; reset role")
		}
		query(t, own, c.act)
		if pinned := a.poolStats().Pinned; pinned > 0 != c.pinned {
			eventually(t, "the pool's count is right after "+c.act, func() bool { return a.poolStats().Pinned > 0 == c.pinned })
		}
		if got := outcome(t, other, c.ask); got != c.others {
			t.Errorf("after %s, another session has %q", c.act, got)
		}
		if got := outcome(t, own, c.ask); got != c.own {
			t.Errorf("after %s, the session has %q", c.act, got)
		}
		must(t, errors.Join(own.Close(t.Context()), other.Close(t.Context())))
		eventually(t, "both have gone", func() bool { return a.poolStats().Sessions == 0 })
	}
	own, other := a.pooled(""), a.pooled("")
	query(t, own, "select nextval('s')")
	if got := outcome(t, other, "select lastval()"); got != "55000" {
		t.Errorf("another session's lastval is %q", got)
	}
}

func TestLoginsReadNoCatalogUntilOneChanges(t *testing.T) {
	t.Parallel()
	a, _, admin, _ := newPooledPair(t)
	expires := func(after string) {
		query(t, admin, fmt.Sprintf("do $$ begin execute format('alter role app valid until %%L', now() + '%s'); end $$", after))
	}
	settle := func() {
		eventually(t, "answers are shared", func() bool { _, shared := a.engine.rolesUnchangedSince(t.Context(), false); return shared })
		query(t, a.pooled(""), "select 1")
	}
	settle()
	// A login that read these would wait.
	query(t, admin, "begin; lock pg_db_role_setting, pg_authid")
	_, err := a.dialPooled("")
	query(t, admin, "rollback")
	must(t, err)

	for _, c := range [][3]string{
		{"alter role app nologin", "28000", "alter role app login"},
		{"set synchronous_commit = off; alter role app password 'other'", "28P01", "reset all; alter role app password 'secret'"},
		{"revoke connect on database postgres from public", "42501", "grant connect on database postgres to public"},
	} {
		settle()
		query(t, admin, c[0])
		if _, err := a.dialPooled(""); firstOr(nil, err) != c[1] {
			t.Errorf("after %s, a login gave %v", c[0], err)
		}
		query(t, admin, c[2])
	}

	expires("4 s")
	eventually(t, "the password has expired", func() bool {
		expired := query(t, admin, "select rolvaliduntil < now() from pg_authid where rolname = 'app'") == "t"
		conn, err := a.dialPooled("")
		if err == nil {
			if must(t, conn.Close(t.Context())); expired {
				t.Fatal("an expired password was taken")
			}
		}
		return expired
	})
}

func TestARunOfDDLNeedsOneBackendWhichNoOtherSessionGets(t *testing.T) {
	t.Parallel()
	a, _, _, _ := newPooledPair(t)
	own, other := a.pooled(""), a.pooled("")
	const process = "; select pid from pg_stat_activity where query = current_query() and state = 'active'"
	backends := map[string]bool{}
	const steps = 20
	for n := range steps {
		results, err := own.Exec(t.Context(), fmt.Sprintf("create table made%d ()", n)+process).ReadAll()
		must(t, err)
		backends[string(results[1].Rows[0][0])] = true
	}
	if len(backends) == steps {
		t.Error("each step had a new backend")
	}
	if backends[query(t, other, process)] {
		t.Error("another session got that backend")
	}
}

func TestPreparedStatementsFollowAPooledSession(t *testing.T) {
	t.Parallel()
	a, _, admin, _ := newPooledPair(t)
	one, two := a.pooled(""), a.pooled("")
	prepare := func(conn *pgconn.PgConn, name, sql string) string {
		_, err := conn.Prepare(t.Context(), name, sql, nil)
		return firstOr(nil, err)
	}
	run := func(conn *pgconn.PgConn, name string) string {
		result := conn.ExecPrepared(t.Context(), name, nil, nil, nil).Read()
		return firstOr([]string{string(append(result.Rows, [][]byte{nil})[0][0])}, result.Err)
	}
	const noon = "select extract(epoch from '1970-01-01 12:00'::timestamptz)::int / 3600"
	query(t, one, "set time zone utc")
	query(t, two, "set time zone 'Asia/Tokyo'")
	for i, step := range []struct{ got, want string }{
		{prepare(one, "p", "select 1"), ""}, {run(two, "p"), "26000"}, {prepare(two, "p", "select 2"), ""},
		{run(one, "p"), "1"}, {run(two, "p"), "2"}, {prepare(one, "p", "select 3"), "42P05"},
		{prepare(one, "", "select 4"), ""}, {run(two, ""), "26000"}, {run(one, ""), "4"},
		{prepare(one, "noon", noon), ""}, {prepare(two, "noon", noon), ""}, {run(one, "noon"), "12"}, {run(two, "noon"), "3"},
		{outcome(t, one, "select string_agg(statement, '') from pg_prepared_statements where name = 'p'"), "select 1"},
		{outcome(t, two, "execute p"), "2"}, {outcome(t, one, "deallocate p"), ""}, {run(two, "p"), "2"}, {run(one, "p"), "26000"},
		{prepare(one, "all", "select * from t"), ""}, {run(two, "p"), "2"}, {query(t, admin, "alter table t add w int"), ""},
		{run(one, "all"), "0A000"}, {outcome(t, one, "discard all"), ""}, {run(two, "p"), "2"}, {run(one, "noon"), "26000"},
	} {
		if step.got != step.want {
			t.Errorf("step %d gave %q, and not %q", i, step.got, step.want)
		}
	}
	if stats := a.poolStats(); stats.Pinned != 0 || stats.Backends != 1 {
		t.Errorf("the sessions did not share a backend: %+v", stats)
	}
}

func TestAPoolsQueueIsFairAndBoundedAndACancelHitsOnlyItsOwner(t *testing.T) {
	t.Parallel()
	a, _, admin, _ := newPooledPair(t, "cellmend.pool_queue=3", "cellmend.pool_wait=10m")
	holder, late := a.pooled(""), a.pooled("")
	query(t, late, "select 1")
	query(t, admin, "select pg_advisory_lock(1)")
	held := begin(t, holder, "select 'held' from pg_advisory_xact_lock(1)")
	eventually(t, "the backend is taken", func() bool { return query(t, admin, "select count(*) from pg_locks where not granted") == "1" })
	eventually(t, "SQL shows who has it", func() bool {
		return outcome(t, admin, `select client from json_to_recordset(pg_read_file('../../pool-clients')::json -> 'clients') as c (pid int, client text)
			join pg_locks using (pid) where not granted`) == holder.Conn().LocalAddr().String()
	})
	var waiters []*pgconn.PgConn
	var answers []<-chan string
	for n := range 3 {
		waiters = append(waiters, a.pooled(""))
		answers = append(answers, begin(t, waiters[n], "select nextval('s')"))
		eventually(t, "it waits", func() bool { return a.poolStats().Waiting == n+1 })
	}
	for _, sql := range []string{"insert into t values ('refused')", "begin"} {
		if other := a.pooled(""); outcome(t, other, sql) != "53300" || !other.IsClosed() {
			t.Errorf("a full queue did not end the session that sent %q", sql)
		}
	}
	must(t, errors.Join(late.CancelRequest(t.Context()), waiters[1].CancelRequest(t.Context())))
	if got := <-answers[1]; got != "error" || !waiters[1].IsClosed() {
		t.Errorf("a cancelled wait gave %q, and its session is closed: %v", got, waiters[1].IsClosed())
	}
	query(t, admin, "select pg_advisory_unlock(1)")
	if got := fmt.Sprint(<-held, " ", <-answers[0], " ", <-answers[2], " ", query(t, late, listRows)); got != "held 1 2 " {
		t.Errorf("the answers are %q", got)
	}
	asleep := begin(t, waiters[0], "select pg_sleep(600)")
	eventually(t, "it sleeps", func() bool {
		return query(t, admin, "select count(*) from pg_stat_activity where wait_event = 'PgSleep'") == "1"
	})
	signalled := query(t, admin, "select pid from pg_stat_activity where wait_event = 'PgSleep'")
	must(t, waiters[0].CancelRequest(t.Context()))
	if <-asleep != "error" || query(t, late, "select pg_backend_pid()") == signalled {
		t.Error("the statement went on, or its backend did, where a late signal could reach another session")
	}
}

func TestChangesOfAccessReachAPool(t *testing.T) {
	t.Parallel()
	a, _, admin, _ := newPooledPair(t)
	old := a.pooled("")
	query(t, old, "select 1")
	// The same password with a new salt is another one to the pool, so the very verifier is put back.
	verifier := query(t, admin, "select rolpassword from pg_authid where rolname = 'app'")
	for _, c := range [][3]string{
		{"alter role app password 'new'", "28P01", "alter role app password '" + verifier + "'"},
		{"alter role app nologin", "28000", "alter role app login"},
		{"alter role app valid until '2000-01-01'", "28P01", "alter role app valid until 'infinity'"},
		{"revoke connect on database postgres from public", "42501", "grant connect on database postgres to public"},
		{"alter role app connection limit 0", "53300", "alter role app connection limit -1"},
	} {
		query(t, admin, c[0])
		if _, err := a.dialPooled(""); firstOr(nil, err) != c[1] {
			t.Errorf("after %s, a login gave %v", c[0], err)
		}
		query(t, admin, c[2])
		time.Sleep(1100 * time.Millisecond) // so that the next login's answers may be remembered
		query(t, a.pooled(""), "select 1")
		query(t, old, listRows)
	}
	if query(t, admin, "revoke all on t from app"); outcome(t, old, listRows) != "42501" {
		t.Error("a revoked right still works")
	}
	query(t, admin, "alter role app set work_mem = 777")
	if got := query(t, a.pooled(""), "show work_mem"); got != "777kB" {
		t.Errorf("a new session has the default %s", got)
	}
	if got := outcome(t, old, "show work_mem"); got != "28000" {
		t.Errorf("with no backend left that has its defaults, an old session got %q", got)
	}
}

func TestAPooledClientOfAnOldPasswordEndsWithItsBackends(t *testing.T) {
	t.Parallel()
	a, _, admin, _ := newPooledPair(t)
	old := a.pooled("")
	query(t, old, "select 1")
	query(t, admin, "alter role app password 'new'")
	query(t, a.pooled("password=new"), "select 1")
	query(t, admin, "select pg_terminate_backend(pid, 30000) from pg_stat_activity where usename = 'app'")
	if got := outcome(t, old, "select 'served'"); got != "28000" {
		t.Errorf("the old password's client got %q", got)
	}
}

func TestASessionOfAnOutdatedLoginWaitsOnlyForABackendThatSuitsIt(t *testing.T) {
	t.Parallel()
	a, _, admin, _ := newPooledPair(t, "cellmend.pool_size=2")
	for _, change := range []string{"alter role app set work_mem = 777", "alter role app password 'new'"} {
		moved, holder, plain := a.pooled(""), a.pooled(""), a.pooled("")
		query(t, holder, "begin")
		query(t, moved, "set search_path = elsewhere")
		query(t, admin, change)
		query(t, admin, "select pg_terminate_backend(pid, 30000) from pg_stat_activity where usename = 'app' and state = 'idle'")
		waiting := begin(t, plain, "select 'served'")
		eventually(t, "it waits", func() bool { return a.poolStats().Waiting == 1 })
		if got := outcome(t, moved, "select 1"); got != "28000" {
			t.Errorf("after %q, the session that no backend suits got %q", change, got)
		}
		if query(t, holder, "commit"); <-waiting != "served" {
			t.Errorf("after %q, the session that a busy backend suits was not served", change)
		}
		query(t, admin, "select pg_terminate_backend(pid, 30000) from pg_stat_activity where usename = 'app'")
	}
}

func TestAPooledSessionFollowsAReloadOfWhatItHasNotSet(t *testing.T) {
	t.Parallel()
	a, _, admin, _ := newPooledPair(t)
	other := a.pooled("")
	configure := func(value string) {
		query(t, admin, "alter system set shop.vat = "+value)
		query(t, admin, "select pg_reload_conf()")
		eventually(t, "it is in force", func() bool { return query(t, other, "select current_setting('shop.vat', true)") == value })
	}
	query(t, admin, "set shop.vat = 0") // PostgreSQL 15 alters only a name that it knows
	configure("19")
	passing, same := a.pooled(""), a.pooled("")
	query(t, passing, "begin; set local shop.vat = 0; commit")
	query(t, same, "set shop.vat = 19")
	configure("21")
	eventually(t, "the reload reaches one session", func() bool { return query(t, passing, "show shop.vat") == "21" })
	if got := query(t, same, "show shop.vat"); got != "19" {
		t.Errorf("the session that has set it has %s", got)
	}
}

func TestAResetWaitsForNoOtherTransactionAndKeepsADefaultRole(t *testing.T) {
	t.Parallel()
	a, _, admin, _ := newPooledPair(t)
	query(t, admin, "alter role app set role = other")
	strict, other := a.pooled(""), a.pooled("")
	query(t, strict, "set session characteristics as transaction isolation level serializable, read only, deferrable")
	query(t, admin, "begin isolation level serializable; insert into t values ('open')")
	if got := outcome(t, other, "select current_user || ' ' || current_setting('transaction_isolation')"); got != "other read committed" {
		t.Errorf("the next session got %q", got)
	}
}

func TestAStandbysPooledSessionNeverWrites(t *testing.T) {
	t.Parallel()
	a, b, _, stop := newPooledPair(t)
	drawn := query(t, a.pooled(""), "select nextval('s')")
	reader := b.pooled("")
	query(t, reader, "set work_mem = 777")
	c := a.newNode()
	c.copyFrom(a)
	stop()
	b.catchUp(a)
	a.stop()
	b.lead(2)
	defer replicate(b, c)()
	if got := outcome(t, reader, "insert into t values ('standby')"); got == "" {
		t.Error("a standby's session has written")
	}
	writer := b.pooled("target_session_attrs=primary")
	if got := query(t, writer, "select concat_ws(' ', nextval('s') > "+drawn+", current_setting('work_mem'))"); got != "t 4MB" {
		t.Errorf("after the promotion, a new session has %q", got)
	}
}
