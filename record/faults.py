"""The faults and operators' commands. Each is recorded as a `fault` with its span, and what the promises let one expect of it:

harmless  no term may change and writes go on      repair   a replica's fault, to be put right within 30 s
failover  the primary is lost                      other    only the safety promises are judged
"""

import contextlib, datetime, json, random, subprocess, threading, time
from clients import FAILS, alter_system, now, pg_open, sql

KINDS = {}


def fault(expect, engines=("simdb", "postgres", "mysql"), loses=False, alone=False, weight=1, needs=None):
    """loses: it destroys synced data, so only one may be unrepaired at a time. alone: it is left out when faults overlap.
    needs: the flag of record.py without which it can't run. One with no weight runs only if --only names it."""

    def add(f):
        KINDS[f.__name__] = dict(run=f, expect=expect, engines=engines, loses=loses, alone=alone, weight=weight, needs=needs)

    return add


class Turn:
    """One fault, on one shard where it needs one."""

    def __init__(self, site):
        self.site, self.w, self.s, self.note = site, site.w, site.w.shard(), {}
        self.cell = random.choice(sorted({a["cell"] for a in site.w.ps("agent")}))

    def pick(self, target):
        return random.choice(self.site.ps(target))

    def primary(self):
        found = self.pick(self.s + "/primary")
        self.note["primary"] = found["name"]
        return found

    def follower(self):
        found = self.pick(self.s + "/follower")
        self.note["replica"] = found["name"]
        return found

    def do(self, *args):
        t0 = now()
        done = subprocess.run(
            [self.site.cellmend, "lab", "fault", "--dir", self.site.lab, "--json", *map(str, args)], capture_output=True, text=True
        )
        said = json.loads(done.stdout or "{}") if not done.returncode else {}
        self.w.log(
            "inject",
            args=args,
            t0=t0,
            t1=now(),
            hit=said.get("hit"),
            id=said.get("id"),
            why=done.stderr.strip()[-150:] if done.returncode else "",
        )
        if done.returncode and args[0] != "undo":
            raise LookupError(done.stderr)
        self.note.setdefault("at", t0)
        return said.get("id")

    @contextlib.contextmanager
    def during(self, *args):
        number = self.do(*args)
        try:
            yield
        finally:
            self.do("undo", number) if number else self.do("heal", args[1])

    def hold(self, seconds, *args):
        with self.during(*args):
            time.sleep(seconds)

    def run(self, *args):
        return self.site.operator(*args)

    def drift(self):
        choices = [("fetch", "no"), ("apply", "no"), ("source", "none"), ("read-only", "no")] + [("ack", "no")] * (
            self.site.engine == "simdb"
        )
        setting, value = random.choice(choices)
        self.note.pop("at", None)
        self.do("set", self.follower()["name"], "--setting", setting, "--value", value)


def some(low, high):
    return random.uniform(low, high)


@fault("failover", weight=3)
def kill_primary(t):
    t.do("kill", t.primary()["name"])


@fault("failover", weight=2)
def freeze_primary(t):
    t.hold(some(3, 6), "freeze", t.primary()["name"])


@fault("failover", weight=3)
def cut_primary(t):
    t.hold(some(3, 7), "partition", t.primary()["name"])


@fault("failover")
def cut_primary_one_way(t):
    t.hold(some(3, 7), "partition", t.primary()["host"] + "/all", "--one-way")


@fault("failover")
def cut_primarys_cell(t):
    t.hold(some(4, 9), "partition", t.primary()["cell"])


@fault("failover")
def freeze_primary_and_most_agents(t):
    """Clients may be following only agents that tell them nothing."""
    primary = t.primary()
    spared = random.choice([p for p in t.site.ps(t.s + "/follower") if p["cell"] != primary["cell"]])["cell"]
    with t.during("freeze", *(a["name"] for a in t.w.ps("agent") if a["cell"] != spared)):
        t.hold(6, "freeze", primary["name"])


@fault("failover")
def power_off_primary(t):
    t.hold(some(1, 4), "power-loss", t.primary()["host"])


@fault("failover")
def stall_primary(t):
    t.hold(some(4, 7), "disk-stall", t.primary()["name"])


@fault("failover", loses=True)
def empty_primary(t):
    t.do("disk-empty", t.primary()["name"])


@fault("other")
def block_primary(t):
    t.hold(some(5, 9), "block-port", t.primary()["name"], *random.choice([(), ("--value", "new")]))


@fault("other")
def fill_primary(t):
    t.hold(some(2, 6), "disk-full", t.primary()["name"])


@fault("other")
def lossy_primary(t):
    t.hold(some(4, 8), "loss", t.primary()["host"] + "/all", "--percent", random.choice([5, 30]))


@fault("other", ["postgres", "mysql"])
def freeze_server(t):
    part = random.choice([(), ("--value", "checkpointer")]) if t.site.engine == "postgres" else ()
    t.hold(some(3, 8), "freeze-server", random.choice([t.primary, t.follower])()["name"], *part)


@fault("repair")
def read_only_primary(t):
    t.note["replica"] = t.primary()["name"]
    t.do("set", t.note["replica"], "--setting", "read-only", "--value", "yes")


@fault("repair", weight=2)
def drift_follower(t):
    t.drift()


@fault("repair", weight=2)
def kill_follower(t):
    t.do("kill", t.follower()["name"])


@fault("repair")
def hang_follower(t):
    t.do("freeze", t.follower()["name"])


@fault("repair")
def power_cycle_follower(t):
    t.do("power-loss", t.follower()["name"])


@fault("repair", loses=True, weight=2)
def damage_follower(t):
    t.do(random.choice(["disk-empty", "disk-tear", "disk-corrupt", "promise-lost"]), t.follower()["name"])


@fault("other")
def cut_follower(t):
    t.hold(some(2, 8), "partition", t.follower()["name"])


@fault("other")
def power_cycle_shard(t):
    t.do("power-loss", t.s)


@fault("other")
def kill_shard(t):
    t.do("kill", t.s)


@fault("harmless")
def short_pause(t):
    t.hold(0.4, "freeze", t.primary()["name"])


@fault("harmless")
def kill_hosts(t):
    t.do("kill", t.cell + "/host")


@fault("harmless", weight=2)
def freeze_hosts(t):
    t.hold(some(2, 5), "freeze", random.choice(["host", t.cell + "/host", t.primary()["host"]]))


@fault("harmless")
def slow_host(t):
    """The primary's host runs for only a moment in each half second."""
    host = t.primary()["host"]
    for _ in range(12):
        t.hold(0.5, "freeze", host)


@fault("other", weight=3)
def starve_quorum(t):
    """For less than its lease, a primary hears from no follower. It can't tell that from a pause of its machine and clocks."""
    t.hold(0.4, "partition", t.primary()["name"], "--peers", t.s + "/follower")


@fault("harmless", weight=2)
def lose_agents(t):
    t.hold(some(1, 6), random.choice(["kill", "freeze"]), random.choice([t.cell + "/agent", t.pick("agent")["name"]]))


@fault("harmless", weight=2)
def lose_store_member(t):
    t.hold(some(1, 6), random.choice(["kill", "freeze", "partition"]), t.pick(random.choice(["global-store", "cell-store"]))["name"])


@fault("harmless", alone=True)
def empty_store_member(t):
    t.do("disk-empty", t.pick(random.choice(["global-store", "cell-store"]))["name"])
    time.sleep(4)


@fault("harmless")
def lose_cell_store(t):
    t.hold(some(2, 7), random.choice(["kill", "freeze"]), t.cell + "/cell-store")


@fault("harmless")
def step_clock(t):
    t.hold(3, "clock-step", random.choice(["agent", t.s]), f"--delay={random.choice(['1h', '-1h'])}")


@fault("other")
def late_requests(t):
    t.hold(some(3, 8), random.choice(["hold", "late", "repeat"]), t.pick("agent")["name"])


@fault("other", loses=True, alone=True)
def empty_store(t):
    t.do("store-empty", random.choice(["global-store", t.cell + "/cell-store"]))
    time.sleep(5)


@fault("other", ["simdb", "postgres"], weight=2)
def lose_gateway(t):
    if t.site.engine == "simdb":
        return t.hold(some(0.5, 3), random.choice(["kill", "freeze", "partition"]), t.pick("gateway")["name"])
    t.site.restart_gateway(random.randrange(2), some(0, 2))


@fault("other", loses=True)
def empty_host(t):
    host = t.pick(t.s)["host"]
    if len({p["shard"] for p in t.site.ps(host + "/replica")}) == len(t.site.ps(host + "/replica")):
        t.hold(some(1, 9), "host-empty", host)


@fault("other", loses=True)
def old_disk(t):
    name = t.pick(t.s)["name"]
    t.do("disk-image", name)
    time.sleep(2)
    t.do("disk-rollback", name)


@fault("other", loses=True)
def restore_store(t):
    store = random.choice(["global-store", "global-store", t.cell + "/cell-store"])
    t.do("store-backup", store)
    t.run("switchover", t.s)
    t.do("store-restore", store)


@fault("repair", weight=2)
def repair_in_global_outage(t):
    with t.during(random.choice(["kill", "freeze"]), "global-store"):
        t.note["outage"] = [now(), None]
        time.sleep(1)
        t.drift() if random.random() < 0.5 else (t.note.pop("at"), t.do("kill", t.follower()["name"]))
        t.run("switchover", t.s)
        time.sleep(6)
        t.note["outage"][1] = now()


@fault("other")
def primary_dies_in_global_outage(t):
    primary = t.primary()
    with t.during(random.choice(["kill", "freeze"]), "global-store"):
        t.note["outage"] = [now(), None]
        t.do("kill", primary["name"])
        time.sleep(random.choice([7, 12]))
        t.note["outage"][1] = now()


@fault("harmless", alone=True)
def lose_control_plane(t):
    with t.during("freeze", "global-store", "cell-store", "agent", "host"):
        time.sleep(6)


@fault("other", weight=2)
def starve_quorum_then_kill(t):
    """Commits pile up with no quorum, and then the primary dies."""
    primary = t.primary()
    with t.during("partition", primary["name"], "--peers", t.s + "/follower"):
        time.sleep(some(0.2, 0.9))
        t.do("kill", primary["name"])
        time.sleep(1)


@fault("other")
def reboot_follower_then_lose_primary(t):
    primary = t.primary()
    t.do("power-loss", t.follower()["name"])
    t.hold(some(3, 9), "power-loss", primary["host"])


@fault("other")
def short_of_processors(t):
    hogs = [subprocess.Popen(["sh", "-c", "while :; do :; done"]) for _ in range(16)]
    try:
        time.sleep(6)
    finally:
        for hog in hogs:
            hog.kill()
            hog.wait()


@fault("other", ["postgres"], alone=True, weight=0.5)
def hold_up_standby(t):
    """A report on a standby holds its replay up."""
    with contextlib.suppress(*FAILS):
        reader, writer = pg_open(t.w, t.s, t.follower()), pg_open(t.w, t.s, "direct")
        writer("create table if not exists report (n int)")
        time.sleep(0.5)
        reader("begin; select * from report")
        writer("drop table report")
        time.sleep(15)
        reader.close()


@fault("other", ["postgres"])
def close_database_then_kill(t):
    """A new database gives values from its template's sequence with no WAL record. It is closed while its primary is replaced."""
    name = "copy_" + t.w.token().replace(".", "_")

    def draw():
        with contextlib.closing(pg_open(t.w, t.s, "direct", database=name)) as conn:
            sql(t.w, conn, "draw", "select nextval('tickets') from generate_series(1, 5)", key=name)

    def until_done(step):
        for _ in range(60):
            with contextlib.suppress(*FAILS):
                return step()
            time.sleep(0.2)

    with contextlib.suppress(*FAILS):
        admin = pg_open(t.w, t.s, "direct")
        admin(f"create database {name}_template")
        with contextlib.closing(pg_open(t.w, t.s, "direct", database=name + "_template")) as conn:
            conn("create sequence tickets; select nextval('tickets')")
        admin(f"create database {name} template {name}_template")
        draw()
        admin(f"alter database {name} allow_connections false")
        t.do("kill", t.primary()["name"])
        until_done(lambda: pg_open(t.w, t.s, "direct")(f"alter database {name} allow_connections true"))
        until_done(draw)
    for database in name, name + "_template":
        until_done(lambda: pg_open(t.w, t.s, "direct")(f"drop database if exists {database} with (force)"))


@fault("other", ["postgres"])
def alter_system_then_kill(t):
    """The primary dies as soon as it has acknowledged a setting."""
    t.s = t.w.shards[-1]
    primary = t.primary()
    with contextlib.suppress(*FAILS):
        conn = pg_open(t.w, t.s, primary)
        alter_system(t.w, conn, "gin_pending_list_limit")
        t.do("kill", primary["name"])


@fault("other", ["postgres"])
def end_backends(t):
    with contextlib.suppress(*FAILS):
        conn = pg_open(t.w, t.s, "direct")
        for _ in range(10):
            conn("select pg_terminate_backend(pid) from pg_stat_activity where wait_event = 'SyncRep' and usename <> 'cellmend_guard'")
            time.sleep(0.1)


@fault("other", weight=3)
def switchover(t):
    t.run("switchover", t.s, *random.choice([(), ("--to", t.follower()["name"])]))


@fault("other")
def order_failover(t):
    t.run("failover", t.s)


@fault("other", weight=2)
def replace(t):
    t.run("replace", t.pick(t.s)["name"])


@fault("other")
def rebalance(t):
    t.run("rebalance", "--timeout", "15s")


@fault("harmless")
def dry_runs(t):
    t.run("rebalance", "--dry-run", "--replicas")
    t.run("apply", t.site.fleet_file, "--dry-run")
    t.run("status", "--if-lost", t.cell)
    t.run("explain", t.s)
    t.run("faults")


@fault("harmless", alone=True)
def apply_unchanged(t):
    t.run("apply", t.site.fleet_file, "--wait", "20s")


@fault("other", alone=True)
def reopen(t):
    t.run("store", "reopen")
    time.sleep(4)


@fault("other")
def drain(t):
    where = t.primary()[random.choice(["host", "cell"])]
    t.run("drain", where, "--timeout", "15s")
    t.site.undo("undrain", where)


@fault("other")
def roll(t):
    host = t.pick(t.s)["host"]
    if t.run("roll", host, "--timeout", "15s"):
        t.site.undo("undrain", host)


@fault("other")
def hold_shard(t):
    try:
        if not t.run("hold", t.s, "--reason", "test", "--for", "20s"):
            t.note["held"] = [now(), None]
            t.do("kill", random.choice([t.primary, t.follower])()["name"])
            time.sleep(3)
            t.note["held"][1] = now()
    finally:
        t.site.undo("release", t.s)


@fault("other", loses=True, alone=True)
def hold_then_lose_stores(t):
    """Every store and agent forgets a hold. Only the hosts can still know of it."""
    follower = t.follower()
    try:
        if not t.run("hold", t.s, "--reason", "test"):
            t.note["held"] = [now(), None]
            with t.during("kill", "agent"):
                t.do("store-empty", "global-store", "cell-store")
                t.do("kill", follower["name"])
            time.sleep(10)
            t.note["held"][1] = now()
    finally:
        t.site.undo("release", t.s)
        t.site.undo("apply", t.site.fleet_file, "--wait", "20s")


@fault("other", alone=True)
def foretold_loss(t):
    """Asks what the loss of a host would do, and then loses it."""
    host = t.pick(t.s)["host"]
    with contextlib.suppress(ValueError):
        t.note["foretold"] = json.loads(t.site.call("status", "--if-lost", host, "--json")[1])
        t.hold(5, "power-loss", host)


@fault("other", alone=True, weight=0)
def remove_host(t):
    host = t.pick(t.s)["host"]
    stop = threading.Timer(12, lambda: t.do("power-loss", host))
    stop.start()
    t.run("remove", host, "--timeout", "30s")
    stop.join()
    t.do("heal", host)


@fault("other", alone=True, weight=0)
def remove_shard_with_agents_down(t):
    """Removes the last shard while two cells have no agent."""
    t.s = t.w.shards[-1]
    cell = t.primary()["cell"]
    with t.during("kill", cell + "/agent", next(p["cell"] for p in t.site.ps(t.s) if p["cell"] != cell) + "/agent"):
        time.sleep(2)
        t.run("remove", t.s, "--yes", "--timeout", "10s")
        time.sleep(4)


@fault("other", alone=True, weight=0)
def remove_shard(t):
    t.run("remove", t.w.shards[-1], "--yes", "--timeout", "10s")


@fault("other")
def order_failover_of_cut_off_primary(t):
    """Nobody can fence it, and nobody waits for it to fall silent."""
    with t.during("partition", t.primary()["host"] + "/all"):
        t.run("failover", t.s)
        time.sleep(2)


@fault("other", ["postgres"])
def cancel_waits_then_kill(t):
    """An administrator cancels the commits that have no quorum, a subscription's too, and then the primary dies."""
    t.s = t.w.shards[0]
    primary = t.primary()
    with contextlib.suppress(*FAILS):
        conn = pg_open(t.w, t.s, primary)
        with t.during("partition", primary["name"], "--peers", t.s + "/follower"):
            conn.send(
                "do $$ begin for n in 1..40 loop perform pg_stat_clear_snapshot(), pg_sleep(0.02);"
                "perform pg_cancel_backend(pid) from pg_stat_activity where wait_event = 'SyncRep'; end loop; end $$"
            )
            time.sleep(0.7)
            t.do("kill", primary["name"])
            time.sleep(1)


def copy_under_way(t, done_bytes):
    """Waits for a copy of the shard to get beyond so many bytes, and records it. Returns nothing if there is none within 15 s."""
    end = now() + 15
    while now() < end:
        with contextlib.suppress(ValueError, KeyError):
            for seen in json.loads(t.site.call("status", t.s, "--json")[1])["inspection"]["replicas"]:
                copy = seen.get("copy") or (seen.get("status") or {}).get("copy")
                if copy and int(copy["done_bytes"]) > done_bytes:
                    t.w.log("copy", s=t.s, on=seen["member"]["id"], t1=now(), **copy)
                    return seen["member"]["id"], copy["source"]
        time.sleep(0.3)


@fault("other", loses=True, weight=6, needs="ballast")
def interrupt_copy(t):
    """A follower loses or damages its data. While it takes a copy, either end or the primary fails, up to three times."""
    t.s = t.w.shards[-1]
    t.do(random.choice(["disk-empty", "disk-empty", "disk-corrupt"]), t.follower()["name"])
    for share in sorted(some(0.1, 1) for _ in range(random.randint(1, 3))):
        if not (ends := copy_under_way(t, share * 1024 * t.w.meta["ballast"])):
            return
        how, where = random.choice(["kill", "kill", "power-loss", "keep-down", "freeze", "partition", "switchover"]), random.choice(ends)
        if how == "switchover":
            t.run("switchover", t.s)
        elif how in ("kill", "power-loss"):
            t.do(how, random.choice([where, where, t.primary()["name"]]))
        else:
            t.hold(some(2, 6), how, where)


EAST = [f"{cell}/{kind}" for cell in "ab" for kind in ("host", "replica", "agent", "cell-store")]


def killed_halfway(t, *words, within=1.5):
    """Half the time, a command is first started and killed."""
    if random.random() < 0.5:
        t.site.call(*words, timeout=some(0.05, within))
    return t.run(*words)


def promote_west_and_return(t, *loss, meanwhile=lambda: None, afterwards=lambda: None):
    """Promotes the site while the east is lost, fails over there, gets the east back, and moves back."""
    forked, since = t.w.shards[:-1], now()
    t.s = random.choice(forked)
    with t.during(*loss):
        time.sleep(some(2, 4))
        meanwhile()
        asked = now()
        killed_halfway(t, "region", "promote", "west", "--lost", "east", "--yes")
        promoted = now()
        time.sleep(3)
        with contextlib.suppress(LookupError):
            t.do("kill", random.choice([p for p in t.site.ps(t.s) if p["cell"] == "c"])["name"])
        time.sleep(4)
    for s in forked:
        t.w.log("fork", s=s, cause="region", since=since, t0=asked, t1=promoted, returned=now())
    time.sleep(random.choice([5, 10]))
    afterwards()
    killed_halfway(t, "region", "move-back", "--wait", "80s")


@fault("other", alone=True, weight=4, needs="regions")
def lose_region(t):
    """The link to the site is slow beforehand, so that the site lacks some writes."""
    with t.during("delay", "c/replica", "--peers", "a/replica,b/replica", "--delay", "80ms"):
        time.sleep(1)
        promote_west_and_return(t, "power-loss", *EAST)


@fault("other", alone=True, weight=4, needs="regions")
def cut_off_region(t):
    """The east goes on acknowledging to the clients that reach it, until it is fenced on its return."""
    promote_west_and_return(t, "partition", *EAST)


@fault("other", alone=True, weight=0, needs="regions")
def cut_off_region_with_its_store(t):
    """The east keeps the global store, and fails over under it. The lab does not know the west's, so no other fault may follow this."""
    snapshot = t.site.lab + "/global.db"
    t.run("store", "snapshot", snapshot)
    t.run("switchover", t.w.shards[0])

    def meanwhile():
        t.do("kill", "c/global-store", t.w.shards[0] + "/primary")
        t.site.restore_global_store_in_west(snapshot)
        t.hold(0, "kill", "c/agent")
        time.sleep(6)

    def afterwards():
        t.do("kill", "a/global-store", "b/global-store")
        t.hold(0, "kill", "a/agent", "b/agent")

    promote_west_and_return(t, "partition", *EAST, "a/global-store", "b/global-store", meanwhile=meanwhile, afterwards=afterwards)


@contextlib.contextmanager
def killing_meanwhile(t, within):
    """Kills the primary, a follower or every agent at some moment."""

    def kill():
        with contextlib.suppress(LookupError):
            t.hold(0.5, "kill", random.choice([t.s + "/primary", t.pick(t.s)["name"], "agent"]))

    timer = threading.Timer(some(0, within), kill)
    timer.start()
    try:
        yield
    finally:
        timer.join()


@fault("other", ["postgres"], weight=2, needs="backups")
def back_up(t):
    t.s = t.w.shards[-1]
    with killing_meanwhile(t, 3):
        killed_halfway(t, "backup", t.s, *random.choice([(), ("--full",)]))


@fault("other", ["postgres"], alone=True, weight=4, needs="backups")
def restore(t):
    """Goes back a few seconds, perhaps to before a failover. Either a replica is away throughout, or something is killed meanwhile."""
    t.s = t.w.shards[-1]
    if "a restore can go back to" not in t.site.call("status", t.s)[1]:
        t.run("backup", t.s)
    time.sleep(2)
    point = now()
    time.sleep(1)
    if random.random() < 0.5:
        t.do("kill", t.primary()["name"])
        t.site.healthy(30)
    away = t.during(random.choice(["partition", "keep-down"]), t.pick(t.s)["name"])
    with random.choice([away, killing_meanwhile(t, 15)]):
        time.sleep(5)
        asked, to = now(), datetime.datetime.fromtimestamp(point, datetime.timezone.utc).isoformat()
        failed = killed_halfway(t, "restore", t.s, "--to", to, "--yes", within=12)
        restored = now()
    t.site.healthy(45)
    if not failed:
        t.w.log("fork", s=t.s, cause="restore", since=point, t0=asked, t1=restored, reseeded=now())
    t.site.call("restore", t.s, "--discard-old")


@fault("other", alone=True, weight=0, needs="upgrade_from")
def upgrade_fleet(t):
    """Machine n of a cell has its nth host, agent and store member. Each gets the new programs, is restarted, and has its replicas rolled.
    A primary is killed or cut off at every other machine."""
    for turn, host in enumerate(t.site.ps("host")):
        cell, n = host["cell"], int(host["name"][-1]) - 1
        kinds = [[p["name"] for p in t.w.ps(kind) if p["cell"] == cell] for kind in ("global-store", "cell-store", "agent", "gateway")]
        parts = [host["name"]] + [names[n] for names in kinds if n < len(names)]
        t.site.install("operator", "gateway", *parts)
        t.do("upgrade", *parts)
        if t.site.engine == "postgres" and turn in (1, 7):
            t.site.install(f"gateway{turn // 7}")
            t.site.restart_gateway(turn // 7)
        if turn % 2 == 0:
            t.s = t.w.shard()
            t.hold(3, random.choice(["kill", "partition"]), t.primary()["name"])
        t.site.healthy(30)
        if t.run("roll", host["name"], "--timeout", "30s"):
            t.site.undo("undrain", host["name"])
    t.run("apply", t.site.fleet_file, "--wait", "30s")
    programs = {p["name"]: open(f"/proc/{p['pid']}/cmdline").read().split("\0")[0] for p in t.site.ps() if p["pid"]}
    t.w.log("builds", t1=now(), programs=programs)
