"""The faults and operators' commands. Each is recorded as a `fault` with its span, and what the promises let one expect of it:

harmless  no term may change and writes go on      repair   a replica's fault, to be put right within 30 s
failover  the primary is lost                      other    only the safety promises are judged
scene     it records what it sees, for rules of its own
"""

import concurrent.futures, contextlib, datetime, glob, json, os, pathlib, random, re, signal, ssl, subprocess, threading, time
from clients import FAILS, alter_system, now, pg_open, sql
from wire import dial

KINDS = {}


def fault(expect, engines=("simdb", "postgres", "mysql"), loses=False, alone=False, weight=1, needs=None, group=None):
    """loses: it destroys synced data, so only one may be unrepaired at a time. alone: it is left out when faults overlap.
    needs: the flag of record.py without which it can't run. One with no weight runs only if --only names it, or its group."""

    def add(f):
        KINDS[f.__name__] = dict(run=f, expect=expect, engines=engines, loses=loses, alone=alone, weight=weight, needs=needs, group=group)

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
        self.said = said = json.loads(done.stdout or "{}") if not done.returncode else {}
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
    t.s = t.w.shards[-1] if t.site.args.no_slots else t.s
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


def upgrade_machines(t, turns):
    """Machine n of a cell has its nth host, agent and store member. Each gets the new programs, is restarted, and has its replicas rolled.
    A primary is killed or cut off at every other machine."""
    for turn in turns:
        host = t.site.ps("host")[turn]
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
    return {p["name"]: open(f"/proc/{p['pid']}/cmdline").read().split("\0")[0] for p in t.site.ps() if p["pid"]}


@fault("other", weight=0)
def upgrade_half(t):
    """With --upgrade-from, this comes before the other faults, so that they all meet both builds."""
    t.w.log("mixed-builds", programs=upgrade_machines(t, range(4)), t1=now())


@fault("other", weight=0)
def upgrade_rest(t):
    programs = upgrade_machines(t, range(4, 9))
    t.run("apply", t.site.fleet_file, "--wait", "30s")
    t.w.log("builds", t1=now(), programs=programs)


@fault("other", ["postgres"], alone=True, weight=4, needs="newer_postgres")
def upgrade_major(t):
    """Half the time, a first attempt meets a kill or is itself killed. The command is then given again."""
    t.s = t.w.shards[-1]
    if not t.site.args.newer_postgres:
        raise LookupError("no newer version is left")
    version = re.search(r"\d+", subprocess.check_output([t.site.args.newer_postgres.pop(0) + "/postgres", "-V"], text=True))[0]
    words = "upgrade", t.s, "--to", version, "--yes"
    if random.random() < 0.5:
        with killing_meanwhile(t, 30):
            t.site.call(*words, timeout=some(10, 60))
        t.site.healthy(45)
    t.run(*words)
    t.site.healthy(45)
    t.site.call("upgrade", t.s, "--discard-old", "--yes")


def sharing(t):
    """Picks a replica that shares its process, and notes who else is in it."""
    replicas = [p for p in t.site.ps("replica") if p["pid"]]
    chosen = random.choice([p for p in replicas if sum(p["pid"] == other["pid"] for other in replicas) > 1])
    t.s, t.note["replica"] = chosen["shard"], chosen["name"]
    t.note["neighbours"] = {p["name"]: p["pid"] for p in replicas if p["pid"] == chosen["pid"] and p is not chosen}
    return chosen["name"]


@fault("other", weight=3, needs="nodes")
def kill_one_of_a_node(t):
    t.do("kill", sharing(t))
    time.sleep(2)
    t.note["afterwards"] = {p["name"]: p["pid"] for p in t.site.ps(*t.note["neighbours"])}


@fault("repair", weight=2, needs="nodes")
def kill_node(t):
    t.do("kill-node", sharing(t))


@fault("repair", needs="nodes")
def freeze_node(t):
    t.hold(some(1, 6), "freeze-node", sharing(t))


@fault("repair", needs="nodes")
def crash_guard(t):
    t.do("crash-guard", sharing(t))


@fault("repair", needs="nodes")
def hang_guard(t):
    t.do("hang-guard", sharing(t))


def crash_server(t, replica):
    """Kills the database's server or one of its children, and leaves the guard running."""
    with contextlib.suppress(OSError, ValueError):
        for file in glob.glob(replica["data_dir"] + "/postgres/current/data/postmaster.pid") + glob.glob(replica["data_dir"] + "/*/run/pid"):
            server = int(open(file).readline())
            if os.readlink(f"/proc/{server}/cwd").startswith(t.site.lab):
                children = open(f"/proc/{server}/task/{server}/children").read().split()
                t.note["at"] = now()
                victim = int(random.choice(children + [server] * 5))
                with open(os.pidfd_open(victim)) as handle:  # its id could pass to a stranger between the check and the signal
                    if not os.readlink(f"/proc/{victim}/cwd").startswith(t.site.lab):
                        continue
                    signal.pidfd_send_signal(handle.fileno(), signal.SIGKILL)
                return t.w.log("inject", args=["kill-server", replica["name"]], t0=t.note["at"], t1=now(), hit=[replica["name"]], why="")
    raise LookupError("it has no server")


@fault("other", ["postgres", "mysql"], weight=2)
def crash_any_server(t):
    crash_server(t, random.choice([t.primary, t.follower])())


@fault("repair", ["postgres", "mysql"], weight=2)
def crash_primarys_server_in_global_outage(t):
    """Half the time, commits are waiting for a quorum as it crashes."""
    primary = t.primary()
    t.note["replica"] = primary["name"]
    with t.during(random.choice(["kill", "freeze"]), "global-store"):
        t.note["outage"] = [now(), None]
        with random.choice([contextlib.nullcontext(), t.during("partition", primary["name"], "--peers", t.s + "/follower")]):
            time.sleep(0.3)
            crash_server(t, primary)
        time.sleep(2)
        while now() < t.note["at"] + 31:
            with contextlib.suppress(*FAILS):
                t.site.beat(t.w, t.s, primary["addr"])
                break
            time.sleep(0.3)
        time.sleep(2)
        t.note["outage"][1] = now()


@contextlib.contextmanager
def power_off(t, hosts, stores=()):
    """The machines stop at one moment, and their disks keep only what was flushed."""
    names = [*hosts, *stores]
    with t.during("freeze", *(host + "/all" for host in hosts), *stores):
        for name in names:
            t.site.disks[name].cut()
        number = t.do("power-loss", *names)
    with concurrent.futures.ThreadPoolExecutor(8) as pool:
        list(pool.map(lambda name: t.site.disks[name].restore(), names))
    t.note["cut"] = names
    try:
        yield
    finally:
        t.do("undo", number)


@fault("failover", alone=True, weight=2, needs="disks")
def cut_primarys_power(t):
    with power_off(t, [t.primary()["host"]]):
        time.sleep(some(0, 3))


@fault("other", alone=True, weight=3, needs="disks")
def cut_shards_power(t):
    with power_off(t, {p["host"] for p in t.site.ps(t.s)}):
        pass


@fault("other", alone=True, weight=2, needs="disks")
def cut_all_power(t):
    stores = [p["name"] for p in t.site.ps("global-store", "cell-store")]
    with t.during("kill", "agent"), power_off(t, [name for name in t.site.disks if name not in stores], stores):
        pass


@fault("other", alone=True, needs="disks")
def cut_shards_power_and_vouch(t):
    """The primary's machine stays off. The shard must wait until an operator vouches for the others' disks."""
    t.s = t.w.shards[0]
    primary = t.primary()
    with power_off(t, {p["host"] for p in t.site.ps(t.s)}):
        number = t.do("power-loss", primary["host"])
    try:
        t.note["uncovered"] = [now(), time.sleep(7) or now()]
        t.run("vouch", t.s, "--yes")
        time.sleep(4)
        t.note["vouched"] = [t.note["uncovered"][1], now()]
    finally:
        t.do("undo", number)


@fault("other", alone=True, weight=0)
def plant_loss(t):
    """Puts every disk of a shard back at once, which is beyond what the promises assume. The checker must then find writes lost."""
    t.do("disk-image", t.s)
    time.sleep(2)
    with t.during("kill", "agent"), t.during("power-loss", *{p["host"] for p in t.site.ps(t.s)}):
        t.do("disk-rollback", t.s)


@fault("other", weight=2)
def sicken_host(t):
    """A hypervisor takes most of the time of a primary's machine."""
    host = t.primary()["host"]
    t.note["spared"] = [s for s in t.w.shards if all(p["host"] != host for p in t.site.ps(s))]
    with t.during("steal", host, "--percent", random.choice([50, 70])):
        time.sleep(14)


@fault("other", alone=True, weight=4, needs="joins")
def turn_over_host(t):
    """A machine joins, and a host of its cell that has a member is retired. Half the time, a first attempt at that meets a kill."""
    new = random.choice([p for p in t.site.ps("host") if p.get("new") and not os.path.exists(p["log"])])
    t.do("join", new["name"])
    old = random.choice([p for p in t.site.ps(t.s) if p["cell"] == new["cell"]] or t.site.ps(new["cell"] + "/replica"))
    t.site.healthy(30)
    t.run("replace", old["name"], "--to", new["name"])
    # Retiring the new host would rightly call that replacement off.
    hosts = [p["host"] for p in t.site.ps(new["cell"] + "/replica") if p["host"] != new["name"]] or [old["host"]]
    words = "retire", random.choice(hosts), *random.choice([(), (), ("--at-once",)])
    if random.random() < 0.5:
        with killing_meanwhile(t, 2):
            t.site.call(*words, timeout=some(0.2, 4))
    t.site.healthy(30)
    t.run(*words)
    time.sleep(3)
    t.note.update(joined=new["name"], running=[p["name"] for p in t.site.ps(words[1] + "/all") if p["pid"]])


@fault("other", weight=2)
def kill_successive_primaries(t):
    for _ in range(3):
        with contextlib.suppress(LookupError):
            t.do("kill", t.primary()["name"])
        time.sleep(some(0.2, 2))


@fault("other", weight=2)
def interrupt_switchover(t):
    """A member or every agent fails at some step of it."""
    victim, command = random.choice([t.pick(t.s)["name"], "agent"]), threading.Thread(target=t.site.call, args=("switchover", t.s))
    command.start()
    time.sleep(some(0, 0.5))
    t.hold(some(0.3, 2), random.choice(["kill", "freeze"]), victim)
    command.join()


@fault("other")
def slow_primarys_disk(t):
    t.hold(8, "disk-slow", t.primary()["name"], "--delay", "300ms")


@fault("other", alone=True)
def lose_two_members(t):
    """The member that is left may lack a write. First a drain is asked for that would stop the shard, and later a failover."""
    t.s = t.w.shards[0]
    primary, follower = t.primary(), t.follower()
    with t.during("keep-down", follower["name"]):
        time.sleep(2)
        t.note["drain"] = t.site.call("drain", primary["host"], "--timeout", "3s")[0]
        t.site.call("undrain", primary["host"])
        with t.during("keep-down", t.primary()["name"]):
            began = now()
            t.note["failover"] = t.site.call("failover", t.s, timeout=5)[0]
            time.sleep(2)
            t.note["uncovered"] = [began, now()]


@fault("other", alone=True)
def switch_off_drained_host(t):
    host = t.pick(t.s)["host"]
    try:
        if not t.run("drain", host, "--timeout", "15s"):
            t.note["before"] = [p["name"] for p in t.site.ps(t.s)]
            with t.during("power-loss", host):
                time.sleep(10)
                t.note["afterwards"] = [p["name"] for p in t.site.ps(t.s)]
    finally:
        t.site.undo("undrain", host)


@fault("failover", ["postgres"])
def alter_guards_role_then_kill(t):
    """The guard must have put its role right within a second, or no standby could be promoted."""
    primary = t.primary()
    with contextlib.suppress(*FAILS):
        pg_open(t.w, t.s, primary)("alter role cellmend_guard " + random.choice(["nologin", "password 'other'", "connection limit 0"]))
    time.sleep(1.5)
    t.do("kill", primary["name"])


@fault("other", alone=True, weight=0)
def waive_last_writes(t):
    """The primary is lost with the only follower that has the last writes, and an operator accepts that."""
    t.s, since = t.w.shards[-1], now()
    time.sleep(2)
    primary, (gone, survivor) = t.primary(), t.site.ps(t.s + "/follower")
    away = t.do("keep-down", survivor["name"])
    time.sleep(2)
    with t.during("keep-down", gone["name"], primary["name"]):
        t.do("undo", away)
        asked = now()
        t.site.call("replace", gone["name"])
        t.note.update(failover=t.site.call("failover", t.s, timeout=5)[0], uncovered=[asked, now()])
        t.site.undo("failover", t.s, "--accept-data-loss", "--yes")
        waived = now()
    t.site.healthy(45)
    t.w.log("fork", s=t.s, cause="waiver", since=since, t0=asked, t1=waived, reseeded=now())


@fault("harmless", alone=True)
def revoke_certificate(t):
    """The viewer's certificate is revoked while it has connections open, as the operator's has."""

    def credentials(holder):
        context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
        context.check_hostname, context.verify_mode = False, ssl.CERT_NONE
        context.load_cert_chain(f"{t.site.lab}/certs/{holder}.crt", f"{t.site.lab}/certs/{holder}.key")
        context.set_alpn_protocols(["cellmend/1"])
        return lambda part: context.wrap_socket(dial(part["api_addr"], 1))

    def served(connect):
        """Under TLS 1.3 a client learns of its refusal only when it reads."""
        try:
            with connect() as sock:
                while sock.recv(64):
                    pass
        except OSError as e:
            return isinstance(e, TimeoutError)
        return False

    old, other, agent = credentials("viewer"), credentials("operator"), t.pick("agent")
    before, opened, kept = served(lambda: old(agent)), old(agent), other(agent)
    subprocess.run([t.site.cellmend, "init", "--dir", t.site.lab, "--revoke", "viewer"], capture_output=True, check=True)
    revoked = now()
    t.note["admitted"] = dict(before=before, old=served(lambda: old(agent)), renewed=served(lambda: credentials("viewer")(agent)))
    time.sleep(max(0, revoked + 5 - now()))
    t.note["admitted"].update(opened=served(lambda: opened), other=served(lambda: kept))


@fault("other", ["postgres"], alone=True)
def shut_out_then_kill(t):
    """The primary dies as soon as a new line of its pg_hba.conf has refused a role."""
    primary, role = t.primary(), "guest" + str(next(t.w.ids))

    def knock(replica):
        t0 = now()
        try:
            with contextlib.closing(pg_open(t.w, t.s, replica, user=role)) as conn:
                seen = dict(r="ok", standby=conn.standby)
        except FAILS as e:
            seen = dict(r="refused", code=getattr(e, "code", None))
        t.w.log("knock", s=t.s, key=role, on=replica["name"], t0=t0, t1=now(), **seen)

    with contextlib.suppress(*FAILS):
        pg_open(t.w, t.s, primary)(f"create role {role} login superuser password '{t.w.password}'")
        rules = pathlib.Path(primary["data_dir"], "postgres/current/data/pg_hba.conf")
        rules.write_text(f"host all {role} all reject\n" + rules.read_text())
        knock(primary)
        t.do("kill", primary["name"])
        for _ in range(15):
            for replica in t.w.ps("replica", t.s):
                knock(replica)
            time.sleep(0.2)
