"""The clients of a MySQL shard. They record the same kinds of request as PostgreSQL's, so the same rules judge them."""

import contextlib, random, re, struct
from clients import FAILS, filling, now, sql
from wire import MySQL

SCHEMA = """create database shop; use shop;
create table log (id bigint auto_increment primary key, k varchar(40) unique, pad mediumtext);
create table kv (k varchar(40) primary key, n bigint default 0, v text);
insert into kv (k) values ('c0'), ('c1'), ('c2'), ('c3'), ('r0'), ('r1'), ('r2'), ('r3'), ('beat');
create table bank (n int primary key, balance int default 100); insert into bank (n) values (0), (1), (2), (3), (4), (5), (6), (7), (8), (9);
create table sightings (id bigint auto_increment primary key, k varchar(40)); create table ballast (n int primary key, v text);
create role binlog_reader; grant binlog_reader to admin"""


def connect(w, s, read_only=False):
    """Picks a replica by `read_only`, as routers do. A follower on which that is wrong still counts as a standby in the record."""
    replicas, failure = w.ps("replica", s), OSError("no such replica")
    for replica in random.sample(replicas, len(replicas)):
        try:
            conn = MySQL(replica["addr"], w.password, "shop", w.patience + 0.5)
            refuses, leads = conn("select @@read_only, @@rpl_semi_sync_source_enabled")[0]
        except FAILS as e:
            failure = e
            continue
        if int(refuses) == read_only:
            conn.sock.settimeout(12)
            conn.on, conn.via, conn.s, conn.standby = replica["name"], "direct", s, leads == "0"
            return conn
        conn.close()
    raise failure


def through_gateway(w, s):
    conn = MySQL(w.meta["gateways"][s], w.password, "shop", 12)
    conn.on, conn.via, conn.s, conn.standby = re.search(r"replicas/([^/]+)", conn("select @@datadir")[0][0])[1], "gateway", s, False
    return conn


def must(result):
    if result["r"] != "ok":
        raise OSError("start afresh")


def read(w, conn):
    counter, register = f"c{w.key(4)}", f"r{w.key(4)}"
    kind, text, key = random.choice(
        [
            ("count", f"select n from kv where k = '{counter}'", counter),
            ("read", f"select v from kv where k = '{register}'", register),
            ("recent", "select k from log order by id desc limit 4", None),
            ("sum", "select sum(balance) from bank", None),
        ]
    )
    sql(w, conn, kind, text, key=key)


def step(w, conn):
    pick, token, n = random.random(), w.token(), w.key(4)
    insert = f"insert into log (k, pad) values ('{token}', repeat('{token}', {random.choices([1, 10000], [50, 1])[0]}))"
    if pick < 0.25:
        sql(w, conn, "put", insert + "; select last_insert_id()", key=token)
    elif pick < 0.3:
        must(sql(w, conn, "prepare", f"xa start '{token}'; {insert}; xa end '{token}'; xa prepare '{token}'", key=token))
        sql(w, conn, "put", f"xa commit '{token}'", sure=False, key=token)
    elif pick < 0.5:
        sql(w, conn, "incr", f"update kv set n = last_insert_id(n + 1) where k = 'c{n}'; select last_insert_id()", key=f"c{n}")
    elif pick < 0.6:
        sql(w, conn, "write", f"update kv set v = '{token}' where k = 'r{n}'", key=f"r{n}", v=token)
    elif pick < 0.7:
        a, b = sorted(random.sample(range(10), 2))
        move = "update bank set balance = balance + {} where n = {}".format
        for text in "begin", move(-3, a), insert, move(3, b):
            must(sql(w, conn, "statement", text))
        sql(w, conn, "put", "commit", key=token, moves=[a, b])
    else:
        read(w, conn)


def mixed(w, s, way=connect):
    w.loop(lambda: way(w, s), lambda conn: step(w, conn), 0.025, 400)


def impatient(w, s):
    """Hangs up on a commit that has not returned in 50 ms."""

    def put(conn):
        conn.sock.settimeout(0.05)
        token = w.token()
        sql(w, conn, "put", f"insert into log (k) values ('{token}')", key=token, impatient=True)

    w.loop(lambda: connect(w, s), put, 0.1)


def follower_writer(w, s):
    """Writes to followers, so that some writes are refused."""

    def put(conn):
        token = w.token()
        if sql(w, conn, "put", f"insert into log (k) values ('{token}')", key=token)["r"] == "ok":
            raise OSError("it has been promoted")

    w.loop(lambda: connect(w, s, read_only=True), put, 0.2, 20)


def reader(w, s, read_only):
    w.loop(lambda: connect(w, s, read_only), lambda conn: read(w, conn), 0.03, 300 if read_only else None)


# Ways to learn whether a row is there, and the answer that says it is not.
SIGHTS = [
    ("ROW", "SELECT 0"),
    ("ROW for share", "SELECT 0"),
    ("insert into sightings (k) ROW", "OK 0"),
    ("do (select n from bank where not exists (ROW))", "1242"),
]


def inquirer(w, s):
    """Asks after the newest row that any client of this process has had acknowledged."""

    def ask(conn):
        if key := w.latest.get(s):
            text, absent = random.choice(SIGHTS)
            conn("begin")
            sql(w, conn, "sight", text.replace("ROW", f"select k from log where k = '{key}'"), key=key, absent=absent, what=text)
            conn("rollback")

    w.loop(lambda: connect(w, s), ask, 0.05, 100)


def idle_writer(w, s):
    texts = "delete from kv where k = 'none'", "update kv set n = 0 where k = 'r0'", "insert ignore into bank (n) values (0)"
    w.loop(lambda: connect(w, s), lambda conn: sql(w, conn, "no-op", random.choice(texts), commits=True), 0.1, 100)


def janitor(w, s):
    """Rolls back what it has twice found prepared."""

    def sweep(conn):
        before, conn.prepared = getattr(conn, "prepared", set()), {row[3] for row in conn("xa recover")}
        for gid in before & conn.prepared:
            sql(w, conn, "rollback", f"xa rollback '{gid}'", key=gid)

    w.loop(lambda: connect(w, s), sweep, 2)


CHANGES = [
    "create table if not exists A (id serial primary key, note text)",
    "create table if not exists A (id serial primary key, note text)",
    "create table A (id serial primary key) select k as note from kv",
    "insert into A (note) select uuid() from bank",
    "insert into A (note) select uuid() from bank",
    "drop table if exists A",
    "truncate A",
    "rename table A to spare, B to A, spare to B",
    "alter table A add column more datetime(6) default now(6)",
    "alter table A drop column more, algorithm = copy",
    "alter table A partition by hash (id) partitions 3",
    "alter table A coalesce partition 1",
    "alter table A remove partitioning",
    "alter table A add fulltext words (note)",
    "rename table A to B.moved",
    "optimize table A",
    "analyze table A",
    "create trigger on_A before insert on A for each row set new.note = uuid()",
    "create or replace view of_A as select id from A",
    "create database A",
    "drop database if exists A",
    "create user A identified by random password",
    "drop user if exists A",
]


def migrator(w, s):
    """Schema changes, many of which fail. The replicas must agree on what they leave."""

    def change(conn):
        a, b = random.sample(range(3), 2)
        sql(w, conn, "change", random.choice(CHANGES).replace("A", f"staging{a}").replace("B", f"staging{b}"))

    w.loop(lambda: connect(w, s), change, 0.1, 100)


QUERY, XID, TABLE_MAP, WRITE_ROWS, GTID = 2, 16, 19, 30, 33


def binlog_reader(w, s):
    """Reads the log by GTIDs, and goes on at any replica after a failure. It records the keys that were committed to the table `log`."""
    has = {}  # by a server's UUID, the number of its last transaction that has been read whole

    def subscribe():
        conn = connect(w, s, random.random() < 0.5)
        conn("set @source_binlog_checksum = @@global.binlog_checksum, @source_heartbeat_period = 1000000000")
        known = struct.pack("<Q", len(has)) + b"".join(uuid + struct.pack("<QQQ", 1, 1, last + 1) for uuid, last in has.items())
        conn.number, conn.gtid = 0, {}
        conn.put(struct.pack("<BHIIQI", 0x1E, 4, 4711, 0, 4, len(known)) + known)
        return conn

    def take(conn):
        event = conn.message()
        if event[0]:
            raise OSError("ended")
        kind, body = event[5], event[20:]
        prepared = kind == QUERY and re.search(rb"XA COMMIT X'(\w+)'", body)
        if kind == GTID:
            has.update(conn.gtid)
            conn.gtid, conn.keys = dict([struct.unpack_from("<16sQ", body, 1)]), []
        elif kind == TABLE_MAP:
            conn.in_log = b"\x04shop\0\x03log\0" in body
        elif kind == WRITE_ROWS and conn.in_log:
            conn.keys.append(body[22 : 22 + body[21]].decode())  # the key follows the event's head, the row's nulls and its id
        elif kind == XID or prepared:
            keys = [bytes.fromhex(prepared[1].decode()).decode()] if prepared else conn.keys
            w.log("decoded", s=s, t1=now(), on=conn.on, r="ok", how="binlog", out=keys)

    w.loop(subscribe, take, 0)


def look(w, replica):
    with contextlib.closing(MySQL(replica["addr"], w.password, "shop", w.patience)) as conn:
        rows = {k: (n, v) for k, n, v in conn("select k, n, v from kv")}
        refuses, leads = conn("select @@super_read_only, @@rpl_semi_sync_source_enabled and not @@read_only")[0]
        threads = [row[10:12] for row in conn("show replica status")]
    right = leads == "1" or (refuses, threads) == ("1", [["Yes", "Yes"]])
    return dict(
        on=replica["name"], primary=leads == "1", right=right, beat=float(rows["beat"][1] or 0), count=rows["c0"][0], value=rows["r0"][1]
    )


def beat(w, s, addr):
    with contextlib.closing(MySQL(addr, w.password, "shop", 4)) as conn:
        conn(f"update kv set v = '{now()!r}' where k = 'beat'")


def load(w, rows):
    with contextlib.closing(connect(w, w.shards[-1])) as conn:
        conn("replace into ballast values " + ", ".join(f"({n}, '{filling()}')" for n in rows))


def final(w, replica):
    conn = MySQL(replica["addr"], w.password, "shop", 30)
    data = {k: k for (k,) in conn("select k from log")}
    data.update((k, n if k[0] == "c" else v) for k, n, v in conn("select k, n, v from kv"))
    data.update(("id of " + k, n) for k, n in conn("select k, id from log"))
    data.update(("balance " + n, int(balance)) for n, balance in conn("select n, balance from bank"))
    data.update(("prepared " + row[3], row[3]) for row in conn("xa recover"))
    data.update(conn("checksum table " + ", ".join(name for name, kind in conn("show full tables") if kind != "VIEW" and name != "kv")))
    names = "show databases; select user from mysql.user; select trigger_name from information_schema.triggers; show tables"
    return dict(data, sum=conn("select sum(balance) from bank")[0][0], names=sorted(conn(names)))


def jobs(w):
    each = [(mixed,), (mixed, through_gateway)] * 2 + [(impatient,), (follower_writer,)]
    each += [(reader, False), (reader, True), (inquirer,), (idle_writer,), (janitor,), (migrator,), (binlog_reader,)]
    return [(f, s, *args) for s in w.shards for f, *args in each]
