"""A lab of either engine, and the programs that the recorder runs beside it."""

import contextlib, json, os, shutil, signal, subprocess, threading, time
import clients, mysql, sessions
from clients import FAILS, now
from wire import MySQL, Postgres

BIN = os.path.abspath(os.environ.get("BIN", "bin"))
CELLMEND = BIN + "/cellmend"


def run(*words):
    return subprocess.run(words, check=True, capture_output=True, text=True).stdout


class Site:
    """What both engines share. `w` is the record, once prepare() has run."""

    cellmend = CELLMEND

    def __init__(self, lab, out):
        self.lab, self.out = lab, out
        self.config, self.fleet_file = lab + "/cellmend.yaml", out + "/fleet.yaml"
        self.meta, self.children = dict(engine=self.engine, lab=lab, never_promote={}), []

    def ps(self, *targets):
        done = subprocess.run([CELLMEND, "lab", "ps", "--dir", self.lab, "--json", *targets], capture_output=True, text=True)
        return json.loads(done.stdout or "[]") or []

    def publish(self):
        """Tells the clients' processes where the lab's parts are now."""
        if procs := self.ps():
            with open(self.out + "/ps.new", "w") as file:
                json.dump(procs, file)
            os.rename(file.name, self.out + "/ps.json")

    def call(self, *words, timeout=90):
        try:
            done = subprocess.run([CELLMEND, *words, "--config", self.config], capture_output=True, text=True, timeout=timeout)
            return done.returncode, done.stdout, done.stderr
        except subprocess.TimeoutExpired:
            return -1, "", "timed out"

    def operator(self, *words):
        """Gives a command, and records it."""
        t0 = now()
        code, out, err = self.call(*words)
        self.w.log("command", args=words, t0=t0, t1=now(), code=code, said=(out + err)[-400:])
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

    def close(self):
        for child, stop in self.children:
            child.send_signal(stop)

    def well(self):
        """Whether `status` calls every shard healthy, apart from the alerts that this load raises on purpose."""
        seen = json.loads(self.call("status", "--shards", "--json")[1])
        faults = [f["fault"] for f in seen["faults"]]
        alerted = {f["shard"] for f in faults}
        if any(f["name"] != "database-alert" for f in faults):
            return False
        if any(s["health"] != "HEALTH_HEALTHY" and s["name"] not in alerted for s in seen["shards"]):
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

    def prepare(self, at_once, lease):
        groups = self.groups()
        if lease:
            groups[-1]["reads"] = "lease"
        with open(self.fleet_file, "w") as file:
            json.dump(dict(groups=groups), file, indent=1)
        self.set_up()
        self.meta.update(at_once=at_once, shards=sorted({p["shard"] for p in self.ps("replica")}))
        self.meta["lease"] = self.meta["shards"][-groups[-1]["shards"] :] if lease else []
        with open(self.out + "/meta.json", "w") as file:
            json.dump(self.meta, file)
        self.publish()
        self.w = clients.World(self.out, "events")

    def apply(self):
        applied = self.call("apply", self.fleet_file)
        assert not applied[0], applied

    def read_back(self):
        """Records all the data of each replica."""
        for replica in self.ps("replica"):
            try:
                result = dict(data=self.final(self.w, replica))
            except FAILS as e:
                result = dict(why=str(e), running=bool(replica["pid"]))
            self.w.log("final", s=replica["shard"], on=replica["name"], **result)


class SimdbSite(Site):
    engine, first_shards = "simdb", 3
    jobs, final = staticmethod(clients.simdb), staticmethod(clients.sim_final)
    beat, look = staticmethod(clients.sim_beat), staticmethod(clients.sim_look)

    def groups(self):
        return [
            {"name": "cohort-of-3", "shards": 3},
            {"name": "wide", "shards": 1, "placement": dict(a=2, b=2, c=1), "k": 2, "observers": dict(c=1), "never-promote": ["c"]},
            {"name": "near", "shards": 1, "placement": dict(a=2, b=1), "policy": "any"},
        ]

    def set_up(self):
        self.meta["never_promote"] = {"s0004": "c"}
        self.apply()
        assert self.healthy(60), "the fleet did not become healthy"
        shards = sorted({p["shard"] for p in self.ps("replica")})
        self.spawn(self.lab + "/goclient", self.config, self.out + "/stop", *shards, stdout=open(self.out + "/go.jsonl", "w"))


class PostgresSite(Site):
    """The first shard has an archive, a subscription, and consent to unlogged tables and polls. The second declares nothing."""

    engine, first_shards = "postgres", 1
    beat, look, final = map(staticmethod, (clients.pg_beat, clients.pg_look, clients.pg_final))
    settings = "wal_level=logical", "max_prepared_transactions=50", "max_wal_size=128MB", "shared_buffers=32MB"

    def __init__(self, lab, out):
        super().__init__(lab, out)
        self.meta.update(gateways=["127.0.0.1:6501", "127.0.0.1:6502"], publisher="127.0.0.1:6500")
        self.gateways, self.restarting = {}, threading.Lock()
        self.programs = run("pg_config", "--bindir").strip()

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
        return [
            dict(name="cohort-of-3", shards=1, engine="postgres", postgres=dict(settings=settings)),
            dict(name="strict", shards=1, engine="postgres"),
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
        run(self.programs + "/initdb", "-D", self.lab + "/publisher", "-U", "postgres", "-A", "trust", "-N")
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

    def restart(self, kind):
        run(CELLMEND, "lab", "fault", "--dir", self.lab, "kill", kind)
        time.sleep(1.5)

    def start_plain(self, name, port, *more):
        """Starts a plain server on the data in the lab's folder of that name."""
        settings = *self.settings, f"port={port}", "unix_socket_directories=", "fsync=off", "dynamic_shared_memory_type=mmap", *more
        command = self.programs + "/postgres", "-D", f"{self.lab}/{name}", *(f"--{setting}" for setting in settings)
        return self.spawn(*command, stop=signal.SIGQUIT, stderr=open(f"{self.lab}/logs/{name}.log", "w"))

    def create_tables(self):
        publisher = Postgres(self.meta["publisher"], self.password)
        publisher("create table copied (key text primary key); create publication everything for table copied")
        first, second = self.session("s0001"), self.session("s0002")
        for conn in first, second:
            conn(clients.SCHEMA)
            conn(sessions.SCHEMA)
            conn(f"create role tenant login superuser password '{self.password}'")
        first("create unlogged table scratch (id serial)")
        first(f"create role lazy login superuser password '{self.password}'; alter role lazy set synchronous_commit = off")
        first("create subscription feed connection 'host=127.0.0.1 port=6500 user=postgres' publication everything")
        for conn, slot in (first, "polled"), (first, "streamed"), (second, "peeked"):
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
    jobs, beat, look, final = map(staticmethod, (mysql.jobs, mysql.beat, mysql.look, mysql.final))

    def groups(self):
        return [dict(name=name, shards=1, engine="mysql") for name in ("cohort-of-3", "second")]

    def set_up(self):
        self.apply()
        assert self.healthy(90), "the fleet did not become healthy"
        for primary in self.ps("s0001/primary", "s0002/primary"):
            MySQL(primary["addr"], open(self.lab + "/password").read().strip())(mysql.SCHEMA)


SITES = {site.engine: site for site in (SimdbSite, PostgresSite, MysqlSite)}
