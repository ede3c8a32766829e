"""A lab of either engine, and the programs that the recorder runs beside it."""

import contextlib, glob, json, os, re, shutil, signal, subprocess, threading, time
import clients, mysql, sessions
from clients import FAILS, now
from disks import Disk, run
from wire import MySQL, Postgres

BIN = os.path.abspath(os.environ.get("BIN", "bin"))
CELLMEND = BIN + "/cellmend"
# The clients and the checker go by these.
OPTIONS = "at_once", "pace", "crowded", "pool", "gated", "no_slots", "nodes", "disks", "joins", "newer_postgres", "upgrade_from"


def keep_replicas_logs(lab, out):
    """A replica's log goes with it when it is replaced."""
    os.makedirs(out + "/logs", exist_ok=True)
    for log in glob.glob(lab + "/data/*/replicas/*/log"):
        with contextlib.suppress(OSError):
            shutil.copy(log, f"{out}/logs/{log.split('/')[-2]}.log")


def promised(said, asked):
    """For each shard that `region promote` listed, the time before which it said that every acknowledged write is kept."""
    keeps, units = {}, dict(h=3600, m=60, s=1, ms=0.001)
    for s, rest in re.findall(r"^(\S+) .* promotable (.*)", said, re.M):
        if "loses nothing" in rest:
            keeps[s] = now()
        elif age := re.search(r"(\S+) ago", rest):  # which is rounded, by a twentieth at most
            keeps[s] = asked - 1.05 * sum(float(n) * units[unit] for n, unit in re.findall(r"([\d.]+)(ms|[hms])", age[1]))
    return keeps


class Site:
    """What both engines share. `w` is the record, once prepare() has run."""

    cellmend = CELLMEND

    def __init__(self, args):
        self.args, self.lab, self.out = args, args.inside, args.out
        self.config, self.fleet_file = self.lab + "/cellmend.yaml", self.out + "/fleet.yaml"
        self.meta, self.children = dict(engine=self.engine, lab=self.lab, never_promote={}, ballast=1024 * args.ballast), []
        self.meta.update({option: getattr(args, option) for option in OPTIONS})
        self.disks = {}

    def ps(self, *targets):
        done = subprocess.run([CELLMEND, "lab", "ps", "--dir", self.lab, "--json", *targets], capture_output=True, text=True)
        return json.loads(done.stdout or "[]") or []

    def publish(self):
        """Tells the clients' processes where the lab's parts are now."""
        if procs := self.ps():
            with open(self.out + "/ps.new", "w") as file:
                json.dump(procs, file)
            os.rename(file.name, self.out + "/ps.json")

    def call(self, *words, timeout=180):
        try:
            done = subprocess.run([CELLMEND, *words, "--config", self.config], capture_output=True, text=True, timeout=timeout)
            return done.returncode, done.stdout, done.stderr
        except subprocess.TimeoutExpired:
            return -1, "", "timed out"

    def operator(self, *words):
        """Gives a command, and records it."""
        t0 = now()
        code, out, err = self.call(*words)
        self.w.log("command", args=words, t0=t0, t1=now(), code=code, said=(out + err)[-400:], keeps=promised(err, t0))
        return code

    def undo(self, *words):
        """Gives a command until it succeeds, five times at most."""
        for _ in range(5):
            if not self.operator(*words):
                return
            time.sleep(1)

    def spawn(self, *words, stop=signal.SIGKILL, **options):
        child = subprocess.Popen(words, **options)
        self.children.append((child, stop))
        return child

    @contextlib.contextmanager
    def on_clients_core(self):
        """A process that this thread starts meanwhile runs on one core, which the fleet leaves alone unless it is crowded."""
        fleets_cores = os.sched_getaffinity(0)
        os.sched_setaffinity(0, {self.args.clients_core})
        try:
            yield
        finally:
            os.sched_setaffinity(0, fleets_cores)

    def close(self):
        for child, stop in self.children:
            child.send_signal(stop)

    def well(self):
        """Whether `status` calls every shard healthy, apart from the alerts that this load raises on purpose."""
        seen = json.loads(self.call("status", "--shards", "--json")[1])
        faults = [f["fault"] for f in seen["faults"]]
        alerted = {f["shard"] for f in faults}
        expected = ["database-alert"] + ["declaration-refused"] * self.args.backups  # backups are declared, and a client uses ALTER SYSTEM
        if self.args.crowded:  # Slow logins then make a shard degraded, so its replicas' conditions decide.
            expected += ["short-of-processors"]
            alerted |= {s["name"] for s in seen["shards"] if s["health"] == "HEALTH_DEGRADED"}
        if any(f["name"] not in expected for f in faults):
            return False
        if any(s["health"] not in ["HEALTH_HEALTHY"] + ["HEALTH_DEGRADED"] * (s["name"] in alerted) for s in seen["shards"]):
            return False
        conditions = [c["condition"] for s in alerted for c in json.loads(self.call("status", s, "--json")[1])["conditions"]]
        return set(conditions) <= {"CONDITION_SERVING", "CONDITION_FOLLOWING"}

    def healthy(self, limit):
        end, streak = now() + limit, 0
        while now() < end and streak < 2:
            time.sleep(0.4)
            with contextlib.suppress(ValueError):
                streak = streak + 1 if self.well() else 0
        return streak == 2

    def restart(self, kind):
        run(CELLMEND, "lab", "fault", "--dir", self.lab, "kill", kind)
        time.sleep(1.5)

    def install(self, *names):
        """These parts get the newer programs when they next start."""
        for name in names:
            open(f"{BIN}/upgraded/{name}", "w").close()

    def add_regions(self, groups):
        """The last group's commits reach both regions. The others live in the east, and have a site in the west."""
        text = open(self.config).read()
        for cell, region in dict(a="east", b="east", c="west").items():
            text = text.replace(f"\n  - name: {cell}\n", f"\n  - name: {cell}\n    region: {region}\n")
        with open(self.config, "w") as file:
            file.write(text)
        self.meta["never_promote"] = {}
        for group in groups:
            for key in "k", "observers", "never-promote":
                group.pop(key, None)
            group.update(placement=dict(a=2, b=1), policy="any", sites=dict(west=3))
        groups[-1].update(placement=dict(a=1, b=1, c=2), policy="cross-region", sites={})

    def restore_global_store_in_west(self, snapshot):
        """Follows docs/regions.md. The east's agents go on with the first store until they are restarted."""
        member = dict(name="global-west", cell="c", addr="127.0.0.1:6510", peer="127.0.0.1:6511")
        text = re.sub(r"(?ms)^global-store:.*?(?=^\S)", f"global-store: {json.dumps(dict(members=[member]))}\n", open(self.config).read())
        with open(self.config, "w") as file:
            file.write(text)
        run(CELLMEND, "init", "--dir", self.lab)
        flags = "--config", self.config, "--name", member["name"], "--data-dir", self.lab + "/global-west"
        run(CELLMEND, "store", "restore", *flags, snapshot)
        self.spawn(CELLMEND, "store", *flags, stderr=open(self.lab + "/logs/global-west.log", "w"))

    def limit_copies(self):
        """A copy of the ballast then takes about six seconds, which leaves time to interrupt it."""
        with open(self.config, "a") as file:
            file.write(f"copy-limits: {{host: {max(1, self.args.ballast // 10)}MB/s}}\n")
        self.restart("host")

    def fit_disks(self):
        parts = [p for p in self.ps("host", "global-store", "cell-store") if p["pid"]]
        fault = CELLMEND, "lab", "fault", "--dir", self.lab
        run(*fault, "kill", "agent")
        run(*fault, "power-loss", *(p["name"] for p in parts))
        self.disks = {p["name"]: Disk(p["data_dir"]) for p in parts}
        run(*fault, "heal", "fleet")
        assert self.healthy(60), "the fleet did not start on its disks"

    def prepare(self):
        groups, lease = self.groups(), self.args.lease
        if self.args.regions:
            self.add_regions(groups)
        if self.args.ballast:
            self.limit_copies()
        if lease:
            groups[-1]["reads"] = "lease"
        if self.args.disks:
            self.fit_disks()
        fleet = dict(groups=groups)
        if self.args.nodes and self.engine != "simdb":  # Two shards would otherwise share no host.
            taken = {p["host"] for p in self.ps("replica")}
            fleet["spare-hosts"] = [p["name"] for p in self.ps("host") if p["name"] not in taken and not p.get("new")]
        with open(self.fleet_file, "w") as file:
            json.dump(fleet, file, indent=1)
        self.set_up()
        self.meta.update(shards=sorted({p["shard"] for p in self.ps("replica")}))
        self.meta["lease"] = self.meta["shards"][-groups[-1]["shards"] :] if lease else []
        with open(self.out + "/meta.json", "w") as file:
            json.dump(self.meta, file)
        self.publish()
        self.w = clients.World(self.out, "events")
        for first in range(0, self.meta["ballast"], 2048):
            self.load(self.w, range(first, first + 2048))

    def apply(self):
        applied = self.call("apply", self.fleet_file)
        assert not applied[0], applied

    def drain(self):
        """Waits for whatever goes on writing after the clients have stopped."""

    def read_back(self):
        """Records all the data of each replica, the global store's revisions, and how former primaries rejoined."""
        with open(self.out + "/revisions.jsonl", "w") as file:
            subprocess.run([self.lab + "/revisions", self.lab + "/certs", *(p["addr"] for p in self.ps("global-store"))], stdout=file)
        keep_replicas_logs(self.lab, self.out)
        for log in glob.glob(self.out + "/logs/s0*.log"):
            for how in re.findall(r"the tail that is cut (needs no|takes a) rewind", open(log, errors="replace").read()):
                self.w.log("rejoin", rewound=how == "takes a")
        for replica in self.ps("replica"):
            try:
                result = dict(data=self.final(self.w, replica), host=replica["host"])
            except FAILS as e:
                result = dict(why=str(e), running=bool(replica["pid"]))
            self.w.log("final", s=replica["shard"], on=replica["name"], **result)


class SimdbSite(Site):
    engine, first_shards = "simdb", 3
    jobs, final = staticmethod(clients.simdb), staticmethod(clients.sim_final)
    beat, look = staticmethod(clients.sim_beat), staticmethod(clients.sim_look)
    load = staticmethod(clients.sim_load)

    def __init__(self, args):
        super().__init__(args)
        self.meta["never_promote"] = {"s0004": "c"}

    def groups(self):
        return [
            {"name": "cohort-of-3", "shards": 3},
            {"name": "wide", "shards": 1, "placement": dict(a=2, b=2, c=1), "k": 2, "observers": dict(c=1), "never-promote": ["c"]},
            {"name": "near", "shards": 1, "placement": dict(a=2, b=1), "policy": "any"},
        ] + [{"name": "crowd", "shards": 15}] * self.args.ticks

    def set_up(self):
        self.apply()
        assert self.healthy(60), "the fleet did not become healthy"
        shards = sorted({p["shard"] for p in self.ps("replica")})
        with self.on_clients_core():
            self.spawn(self.lab + "/goclient", self.config, self.out + "/stop", *shards, stdout=open(self.out + "/go.jsonl", "w"))


class PostgresSite(Site):
    """The first shard has an archive, a subscription, and consent to unlogged tables and polls. The second declares nothing."""

    engine, first_shards = "postgres", 1
    beat, look, final, load = map(staticmethod, (clients.pg_beat, clients.pg_look, clients.pg_final, clients.pg_load))
    settings = "wal_level=logical", "max_prepared_transactions=50", "max_wal_size=128MB", "shared_buffers=32MB"

    def __init__(self, args):
        super().__init__(args)
        self.meta.update(gateways=["127.0.0.1:6501", "127.0.0.1:6502"], publisher="127.0.0.1:6500")
        self.gateways, self.restarting = {}, threading.Lock()
        self.programs = run("pg_config", "--bindir")
        self.as_user = ("unshare", "--map-user=1000", "--map-group=1000") * args.disks  # PostgreSQL refuses to run as root.

    @staticmethod
    def jobs(w):
        return clients.postgres(w) + sessions.jobs(w)

    def groups(self):
        settings = {
            "cellmend.expendable": "unlogged",
            "cellmend.allow_get_changes": "on",
            "archive_mode": "on",
            "archive_command": f"cellmend-postgres archive {self.lab}/archive/{{shard}} %p",
        }
        both = {"cellmend.pool_size": "6"} if self.args.pool else {}
        both |= {"cellmend.commit_wait": "guard"} if self.args.gated else {}
        strict = dict(settings=both) if both else {}
        strict |= dict(backup=dict(repository=dict(path=self.lab + "/archive"))) if self.args.backups else {}
        return [
            dict(name="cohort-of-3", shards=1, engine="postgres", postgres=dict(settings=settings | both)),
            dict(name="strict", shards=1, engine="postgres", **dict(postgres=strict) if strict else {}),
        ]

    def session(self, s):
        return Postgres(self.meta["gateways"][0], self.password, s, timeout=40)

    def set_up(self):
        self.password = open(self.lab + "/password").read().strip()
        os.makedirs(self.lab + "/archive/s0001")
        self.configure()
        self.restart("host")
        self.apply()
        self.restart("replica")
        self.restart_gateway(0)
        self.restart_gateway(1)
        run(*self.as_user, self.programs + "/initdb", "-D", self.lab + "/publisher", "-U", "postgres", "-A", "trust", "-N")
        self.start_plain("publisher", 6500)
        assert self.healthy(60), "the fleet did not become healthy"
        self.create_tables()
        host, port = self.ps("s0001/primary")[0]["addr"].split(":")
        login = f"host={host} port={port} user=postgres password={self.password}"
        run(self.programs + "/pg_basebackup", "-d", login, "-D", self.lab + "/backup", "--checkpoint=fast", "--no-sync")

    def configure(self):
        """Adds the engine's flags and the gateways to the lab's configuration."""
        flags = ["--keep-log-mib=128", *(f"--set={setting}" for setting in self.settings)]
        text = open(self.config).read().replace("      - replica\n", "".join(f"      - {word}\n" for word in ["replica", *flags]))
        gateways = [dict(name=f"gateway{n}", cell="ab"[n], addr=addr) for n, addr in enumerate(self.meta["gateways"])]
        with open(self.config, "w") as file:
            file.write(f"{text}gateways: {json.dumps(gateways)}\n")
        run(CELLMEND, "init", "--dir", self.lab)

    def start_plain(self, name, port, *more):
        """Starts a plain server on the data in the lab's folder of that name."""
        settings = *self.settings, f"port={port}", "unix_socket_directories=", "fsync=off", "dynamic_shared_memory_type=mmap", *more
        command = *self.as_user, self.programs + "/postgres", "-D", f"{self.lab}/{name}", *(f"--{setting}" for setting in settings)
        return self.spawn(*command, stop=signal.SIGQUIT, stderr=open(f"{self.lab}/logs/{name}.log", "w"))

    def create_tables(self):
        publisher = Postgres(self.meta["publisher"], self.password)
        publisher("create table copied (key text primary key); create publication everything for table copied")
        first, second = self.session("s0001"), self.session("s0002")
        for conn in first, second:
            conn(clients.SCHEMA)
            conn(sessions.SCHEMA)
            conn(f"create role member login password '{self.password}' in role pg_read_all_settings; create role deputy role member")
            conn(f"create role tenant login superuser password '{self.password}'")
        first("create unlogged table scratch (id serial)")
        first(f"create role lazy login superuser password '{self.password}'; alter role lazy set synchronous_commit = off")
        first("create subscription feed connection 'host=127.0.0.1 port=6500 user=postgres' publication everything")
        for conn, slot in [(first, "polled"), (first, "streamed"), (first, "resumed"), (second, "peeked")] * (not self.args.no_slots):
            conn(f"select pg_create_logical_replication_slot('{slot}', 'test_decoding')")

    def restart_gateway(self, n, pause=0):
        with self.restarting:
            if n in self.gateways:
                self.w.log("gateway-killed", t1=now(), gateway=self.meta["gateways"][n])
                self.gateways[n].kill()
                self.gateways[n].wait()
                time.sleep(pause)
            command = BIN + "/cellmend-postgres", "gateway", "--config", self.config, "--name", f"gateway{n}"
            self.gateways[n] = self.spawn(*command, stderr=open(f"{self.lab}/logs/gateway{n}.log", "a"))

    def drain(self):
        """A subscription applies one commit at a time, so it falls behind on a slow machine. It is waited for while it advances."""
        count = "select count(*) from copied"
        published, arrived, advanced = Postgres(self.meta["publisher"], self.password, timeout=40)(count), None, now()
        while arrived != published and now() - advanced < 20:
            with contextlib.suppress(*FAILS), contextlib.closing(self.session("s0001")) as conn:
                if (seen := conn(count)) != arrived:
                    arrived, advanced = seen, now()
                    self.w.log("backlog", t1=now(), rows=int(published[0][0]) - int(seen[0][0]))
            time.sleep(0.5)

    def read_back(self):
        super().read_back()
        try:
            self.w.log("restored", s="s0001", keys=self.restore())
        except FAILS as e:
            self.w.log("restored", s="s0001", why=str(e))

    def restore(self):
        """Replays the whole archive on the backup from before the faults, and returns the keys of its table `log`."""
        segment = self.session("s0001")("select pg_walfile_name(pg_switch_wal())")[0][0]
        archive, backup, end = self.lab + "/archive/s0001", self.lab + "/backup", now() + 30
        while not os.path.exists(f"{archive}/{segment}") and now() < end:
            time.sleep(0.2)
        time.sleep(2)  # an earlier primary's files may follow it
        with contextlib.suppress(FileNotFoundError):
            os.remove(backup + "/standby.signal")
        open(backup + "/recovery.signal", "w").close()
        shutil.copy(self.lab + "/publisher/pg_hba.conf", backup)
        settings = "archive_mode=off", "max_logical_replication_workers=0", "hot_standby=off", f"restore_command=cp {archive}/%f %p"
        server, end = self.start_plain("backup", 6503, *settings), now() + 90
        while server.poll() is None and now() < end:
            with contextlib.suppress(*FAILS):
                return [key for (key,) in Postgres("127.0.0.1:6503", self.password)("select key from log")]
            time.sleep(0.3)
        raise OSError("the restored server took no session: see logs/backup.log")


class MysqlSite(Site):
    engine, first_shards = "mysql", 1
    jobs, beat, look, final, load = map(staticmethod, (mysql.jobs, mysql.beat, mysql.look, mysql.final, mysql.load))

    def groups(self):
        return [dict(name=name, shards=1, engine="mysql") for name in ("cohort-of-3", "second")]

    def set_up(self):
        self.apply()
        assert self.healthy(90), "the fleet did not become healthy"
        for primary in self.ps("s0001/primary", "s0002/primary"):
            MySQL(primary["addr"], open(self.lab + "/password").read().strip())(mysql.SCHEMA)
        self.meta["gateways"] = dict(s0001="127.0.0.1:6501", s0002="127.0.0.1:6502")
        ports = [f"{s}={addr}" for s, addr in self.meta["gateways"].items()]
        self.spawn(BIN + "/cellmend-mysql", "gateway", "--config", self.config, *ports, stderr=open(self.lab + "/logs/gateway.log", "w"))


SITES = {site.engine: site for site in (SimdbSite, PostgresSite, MysqlSite)}
