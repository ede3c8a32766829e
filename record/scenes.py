"""Scenes: faults that follow a script and record what they see on the way. check.py judges that, and fails a scene that stops early.
These are for simdb and PostgreSQL. pgscenes.py has PostgreSQL's own."""

import concurrent.futures, contextlib, functools, json, random, threading, time
from clients import FAILS, now, pipeline, sim_op
from faults import fault
from wire import Redis

NEVER = float("inf")


def scene(group, engines=("simdb", "postgres"), needs=None):
    """`--only GROUP` names all the scenes of a group. Each gets a shard of three members whose group declares no settings."""

    def add(f):
        @functools.wraps(f)
        def play(t):
            t.s = t.w.shards[0 if t.site.engine == "simdb" else -1]
            try:
                f(t)
            except FAILS as e:
                raise LookupError(repr(e)) from e
            finally:
                t.do("heal", "fleet")

        fault("scene", engines, alone=True, weight=0, needs=needs, group=group)(play)

    return add


def saw(t, kind, **facts):
    t.w.log(kind, s=t.s, t1=now(), **facts)


def must(done, what):
    if not done:
        raise LookupError(what)


def wait(test, limit=30):
    """Returns the seconds until a test held, or NEVER."""
    began = now()
    while now() - began < limit:
        with contextlib.suppress(*FAILS, KeyError, ValueError):
            if test():
                return now() - began
        time.sleep(0.1)
    return NEVER


def at_once(f, items):
    with concurrent.futures.ThreadPoolExecutor(len(items)) as pool:
        return list(pool.map(f, items))


def roles(t):
    """Ends all faults, waits for health, and returns the primary and its two followers."""
    t.do("heal", "fleet")
    must(t.site.healthy(45) and len(followers := t.site.ps(t.s + "/follower")) == 2, "the fleet did not become whole")
    return t.primary(), *followers


def catches_up(t, *replicas):
    """The seconds until one of these has the right settings, and a write that is sent from now on."""
    began = now()

    def current(replica):
        with contextlib.suppress(*FAILS, KeyError):
            look = t.site.look(t.w, replica)
            return look["right"] and look["beat"] > began

    return wait(lambda: any(map(current, replicas)))


def writes(t, *replicas, limit=30):
    """The seconds until one of these, or of the shard's replicas, takes a write."""

    def takes(replica):
        with contextlib.suppress(*FAILS):
            t.site.beat(t.w, t.s, replica["addr"])
            return True

    return wait(lambda: any(map(takes, replicas or t.site.ps(t.s))), limit)


def term(t):
    return int(json.loads(t.site.call("status", t.s, "--json")[1])["inspection"]["record"]["term"])


def fault_of(t, replica):
    listed = (f["fault"] for f in json.loads(t.site.call("faults", "--json")[1])["faults"])
    return next((dict(f, since=int(f["since_unix_ms"]) / 1000) for f in listed if f["replica"] == replica["name"]), dict(name=""))


def await_fault(t, replica, test, limit=30):
    """Returns the first report of a replica that passes a test, or else the last."""
    seen = {}
    wait(lambda: seen.update(last=fault_of(t, replica)) or test(seen["last"]), limit)
    return seen["last"]


def attempts(t, replica, since):
    repairs = json.loads(t.site.call("history", replica["name"], "--json", "--limit", "0")[1])["repairs"]
    return [a for a in repairs if int(a["started_unix_ns"]) / 1e9 > since]


@contextlib.contextmanager
def outage(t, how="freeze"):
    with t.during(how, "global-store"):
        time.sleep(1)  # A term that was reserved just before has time to reach the replicas.
        t.note["outage"] = span = [now(), None]
        yield
        span[1] = now()


@contextlib.contextmanager
def meanwhile(t, within, *words):
    """Makes a fault at some moment."""
    (timer := threading.Timer(random.uniform(0, within), t.do, words)).start()
    yield
    timer.join()


def watch_age(t, replica, first, seconds):
    end = now() + seconds
    while now() < end:
        saw(t, "age", first=first, later=fault_of(t, replica))
        time.sleep(0.3)


# Reports


@scene("reports")
def age_a_fault(t):
    """A follower is kept down until its fault is stuck, runs for a moment, and is killed again."""
    _, follower, _ = roles(t)
    with outage(t):
        with t.during("keep-down", follower["name"]):
            first = await_fault(t, follower, lambda f: f.get("stuck"))
            must(first.get("stuck"), f"the fault never became stuck: {first}")
            time.sleep(8)  # The back-off grows meanwhile.
        must(catches_up(t, follower) < NEVER, "it did not come back")
        watch_age(t, follower, first, 2)
        t.do("kill", follower["name"])
        saw(t, "relapse", took=catches_up(t, follower))
        watch_age(t, follower, first, 7)
        left = await_fault(t, follower, lambda f: not f["name"], 10)
        time.sleep(3)  # Each of its agents must have seen it healthy.
        began = now()
        with t.during("keep-down", follower["name"]):
            saw(t, "next-fault", left=left["name"], began=began, since=await_fault(t, follower, lambda f: f["name"]).get("since", 0))


@scene("reports", ["simdb"])
def fail_a_reseed(t):
    """A damaged follower's disk fills during its copy."""
    (_, follower, _), began = roles(t), now()
    t.do("disk-slow", follower["name"], "--delay", "700ms")
    t.do("disk-corrupt", follower["name"])
    first = await_fault(t, follower, lambda f: f["name"] == "reseeding")
    t.do("disk-full", follower["name"])
    watch_age(t, follower, first, 6)

    def errors():
        return [a["error"] for a in attempts(t, follower, began) if a["fault"] == "disk-lost"]

    during = errors()
    roles(t)
    wait(lambda: "" in errors())
    saw(t, "reseeds", during=during, afterwards=errors())


# Repairs and failovers

DRIFTS = ("kill",), ("set", "--setting", "apply", "--value", "no"), ("set", "--setting", "source", "--value", "none")


@scene("repairs")
def repair_without_stores(t):
    """A follower breaks just after every store has frozen, so only a standing lock can repair it."""
    for drift in DRIFTS:
        _, follower, _ = roles(t)
        time.sleep(3)
        t.do("freeze", "cell-store", "global-store")
        t.do(*drift, follower["name"])
        saw(t, "standing", how=drift, took=catches_up(t, follower))


@scene("repairs")
def mend_primary_in_outage(t):
    primary, follower, _ = roles(t)
    simdbs = [("apply", "no"), ("ack", "no"), ("fetch", "no"), ("source", follower["name"])]
    with outage(t, "kill"):
        for setting, value in [("read-only", "yes")] + simdbs * (t.site.engine == "simdb"):
            t.do("set", primary["name"], "--setting", setting, "--value", value)
            saw(t, "mended", how=setting, took=writes(t, primary))


@scene("repairs")
def sicken_primary(t):
    """A primary that has just taken over from a slow one is not moved for its links, so a closed port comes between two such faults."""
    ways = [("loss", "--percent", 30, "--one-way"), ("block-port",), ("delay", "--delay", "300ms"), ("block-port", "--value", "new")]
    ways += dict(
        simdb=[("disk-slow", "--delay", "400ms"), ("disk-stall",)],
        postgres=[("freeze-server",), ("freeze-server", "--value", "checkpointer"), ("freeze-server", "--value", "walsender")],
    )[t.site.engine]
    for way in ways:
        primary, *followers = roles(t)
        inbound = "--peers", primary["name"], *(f["name"] for f in followers)
        old, began = term(t), now()
        t.do(*way, *(inbound if way[0] == "loss" else [primary["name"]]))
        # A new term may cure a frozen WAL sender in place. A write that the old term takes shows no cure.
        renewal = wait(lambda old=old: term(t) > old) if "walsender" in way else 0
        saw(t, "sick", how=way, t0=began, took=renewal + writes(t, *followers, *[primary] * ("walsender" in way)))


@scene("repairs")
def keep_a_follower_down(t):
    _, follower, _ = roles(t)
    t.do("keep-down", follower["name"])

    def successors():
        return [p for p in t.site.ps(t.s) if p["cell"] == follower["cell"] and p["name"] != follower["name"]]

    saw(t, "failing", took=wait(successors) + catches_up(t, *successors()))
    must(wait(lambda: follower["name"] not in [p["name"] for p in t.site.ps(t.s)]) < NEVER, "it was not retired")


@scene("repairs")
def hang_members(t):
    """Too few members answer for a failover, unless one that hangs is restarted. The second time, a cell has no agent."""
    for agents in (), ("a/agent",):
        for frozen, down in ([1], [0]), ([0, 1, 2], []), ([0], [2]):
            members = roles(t)
            for action, names in ("kill", agents), ("freeze", [members[n]["name"] for n in frozen]), ("keep-down", [members[n]["name"] for n in down]):
                names and t.do(action, *names)
            saw(t, "hung", how=[agents, frozen, down], took=writes(t))


@scene("repairs")
def forget_the_last_writes(t):
    """The only follower with the last writes goes back to an old disk as the primary dies. Only that primary can then vouch for the log."""
    for actions in ("power-loss", "disk-rollback"), ("disk-rollback",), ("power-loss", "disk-empty"):
        primary, behind, ahead = roles(t)
        t.do("keep-down", behind["name"])
        t.do("disk-image", ahead["name"])
        must(writes(t, primary) < NEVER, "it took no write")
        t.do("keep-down", ahead["name"])
        t.do("keep-down", primary["name"])
        for action in actions:
            t.do(action, ahead["name"])
        t.do("heal", ahead["name"], behind["name"])
        saw(t, "unsafe", how=actions, took=writes(t, limit=4))


@scene("repairs", ["simdb"])
def cut_large_writes(t):
    """A sender or a receiver ends while a value of 4 MB is on a slow link."""
    for action, n in ("kill", 0), ("kill", 1), ("power-loss", 0), ("freeze", 0):
        members, key, size = roles(t), t.w.token(), 4_000_000
        t.do("delay", members[0]["name"], "--delay", "80ms")
        with contextlib.closing(Redis(members[0]["addr"], t.w.password, 6)) as conn, meanwhile(t, 0.6, action, members[n]["name"]):
            put = "put", dict(s=t.s, key=key, size=size), ("SET", "{@%s}%s" % (t.s, key), key + "#" * size)
            wait(lambda: pipeline(t.w, conn, [put], members[0]["name"]), 0.05)


# Locks. These need two agents in each cell.


def agents(t, n):
    return [a["name"] for a in t.w.ps("agent") if a["name"].endswith(str(n))]


@scene("locks")
def seize_locks(t):
    """Half of the agents freeze in the middle of a repair, or at some step of a failover. They wake when others have finished it."""
    for n in 1, 2:
        for method, drift in ("MendRequest", DRIFTS[2]), ("StartRequest", DRIFTS[0]):
            _, follower, _ = roles(t)
            t.do("hold", "--method", method, *agents(t, n))
            t.do(*drift, follower["name"])
            t.do("freeze", *agents(t, n))
            saw(t, "seized", how=[method, n], took=catches_up(t, follower))
        for method in "FenceRequest", "SyncRequest", "MendRequest":
            primary, *_ = roles(t)
            t.do("hold", "--method", method, *agents(t, n))
            t.do("kill", primary["name"])
            t.do("freeze", *agents(t, n))
            saw(t, "seized", how=[method, n], took=writes(t))


@scene("locks")
def deliver_a_late_repair(t):
    _, follower, other = roles(t)
    late = t.do("late", follower["cell"] + "/agent", "--method", "MendRequest", "--peers", follower["name"], "--count", 1)
    t.do(*DRIFTS[2], follower["name"])
    must(catches_up(t, follower) < NEVER and not t.run("switchover", t.s, "--to", other["name"]), "the primary did not move")
    catches_up(t, follower)
    t.do("undo", late)
    saw(t, "late", refusals=[late.get("refusal") for late in t.said["undone"].get("deliveries", ())])


@scene("locks")
def interrupt_a_replacement(t):
    """The term change that swaps a replacement in is held up at one of its steps, and something fails meanwhile."""
    for step, action in ("FenceRequest", "kill"), ("SyncRequest", "freeze"), ("MendRequest", "partition"):
        primary, leaving, _ = roles(t)
        with t.during("freeze", "global-store"):
            must(not t.run("replace", leaving["name"]) and wait(lambda: len(t.site.ps(t.s)) > 3) < NEVER, "no replacement started")
            others = [p["name"] for p in t.site.ps(t.s) if p["name"] != primary["name"]]
            t.do("hold", "agent", "--method", step, "--peers", primary["name"] if step == "MendRequest" else ",".join(others))
        held_up = wait(lambda: writes(t, primary, limit=0.05) > 0.4, 8) < NEVER
        t.do(action, primary["name"])
        time.sleep(1)
        t.do("heal", "fleet")
        took = wait(lambda: leaving["name"] not in [p["name"] for p in t.site.ps(t.s)])
        saw(t, "swap", how=[step, action], held_up=held_up, took=took)


@scene("locks")
def hold_unheard(t):
    """A hold is given while some agents can't be told of it, and a follower then breaks."""

    def forgetting(cell):
        """A cell whose store and agents have lost the hold must learn it from the others."""
        store, own = cell + "/cell-store", cell + "/agent"
        return [("store-backup", store)], [("kill", "global-store", own), ("store-restore", store), ("start", own)]

    first, second = agents(t, 1), agents(t, 2)
    deaf = "partition", "b-agent1", "c-agent1", "--peers", "cell-store,global-store,a/agent,b-agent2,c-agent2"
    for n, (before, after) in enumerate(
        [
            ([("freeze", *first)], [("freeze", "cell-store", "global-store", *second), ("thaw", *first)]),
            ([("kill", "global-store"), ("freeze", *second)], [("freeze", "cell-store", *first), ("thaw", *second)]),
            ([deaf], []),
            ([("freeze", "cell-store")], []),
            ([("freeze", "global-store", "a/cell-store", "b/agent")], [("thaw", "b/agent")]),
            *map(forgetting, "abc"),
        ]
    ):
        follower = roles(t)[1 + n % 2]
        time.sleep(1.5)  # Agents take their standing locks again.
        for words in before:
            t.do(*words)
        code, out, err = t.site.call("hold", "fleet", "--reason", "test")
        try:
            must(not code or "the hold stands" in err, err)
            held = now()
            for words in (*DRIFTS[n % 3], follower["name"]), *after:
                t.do(*words)
            time.sleep(2)
            saw(t, "held", how=before, on=follower["name"], cell=follower["cell"], t0=held, code=code, said=out + err)
        finally:
            t.do("heal", "fleet")
            t.site.undo("release", "fleet")


# Operators' commands


@scene("commands")
def race_drains(t):
    """All three cells are drained at once, and a cohort of three can spare one."""
    for words in (), (), ("freeze", "a/cell-store"), ("kill", "b/cell-store"), ("store-slow", "global-store", "--delay", "100ms"):
        roles(t)
        words and t.do(*words)
        codes = at_once(lambda cell: t.run("drain", cell, "--timeout", "30s"), "abc")
        saw(t, "drains", how=words, drained=[cell for cell, code in zip("abc", codes) if not code])
        t.do("heal", "fleet")
        for cell in "abc":
            t.site.call("undrain", cell)


@scene("commands")
def fail_over_in_a_drain(t):
    drained = roles(t)[0]
    try:
        must(not t.run("drain", drained["host"], "--timeout", "30s"), "the drain failed")
        for _ in range(3):
            t.do("kill", roles(t)[0]["name"])
            writes(t)
            saw(t, "drained", drained=drained["name"], primary=roles(t)[0]["name"])
    finally:
        t.site.undo("undrain", drained["host"])


@scene("commands")
def outlast_holds(t):
    """An operator's failover overrides a hold. A hold with --for outlasts the agents and the global store, and then ends."""
    for scope in t.s, None:
        primary = roles(t)[0]
        must(not t.run("hold", scope := scope or primary["name"], "--reason", "test"), "the hold failed")
        try:
            t.do("kill", primary["name"])
            saw(t, "override", held=writes(t, limit=4), code=t.run("failover", t.s), took=writes(t))
        finally:
            t.site.undo("release", scope)
    _, follower, _ = roles(t)
    with outage(t, "kill"):
        began = now()
        must(not t.run("hold", follower["name"], "--reason", "test", "--for", "12s"), "the hold failed")
        with t.during("kill", "agent"):
            t.do("kill", follower["name"])
        saw(t, "expiry", took=now() - began + catches_up(t, follower))


@scene("commands")
def waive_nothing(t):
    """Data loss is accepted, and a survivor that has rebooted has every write. This is no fork, so no loss is excused."""
    primary, gone, survivor = roles(t)
    t.do("keep-down", gone["name"])
    time.sleep(1)
    t.do("keep-down", primary["name"])
    t.do("power-loss", survivor["name"])
    t.site.call("replace", gone["name"])
    saw(t, "unsafe", how="a waiver", took=writes(t, limit=4))
    t.site.undo("failover", t.s, "--accept-data-loss", "--yes")
    must(writes(t) < NEVER, "the waiver brought no primary")


@scene("stores")
def restore_store_without_a_cells(t):
    """No term can be renewed while a cell's store is dead, so the shards stay exposed, and a failover needs a waiver."""
    primary = roles(t)[0]
    t.do("store-backup", "global-store")
    t.do("kill", "c/cell-store")
    with contextlib.suppress(LookupError):  # The lab reports the cell that it could not read.
        t.do("store-restore", "global-store")
    shown = wait(lambda: set(json.loads(t.site.call("status", "--json")[1])["exposed"]) == set(t.w.shards))
    t.do("keep-down", primary["name"])
    saw(t, "exposed", shown=shown, down=writes(t, limit=4), code=t.run("failover", t.s, "--accept-data-loss", "--yes"), took=writes(t))


@scene("ticks", ["simdb"], needs="ticks")
def fail_under_ticks(t):
    """Each shard has a caller that sends as soon as it is answered. The times of the answers are recorded before and after some faults."""
    answered, stop = {s: [] for s in t.w.shards}, threading.Event()

    def call(s):
        while not stop.is_set():
            with contextlib.suppress(*FAILS):
                replica = t.site.ps(s + "/primary")[0]
                with contextlib.closing(Redis(replica["addr"], t.w.password, 3)) as conn:
                    while not stop.is_set() and pipeline(t.w, conn, [sim_op(t.w, s)], replica["name"])["r"] == "ok":
                        answered[s].append(now())
            time.sleep(0.2)

    def listen():
        time.sleep(4)
        saw(t, "answers", span=2, times=[[at for at in times if at > end - 2] for end in [now()] for times in answered.values()])

    callers = [threading.Thread(target=call, args=(s,)) for s in t.w.shards]
    with t.site.on_clients_core():
        for caller in callers:
            caller.start()
    try:
        listen()
        for n, action in enumerate(["kill", "power-loss", "freeze", "partition"]):
            t.hold(3, action, *(s + "/primary" for s in t.w.shards[n::4]))
            roles(t)
        listen()
    finally:
        stop.set()
        for caller in callers:
            caller.join()
