"""PostgreSQL clients that hold a conversation: transactions sent a statement at a time, and sessions that depend on their own state."""

import contextlib, random, time
from clients import FAILS, WHERE, now, pg_open, sql
from wire import Refused

SCHEMA = """create table sightings (key text);
create procedure refuse(wanted text) language plpgsql as $$ begin if exists (select from log where key = wanted) then raise 'there'; end if; end $$;
create function remember(v text) returns text language sql as $$ select set_config('app.inner', v, false) $$;
create table uploads (n serial, line text); create table bulk (pad text); alter table bulk alter pad set storage plain;
create procedure put(k text) language plpgsql as $$ begin insert into log (key) values (k); commit; end $$;
create sequence shared; create view fresh as select 'drawn:' || nextval('shared') as id;
create function drawn() returns text language plpgsql as $$ begin return 'drawn:' || nextval('shared'); end $$;
create procedure fetch_id(inout id text) language plpgsql as $$ begin id := drawn(); end $$;
create table defaulted (id bigint default nextval('shared')); create table triggered (id text);
create function fill() returns trigger language plpgsql as $$ begin new.id := drawn(); return new; end $$;
create trigger fill before insert on triggered for each row execute function fill()"""

# Ways to learn whether a row is there, and the answer that says it is not. ROW stands for the query that finds it.
SIGHTS = [
    ("ROW", "SELECT 0"),
    ("insert into sightings ROW", "INSERT 0 0"),
    ("insert into sightings ROW returning key", "INSERT 0 0"),
    ("merge into sightings using (ROW) r on false when not matched then insert values (r.key)", "MERGE 0"),
    ("insert into sightings select 1 / count(*) from (ROW) r", "22012"),
    ("do $$ begin if exists (ROW) then raise 'there'; end if; end $$", "DO"),
    ("call refuse('KEY')", "CALL"),
    ("copy (ROW) to stdout", "COPY 0"),
]
# What may come before one, in the same request or pipeline.
LEADS = [], [], ["set local work_mem = '5MB'"], ["savepoint a"], ["insert into sightings values ('lead')"]


def sight(w, conn, leads, inside):
    """Asks after the newest row that any client of this process has had acknowledged."""
    key, (text, absent) = w.latest[conn.s], random.choice(SIGHTS)
    statements = [*leads, text.replace("ROW", "select key from log where key = 'KEY'").replace("KEY", key)]
    request = random.choice([statements, "; ".join(statements)])
    sql(w, conn, "sight", request, key=key, absent=absent, what=text, commits=not inside and text.startswith(("insert", "merge")))


def pg_inquirer(w, s, how):
    """Rolls its transactions back, so it is seldom stuck in a commit when its server is deposed."""

    def step(conn):
        if s not in w.latest:
            return
        if random.random() < 0.1:
            return sight(w, conn, [], False)
        conn("begin")
        sight(w, conn, random.choice(LEADS), True)
        conn("rollback")

    w.loop(lambda: pg_open(w, s, how), step, 0.08)


def pg_idle_writer(w, s):
    """Commits writes that change nothing, and so have no record in the log."""

    def step(conn):
        text = random.choice(["delete from kv where key = 'none'", "update kv set n = 0 where key = 'none'"])
        if random.random() < 0.5:
            conn(["begin", text])
            text = "commit"
        sql(w, conn, "no-op", random.choice([text, [text]]), what=text, commits=True)

    w.loop(lambda: pg_open(w, s, "direct"), step, 0.1)


def pg_teller(w, s, how):
    """Moves money and logs a key, a statement at a time."""

    def step(conn):
        token, (a, b) = w.token(), sorted(random.sample(range(10), 2))
        for text in (
            "begin",
            f"update bank set balance = balance - 3 where n = {a}",
            f"insert into log (key) values ('{token}')",
            f"update bank set balance = balance + 3 where n = {b}",
        ):
            if sql(w, conn, "statement", random.choice([text, [text]]), first=text == "begin")["r"] != "ok":
                raise OSError("start afresh")
        sql(w, conn, "put", random.choice(["commit", ["commit"]]), key=token, moves=[a, b])

    w.loop(lambda: pg_open(w, s, how), step, 0.1)


# What gives a session some state, and what shows it. V stands for a number.
STATES = [
    ("set lock_timeout = V", "select setting from pg_settings where name = 'lock_timeout'"),
    ("set app.tenant = V", "select current_setting('app.tenant', true)"),
    ("select set_config('app.tenant', 'V', false)", "select current_setting('app.tenant', true)"),
    ("select remember('V')", "select current_setting('app.inner', true)"),
    ("set role pg_read_all_data", "select V where current_user = 'pg_read_all_data'"),
    ("set session authorization pg_read_all_data", "select V where session_user = 'pg_read_all_data'"),
    ("prepare kept as select V", "execute kept"),
    ("create temp table kept as select V", "select * from kept"),
    ("declare kept scroll cursor with hold for select V", "fetch first from kept"),
    ("select pg_advisory_lock(V)", "select objid from pg_locks where locktype = 'advisory' and pid = pg_backend_pid()"),
    ('listen "V"', "select pg_listening_channels()"),
]


def pg_stateful(w, s):
    """Keeps a session for each kind of state, and asks each in turn whether it still has it."""
    conns = {}
    while w.running():
        for make, show in STATES:
            try:
                if make not in conns:
                    conns[make] = conn = pg_open(w, s, "gateway")
                    conn.v = str(random.randrange(10**5, 10**6))
                    conn(make.replace("V", conn.v))
                sql(w, conns[make], "state", show.replace("V", conns[make].v), what=make, v=conns[make].v)
            except FAILS:
                with contextlib.suppress(KeyError):
                    conns.pop(make).close()
            w.rest(0.15)


def pg_revoked(w, s):
    """Changes its own password, and then reports which server has its session."""

    def connect():
        with contextlib.closing(pg_open(w, s, "gateway")) as admin:
            admin(f"drop role if exists leaver; create role leaver login superuser password '{w.password}'")
        conn = pg_open(w, s, "gateway", user="leaver")
        conn("alter role leaver password 'another'")
        conn.started = conn("select pg_postmaster_start_time()")[0][0]
        return conn

    w.loop(connect, lambda conn: sql(w, conn, "revoked", "select pg_postmaster_start_time()", v=conn.started), 0.3)


def pg_outdated(w, s):
    """Changes its role's default, which is for later logins only."""

    def connect():
        conn = pg_open(w, s, "gateway", user="tenant")
        conn.v = conn("show search_path")[0][0]
        conn(f"alter role tenant set search_path = release{next(w.ids)}")
        return conn

    w.loop(connect, lambda conn: sql(w, conn, "state", "show search_path", what="alter role", v=conn.v), 0.3)


TRANSFERS = "result", "copy to", "copy from", "pipeline"


def transfer(w, conn, way, count, pause=lambda: None):
    """Moves rows that no other transfer has, of which each thousandth is a megabyte. It pauses before it reads them.
    In a pipeline, each third of them is followed by an error, and by a statement that must be skipped."""
    t0, salt, rows, ending = now(), f"{random.getrandbits(32):08x}", [], dict(whole=False)
    select = f"select n || repeat('{salt}', case n % 1000 when 0 then 131072 else 1 + n % 61 end) from generate_series({{}}, {{}}) n".format
    due = [str(n) + salt * (1 + n % 61 if n % 1000 else 131072) for n in range(1, count + 1)]
    requests = {
        "result": [random.choice([select(1, count), [select(1, count)]])],
        "copy to": [f"copy ({select(1, count)}) to stdout"],
        "copy from": ["select line from uploads order by n; rollback"],
        "pipeline": [[select(n + 1, n + count // 3), "select 1 / 0", "select 'skipped'"] for n in range(0, count, count // 3)],
    }[way]
    try:
        if way == "copy from":
            conn.upload = due
            conn("begin; copy uploads (line) from stdin")
        for request in requests:
            conn.send(request)
        pause()
        for _ in requests:
            try:
                conn.result()
                conn.rows += [["no error"]] * (way == "pipeline")
            except Refused as e:
                if (way, e.code) != ("pipeline", "22012"):
                    raise
            finally:
                rows += conn.rows
        ending["whole"] = True
    except Refused as e:
        ending["code"] = e.code
        raise
    finally:
        right = next((n for n, row in enumerate(rows) if row != due[n : n + 1]), len(rows))
        w.log("bulk", s=conn.s, t0=t0, t1=now(), way=way, asked=count, came=len(rows), right=right, **ending)


def pg_mover(w, s):
    """Makes transfers of many packets. One that a fault cuts short must be right as far as it came."""

    def step(conn):
        transfer(w, conn, random.choice(TRANSFERS), random.choice([300, 300, 1200]))

    w.loop(lambda: pg_open(w, s, random.choice(["gateway", "direct"]), tls=random.random() < 0.5), step, 0.5, 10)


def pg_doubter(w, s):
    """Spends most of its time inside a transaction. Each new session asks what became of the last few."""
    recent = []

    def connect():
        conn = pg_open(w, s, "direct")
        for began, key, xid, on in recent[-4:]:
            sql(w, conn, "fate", f"select pg_xact_status('{xid}'), {WHERE}", key=key, began=began, ran_on=on)
        return conn

    def step(conn):
        began, key = now(), w.token()
        recent.append((began, key, conn(f"begin; insert into log (key) values ('{key}'); select pg_current_xact_id()")[0][0], conn.on))
        time.sleep(random.uniform(0, 0.2))
        sql(w, conn, "put", "commit", key=key)

    w.loop(connect, step, 0.005, 30)


def pg_intruder(w, s):
    """Keeps a session that a standby has taken, and asks again and again whether it has become a primary's."""

    def step(conn):
        sql(w, conn, "role", "select pg_sleep(0.05) is null or pg_is_in_recovery()")

    w.loop(lambda: pg_open(w, s, random.choice(["gateway", "direct", "direct"]), standby=True), step, 0.02, 100)


# What a session can leave in a backend. V stands for a number that is the session's own.
TRACES = [
    "set app.member = V",
    "select remember('V')",
    "set role deputy",
    "create temp table own as select V",
    "prepare own as select V",
    "select pg_advisory_lock(V)",
    'listen "V"',
]
LOOK = """select concat_ws(' ', nullif(current_setting('app.member', true), ''), nullif(current_setting('app.inner', true), ''),
nullif(current_user, 'member'), to_regclass('pg_temp.own'))"""
DEEP_LOOK = """select concat_ws(' ', (select string_agg(name, ' ') from pg_prepared_statements where from_sql),
(select string_agg(c, ' ') from pg_listening_channels() c),
(select string_agg(objid::text, ' ') from pg_locks where locktype = 'advisory' and pid = pg_backend_pid()))"""


def pg_member(w, s):
    """Short sessions of one role, which take turns at its pool's backends. Each looks for what another has left, and then leaves something.
    The last look pins a session, so most go without it."""

    def step(conn):
        own, trace = str(random.randrange(10**5, 10**6)), random.choice(TRACES)
        sql(w, conn, "leftovers", random.choice([LOOK, [LOOK]]), v="")
        if random.random() < 0.2:
            sql(w, conn, "leftovers", DEEP_LOOK, v="")
            pid, waits = conn("select pg_backend_pid(), current_setting('synchronous_commit')")[0]
            w.log("backend", s=s, t1=now(), pooled=int(pid) != conn.pid, gated=waits == "off")
        conn(trace.replace("V", own))
        shows = dict(zip(TRACES, [own, own, "deputy", "own"])).get(trace, "")
        for _ in range(3):
            w.rest(0.1)
            sql(w, conn, "state", random.choice([LOOK, [LOOK]]), what=trace, v=shows)

    w.loop(lambda: pg_open(w, s, random.choice(["gateway", "direct"]), user="member"), step, 0.1, 1)


def pg_sleeper(w, s):
    """A pooled session at a gateway that is idle nearly all the time."""

    def connect():
        conn = pg_open(w, s, "gateway", user="member")
        conn("set app.member = 7")
        return conn

    def step(conn):
        since = now()
        time.sleep(random.uniform(2, 6))
        sql(w, conn, "state", LOOK, what="set app.member", v="7", idle_since=since, gateway=conn.addr)

    w.loop(connect, step, 0)


def jobs(w):
    each = [(f, how) for f in (pg_inquirer, pg_teller) for how in ("gateway", "direct")]
    each += [(pg_idle_writer,), (pg_stateful,), (pg_revoked,), (pg_outdated,), (pg_mover,), (pg_member,), (pg_doubter,), (pg_intruder,)]
    each += [(pg_member,), (pg_sleeper,), (pg_sleeper,), (pg_sleeper,)] * w.meta["pool"]
    return [(f, s, *args) for s in w.shards for f, *args in each]
