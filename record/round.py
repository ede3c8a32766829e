#!/usr/bin/env python3
"""Runs the whole round of checks, several at a time if there are cores for that, and prints a line for each. Exits 1 unless all pass."""

import argparse, concurrent.futures, json, os, queue, subprocess, sys, time

HERE = os.path.dirname(os.path.abspath(__file__))
FAILOVERS = "kill_primary,cut_primary,starve_quorum_then_kill,switchover"
CRASHES = "crash_any_server,crash_primarys_server_in_global_outage"
NODES = "kill_one_of_a_node,kill_node,freeze_node,crash_guard,hang_guard"
CUTS = "cut_primarys_power,cut_shards_power,cut_all_power,cut_shards_power_and_vouch"
HOSTS = "turn_over_host,sicken_host,kill_primary,lose_two_members"
UPKEEP = "replace,read_only_primary,drift_follower,roll,switch_off_drained_host,alter_guards_role_then_kill,waive_last_writes"

# Each check's arguments for record.py, and what check.py must count in its record. The longest come first.
CHECKS = {
    "simdb-repairs": ("--engine simdb --two-agents --only repairs,locks --seconds 0", "scenes"),
    "postgres-standbys": ("--engine postgres --no-slots --only standbys,promotions --seconds 0", "scenes"),
    "postgres-access": ("--engine postgres --no-slots --only access --seconds 0", "scenes"),
    "postgres-port": ("--engine postgres --only port,slots,archive --seconds 0", "scenes fates_after_failover"),
    "postgres-repairs": ("--engine postgres --no-slots --only repairs --seconds 0", "scenes"),
    "simdb-commands": ("--engine simdb --only reports,commands --seconds 0", "scenes"),
    "postgres-mixed": ("--engine postgres --upgrade-from OLDER --seconds 30 --at-once 2", "builds"),
    "mysql-mixed": ("--engine mysql --upgrade-from OLDER --seconds 30 --at-once 2", "builds"),
    "postgres-major": ("--engine postgres --pool --seconds 80 --only upgrade_major,kill_primary --newer-postgres NEWER", "major_upgrades"),
    "postgres-pool": (
        f"--engine postgres --pool --gated --nodes --no-slots --only {FAILOVERS},{CRASHES},{NODES},shut_out_then_kill --seconds 130",
        "pooled gated node_faults crashes_in_outage",
    ),
    "postgres-power": (f"--engine postgres --disks --gated --no-slots --only {CUTS},{FAILOVERS} --seconds 80", "power_cuts gated"),
    "mysql-power": (f"--engine mysql --disks --only {CUTS},{CRASHES} --seconds 70", "power_cuts crashes_in_outage"),
    "postgres-hosts": (f"--engine postgres --joins --only {HOSTS},{CRASHES} --seconds 100", "retirements sick_hosts"),
    "mysql-hosts": (f"--engine mysql --joins --nodes --only {HOSTS},kill_one_of_a_node,kill_node --seconds 100", "retirements node_faults"),
    "postgres-overlap": ("--engine postgres --pool --gated --no-slots --at-once 2 --seconds 50", "pooled gated"),
    "postgres-rejoin": ("--engine postgres --no-slots --only starve_quorum_then_kill,kill_primary --seconds 50", "unrewound"),
    "postgres-upkeep": (f"--engine postgres --only {UPKEEP} --seconds 70", ""),
    "simdb-mixed": ("--engine simdb --upgrade-from OLDER --seconds 40 --at-once 3", "builds"),
    "simdb-hosts": (f"--engine simdb --joins --nodes --only {HOSTS},{NODES},waive_last_writes,revoke_certificate --seconds 110", "retirements node_faults sick_hosts"),
    "simdb-power": (f"--engine simdb --disks --only {CUTS} --seconds 50", "power_cuts"),
    "simdb-ticks": ("--engine simdb --ticks --only ticks --seconds 0", "scenes"),
    "simdb-exposed": ("--engine simdb --only stores --seconds 0", "scenes"),
    "planted-loss": ("--engine postgres --only plant_loss --seconds 1", ""),
}


def verdict(name, out, musts):
    """Returns what is wrong, if anything, and the record's counts."""
    seen = json.load(open(out + "/verdicts.json"))
    judged = {rule: wrong for rule, (_, count, wrong) in seen["verdicts"].items() if count}
    broken = [f"{rule} ({len(wrong)})" for rule, wrong in judged.items() if wrong]
    writes = "{} acknowledged, {} refused, {} unknown".format(*(seen["writes"].get(r, 0) for r in ("ok", "refused", "unknown")))
    counts = f"{seen['faults']} faults, {writes}, {len(judged)} rules" + "".join(f", {what} {n}" for what, n in seen["happened"].items())
    if name == "planted-loss":
        lost = len(judged["acknowledged_writes_are_kept"])
        return ["no loss was found"] * (not lost), f"{counts}, {lost} found lost"
    return broken + [f"no {what}" for what in musts.split() if what not in seen["happened"]], counts


def run_check(name, args, lanes):
    words, musts = CHECKS[name]
    places = dict(OLDER=[args.older], NEWER=args.newer_postgres)
    words = [part for word in words.split() for part in places.get(word, [word])]
    load = ["--pace=8", "--crowded"] if args.crowded else ["--pace=2"]
    out, cores, began = f"{args.out}/{name}", lanes.get(), time.time()
    with open(out + ".log", "w") as log:

        def run(program, *more):
            command = "taskset", "--cpu-list", cores, sys.executable, f"{HERE}/{program}", out, *more
            return subprocess.run(command, stdout=log, stderr=log).returncode

        try:
            failed = run("record.py", *words, f"--seed={args.seed}", *load)
            failed or run("check.py")
            wrong, counts = verdict(name, out, musts) if os.path.exists(out + "/verdicts.json") else (["it was not judged"], "no counts")
            if (name in ("postgres-pool", "simdb-hosts") or "scenes" in musts) and not failed and run("doctor.py"):
                wrong.append("a falsified record passed")
        finally:
            lanes.put(cores)
    print(f"{'FAILED' if wrong else 'ok':6} {name:17} {time.time() - began:4.0f} s  {counts}", *wrong, sep="; ", flush=True)
    return not wrong


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("out", type=os.path.abspath, help="a new directory, for each check's record and log")
    parser.add_argument("--older", required=True, metavar="DIR", help="the programs of an earlier release")
    parser.add_argument("--newer-postgres", required=True, nargs="+", metavar="DIR", help="the programs of later major versions, in order")
    parser.add_argument("--only", nargs="+", choices=CHECKS, default=CHECKS, metavar="CHECK", help=", ".join(CHECKS))
    parser.add_argument("--crowded", action="store_true", help="as for record.py, with a quarter of the load")
    parser.add_argument("--seed", default=1)
    args, cores, lanes = parser.parse_args(), sorted(os.sched_getaffinity(0)), queue.Queue()
    os.makedirs(args.out)
    width = max(1, len(cores) // 4)
    for lane in range(width):
        lanes.put(",".join(map(str, cores[lane::width])))
    with concurrent.futures.ThreadPoolExecutor(width) as pool:
        return not all(list(pool.map(lambda name: run_check(name, args, lanes), args.only)))


if __name__ == "__main__":
    sys.exit(main())
