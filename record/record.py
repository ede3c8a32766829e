#!/usr/bin/env python3
"""Runs a lab under load and faults, and writes a record of it to OUT. check.py judges that."""

import argparse, contextlib, glob, json, multiprocessing, os, random, re, shutil, signal, subprocess, sys, tempfile, threading, time

sys.dont_write_bytecode = True
import clients, faults, pgscenes  # noqa: F401 (the last adds its scenes, and those of scenes.py, to the faults)
from clients import now
from sites import BIN, CELLMEND, SITES, keep_replicas_logs

CHOOSER = """#!/bin/sh
case $1 in lab | gateway) name=$1 ;; *) name=operator ;; esac
for word; do [ "$last" = --name ] && name=$word; last=$word; done
[ -e "{folder}/upgraded/$name" ] && exec "{newer}/{program}" "$@"
exec "{older}/{program}" "$@"
"""


def background(job, *args):
    thread = threading.Thread(target=job, args=args, daemon=True)
    thread.start()
    return thread


def term_number(text):
    """The number of a term that is written as COUNT, EPOCH:COUNT or ERA.EPOCH:COUNT."""
    era, epoch, count = [0, 0, *map(int, re.split("[.:]", text))][-3:]
    return count + ((1 << 62) + (((era - 1 << 30) + epoch) << 22) if era else epoch << 32)


def core_ticks():
    """{core: (idle ticks, all ticks)}"""
    rows = [line.split() for line in open("/proc/stat") if re.match(r"cpu\d", line)]
    return {int(row[0][3:]): (int(row[4]) + int(row[5]), sum(map(int, row[1:9]))) for row in rows}


class Run:
    """One record: the clients run throughout, the faults come and go, and then all the data is read back."""

    def __init__(self, site, args):
        self.site, self.args, self.alone = site, args, args.at_once == 1
        self.loss = threading.Lock()

    def deck(self):
        """The faults' names, shuffled. Dealing from a deck makes each kind come up. Those that an option brings are dealt first, by weight."""
        names = []
        for name, kind in faults.KINDS.items():
            chosen = {name, kind["group"]} & set(self.args.only.split(",")) if self.args.only else kind["weight"]
            chosen = chosen and (not kind["needs"] or getattr(self.args, kind["needs"]))
            if chosen and self.site.engine in kind["engines"] and (self.alone or not kind["alone"]):
                names += [name] * (1 if self.alone else max(1, round(2 * kind["weight"])))
        random.shuffle(names)
        return sorted(names, key=lambda name: bool(faults.KINDS[name]["needs"]) * faults.KINDS[name]["weight"])

    def trouble(self, end):
        """One stream of faults."""
        deck = self.deck()
        while (deck := deck or self.deck()) and now() < end if self.args.seconds else deck:
            name = deck.pop()
            loses = faults.KINDS[name]["loses"]
            if loses and not self.loss.acquire(timeout=0.1):
                continue
            settled = self.inject(name)
            if loses:
                background(self.allow_another_loss, settled)
            keep_replicas_logs(self.site.lab, self.site.out)
            for old in glob.glob(self.site.lab + "/data/*/retired/*"):
                shutil.rmtree(old, ignore_errors=True)
            time.sleep(random.uniform(0.3, 1) if self.alone else random.uniform(0.5, 4))
        time.sleep(max(0, end - now()))

    def inject(self, name):
        """Runs and records one fault. Returns whether the fleet was seen to be healthy afterwards."""
        kind, turn, t0 = faults.KINDS[name], faults.Turn(self.site), now()
        try:
            kind["run"](turn)
        except LookupError as e:
            turn.note["failed"] = str(e).strip()[-200:]
        t1 = now()
        settled = self.alone and self.site.healthy(45)
        self.site.w.log("fault", name=name, expect=kind["expect"], s=turn.s, t0=t0, t1=t1, t2=now(), settled=settled, **turn.note)
        took = "could not be made: " + turn.note["failed"] if "failed" in turn.note else f"{t1 - t0:.1f} s"
        print(f"{t0 - self.began:6.1f} {name} {turn.s} {took}" + settled * f", healthy after {now() - t1:.1f} s", flush=True)
        return settled

    def allow_another_loss(self, settled):
        """P5 assumes that only one disk of a shard has lost data at a time, so the next loss waits for health."""
        time.sleep(0 if self.alone else 2)
        if settled or self.site.healthy(600):
            self.loss.release()

    def keep_publishing(self):
        while True:
            time.sleep(0.7 * min(2, self.args.pace))
            self.site.publish()

    def watch_cores(self):
        """Records the busy share of the fleet's cores and of the clients', which tells whose lateness broke a timed rule."""
        groups, before = dict(fleet=os.sched_getaffinity(0), clients={self.args.clients_core}), core_ticks()
        while True:
            time.sleep(1)
            after, busy = core_ticks(), {}
            for name, cores in groups.items():
                idle, total = (sum(after[core][i] - before[core][i] for core in cores) for i in (0, 1))
                busy[name] = round(1 - idle / max(1, total), 2)
            self.site.w.log("cores", t1=now(), **busy)
            before = after

    def watch_routes(self):
        command = CELLMEND, "routes", "--watch", "--json", "--config", self.site.config
        for line in self.site.spawn(*command, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL, text=True).stdout:
            route = json.loads(line)
            term, primary = term_number(route["term"]), route.get("primary") or {}
            self.site.w.log("route", t1=now(), s=route["shard"], term=term, primary=primary.get("replica"), addr=primary.get("addr"))

    def start_clients(self, *share):
        process = multiprocessing.get_context("fork").Process(target=clients.serve, args=(self.site.out, *share), daemon=True)
        with self.site.on_clients_core():
            process.start()
        return process

    def record(self):
        site = self.site
        site.prepare()
        observers = self.start_clients("seen", lambda w: clients.observers(w, site.beat, site.look))
        workers = [self.start_clients(name, site.jobs, part, 2) for part, name in enumerate("xy")]
        if self.args.ballast:
            workers.append(self.start_clients("churn", lambda w: [(clients.churn, site.load)]))
        background(self.watch_routes)
        background(self.keep_publishing)
        background(self.watch_cores)
        for cells in ("ab", "ac", "bc") if self.args.delay else ():
            faults.Turn(site).do("delay", cells[0] + "/replica", "--peers", cells[1] + "/replica", "--delay", self.args.delay)
        self.began = now()
        time.sleep(3)
        if self.args.upgrade_from:
            self.inject("upgrade_half")
        for stream in [background(self.trouble, now() + self.args.seconds) for _ in range(self.args.at_once)]:
            stream.join()
        if self.args.upgrade_from:
            self.inject("upgrade_rest")
        subprocess.run([CELLMEND, "lab", "fault", "--dir", site.lab, "heal", "fleet"], capture_output=True)
        healed, well = now(), site.healthy(60)
        open(site.out + "/stop", "w").close()
        for worker in workers:
            worker.join(50)
        site.drain()
        time.sleep(5)
        site.w.log("end", began=self.began, healed=healed, t1=now(), healthy=well, said=site.call("status")[1] + site.call("faults")[1])
        site.read_back()
        with contextlib.suppress(ValueError):
            site.w.log("history", **json.loads(site.call("history", "--limit", "0", "--json")[1]))
        open(site.out + "/end", "w").close()
        observers.join(10)


def install_both(older, folder):
    """Fills a folder with scripts that run the older programs, until a file in `upgraded` has the part's name. The lab stays the older."""
    os.makedirs(folder + "/upgraded")
    shutil.copy(older + "/cellmend-lab", folder)
    for program in "cellmend", "cellmend-postgres", "cellmend-mysql", "simdb":
        with open(f"{folder}/{program}", "w") as file:
            file.write(CHOOSER.format(folder=folder, older=older, newer=BIN, program=program))
        os.chmod(file.name, 0o755)
    return folder


def run_in_new_lab(args, lab):
    """Starts a lab with a network of its own, runs this program again inside it, and keeps its logs."""
    programs = install_both(args.upgrade_from, lab + "-programs") if args.upgrade_from else BIN

    def command(verb, *words, **options):
        return subprocess.run([programs + "/cellmend-lab", "lab", verb, "--dir", lab, *words], **options)

    shards, here = SITES[args.engine].first_shards, os.path.abspath(__file__)
    shape = f"--engine={args.engine}", "--cells=3", "--hosts=3", f"--shards={shards}", f"--replicas={3 * shards}"
    shape += ("--new-hosts=2",) * args.joins + ("--agents=1",) * (args.crowded and not args.two_agents)
    if args.nodes:
        os.environ["CELLMEND_GUARDS_PER_NODE"] = "8"
    for folder in args.newer_postgres:
        os.environ["PATH"] += ":" + folder
    *fleets_cores, clients_core = sorted(os.sched_getaffinity(0))
    os.sched_setaffinity(0, fleets_cores[:2] if args.ticks else fleets_cores + [clients_core] * args.crowded)
    try:
        command("up", "--detach", "--isolated", *shape, check=True, stdout=subprocess.DEVNULL)
        subprocess.run(["go", "build", "-o", lab + "/", "./goclient", "./revisions"], cwd=os.path.dirname(here), check=True)
        again, env = (sys.executable, here, *sys.argv[1:], "--inside", lab, f"--clients-core={clients_core}"), dict(os.environ, BIN=programs)
        if args.disks:  # Only the machine's own root may mount them, so the recorder stays out of the lab's user namespace.
            agent = json.loads(command("ps", "--json", "agent", capture_output=True).stdout)[0]
            return subprocess.run(["nsenter", "--net", f"--target={agent['pid']}", *again], env=env).returncode
        return command("exec", "--", *again, env=env).returncode
    finally:
        command("down", capture_output=True)
        shutil.copytree(lab + "/logs", args.out + "/logs", dirs_exist_ok=True)
        keep_replicas_logs(lab, args.out)
        for folder in filter(os.path.ismount, glob.glob(lab + "/data/*")):
            subprocess.run(["umount", "--lazy", folder], check=True)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("out", type=os.path.abspath, help="a new directory")
    parser.add_argument("--engine", default="simdb", choices=SITES)
    parser.add_argument("--seconds", type=int, default=180, help="0 makes each fault once")
    parser.add_argument("--at-once", type=int, default=1, help="streams of faults; with 1, times are judged too")
    parser.add_argument("--only", help="names of faults, scenes or groups of scenes, with commas; `none` for no fault")
    parser.add_argument("--lease", action="store_true", help="give the last group `reads: lease`")
    parser.add_argument("--ballast", type=int, default=0, metavar="MIB", help="give the last shard this much data, and limit copies' rate")
    parser.add_argument("--regions", action="store_true", help="put cells a and b in the east, and c in the west")
    parser.add_argument("--backups", action="store_true", help="give PostgreSQL's last shard backups, which needs pgBackRest")
    parser.add_argument("--delay", metavar="DURATION", help="delay the calls between different cells' replicas throughout")
    parser.add_argument("--upgrade-from", type=os.path.abspath, metavar="DIR", help="mix this build with an older release's programs")
    parser.add_argument("--pool", action="store_true", help="pool PostgreSQL's clients")
    parser.add_argument("--gated", action="store_true", help="have PostgreSQL's commits wait in the guard")
    parser.add_argument("--no-slots", action="store_true", help="make no slots, with which PostgreSQL needs a rewind at each rejoin")
    parser.add_argument("--nodes", action="store_true", help="have guards share processes")
    parser.add_argument("--disks", action="store_true", help="keep all data on disks that can lose power, which needs root")
    parser.add_argument("--joins", action="store_true", help="have new machines join, and retire old ones")
    parser.add_argument("--newer-postgres", nargs="+", default=[], metavar="DIR", help="upgrade the last shard to each one's programs")
    parser.add_argument("--ticks", action="store_true", help="crowd so many simdb shards onto two cores that they tick")
    parser.add_argument("--two-agents", action="store_true", help="keep two agents in each cell, even with --crowded")
    parser.add_argument("--pace", type=float, default=1, help="have clients and observers rest this many times as long")
    parser.add_argument("--crowded", action="store_true", help="for a slow machine: one agent in a cell, and more patience with logins")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--inside", metavar="LAB", help=argparse.SUPPRESS)
    parser.add_argument("--clients-core", type=int, help=argparse.SUPPRESS)
    args = parser.parse_args()
    args.no_slots |= bool(args.newer_postgres)
    if args.disks and not os.environ.get("RECORD_OWN_MOUNTS"):
        os.execvpe("unshare", ["unshare", "--mount", sys.executable, *sys.argv], dict(os.environ, RECORD_OWN_MOUNTS="yes"))
    signal.signal(signal.SIGTERM, lambda *_: sys.exit("terminated"))
    if args.inside:
        random.seed(args.seed)
        with contextlib.closing(SITES[args.engine](args)) as site:
            return Run(site, args).record()
    os.makedirs(args.out)
    with tempfile.TemporaryDirectory() as scratch:
        return run_in_new_lab(args, scratch + "/lab")


if __name__ == "__main__":
    sys.exit(main())
