"""The clients and observers. Each writes what it sent and got back to the record; none judges anything."""

import contextlib, glob, hashlib, itertools, json, os, random, re, select, struct, threading, time, urllib.error, urllib.request
from wire import Postgres, Redis, Refused

now, FAILS = time.time, (OSError, Refused, IndexError)  # the last if a shard has no replica left


class World:
    """What all clients of one process share."""

    def __init__(self, out, name):
        self.out, self.name, self.ids, self.lock = out, name, itertools.count(), threading.Lock()
        self.meta = json.load(open(out + "/meta.json"))
        self.password, self.shards = open(self.meta["lab"] + "/password").read().strip(), self.meta["shards"]
        self.file, self.read_at = open(f"{out}/{name}.jsonl", "a", buffering=1), 0
        self.patience = 3 if self.meta["crowded"] else 1  # the seconds that a direct login may take
        self.latest = {}  # by shard, the last key that was acknowledged

    def log(self, kind, **fields):
        line = json.dumps(dict(kind=kind, **fields)) + "\n"
        with self.lock:
            self.file.write(line)

    def running(self):
        return not os.path.exists(self.out + "/stop")

    def ps(self, kind, shard=None):
        if now() - self.read_at > 0.5:
            self.procs, self.read_at = json.load(open(self.out + "/ps.json")), now()
        return [p for p in self.procs if p["kind"] == kind and shard in (None, p.get("shard"))]

    def token(self):
        return f"{self.name}.{next(self.ids)}"

    def shard(self):
        """Skewed, and the hot one moves every 10 s."""
        rank = random.choices(range(len(self.shards)), [1 / (n + 1) for n in range(len(self.shards))])[0]
        return self.shards[(rank + int(now() / 10)) % len(self.shards)]

    @staticmethod
    def key(count):
        return random.choices(range(count), [1 / (n + 1) for n in range(count)])[0]

    def rest(self, mean):
        if mean:
            time.sleep(min(5, random.expovariate(1 / mean) * self.meta["pace"]))

    def loop(self, connect, step, rest, sessions=None):
        """Calls step(conn) until the load ends, and connects again after any failure."""
        while self.running():
            with contextlib.suppress(*FAILS), contextlib.closing(connect()) as conn:
                for _ in range(sessions or 10**9):
                    if not self.running():
                        break
                    step(conn)
                    self.rest(rest)
            time.sleep(0.05)


def filling():
    """A row of ballast: about 1 KiB, which compresses by half."""
    return os.urandom(500).hex()


def digest(rows):
    return [len(rows), hashlib.md5("\n".join(sorted(map(json.dumps, rows))).encode()).hexdigest()]


def churn(w, load):
    """Rewrites rows all over the last shard's ballast, so that its files change under each copy."""
    while w.running():
        with contextlib.suppress(*FAILS):
            load(w, sorted(random.sample(range(w.meta["ballast"]), 30)))
        w.rest(0.3)


# simdb


def outcome(reply):
    return (
        dict(r="ok", out=reply)
        if not isinstance(reply, Refused)
        else dict(r="unknown" if str(reply).startswith("UNKNOWN") else "refused", why=str(reply)[:90])
    )


def pipeline(w, conn, ops, via):
    """ops are (kind, fields, words). Sends them together, and records each."""
    t0, failure = now(), None
    try:
        conn.send(*(words for _, _, words in ops))
    except OSError as e:
        failure = e
    for kind, fields, _ in ops:
        try:
            result = dict(r="unknown", why="connection") if failure else outcome(conn.reply())
        except OSError as e:
            failure, result = e, dict(r="unknown", why="connection")
        if isinstance(result.get("out"), str):
            result["out"] = result["out"].rstrip("#")
        w.log(kind, t0=t0, t1=now(), via=via, **fields, **result)
    if failure:
        raise failure
    return result


def sim_op(w, s):
    pick, tag, token = random.random(), "{@%s}" % s, w.token()
    if pick < 0.3:
        size = random.choices([0, 2000, 200000], [300, 20, 0.5])[0]
        return "put", dict(s=s, key=token, size=size), ("SET", tag + token, token + "#" * size)
    key = f"c{w.key(4)}" if pick < 0.65 else f"r{w.key(4)}"
    if pick < 0.5:
        return "incr", dict(s=s, key=key), ("INCRBY", tag + key, 1)
    if pick < 0.65:
        return "count", dict(s=s, key=key), ("GET", tag + key)
    return (
        ("write", dict(s=s, key=key, v=token), ("SET", tag + key, token))
        if pick < 0.8
        else ("read", dict(s=s, key=key), ("GET", tag + key))
    )


def sim_gateway(w):
    return Redis(random.choice(w.ps("gateway"))["addr"], w.password)


def sim_mixed(w):
    w.loop(
        lambda: sim_gateway(w),
        lambda c: pipeline(w, c, [sim_op(w, w.shard()) for _ in range(random.choice([1, 1, 2, 8]))], "gateway"),
        0.02,
        500,
    )


def sim_direct(w, s):
    """Clings to one replica until it has refused for a while, whatever its role."""

    def step(conn):
        conn.refusals = getattr(conn, "refusals", 0) + (pipeline(w, conn, [sim_op(w, s)], conn.on)["r"] != "ok")
        if conn.refusals > 5:
            raise OSError("try another")

    def connect():
        replica = random.choice(w.ps("replica", s))
        conn = Redis(replica["addr"], w.password, 6)
        conn.on = replica["name"]
        return conn

    w.loop(connect, step, 0.03)


def sim_ordered(w):
    """Long pipelines on keys that only this connection uses."""

    def step(conn):
        conn.own, ops = getattr(conn, "own", w.token()), []
        for _ in range(random.choice([4, 12, 40])):
            s, n = w.shard(), next(w.ids) * 1000
            key = f"{conn.own}.{w.key(2)}"
            op = random.choices(["GET", "SET", "INCR", "DEL"], [5, 2, 3, 1])[0]
            ops.append(("ordered", dict(s=s, key=key, op=op, v=n), (op, "{@%s}own-%s" % (s, key), *[n] * (op == "SET"))))
        pipeline(w, conn, ops, "gateway")

    w.loop(lambda: sim_gateway(w), step, 0.06)


def sim_odd(w):
    """Commands that must change nothing, and keys that are placed by their hash."""

    def step(conn):
        s, token, hashed = w.shard(), w.token(), f"user:{w.key(50)}"
        tag = "{@%s}" % s
        pipeline(
            w,
            conn,
            [
                ("multi", {}, ("MULTI",)),
                ("put", dict(s=s, key=token, never=True), ("SET", tag + token, token)),
                ("never", dict(what="EXEC"), ("EXEC",)),
                ("never", dict(what="overflow"), ("INCRBY", tag + "big", 2**63)),
                ("shardof", dict(key=hashed), ("SHARDOF", hashed)),
                ("shardof", dict(key=hashed), ("SHARDOF", "x{%s}y" % hashed)),
            ],
            "gateway",
        )
        with contextlib.closing(Redis(random.choice(w.ps("gateway") + w.ps("replica", s))["addr"], None, 2)) as stranger:
            token = w.token()
            pipeline(w, stranger, [("put", dict(s=s, key=token, never=True), ("SET", tag + token, token))], "no-auth")

    w.loop(lambda: sim_gateway(w), step, 0.3)


def sim_astray(w):
    """Sends a key that is placed by its hash to the replicas of the shards that do not own it."""

    def step(conn):
        key = f"astray:{w.token()}"
        owner = conn("SHARDOF", key)
        replica = random.choice([p for p in w.ps("replica") if p["shard"] != owner])
        with contextlib.closing(Redis(replica["addr"], w.password, 2)) as wrong:
            commands = ("SET", key, 1), ("GET", key), ("INCR", key), ("DEL", key)
            pipeline(w, wrong, [("never", dict(what=f"{words[0]} of a key of {owner}"), words) for words in commands], replica["name"])

    w.loop(lambda: sim_gateway(w), step, 0.2)


def sim_once(w, s):
    """Speaks ONCE itself, and sends each write until two replies have come, to any replica."""
    session, conn = random.getrandbits(62), None
    for seq in itertools.count(1):
        since, replies = None, 0
        while replies < 2:
            if not w.running():
                return
            try:
                if not conn:
                    conn = Redis(random.choice(w.ps("replica", s))["addr"], w.password, 2)
                index = conn("ATTACH", "lab", s)
                since = index if since is None else since
                result = pipeline(
                    w,
                    conn,
                    [
                        (
                            "once",
                            dict(s=s, key=str(session), seq=seq),
                            ("ONCE", session, seq, 0, since, "INCRBY", "{@%s}once%d" % (s, session), 1),
                        )
                    ],
                    "direct",
                )
                replies += result["r"] == "ok"
                time.sleep(0.1)
            except FAILS:
                conn = time.sleep(0.03)


def sim_look(w, replica):
    with contextlib.closing(Redis(replica["addr"], w.password, 1)) as conn:
        tag = "{@%s}" % replica["shard"]
        conn.send(("INFO", "replication"), ("LOCALGET", tag + "beat"), ("LOCALDIGEST",), ("LOCALGET", tag + "c0"), ("LOCALGET", tag + "r0"))
        text, beat, digest, count, value = (conn.reply() for _ in range(5))
    info = dict(line.split(":", 1) for line in text.splitlines() if ":" in line)
    sound = lambda reply: None if isinstance(reply, Refused) else reply
    right = (
        info["role"] == "primary"
        and info["read-only"] == "no"
        or all(info[k] == "yes" for k in ("fetch", "apply", "ack", "read-only", "proven", "streaming"))
    )
    return dict(
        on=info["replica"],
        primary=info["role"] == "primary",
        term=int(info["term"]),
        right=right,
        proven=info["proven"] == "yes",
        addr=replica["addr"],
        source=info.get("streaming") == "yes" and info["source"],
        beat=float(sound(beat) or 0),
        digest=sound(digest),
        count=sound(count),
        value=sound(value),
    )


def sim_beat(w, s, addr):
    with contextlib.closing(Redis(addr, w.password, 4)) as conn:
        conn("SET", "{@%s}beat" % s, repr(now()))


def sim_load(w, rows):
    with contextlib.closing(sim_gateway(w)) as conn:
        conn.send(*(("SET", "{@%s}ballast%d" % (w.shards[-1], n), filling()) for n in rows))
        for _ in rows:
            conn.reply()


def sim_final(w, replica):
    conn, cursor, data, tag = Redis(replica["addr"], w.password, 30), 0, {}, "{@%s}" % replica["shard"]
    while True:
        cursor, pairs = conn("LOCALSCAN", cursor, 500)
        data.update((k.removeprefix(tag), v.rstrip("#")) for k, v in zip(pairs[::2], pairs[1::2]))
        data.update(("size of " + k.removeprefix(tag), v.count("#")) for k, v in zip(pairs[::2], pairs[1::2]) if "#" in v)
        if not int(cursor):
            ballast = "".join(key + data.pop(key) for key in sorted(data) if key.startswith("ballast"))
            return dict(data, ballast=hashlib.md5(ballast.encode()).hexdigest())


def simdb(w):
    return [(sim_mixed,)] * 6 + [(sim_ordered,)] * 3 + [(sim_odd,), (sim_astray,)] + [(f, s) for s in w.shards for f in (sim_direct, sim_once)]


# PostgreSQL

SCHEMA = """create table log (id bigserial, key text primary key, pad text); create index on log (id);
create table kv (key text primary key, n bigint default 0, v text); create sequence draws; create sequence cached cache 5;
insert into kv (key) select p || n from unnest(array['c', 'r']) p, generate_series(0, 3) n; insert into kv (key) values ('beat');
create table bank as select n, 100 as balance from generate_series(0, 9) n;
create table copied (key text primary key); create table ballast (n int primary key, v text); create extension amcheck;
create extension pg_visibility"""
# A gateway takes sessions along to a new primary, so some requests have this as a second column.
WHERE = "current_setting('data_directory')"
WHO = f"select {WHERE}, pg_is_in_recovery(), pg_postmaster_start_time()"


def pg_identify(conn, s, via):
    """Asks a new session where it is."""
    conn.sock.settimeout(12)
    path, recovering, conn.started = conn(WHO)[0]
    conn.on, conn.via, conn.s, conn.standby = re.search(r"replicas/([^/]+)", path)[1], via, s, recovering == "t"
    return conn


def pg_through_gateway(w, s, standby, database, **more):
    """Names the shard in either way: in the database's name, or apart from it."""
    addr, target = random.choice(w.meta["gateways"]), s + "_standby" * standby
    names = random.choice([dict(database=f"{target}.{database}"), dict(database=database, options=f"-c cellmend.shard={target}")])
    login = dict(s=s, t0=now(), standby=standby, gateway=addr)
    try:
        conn = Postgres(addr, w.password, timeout=40, **names, **more)
    except FAILS as e:
        w.log("login", **login, t1=now(), r="failed", why=str(e)[:160], code=getattr(e, "code", ""))
        raise
    pg_identify(conn, s, "gateway")
    w.log("login", **login, t1=now(), r="ok", on=conn.on, recovering=conn.standby)
    return conn


def pg_open(w, s, how, standby=False, database="postgres", **more):
    """how is "gateway", "direct" for any replica that has the role, or one replica."""
    if how == "gateway":
        return pg_through_gateway(w, s, standby, database, **more)
    replicas, failure = w.ps("replica", s) if how == "direct" else [how], OSError("no such replica")
    for replica in random.sample(replicas, len(replicas)):
        try:
            conn = pg_identify(Postgres(replica["addr"], w.password, database, timeout=w.patience, **more), s, "direct")
        except FAILS as e:
            failure = e
            continue
        if how != "direct" or conn.standby == standby:
            return conn
        conn.close()
    raise failure


def sql(w, conn, kind, text, between=None, sure=True, **fields):
    """Records one request. An ERROR counts as a refusal only where the statement was one transaction."""
    t0, failure, conn.rows = now(), None, []
    try:
        conn.send(text)
        if between:
            between()
        result = dict(r="ok", rows=conn.result(), tag=conn.tag)
        if kind == "put":
            w.latest[conn.s] = fields["key"]
    except FAILS as e:
        failure = e if isinstance(e, OSError) or e.fatal else None
        result = dict(
            r="unknown" if failure or not sure else "refused",
            why=str(e)[:300],
            code=getattr(e, "code", None),
            rows=conn.rows if isinstance(e, Refused) else [],
        )
    conn.rows, rows = [], result.pop("rows")
    result["out"] = [r[0] for r in rows] if kind in ("recent", "decoded", "draw") else rows[0][0] if rows else None
    if rows and len(rows[0]) == 2:
        conn.on = re.search(r"replicas/([^/]+)", rows[0][1])[1]
    elif conn.via == "gateway" and not conn.standby:
        result["may_have_moved"] = True
    if conn.notices:
        result["notice"], conn.notices = conn.notices[0][:60], []
    w.log(kind, t0=t0, t1=now(), s=conn.s, on=conn.on, via=conn.via, **{"standby": True} if conn.standby else {}, **fields, **result)
    if failure:
        raise failure
    return result


def pg_reads(w, conn):
    pick = random.random()
    if pick < 0.35:
        key = f"c{w.key(4)}"
        sql(w, conn, "count", f"select n, {WHERE} from kv where key = '{key}'", key=key)
    elif pick < 0.55:
        key = f"r{w.key(4)}"
        sql(w, conn, "read", f"select v from kv where key = '{key}'", key=key)
    elif pick < 0.85:
        sql(w, conn, "recent", "select key from log order by id desc limit 4")
    else:
        sql(w, conn, "sum", "select sum(balance) from bank")


def pg_step(w, conn):
    pick, token = random.random(), w.token()
    insert = f"insert into log (key, pad) values ('{token}', repeat(md5('{token}'), {random.choices([1, 3000], [50, 1])[0]}))"
    if pick < 0.15:
        sql(w, conn, "put", f"{insert} returning id, {WHERE}", key=token)
    elif pick < 0.2:
        sql(w, conn, "put", f"{insert}; notify news, '{token}'", key=token, notifies=True)
    elif pick < 0.23 and not w.meta["newer_postgres"]:  # A major upgrade refuses prepared transactions.
        if sql(w, conn, "prepare", f"begin; {insert}; prepare transaction '{token}'", key=token)["r"] != "ok":
            raise OSError("start afresh")
        sql(w, conn, "put", f"commit prepared '{token}'", sure=False, key=token)
    elif pick < 0.38:
        key = f"c{w.key(4)}"
        sql(w, conn, "incr", f"update kv set n = n + 1 where key = '{key}' returning n, {WHERE}", key=key)
    elif pick < 0.46:
        key = f"r{w.key(4)}"
        sql(w, conn, "write", f"update kv set v = '{token}' where key = '{key}' returning null, {WHERE}", key=key, v=token)
    elif pick < 0.51:
        a, b = sorted(random.sample(range(10), 2))
        move = "update bank set balance = balance + {} where n = {}".format
        sql(w, conn, "put", f"{move(-3, a)}; {insert}; {move(3, b)}", key=token, moves=[a, b])
    elif pick < 0.53:
        sql(w, conn, "draw", "select pg_current_xact_id()", key="transaction IDs")
    elif pick < 0.62:
        name = random.choice(["draws", "cached"])
        if (
            sql(
                w, conn, "draw", f"begin; select nextval('{name}') from generate_series(1, {random.choice([1, 1, 40])}); rollback", key=name
            )["r"]
            != "ok"
        ):
            raise OSError("start afresh")
    elif pick < 0.64 and conn.s == w.shards[0]:
        sql(w, conn, "unlogged", "insert into scratch default values returning id", started=conn.started)
    else:
        pg_reads(w, conn)


def pg_mixed(w, s, how, user="postgres"):
    w.loop(lambda: pg_open(w, s, how, user=user), lambda c: pg_step(w, c), 0.025, 400)


def pg_reader(w, s, how, standby):
    """Only reads, so it is never stuck in a commit when its server is deposed."""

    def step(conn):
        pg_reads(w, conn)
        if standby and how == "gateway" and random.random() < 0.03:
            token = w.token()
            sql(w, conn, "put", f"insert into log (key) values ('{token}')", key=token, for_standby=True)

    w.loop(lambda: pg_open(w, s, how, standby), step, 0.03, 300 if standby else None)


def pg_impatient(w, s):
    """Cancels each commit that has not returned in 30 ms."""

    def step(conn):
        def between():
            if not select.select([conn.sock], [], [], 0.03)[0]:
                with contextlib.suppress(OSError):
                    conn.cancel()

        token = w.token()
        sql(w, conn, "put", f"insert into log (key) values ('{token}')", between, key=token, impatient=True)

    w.loop(lambda: pg_open(w, s, random.choice(["gateway", "direct"])), step, 0.04)


def pg_listener(w, s):
    def step(conn):
        conn("listen news")
        conn.since = getattr(conn, "since", now())
        if conn.notified:
            w.log("notified", s=s, t1=now(), on=conn.on, r="ok", out=conn.notified, since=conn.since)
        conn.notified = []

    w.loop(lambda: pg_open(w, s, "direct"), step, 0.05)


def pg_janitor(w, s):
    """Rolls back what was prepared long ago, and vacuums."""

    def step(conn):
        for (gid,) in conn("select gid from pg_prepared_xacts where prepared < now() - interval '3 s'"):
            sql(w, conn, "rollback", f"rollback prepared '{gid}'", key=gid)
        conn("vacuum kv, bank")

    w.loop(lambda: pg_open(w, s, "gateway"), step, 2)


UPKEEP = "checkpoint", "reindex table concurrently bank", "create database spare", "drop database if exists spare", "vacuum (freeze) log"


def pg_migrator(w, s):
    """Schema changes. Each transaction also logs a key, so that its fate is known."""

    def step(conn):
        token, n = w.token(), random.randrange(3)
        change = random.choice(
            [
                f"create table if not exists staging{n} (id serial primary key, note text); truncate staging{n}; insert into staging{n} (note) values ('x')"
            ]
            * 3
            + [
                f"drop table if exists staging{n}",
                "create temp table t (n int) on commit drop; insert into t values (1)",
                "do $$ begin perform lo_unlink(lo_from_bytea(0, 'abc')); end $$",
                "analyze kv",
                f"create table if not exists staging{n} (id serial primary key, note text); alter table staging{n} alter note type text using note || 'x'",
            ]
        )
        sql(w, conn, "put", f"{change}; insert into log (key) values ('{token}')", key=token)
        if random.random() < 0.04 * w.meta["pace"]:
            conn(random.choice(UPKEEP))

    w.loop(lambda: pg_open(w, s, "gateway"), step, 0.15)


KEY = r"key\[text\]:'([^']+)'"


def pg_slot(w, conn, name):
    if not conn(f"select 1 from pg_replication_slots where slot_name = '{name}'"):
        w.log("slot-missing", s=conn.s, key=name, t1=now(), on=conn.on, started=conn.started)
        conn(f"select pg_create_logical_replication_slot('{name}', 'test_decoding')")
    w.log("slot-there", s=conn.s, key=name, t1=now(), on=conn.on, started=conn.started)


def pg_decoder(w, s):
    def connect():
        conn = pg_open(w, s, "direct")
        pg_slot(w, conn, "polled")
        return conn

    w.loop(
        connect,
        lambda c: sql(
            w,
            c,
            "decoded",
            f"select substring(data from $${KEY}$$) from pg_logical_slot_get_changes('polled', null, null) where data like 'table public.log:%'",
            how="sql",
        ),
        0.3,
    )


def pg_peeker(w, s):
    """Reads a slot in the way that needs no consent: it peeks, and then advances past what it has got."""

    def connect():
        conn = pg_open(w, s, random.choice(["gateway", "direct"]))
        pg_slot(w, conn, "peeked")
        return conn

    def step(conn):
        rows = conn("select lsn, left(data, 200) from pg_logical_slot_peek_changes('peeked', null, null)")
        keys = [key for _, data in rows if data.startswith("table public.log:") for key in re.findall(KEY, data)]
        w.log("decoded", s=s, t1=now(), on=conn.on, r="ok", how="peek", out=keys)
        if commits := [lsn for lsn, data in rows if data.startswith("COMMIT")]:
            conn(f"select pg_replication_slot_advance('peeked', '{commits[-1]}')")

    w.loop(connect, step, 0.3, 50)


FORBIDDEN = [
    "create unlogged table fleeting (n int)",
    "create unlogged sequence fleeting",
    "create table fleeting (n int); alter table fleeting set unlogged",
    "do $$ begin execute 'create unl' || 'ogged table fleeting as select 1'; end $$",
    "select count(*) from pg_logical_slot_get_changes('peeked', null, null)",
    "select count(*) from pg_logical_slot_get_binary_changes('peeked', null, 1)",
    "do $$ begin execute 'select pg_logical_slot_' || 'get_changes(''peeked'', null, null)'; end $$",
]


def pg_forbidden(w, s):
    """Asks for what a shard with no consent must refuse. A poll that got through would also make pg_peeker miss changes."""

    def step(conn):
        token, text = w.token(), random.choice([text for text in FORBIDDEN if not (w.meta["no_slots"] and "peeked" in text)])
        sql(w, conn, "put", f"{text}; insert into log (key) values ('{token}')", key=token, never=True, what=text)

    w.loop(lambda: pg_open(w, s, random.choice(["gateway", "direct"])), step, 0.4, 5)


SETTINGS = "gin_fuzzy_search_limit", "gin_pending_list_limit"


def alter_system(w, conn, name):
    """Sets a harmless setting to a value that rises with the time."""
    value = int(now() * 1000) % 10**9
    sql(w, conn, "alter", f"alter system set {name} = {value}", sure=False, key=name, v=value)


def pg_administrator(w, s):
    def step(conn):
        for name in SETTINGS:
            sql(w, conn, "setting", f"select max(setting::int) from pg_file_settings where name = '{name}'", key=name)
        if random.random() < 0.3:
            alter_system(w, conn, SETTINGS[0])

    w.loop(lambda: pg_open(w, s, "gateway"), step, 0.2)


def pg_streamer(w, s):
    def connect():
        conn = pg_open(w, s, "direct", replication="database")
        pg_slot(w, conn, "streamed")
        conn("START_REPLICATION SLOT streamed LOGICAL 0/0")
        return conn

    def step(conn):
        kind, body = conn.message()
        if kind != "d":
            raise OSError("ended")
        if body[25:].startswith(b"table public.log:"):
            w.log("decoded", s=s, t1=now(), on=conn.on, r="ok", how="stream", out=re.findall(KEY, body[25:200].decode()))
        if body[:1] == b"k":
            conn.confirm(body[1:9])

    w.loop(connect, step, 0)


def pg_resumer(w, s):
    """Goes on from the end of the last transaction that it has read whole, and confirms no more than that."""
    position = bytes(8)

    def connect():
        conn = pg_open(w, s, random.choice(["gateway", "direct"]))
        with contextlib.closing(conn):
            pg_slot(w, conn, "resumed")
        conn = pg_open(w, s, conn.via, replication="database")
        conn("START_REPLICATION SLOT resumed LOGICAL %X/%X" % struct.unpack("!II", position))
        conn.keys = []
        return conn

    def step(conn):
        nonlocal position
        kind, body = conn.message()
        if kind != "d":
            raise OSError("ended")
        if body[25:].startswith(b"table public.log:"):
            conn.keys += re.findall(KEY, body[25:200].decode())
        elif body[25:].startswith(b"COMMIT"):
            w.log("decoded", s=s, t1=now(), on=conn.on, r="ok", how="resume", out=conn.keys)
            position, conn.keys = body[1:9], []
        if body[:1] == b"k":
            conn.confirm(position)

    w.loop(connect, step, 0)


def pg_publisher(w):
    def step(conn):
        token = w.token()
        conn(f"insert into copied values ('{token}')")
        w.log("published", s=w.shards[0], key=token, t1=now())

    w.loop(lambda: Postgres(w.meta["publisher"], w.password), step, 0.05)


def pg_look(w, replica):
    with contextlib.closing(Postgres(replica["addr"], w.password, timeout=w.patience)) as conn:
        path, recovering, beat, count, value, paused, source, read_only = (
            conn("""select current_setting('data_directory'), pg_is_in_recovery(), (select v from kv where key = 'beat'),
            (select n from kv where key = 'c0'), (select v from kv where key = 'r0'), case when pg_is_in_recovery() then pg_is_wal_replay_paused() end,
            current_setting('primary_conninfo'), current_setting('default_transaction_read_only')""")[0]
        )
    return dict(
        on=re.search(r"replicas/([^/]+)", path)[1],
        primary=recovering == "f",
        right=read_only == "off" and (recovering == "f" or paused == "f" and source != ""),
        beat=float(beat or 0),
        count=count,
        value=value,
    )


def pg_beat(w, s, addr):
    with contextlib.closing(Postgres(addr, w.password, timeout=4)) as conn:
        conn(f"update kv set v = '{now()!r}' where key = 'beat'")


def pg_load(w, rows):
    values = ", ".join(f"({n}, '{filling()}')" for n in rows)
    with contextlib.closing(pg_open(w, w.shards[-1], "direct")) as conn:
        conn(f"insert into ballast values {values} on conflict (n) do update set v = excluded.v")
        if random.random() < 0.03:
            conn("vacuum ballast")


# The observers write to kv until the very end, and pg_class has columns that are changed in place.
PG_TABLES = """select oid::regclass from pg_class where relkind = 'r' and relpersistence = 'p' and relname <> 'kv'
and (relnamespace = 'public'::regnamespace or relname in ('pg_attribute', 'pg_index', 'pg_authid', 'pg_largeobject'))"""
PG_INDEXES = """select bt_index_check(c.oid, true) from pg_class c join pg_index on indexrelid = c.oid
where indisvalid and relpersistence = 'p' and (relnamespace = 'public'::regnamespace or indrelid = 'pg_class'::regclass)"""
PG_MAPS = """select relname, blkno from pg_class, pg_visibility(oid) where relkind = 'r' and relpersistence = 'p' and relname <> 'kv'
and relnamespace = 'public'::regnamespace and all_visible and not pd_all_visible"""


def pg_final(w, replica):
    conn = Postgres(replica["addr"], w.password, timeout=30)
    data = {k: k for (k,) in conn("select key from log union all select key from copied")}
    data.update(("id of " + k, n) for k, n in conn("select key, id from log"))
    data.update(("balance " + n, int(balance)) for n, balance in conn("select n, balance from bank"))
    data.update(("rows of " + name, digest(conn(f"select * from {name}"))) for (name,) in conn(PG_TABLES))
    data["version"] = conn("select current_setting('server_version_num')::int / 10000")[0][0]
    data.update((k, n if k[0] == "c" else v) for k, n, v in conn("select key, n, v from kv"))
    data.update(("prepared " + k, k) for (k,) in conn("select gid from pg_prepared_xacts"))
    try:
        conn(PG_INDEXES)
        if pages := conn(PG_MAPS):
            raise Refused(f"these pages are wrongly mapped as all visible: {pages[:3]}")
    except Refused as e:
        data["corrupt"] = f"{replica['name']}: {e}"
    return dict(data, sum=conn("select sum(balance) from bank")[0][0])


def postgres(w):
    each = [
        (pg_mixed, "gateway"),
        (pg_mixed, "gateway"),
        (pg_mixed, "direct"),
        (pg_reader, "direct", False),
        (pg_reader, "gateway", True),
        (pg_reader, "direct", True),
        (pg_impatient,),
        (pg_listener,),
        (pg_janitor,),
        (pg_migrator,),
    ]
    consenting, strict = w.shards
    jobs = [(f, s, *args) for s in w.shards for f, *args in each]
    if w.meta["no_slots"] and not w.meta["newer_postgres"]:
        jobs.remove((pg_migrator, strict))  # A lost tail that changes a schema needs a rewind.
    jobs += [(pg_mixed, consenting, "gateway", "lazy")] * 2 + [(pg_publisher,), (pg_forbidden, strict), (pg_administrator, strict)]
    return jobs + [(pg_decoder, consenting), (pg_streamer, consenting), (pg_resumer, consenting), (pg_peeker, strict)] * (not w.meta["no_slots"])


# Observers


def prober(w, s, beat):
    """New clients, from an address that no partition cuts. Each writes the time, and waits for 4 s. They try every replica once the last to answer has stopped."""
    last = dict(on=None, t1=0)

    def one(replica):
        t0 = now()
        with contextlib.suppress(*FAILS):
            beat(w, s, replica["addr"])
            last.update(on=replica["name"], t1=now())
            w.log("probe", s=s, t0=t0, **last)

    while not os.path.exists(w.out + "/end"):
        for replica in w.ps("replica", s):
            if replica["name"] == last["on"] or now() - last["t1"] > 0.6:
                threading.Thread(target=one, args=(replica,), daemon=True).start()
        time.sleep(0.3)


def looker(w, s, look):
    """Asks each replica itself."""
    busy = set()

    def one(replica):
        t0 = now()
        try:
            seen = look(w, replica)
        except (*FAILS, KeyError, AttributeError) as e:
            seen = dict(on=replica["name"], why=str(e)[:70])
        w.log("look", s=s, t0=t0, t1=now(), **seen)
        busy.discard(replica["name"])

    while not os.path.exists(w.out + "/end"):
        for replica in w.ps("replica", s):
            if replica["name"] not in busy:
                busy.add(replica["name"])
                threading.Thread(target=one, args=(replica,), daemon=True).start()
        time.sleep(0.6 * min(2, w.meta["pace"]))


def get(w, agent, path):
    request = urllib.request.Request(
        f"http://{agent['addr']}{path}", headers={"Authorization": "Bearer " + open(w.meta["lab"] + "/viewer-token").read().strip()}
    )
    try:
        with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request, timeout=3) as reply:
            return reply.status, reply.read().decode()
    except urllib.error.HTTPError as e:
        return e.code, ""


def reporter(w, agent):
    """What `status`, `status SHARD` and the load balancer's check say, at one agent."""
    for turn in itertools.count():
        if os.path.exists(w.out + "/end"):
            return
        with contextlib.suppress(OSError, ValueError, KeyError):
            t0, s = now(), random.choice(w.shards)
            seen = json.loads(get(w, agent, "/api/overview")[1])
            w.log(
                "status",
                t0=t0,
                t1=now(),
                agent=agent["name"],
                shards={
                    x["name"]: [x["health"][7:].lower(), x["primary"], int(x["term"]), x["stale"], x["exposed"]] for x in seen["shards"]
                },
                stores={x["name"]: x["reach"][6:].lower() for x in seen["stores"]},
                outlook=seen["failovers"]["outlook"],
                holds=len(seen["holds"]),
                faults=[[f["fault"].get(k) for k in ("name", "shard", "replica", "scope")] for f in seen["faults"]],
            )
            inspection = json.loads(get(w, agent, "/api/shards/" + s)[1])["inspection"]
            record = inspection["record"]
            for replica in filter(lambda x: x.get("status"), inspection["replicas"]):
                w.log(
                    "condition",
                    s=s,
                    t1=now(),
                    on=replica["member"]["id"],
                    **{k: replica["status"][k] for k in ("unusable", "unready", "disk", "proven", "lost_data")},
                )
            if record:
                w.log(
                    "record",
                    s=s,
                    t1=now(),
                    term=int(record["term"]),
                    primary=record["primary"],
                    cohort={m["id"]: m["host"] for m in record["cohort"]},
                    cause=record["cause"],
                    policy=record["policy"],
                    at=int(record["committed_unix_ms"]) / 1000,
                )
            for replica in w.ps("replica", s):
                t0 = now()
                w.log(
                    "balancer",
                    s=s,
                    on=replica["name"],
                    code=get(w, agent, f"/primary/{s}/{replica['name']}")[0],
                    t0=t0,
                    t1=now(),
                    agent=agent["name"],
                )
            if turn % 10 == 0:
                labels = set(re.findall(r'="([^"]*)"', get(w, agent, "/metrics")[1]))
                w.log(
                    "http",
                    t1=now(),
                    agent=agent["name"],
                    healthz=get(w, agent, "/healthz")[0],
                    readyz=get(w, agent, "/readyz")[0],
                    named=[label for label in labels if re.match(r"s\d{4}|.-host\d", label)],
                )
        time.sleep(0.7 * min(2, w.meta["pace"]))  # The rules take a report to hold until the next.


def tailer(w):
    """Copies the audit trails as they grow, since a fault may delete them, and a power cut may shorten them."""
    copied = set()
    for last in iter(lambda: os.path.exists(w.out + "/end"), None):
        for path in (
            glob.glob(w.meta["lab"] + "/data/*/replicas/*/**/trail-*")
            + glob.glob(w.meta["lab"] + "/data/*/trail-*")
            + glob.glob(w.meta["lab"] + "/data/*/trail*/trail-*")
        ):
            with contextlib.suppress(OSError), open(path, "rb") as file:
                for line in [line for line in file if line.endswith(b"\n") and line not in copied]:
                    copied.add(line)
                    with contextlib.suppress(ValueError, IndexError):
                        w.log("trace", **json.loads(line.split(b" ", 2)[2]))
        if last:
            return
        time.sleep(0.25)


def timekeeper(w):
    """Records each time that the observers themselves woke late."""
    while not os.path.exists(w.out + "/end"):
        t0 = now()
        time.sleep(0.05)
        if now() - t0 > 0.25:
            w.log("stall", t0=t0, t1=now())


def observers(w, beat, look):
    of_shards = [job for s in w.shards for job in ((prober, s, beat), (looker, s, look))]
    return of_shards + [(reporter, a) for a in w.ps("agent")] + [(tailer,), (timekeeper,)]


def serve(out, name, jobs, part=0, parts=1):
    w = World(out, name)
    threads = [threading.Thread(target=f, args=(w, *args), daemon=True) for f, *args in jobs(w)[part::parts]]
    for t in threads:
        t.start()
    for t in threads:
        t.join()
