"""PostgreSQL's scenes. scenes.py says what a scene is."""

import contextlib, functools, pathlib, random, struct, threading, time
import scenes
from clients import FAILS, now, pg_open, sql
from scenes import NEVER, at_once, await_fault, catches_up, fault_of, meanwhile, must, outage, roles, saw, wait, writes
from sessions import TRANSFERS, transfer
from wire import Postgres

scene = functools.partial(scenes.scene, engines=["postgres"])


def ask(t, replica, *requests, timeout=20):
    """Sends each in one new session, and returns the last row's first value."""
    with contextlib.closing(Postgres(replica["addr"], t.w.password, timeout=timeout)) as conn:
        rows = [conn(text) for text in requests][-1]
        return rows[-1][0] if rows else None


def comes_true(t, replica, test, limit=30):
    return wait(lambda: ask(t, replica, "select " + test) == "t", limit)


def login(addr, password, **more):
    """Returns "ok", or the code of the refusal."""
    try:
        return Postgres(addr, password, **more).close() or "ok"
    except FAILS as e:
        return getattr(e, "code", str(e))


def data(replica, name):
    return pathlib.Path(replica["data_dir"], "postgres/current/data", name)


def mark(t, replica):
    """Leaves a file that a rewind or a copy would take away."""
    (path := data(replica, "mark" + t.w.token())).touch()
    return path


def outlive(t, how):
    t.do("kill", t.primary()["name"])
    saw(t, "outlived", how=how, took=writes(t))


# Standbys


def stick(t, replica, backend):
    """Stops a process while it waits for WAL. One that is caught at work looks like a wait for a disk, so it is stopped again."""

    def stuck():
        number = t.do("freeze-server", replica["name"], "--value", backend)
        with contextlib.suppress(*FAILS):
            event = ask(t, replica, f"select wait_event from pg_stat_activity where backend_type = '{backend}'", timeout=1)
            if event in ("RecoveryWalStream", "WalReceiverMain"):
                return True
        t.do("undo", number)

    must(wait(stuck) < NEVER, f"its {backend} never waited for WAL")


@contextlib.contextmanager
def blocking_replay(t, primary, standby, conflict="lock"):
    """Yields a reader whose lock or snapshot holds up replay, which changes no setting that the guard watches."""
    hold, *changes = dict(
        lock=["begin; lock bulk in access share mode", "truncate bulk"],
        snapshot=["begin isolation level repeatable read; table bulk", "insert into bulk values ('')", "delete from bulk", "vacuum (truncate false) bulk"],
    )[conflict]
    ask(t, standby, "alter system set max_standby_streaming_delay = -1", "select pg_reload_conf()")
    try:
        with contextlib.closing(pg_open(t.w, t.s, standby)) as reader:
            reader(hold)
            ask(t, primary, *changes)
            waits = "wait_event in ('relation', 'RecoveryConflictSnapshot') from pg_stat_activity where backend_type = 'startup'"
            must(comes_true(t, standby, waits) < NEVER, "replay was not held up")
            yield reader
    finally:
        wait(lambda: ask(t, standby, "alter system reset max_standby_streaming_delay", "select pg_reload_conf()"))


@scene("standbys")
def stick_standbys(t):
    """Each follower sticks once, and then one sticks again after each start."""

    def copied(replica, backend):
        path = mark(t, replica)
        stick(t, replica, backend)
        saw(t, "stuck", on=replica["name"], how=backend, took=catches_up(t, replica), copied=not path.exists(), again=again)
        return not path.exists()

    (_, first, second), again = roles(t), False
    with outage(t):
        copied(first, "walreceiver"), copied(second, "startup")
        time.sleep(6)  # The next then comes over 5 s after a start.
        again = True
        saw(t, "stuck-again", times=next((n for n in range(1, 6) if copied(first, "startup")), NEVER))


@scene("standbys")
def wait_for_queries(t):
    for conflict in "lock", "snapshot":
        primary, standby, _ = roles(t)
        with blocking_replay(t, primary, standby, conflict) as reader:
            time.sleep(15)
            saw(t, "long-query", how=conflict, fault=fault_of(t, standby)["name"], lasted=wait(lambda: reader("select 1"), 0.05) < NEVER)


@scene("promotions")
def pass_over_a_standby(t):
    """Each follower of one primary is held up in turn, so that no order of preference can pass by luck."""
    for how in "startup", "walreceiver", "reader", "backlog":
        for n in 0, 1:
            primary, *followers = roles(t)
            behind, other = followers[n], followers[1 - n]
            with blocking_replay(t, primary, behind) if how in ("reader", "backlog") else contextlib.nullcontext():
                if how == "backlog":
                    end = ask(t, primary, "insert into bulk select repeat('x', 8000) from generate_series(1, 12000)", "select pg_current_wal_lsn()")
                    waited = comes_true(t, other, f"pg_last_wal_replay_lsn() >= '{end}'")
                    must(waited + comes_true(t, behind, f"'{end}' - pg_last_wal_replay_lsn() > 80e6") < NEVER, "there is no backlog")
                elif how != "reader":
                    stick(t, behind, how)
                time.sleep(1.2)  # This is past the 0.5 s that count, and short of the 2.5 s that bring a restart.
                began = now()
                t.do("keep-down", primary["name"])
                saw(t, "passed-over", how=how, t0=began, behind=behind["name"], took=writes(t, other))
            roles(t)
            must(not t.run("switchover", t.s, "--to", primary["name"]), "the primary did not move back")
    ask(t, roles(t)[0], "truncate bulk")


@scene("promotions")
def promote_a_stuck_standby(t):
    """No standby can replay, so a promotion must give up and try again."""
    for backends in ("startup", "startup"), ("walreceiver", "walreceiver"), ("startup", "walreceiver"):
        primary, *followers = roles(t)
        for follower, backend in zip(followers, backends):
            stick(t, follower, backend)
        t.do("keep-down", primary["name"])
        saw(t, "all-stuck", how=backends, took=writes(t, *followers))


@scene("standbys")
def raise_limits(t):
    """One limit at a time is raised on a standby alone, which then becomes the primary."""
    for name in "max_connections", "max_worker_processes", "max_wal_senders", "max_prepared_transactions", "max_locks_per_transaction":
        primary, heir, other = roles(t)
        value, path = ask(t, primary, f"select current_setting('{name}')::int + 7"), mark(t, other)
        raised = f"current_setting('{name}')::int >= {value}"
        ask(t, heir, f"alter system set {name} = {value}")
        t.do("kill", heir["name"])
        must(comes_true(t, heir, raised) < NEVER and roles(t) and not t.run("switchover", t.s, "--to", heir["name"]), name + " was not raised")
        saw(t, "limit", how=name, took=comes_true(t, primary, raised) + comes_true(t, other, raised), copied=not path.exists())
    roles(t)
    outlive(t, "raised limits")


@scene("standbys")
def hold_standbys_back(t):
    """Standbys go stale under a hold, so that nothing repairs them. The gateways' readers must not notice."""
    for way in ("set", "--setting", "apply", "--value", "no"), ("freeze-server", "--value", "startup"), ("partition",), ("delay", "--delay", "4s"):
        primary, *followers = roles(t)
        must(not t.run("hold", t.s, "--reason", "test"), "the hold failed")
        try:
            links = "--peers", primary["name"]
            t.do(*way, *((followers[0]["name"], *links) if way[0] in ("partition", "delay") else (f["name"] for f in followers)))
            time.sleep(8)
        finally:
            t.do("heal", "fleet")
            t.site.undo("release", t.s)


# Access


@contextlib.contextmanager
def guest(t, primary):
    """Yields a new role, and a function that puts one line for it at the top of the primary's pg_hba.conf."""
    role, rules = f"guest{next(t.w.ids)}", data(primary, "pg_hba.conf")
    ask(t, primary, f"create role {role}s; create role {role} login password '{t.w.password}' in role {role}s")
    original = rules.read_text()
    yield role, lambda line: rules.write_text(line.replace("guest", role) + "\n" + original)


@scene("access")
def quote_keywords(t):
    primary = roles(t)[0]
    data(primary, "listed").write_text("all\n")
    with guest(t, primary) as (role, put):
        try:
            for names in "all guest", '"all" guest', '"postgres" "guest"', 'all "all"', "all +guests", 'all "+guests"', '"all" somebody', "@listed guest":
                put(f"host {names} all scram-sha-256")
                saw(t, "quoted", names=names, got=login(primary["addr"], t.w.password, user=role))
        finally:
            put("")


@scene("access")
def shut_out_everywhere(t):
    """A role that the primary has refused tries the gateways, and each replica as that restarts, and after a copy and a failover."""

    def knock(how, replicas):
        for replica in replicas:
            saw(t, "shut-out", how=how, on=replica["name"], got=login(replica["addr"], t.w.password, user=role, timeout=3))

    primary, *followers = roles(t)
    with guest(t, primary) as (role, put):
        must(login(primary["addr"], t.w.password, user=role) == "ok", "the role never got in")
        put("host all guest all reject")
    knock("a new line", [primary])
    knock("a new line", roles(t))
    for name in t.s, t.s + "_standby":
        saw(t, "shut-out", how=name, got=login(t.w.meta["gateways"][0], t.w.password, user=role, database=name + ".postgres"))
    for action, replica in ("kill", followers[0]), ("disk-empty", followers[1]), ("kill", primary):
        t.do(action, replica["name"])
        wait(lambda: knock(action, [replica]), 4)
        knock(action, roles(t))


@scene("access")
def log_in_as_the_guard(t):
    """The password is wrong, and the code tells a refusal of the role from one of the password."""
    for replica in roles(t):
        for more in {}, dict(tls=True), dict(tls=True, replication="database"), dict(tls=True, replication="true"):
            got = [login(replica["addr"], "wrong", user=user, **more) for user in ("cellmend_guard", "postgres")]
            saw(t, "as-guard", on=replica["name"], how=more, got=got)


GUARD = " from pg_authid where rolname = 'cellmend_guard'"


@scene("access")
def alter_the_guards_role(t):
    for change in "password 'known'", "password null", "nologin", "valid until '2001-01-01'":
        primary = roles(t)[0]
        left = ask(t, primary, f"alter role cellmend_guard {change}; select rolpassword" + GUARD) if "known" in change else ""
        left or ask(t, primary, f"alter role cellmend_guard {change}")
        sound = f"rolcanlogin and coalesce(rolvaliduntil > now(), true) and rolpassword <> '{left}'" + GUARD
        saw(t, "guard-altered", how=change, took=comes_true(t, primary, sound))
    outlive(t, "changes to the guard's role")


@scene("access")
def lock_the_guard_out(t):
    """The primary dies at once, which leaves the mend to a promotion. Or the guard gets time to notice, and every replica then dies."""

    def noticed():
        return fault_of(t, primary)["name"] == "database-alert" or ask(t, primary, "select " + sound) == "t"

    sound = "rolsuper and rolcanlogin" + GUARD
    for change in "rename to former_guard", "nosuperuser", "nosuperuser nologin password null":
        for action in "kill", "power-loss":
            primary = roles(t)[0]
            ask(t, primary, "alter role cellmend_guard " + change)
            unnoticed = 0 if action == "kill" else wait(noticed)
            t.do(action, primary["name"] if action == "kill" else t.s)
            took, members = writes(t), roles(t)
            if "rename" in change:
                ask(t, members[0], "drop owned by former_guard; drop role former_guard")
            back = sum(comes_true(t, member, sound) for member in members)
            left = [await_fault(t, member, lambda f: not f["name"])["name"] for member in members]
            saw(t, "guard-locked-out", how=[change, action], unnoticed=unnoticed, took=took, back=back, left=left)


# Each default that would harm a session, and the value that the clients' own roles get in its place.
DEFAULTS = {
    "default_transaction_read_only": ("on", "off"),
    "default_transaction_isolation": ("serializable", "'read committed'"),
    "statement_timeout": (1, 0),
    "idle_session_timeout": (1, 0),
    "search_path": ("''", "public"),
    "session_preload_libraries": ("missing", "plpgsql"),
    "role": ("pg_signal_backend", "none"),
}


@scene("access")
def change_the_defaults(t):
    users, primary = ("postgres", "member", "tenant"), roles(t)[0]
    spare = [f"alter role {user} in database postgres set {name} = {own}" for user in users for name, (_, own) in DEFAULTS.items()]
    harm = [f"alter {'role all' if 'timeout' in name else 'database postgres'} set {name} = {bad}" for name, (bad, _) in DEFAULTS.items()]
    ask(t, primary, "; ".join(spare + harm + ["alter database postgres connection limit 0"]))
    try:
        outlive(t, "harmful defaults")
        t.do("disk-empty", (follower := roles(t)[1])["name"])
        saw(t, "outlived", how="a copy under harmful defaults", took=catches_up(t, follower))
    finally:
        undo = [f"alter role {user} in database postgres reset all" for user in users]
        undo += "alter role all reset all", "alter database postgres reset all", "alter database postgres connection limit -1"
        wait(lambda: ask(t, t.primary(), "; ".join(undo), "select 1"))


# The port and slots


@scene("port")
def stop_reading(t):
    """Eight sessions ask for 25 MB each, and read none of it until 16 others have made a transfer."""
    primary, stalled, finished = roles(t)[0], threading.Barrier(9, timeout=30), threading.Event()

    def move(n, count, pause=lambda: None):
        with contextlib.suppress(*FAILS), contextlib.closing(pg_open(t.w, t.s, primary, tls=n // 4 % 2)) as conn:
            conn.sock.settimeout(30)
            transfer(t.w, conn, TRANSFERS[n % 4], count, pause)
            return True

    def others():
        stalled.wait()
        time.sleep(1)  # The buffers fill.
        try:
            return [move(n, 2100) for n in range(16)]
        finally:
            finished.set()

    slow = [functools.partial(move, n, 21000, lambda: (stalled.wait(), finished.wait())) for n in range(8)]
    quick, *slow = at_once(lambda job: job(), [others, *slow])
    saw(t, "unread", finished=[bool(done) for done in quick + slow])


@contextlib.contextmanager
def losing_the_tail(t, primary, *followers):
    """What the primary does meanwhile reaches no standby, and the standbys then go on without it."""
    with t.during("keep-down", *(follower["name"] for follower in followers)):
        yield
        t.do("keep-down", primary["name"])
    must(writes(t, *followers) < NEVER, "no standby took over")


@scene("port")
def abandon_commits(t):
    """A commit with no quorum stops waiting, while another session looks for its row."""
    for how in "cancel", "pg_cancel_backend", "pg_terminate_backend", "statement_timeout", "close":
        members, key = roles(t), t.w.token()
        writer, reader, admin = sessions = [pg_open(t.w, t.s, members[0]) for _ in range(3)]
        writer(f"set statement_timeout = {40 if how == 'statement_timeout' else 0}")
        pid = writer("select pg_backend_pid()")[0][0]

        def abandon():
            time.sleep(0.04)
            how.startswith("pg_") and admin.send(f"select {how}({pid})")
            how == "cancel" and writer.cancel()
            how == "close" and writer.sock.shutdown(2)
            time.sleep(0.04)
            reader.send(f"select key from log where key = '{key}'")

        with losing_the_tail(t, *members):
            writer.sock.settimeout(1), reader.sock.settimeout(0.5)
            told = wait(lambda: sql(t.w, writer, "put", f"call put('{key}')", abandon, sure=False, key=key)["r"] == "ok", 0.05)
            saw(t, "abandoned", how=how, told=told < NEVER, shown=wait(reader.result, 0.05) < NEVER)
        for conn in sessions:
            conn.close()


@scene("port")
def cut_large_records(t):
    """A sender or a receiver ends while a record of 20 MB is on a thin link. One with a wrong checksum would stop replay."""
    for action, n in ("kill", 0), ("kill", 1), ("power-loss", 0):
        members, key = roles(t), t.w.token()
        large = f"insert into log (key) select '{key}' from pg_logical_emit_message(true, 'large', repeat(md5('{key}'), 655360)) returning id"
        with contextlib.closing(pg_open(t.w, t.s, members[0])) as conn:
            t.do("bandwidth", members[0]["name"], "--mbit", 60)
            with meanwhile(t, 4, action, members[n]["name"]):
                wait(lambda: sql(t.w, conn, "put", large, key=key), 0.05)


@scene("archive")
def inherit_arrears(t):
    """A primary loses its disk while the archive is down. The restore at the end needs the segments that it owed."""
    t.s = t.w.shards[0]
    primary, archive = roles(t)[0], pathlib.Path(t.site.lab, "archive", t.s)
    archive.chmod(0o500)
    try:
        owed = [ask(t, primary, f"call put('{t.w.token()}')", "select pg_walfile_name(pg_switch_wal() - 1)") for _ in range(8)]
        t.do("disk-empty", primary["name"])
        must(writes(t) + catches_up(t, primary) < NEVER and not any((archive / name).exists() for name in owed), "nothing is owed")
    finally:
        archive.chmod(0o700)
    saw(t, "arrears", took=wait(lambda: all((archive / name).exists() for name in owed), 80))


# Requests that tell their client of a new value of the sequence `shared`. A list goes by the extended protocol.
DRAWS = [
    "select drawn()",
    ["select drawn()"],
    "table fresh",
    "insert into triggered default values returning id",
    "insert into defaulted default values returning 'drawn:' || id",
    "call fetch_id(null)",
    "declare c cursor for table fresh; fetch c; close c",
    "do $$ begin perform drawn(); end $$; select 'drawn:' || lastval()",
    "copy (table fresh) to stdout",
    "select case n when 1 then drawn() else repeat('x', 1000) end from generate_series(1, 300) n",
    "do $$ begin raise notice '%', drawn(); end $$",
    "do $$ begin raise exception '%', drawn(); end $$",
    "do $$ begin execute 'listen c' || pg_backend_pid(); perform pg_notify('c' || pg_backend_pid(), drawn()); end $$",
    "do $$ begin perform set_config('application_name', drawn(), false); end $$",
]


@scene("port")
def lose_drawn_values(t):
    """Values are drawn in every way from a record that no standby gets. The next primary gives the same ones out."""

    def draw(conn, request):
        t0, conn.heard = now(), []
        wait(lambda: conn(request), 0.05)
        saw(t, "draw", t0=t0, key="shared", r="ok", on=conn.on, out=conn.heard)
        return conn.heard

    for cache, lead in (1, "select"), (1, "begin"), (10, "begin; do $$ begin perform drawn(); end $$"):
        members = roles(t)
        conns = [pg_open(t.w, t.s, members[0], tls=random.random() < 0.5) for _ in DRAWS]
        must(all(map(draw, conns, DRAWS)), "with no fault, a client heard no value")
        ask(t, members[0], f"alter sequence shared cache {cache}", "select setval('shared', nextval('shared'))")  # The next draw needs a new record.
        with losing_the_tail(t, *members):
            for conn in conns:
                conn.sock.settimeout(0.5)
            at_once(lambda n: wait(lambda: lead == "select" or [conns[n](lead)], 0.05) < NEVER and draw(conns[n], DRAWS[n]), range(len(DRAWS)))
        for conn in conns:
            conn.close()
        with contextlib.closing(pg_open(t.w, t.s, roles(t)[0])) as conn:
            must(draw(conn, "select drawn() from generate_series(1, 400)"), "the next primary gave no value")
    time.sleep(6)  # An alert takes a few seconds.
    saw(t, "alerts", left=[fault_of(t, member)["name"] for member in roles(t)])


@scene("slots")
def kill_a_slots_maker(t):
    """The primary dies as soon as it has made a slot. It must keep nothing of that when it is back as a standby."""
    for _ in range(3):
        old, name = roles(t)[0], f"fresh{next(t.w.ids)}"
        ask(t, old, f"select pg_create_logical_replication_slot('{name}', 'test_decoding')")
        t.do("kill", old["name"])
        writes(t)
        new = roles(t)[0]
        usable = wait(lambda: ask(t, new, f"select count(*) from pg_logical_slot_peek_changes('{name}', null, null)"), 0.05) < NEVER
        kept = new["name"] != old["name"] and comes_true(t, old, "count(*) = 0 from pg_replication_slots") == NEVER
        saw(t, "new-slot", usable=usable, kept=kept, left=await_fault(t, old, lambda f: not f["name"])["name"])
        ask(t, new, f"select pg_drop_replication_slot('{name}')")


@scene("slots")
def borrow_the_standbys_name(t):
    """A consumer streams under the name that is likeliest to be taken for the guard's, and then under the real one."""
    primary, follower, _ = roles(t)
    for name in "cellmend_relay", ask(t, primary, "show synchronous_standby_names").strip('"'):
        with contextlib.closing(pg_open(t.w, t.s, primary, replication="database", application_name=name)) as conn:
            slot, start, *_ = conn(f"CREATE_REPLICATION_SLOT namesake{next(t.w.ids)} TEMPORARY LOGICAL test_decoding")[0]
            conn(f"START_REPLICATION SLOT {slot} LOGICAL 0/0")
            conn.confirm(struct.pack("!II", *(int(half, 16) for half in start.split("/"))))
            confirmed = f"flush_lsn is not null from pg_stat_replication where usename = 'postgres' and application_name = '{name}'"
            must(comes_true(t, primary, confirmed) < NEVER, "the stream confirmed nothing, and so could not count")
            if name == "cellmend_relay":
                saw(t, "namesake", state=ask(t, primary, f"select sync_state from pg_stat_replication where application_name = '{name}'"))
            else:
                saw(t, "impostor", alert=await_fault(t, primary, lambda f: f["name"] == "database-alert", 10)["name"])
    for _ in range(3):
        before = ask(t, follower, "show synchronous_standby_names")
        t.do("kill", follower["name"])
        catches_up(t, follower)
        saw(t, "standby-name", before=before, after=ask(t, follower, "show synchronous_standby_names"))
