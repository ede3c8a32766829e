#!/usr/bin/env python3
"""Judges records that record.py wrote. Prints each rule with the promises that it stands for, and exits 1 if any is broken."""

import bisect, cmath, collections, glob, itertools, json, math, re, statistics, sys
from collections import defaultdict

INF, RULES = float("inf"), []
MEND, FENCE, SYNC, FOLLOW, PROMOTE, RESEED, START, KILL, RETIRE = range(1, 10)


def rule(promises, engine="simdb postgres mysql", timed=False):
    """A rule yields, for each thing that it judges, a false value or what is wrong. A timed one needs faults that came one at a time."""
    return lambda f: RULES.append((f, promises, engine, timed))


def load(path):
    events = defaultdict(list)
    for name in glob.glob(path + "/*.jsonl"):
        for line in open(name):
            if line.endswith("\n"):
                event = json.loads(line)
                events[event["kind"]].append(event)
    return json.load(open(path + "/meta.json")), events


def by(events, *keys):
    groups = defaultdict(list)
    for e in events:
        groups[tuple(e.get(k) for k in keys) if len(keys) > 1 else e.get(keys[0])].append(e)
    return groups


def ok(events):
    return [e for e in events if e.get("r") == "ok"]


def at_site(e):
    """Whether a replica in the west is known to have answered."""
    return (e.get("on") or e.get("via", ""))[5:7] == "-c" and not e.get("may_have_moved")


def old_history_ends(fork, e):
    """Until when the old history may answer a request. A region that returns has 5 s to be fenced. A standby that
    missed a restore is stale until it is reseeded, which a gateway's reader may see for 5 s."""
    if fork["cause"] == "region":
        return fork["t1"] if at_site(e) else fork["returned"] + 5
    if e.get("standby") or e["kind"] == "look":
        return fork["t1"] + 5 if e.get("via") == "gateway" else fork["reseeded"]
    return fork["t1"]


class Record:
    def __init__(self, meta, events):
        self.meta, self.e, self.sql = meta, events, meta["engine"] != "simdb"
        self.began = events["end"][0]["began"]
        for kind in "status", "look", "probe", "route", "fault":
            events[kind].sort(key=lambda e: e["t1"])
        self.traces = [
            dict(
                act=t.get("act", 0),
                s=t["identity"]["shard"],
                on=t["identity"]["replica"],
                boot=t.get("boot_id"),
                t0=t.get("asked_unix_ns", 0) / 1e9,
                t1=t["done_unix_ns"] / 1e9,
                term=t.get("token", {}).get("term", 0),
                seq=t.get("token", {}).get("seq", 0),
                holder=t.get("token", {}).get("holder"),
                record=t.get("record_term", 0),
                primary=t.get("primary"),
            )
            for t in {json.dumps(t): t for t in events["trace"]}.values()
            if "refusal" not in t
        ]
        self.traces.sort(key=lambda t: t["t1"])
        self.promotions = by([t for t in self.traces if t["act"] == PROMOTE], "s")
        self.records = {(e["s"], e["term"]): e for e in events["record"]}
        self.removed = {
            c["args"][1]: c for c in events["command"] if c["args"][0] == "remove" and c["code"] == 0 and c["args"][1] in meta["shards"]
        }
        self.doomed = {c["args"][1] for c in events["command"] if c["args"][0] == "remove"}
        self.copies = by([f for f in events["final"] if "data" in f and f["s"] not in self.doomed], "s")
        self.final = {
            s: next((f["data"] for f in copies if f["on"] == self.promotions[s][-1]["on"]), copies[0]["data"])
            for s, copies in self.copies.items()
        }
        self.history = [
            dict(h, t0=int(h["started_unix_ns"]) / 1e9, t1=int(h["started_unix_ns"]) / 1e9 + int(h["micros"]) / 1e6)
            for e in events["history"]
            for h in e["repairs"]
        ]
        self.probes, self.looks = by(events["probe"], "s"), by(events["look"], "s")
        self.injected = [i for i in events["inject"] if not i["why"]]
        self.forks = by([dict(fork, kept=self.kept_until(fork)) for fork in events["fork"]], "s")

    def kept_until(self, fork):
        """A restore or a waiver keeps what was acknowledged before its point.
        A promotion keeps whatever it said that it would, or its site was seen to have."""
        if fork["cause"] != "region":
            return fork["since"]
        seen = [e.get("beat", 0) for e in self.looks[fork["s"]] if at_site(e) and e["t1"] < fork["t0"]]
        said = [c.get("keeps", {}).get(fork["s"], 0) for c in self.commands("region") if fork["t0"] <= c["t0"] <= fork["t1"]]
        return max(seen + said, default=0)

    def stretches(self, events, *keys):
        """Groups requests that build on each other by shard, keys, and how many of the shard's forks came before them."""
        return by([dict(e, forks=sum(fork["kept"] < e["t1"] for fork in self.forks.get(e["s"], ()))) for e in events], "s", *keys, "forks")

    def given_up(self, e):
        """Whether a request may belong to a history that an operator gave up."""
        began = e.get("t0", e["t1"] - 1)
        return any(fork["kept"] < e["t1"] and began < old_history_ends(fork, e) for fork in self.forks.get(e["s"], ()))

    def ops(self, *kinds):
        """The requests to judge. In a history that was given up, a write counts as unknown, and nothing else counts."""
        judged = []
        for e in (e for kind in kinds for e in self.e[kind] if e["s"] in self.final):
            if not self.given_up(e):
                judged.append(e)
            elif e["kind"] in ("put", "incr", "write", "rollback"):
                judged.append(e if e["r"] == "refused" else dict(e, r="unknown", out=None, why="given up", given_up=True))
        return judged

    def at(self, t):
        return f"{t - self.began:.2f} s"

    def say(self, e, text):
        near = [f["name"] for f in self.e["fault"] if f["t0"] - 0.5 < e["t1"] < f["t2"] + 1]
        return f"{self.at(e['t1'])} {e.get('s', '')} {e.get('on') or e.get('via') or ''}: {text} [{','.join(near)}]"

    def leader(self, s, t):
        return next((p for p in reversed(self.promotions[s]) if p["t1"] <= t), {})

    def faults(self, *names):
        return [f for f in self.e["fault"] if "failed" not in f and (f["name"] in names or f["expect"] in names)]

    def commands(self, name):
        return [c for c in self.e["command"] if c["args"][0] == name]

    def gaps(self, s):
        """Spans in which no new client could write."""
        good = [p for p in self.probes[s] if p["on"]]
        return [(a["t1"] + 0.3, b["t1"] - 0.3) for a, b in zip(good, good[1:])]

    def next_write(self, s, t):
        return next((p["t1"] for p in self.probes[s] if p["on"] and p["t0"] > t), INF)

    def stale_by(self):
        """Yields (read of a counter, seconds since a higher sum was first acknowledged)."""
        increments = by(ok(self.ops("incr")), "s", "key")
        for key, reads in by(ok(self.ops("count")), "s", "key").items():
            acked = sorted((int(e["out"]), e["t1"]) for e in increments[key])
            first = [INF] * (len(acked) + 1)
            for i in reversed(range(len(acked))):
                first[i] = min(first[i + 1], acked[i][1])
            for e in reads:
                yield e, e["t0"] - first[bisect.bisect_right(acked, (int(e["out"] or 0), INF))]


# What clients were told


@rule("P5 CORE-9 CORE-12 PG-1 PG-2 PG-4 PG-5 PG-30 PW-1 UP-2 SIM-1 SIM-18 OP-7 OP-8")
def acknowledged_writes_are_kept(r):
    for s in set(r.meta["shards"]) - set(r.final) - r.doomed:
        yield f"{s}: no replica could be read at the end"
    for e in ok(r.ops("put")):
        yield r.final[e["s"]].get(e["key"]) != e["key"] and r.say(e, f"{e['key']} is lost")


@rule("P5 CORE-9")
def kept_writes_are_whole(r):
    """A row has the ID that its client was told, a value has its length, and the balances show just the transfers whose rows are there."""
    for e in r.ops("put"):
        data = r.final[e["s"]]
        if e["key"] in data and e.get("size"):
            yield data.get("size of " + e["key"]) != e["size"] and r.say(e, f"{e['key']} has another length")
        elif e["key"] in data and r.sql and e["r"] == "ok" and e["out"]:
            yield data["id of " + e["key"]] != e["out"] and r.say(e, f"{e['key']} no longer has the ID {e['out']}")
    for s, transfers in by([e for e in r.e["put"] if e.get("moves") and e["key"] in r.final.get(e["s"], ())], "s").items():
        for n in range(10):
            due = 100 + 3 * sum((e["moves"][1] == n) - (e["moves"][0] == n) for e in transfers)
            yield r.final[s][f"balance {n}"] != due and f"{s}: balance {n} is {r.final[s][f'balance {n}']}, and should be {due}"


@rule("P5 PG-1", "postgres mysql")
def prepared_transactions_are_kept(r):
    ended = {e["key"] for e in r.ops("rollback") if e["r"] != "refused"}
    for e in ok(r.ops("rollback")):
        yield {e["key"], "prepared " + e["key"]} & r.final[e["s"]].keys() and r.say(e, f"{e['key']} outlasted its rollback")
    for e in ok(r.ops("prepare")):
        yield not (e["key"] in r.final[e["s"]] or "prepared " + e["key"] in r.final[e["s"]] or e["key"] in ended) and r.say(
            e, f"{e['key']} is lost"
        )


@rule("CORE-9 SIM-2 SIM-3 SIM-20 PG-25 PG-26")
def refused_writes_never_apply(r):
    for e in r.ops("put"):
        if e["r"] == "refused" or e.get("never"):
            yield (e["key"] in r.final[e["s"]] or e["r"] == "ok") and r.say(e, f"{e['key']} applied: {e.get('why') or e.get('what')}")
    for e in r.e["never"] + [e for e in r.e["put"] if e.get("never") and r.given_up(e)]:
        yield e["r"] == "ok" and r.say(e, e.get("what", "a write") + " was run")


@rule("P5 CORE-9 SIM-4 GW-6 PG-1")
def counters_add_up(r):
    for (s, key), ops in by(r.ops("incr"), "s", "key").items():
        acked, seen, top = sorted(ok(ops), key=lambda e: int(e["out"])), set(), int(r.final[s].get(key) or 0)
        sent, latest_start = sorted(e["t0"] for e in ops if e["r"] != "refused"), 0
        for e in acked:
            n = int(e["out"])
            yield (n in seen or n > top or n > bisect.bisect(sent, e["t1"]) or e["t1"] < latest_start) and r.say(
                e, f"{key} = {n} is repeated, lost, too high or out of order"
            )
            seen.add(n)
            latest_start = max(latest_start, e["t0"])
        yield top > len(sent) and f"{s} {key} ends at {top} after {len(sent)} increments"


@rule("SIM-1 SIM-7 PG-1 PG-2 PG-5 PG-30 CORE-32")
def reads_show_nothing_that_is_lost(r):
    sent, writes = (
        {k: sorted(e["t0"] for e in v if e["r"] != "refused") for k, v in by(r.ops("incr"), "s", "key").items()},
        {e["v"]: e for e in r.ops("write")},
    )
    acked = {(e["s"], e["key"], int(e["out"])): e for e in ok(r.ops("incr"))}
    looks = [look for look in r.ops("look") if "why" not in look]
    for e in ok(r.ops("count")) + [dict(look, key="c0", out=look["count"]) for look in looks]:
        n, key = int(e["out"] or 0), (e["s"], e["key"])
        wrong = (
            n > bisect.bisect(sent.get(key, []), e["t1"])
            or n > int(r.final[e["s"]].get(e["key"]) or 0)
            or acked.get((*key, n), e)["t0"] > e["t1"]
        )
        yield wrong and r.say(e, f"{e['key']} = {n} was read, and later lost")
    for e in ok(r.ops("read")) + [dict(look, out=look["value"]) for look in looks]:
        yield (
            e["out"]
            and (e["out"] not in writes or writes[e["out"]]["r"] == "refused" or writes[e["out"]]["t0"] > e["t1"])
            and r.say(e, f"{e['out']} was never written")
        )
    for e in ok(r.ops("recent", "notified")):
        yield any(k not in r.final[e["s"]] for k in e["out"]) and r.say(e, f"one of {e['out'][:4]} was shown, and later lost")
    for e in ok(r.ops("sum")):
        yield e["out"] != "1000" and r.say(e, f"the balances add up to {e['out']}")


@rule("SIM-1 P5")
def registers_are_linearizable(r):
    """Gibbons and Korach's test, for values that are written once. In SQL, where a standby's reads may be stale, only a primary's count."""
    for (s, key), ops in by(r.ops("write", "read"), "s", "key").items():
        reads = by(
            [e for e in ok(ops) if e["kind"] == "read" and not e.get("standby")] + [dict(out=r.final[s].get(key), t0=r.e["end"][0]["t1"], t1=INF)],
            "out",
        )
        writes = [e for e in ops if e["kind"] == "write" and (e["r"] == "ok" or e["v"] in reads)] + [dict(v=None, t0=-INF, t1=-INF, r="ok")]
        zones = [
            (
                min([w["t1"] if w["r"] == "ok" else INF] + [e["t1"] for e in reads.get(w["v"], [])]),
                max([w["t0"]] + [e["t0"] for e in reads.get(w["v"], [])]),
                w["v"],
            )
            for w in writes
        ]
        forward = sorted((z for z in zones if z[0] < z[1]), key=lambda z: z[:2])
        for a, b in zip(forward, forward[1:]):
            yield b[0] < a[1] and f"{s} {key}: {a[2]} and {b[2]} were both current at {r.at(b[0])}"
        starts = [z[0] for z in forward]
        for high, low, v in (z for z in zones if z[0] >= z[1]):
            i = bisect.bisect_left(starts, low) - 1
            yield i >= 0 and forward[i][1] > high and f"{s} {key}: {forward[i][2]} was read after {v} replaced it at {r.at(high)}"


@rule("SIM-1 CORE-11", "simdb")
def reads_are_current(r):
    for e, late in r.stale_by():
        yield late > 0 and r.say(e, f"stale by {late:.3f} s")


@rule("PG-6", "postgres mysql")
def primary_reads_are_current(r):
    for e, late in r.stale_by():
        if not e.get("standby"):
            yield late > 0 and r.say(e, f"stale by {late:.3f} s")


@rule("SIM-1 PG-6")
def primary_reads_never_go_back(r):
    """A read shows at least what an earlier read has shown, even if that write's own client has heard nothing."""
    for reads in by([e for e in ok(r.ops("count")) if not e.get("standby")], "s", "key").values():
        done = sorted((e["t1"], int(e["out"] or 0)) for e in reads)
        highs = [0, *itertools.accumulate((n for _, n in done), max)]
        for e in reads:
            high = highs[bisect.bisect(done, (e["t0"], -1))]
            yield int(e["out"] or 0) < high and r.say(e, f"{e['key']} = {e['out']}, after {high} had been read")


def broken_transfers(r, *ways):
    """A fault explains an early end. It does not explain a wrong row, or bytes that made no sense to the server."""
    for e in (e for e in r.e["bulk"] if e["way"] in ways):
        garbled = e.get("code", "").startswith(("08P01", "22", "42"))
        yield (e["right"] < e["came"] or e["whole"] and e["came"] != e["asked"] or garbled) and r.say(e, str(e))


@rule("GW-6 PG-32", "postgres")
def large_results_are_whole(r):
    return broken_transfers(r, "result", "copy to", "pipeline")


@rule("GW-6 PG-32", "postgres")
def copies_from_clients_are_whole(r):
    return broken_transfers(r, "copy from")


@rule("PG-33", "postgres")
def transactions_fates_are_told_truly(r):
    for e in r.ops("fate"):
        if e["r"] != "unknown" and e["out"] != "in progress" and not r.given_up(dict(e, t0=e["began"])):
            due = "committed" if e["key"] in r.final[e["s"]] else "aborted"
            yield (e["out"] != due if e["r"] == "ok" else e["code"] == "22023") and r.say(e, f"{e['key']} was {due}: {e.get('why') or e['out']}")


@rule("GW-1", "postgres")
def standby_sessions_never_see_a_primary(r):
    for e in ok(r.ops("role")):
        yield e.get("standby") and e["out"] != "t" and r.say(e, "its server had been promoted")


@rule("PG-1 PG-17 CORE-31", "postgres")
def nothing_tells_of_damaged_data(r):
    for e in r.ops("put", "incr", "write", "count", "read", "recent", "sum", "sight"):
        yield e.get("code") in ("XX001", "XX002") and r.say(e, e["why"])
    for f in (f for copies in r.copies.values() for f in copies):
        yield f["data"].get("corrupt")


@rule("PG-1", "postgres")
def listeners_miss_nothing(r):
    """A listener gets notices in the order of their commits, so it has all that were acknowledged before its last one was sent."""
    sent = {e["key"]: e for e in ok(r.ops("put")) if e.get("notifies")}
    for (s, since), heard in by(r.ops("notified"), "s", "since").items():
        keys = {key for e in heard for key in e["out"]}
        last = max((sent[key]["t0"] for key in keys & sent.keys()), default=0)
        for key, e in sent.items():
            if e["s"] == s and since < e["t0"] and e["t1"] < last:
                yield key not in keys and r.say(e, f"a listener missed {key}")


@rule("PG-29", "postgres")
def shut_out_roles_stay_out(r):
    for knocks in by(r.e["knock"], "key").values():
        for e in knocks[1:] if knocks[0].get("code") == "28000" else ():
            yield e["r"] == "ok" and not e["standby"] and r.say(e, f"a primary let {e['key']} in")


@rule("PG-6", "postgres mysql")
def answers_without_rows_are_current(r):
    """Each asked after a row that had been acknowledged. An empty result, a count of zero, a bare tag or an error can deny it."""
    given_up = {e["key"] for e in r.ops("put") if e.get("given_up")}
    for e in r.ops("sight"):
        if e["r"] != "unknown" and not e.get("standby") and e["key"] not in given_up:
            yield e["absent"] in (e.get("tag"), e.get("code")) and r.say(e, f"{e['what']} gave {e['absent']} for {e['key']}")


def cuts(r):
    """Yields (replica, from, until) for each time that a replica was cut off from all of its followers."""
    undone = {x["args"][1]: x["t0"] for x in r.e["inject"] if x["args"][0] == "undo"}
    for x in r.injected:
        action, on, *rest = x["args"]
        if action == "partition" and on[:5] in r.final and rest in ([], ["--peers", on[:5] + "/follower"]) and x["id"] in undone:
            if r.leader(on[:5], x["t0"] - 1) is r.leader(on[:5], x["t1"]):
                yield on, x["t1"], undone[x["id"]]


@rule("PG-6 PG-28", "postgres mysql", timed=True)
def cut_off_primaries_answer_nothing(r):
    """With `reads: lease` a read may be answered for as long as the lease, which is a second. A write's commit may not.
    In either mode, a write inside a transaction may be said to have changed a row."""
    answers = [e for e in r.ops("sight", "no-op", "count", "read", "sum", "put", "incr", "write") if not e.get("standby")]
    provisional = lambda e: e["kind"] == "sight" and not e.get("commits") and e["tag"] in ("INSERT 0 1", "MERGE 1", "OK 1")
    answers = [e for e in answers if e["r"] != "ok" or not provisional(e) or "returning" in e["what"]]
    answers = by([e for e in answers if e["r"] == "ok" or e.get("code") in ("22012", "P0001", "1242")], "on")
    for on, begin, end in cuts(r):
        leased = lambda e: e["s"] in r.meta["lease"] and not (e["r"] == "ok" and e.get("commits", e["kind"] in ("put", "incr", "write")))
        late = [e for e in answers[on] if e["via"] == "direct" and begin + leased(e) < e["t0"] and e["t1"] < end]
        yield late and r.say(late[0], f"{late[0].get('what', late[0]['kind'])} was answered, {late[0]['t0'] - begin:.2f} s into the cut")


@rule("PL-1", "postgres")
def sessions_see_nothing_of_others(r):
    for e in ok(r.ops("leftovers")):
        yield e["out"] and r.say(e, f"a new session found {e['out']}")


@rule("PL-3", "postgres", timed=True)
def idle_pooled_sessions_outlast_failovers(r):
    """It judges a session that was idle from before a promotion until after it, and whose next request met no other trouble."""
    for e in (e for e in r.ops("state") if "idle_since" in e):
        quiet = lambda t0, t1: not any(t0 - 0.2 < x["t1"] and x["t0"] < t1 + 0.2 for x in r.injected)
        promotions = [p for p in r.promotions[e["s"]] if e["idle_since"] + 0.5 < p["t0"] and p["t1"] < e["t1"] + 5]
        killed = any(k["gateway"] == e["gateway"] and e["idle_since"] - 1 < k["t1"] < e["t1"] for k in r.e["gateway-killed"])
        if promotions and promotions[-1]["t1"] < e["t0"] and not killed and quiet(e["t0"], e["t1"]):
            yield e["r"] != "ok" and r.say(e, f"idle since {r.at(e['idle_since'])}, it ended with: {e['why']}")


@rule("GW-13 PL-2", "postgres")
def sessions_keep_their_state_or_end(r):
    for e in r.ops("state"):
        if e["r"] != "unknown":
            yield e["out"] != e["v"] and r.say(e, f"after `{e['what']}` it showed {e.get('why') or e['out']}")


@rule("GW-13", "postgres")
def revoked_passwords_start_no_session(r):
    for e in ok(r.ops("revoked")):
        yield e["out"] != e["v"] and r.say(e, "the session went on at another server")


@rule("OP-21", "postgres", timed=True)
def planned_moves_leave_no_doubt(r):
    """A session may be ended between transactions, with 57P01. What it had sent by then must not have run."""
    moves = r.faults("switchover", "drain", "rebalance", "roll")
    for e in r.ops("put", "incr", "write", "statement"):
        if not e.get("standby") and any(f["t0"] < e["t1"] < f["t1"] for f in moves):
            told = e.get("code") == "57P01" and e.get("first", True) and not (e["kind"] == "put" and e["key"] in r.final[e["s"]])
            yield e["r"] == "unknown" and not told and r.say(e, f"a {e['kind']} ({e['via']}) ended with: {e['why']}")


@rule("GW-12", "postgres")
def gateway_readers_are_under_5_s_behind(r):
    for e, late in r.stale_by():
        if e.get("standby") and e["via"] == "gateway":
            yield late > 5 and r.say(e, f"stale by {late:.1f} s")


@rule("PG-1 PG-5", "postgres mysql")
def a_replica_never_goes_back(r):
    """Unless its disk was damaged or put back."""
    for (on, key), reads in by(ok(r.ops("count")), "on", "key").items():
        done, high, i = sorted(reads, key=lambda e: e["t1"]), None, 0
        for e in sorted(reads, key=lambda e: e["t0"]):
            while done[i]["t1"] < e["t0"]:
                high, i = max(high or done[i], done[i], key=lambda d: int(d["out"])), i + 1
            back = (
                high
                and int(e["out"]) < int(high["out"])
                and not any(
                    on in (x["hit"] or [])
                    and x["args"][0].startswith(("disk-", "host-empty", "power"))
                    and high["t0"] - 5 < x["t1"] < e["t1"]
                    for x in r.injected
                )
            )
            yield back and r.say(e, f"{key} went from {high['out']} at {r.at(high['t1'])} to {e['out']}")


@rule("SIM-5 SIM-4", "simdb")
def pipelines_keep_their_order(r):
    """Keeps the values that a connection's own key may have. A write whose outcome is unknown may apply until a later one succeeds."""

    def apply(e, v):
        return {"SET": e["v"], "INCR": (v or 0) + 1, "DEL": None, "GET": v}[e["op"]]

    for (s, key, forks), ops in r.stretches(r.ops("ordered"), "key").items():
        states, ops = {(None, ())}, sorted(ops, key=lambda e: e["v"])
        # After a fork, a key's value is known again once it has been set.
        ops = list(itertools.dropwhile(lambda e: forks and (e["op"], e["r"]) != ("SET", "ok"), ops))
        for e in ops:
            if e["r"] == "unknown" and e["op"] != "GET":
                states = {(v, open_ + (json.dumps(e),)) for v, open_ in states}
            if e["r"] != "ok":
                continue
            todo = list(states)
            while todo and len(states) < 20000:
                v, open_ = todo.pop()
                more = {(apply(json.loads(w), v), open_[i + 1 :]) for i, w in enumerate(open_)} - states
                states, todo = states | more, todo + list(more)
            fits = lambda v: {
                "GET": lambda: e["out"] == (None if v is None else str(v)),
                "INCR": lambda: e["out"] == (v or 0) + 1,
                "DEL": lambda: e["out"] == (v is not None),
                "SET": lambda: True,
            }[e["op"]]()
            before, states = states, {(apply(e, v), open_ if e["op"] == "GET" else ()) for v, open_ in states if fits(v)}
            yield not states and r.say(e, f"{e['op']} {key} gave {e['out']}, where it held one of {list({v for v, _ in before})[:4]}")
            if not states:
                break
        else:
            left = r.final[s].get("own-" + key)
            if ops and forks == len(r.forks.get(s, ())):
                yield not any(open_ or left == (None if v is None else str(v)) for v, open_ in states) and f"{s} {key} ends as {left}"


@rule("SIM-9 SIM-10 SIM-11", "simdb")
def go_client_keeps_its_order(r):
    calls = sorted((e for kind in ("put", "incr", "write", "count") for e in r.e[kind] if e["via"] == "go"), key=lambda e: e["n"])
    for n, e in enumerate(calls):
        yield (e["r"] == "neither" or e["n"] != n) and r.say(e, f"call {n} ended twice, never, or with an error of no kind")
    for (s, forks), own in r.stretches([e for e in calls if e["key"] == "go" and not r.given_up(e)]).items():
        total, unknown = 0, INF if forks else 0
        for e in own:
            if e["r"] == "ok":
                yield not total < e["out"] <= total + unknown + 1 and r.say(
                    e, f"the sum went from {total} to {e['out']} after {unknown} unknown outcomes"
                )
            total, unknown = (e["out"], 0) if e["r"] == "ok" else (total, unknown + (e["r"] == "unknown"))


@rule("SIM-12", "simdb", timed=True)
def go_client_rides_through_failovers(r):
    """A primary with a slow link or disk may refuse calls as an overloaded one does, and the client passes that on.
    That ends a second after another has taken over. A closed port or a stalled disk is an outage, and excuses nothing."""
    slowed = [(e["t0"], e["t1"] + 1) for e in r.e["sick"] if e["how"][0] in ("loss", "delay", "disk-slow")]
    for e in r.ops("put", "incr", "write"):
        if "more requests than it can answer" in e.get("why", "") and any(t0 < e["t1"] < t1 for t0, t1 in slowed):
            continue
        if e["via"] == "go" and e["deadline"] - e["t0"] > 9 and "closed" not in e.get("why", "") and not e.get("given_up"):
            yield e["r"] != "ok" and r.next_write(e["s"], e["t0"]) < e["deadline"] - 3 and r.say(e, e["why"])


@rule("SIM-13", "simdb")
def once_applies_once(r):
    """The sum lacks only the writes that forks have given up."""
    for (s, key, forks), writes in r.stretches(ok(r.ops("once")), "key").items():
        lost = max(writes[0]["seq"] - writes[0]["out"], 0) if forks else 0
        for e in writes:
            yield e["out"] != e["seq"] - lost and r.say(e, f"write {e['seq']} gave {e['out']}")


@rule("SIM-6", "simdb")
def keys_stay_put(r):
    for key, asked in by(ok(r.e["shardof"]), "key").items():
        yield len({e["out"] for e in asked}) > 1 and f"{key} moved"


@rule("SIM-8 CORE-11 CORE-20 PG-16 PG-17")
def only_the_primary_acknowledges(r):
    for e in ok(r.ops("put", "incr", "write")):
        on = e.get("on") or e["via"]
        if e.get("may_have_moved"):
            led = any(p["on"] == on and p["t0"] < e["t1"] for p in r.promotions[e["s"]])
            yield not led and r.say(e, "its session was last seen on a replica that had never led")
        elif on.startswith(e["s"]):
            yield (
                r.leader(e["s"], e["t0"]).get("on") != on
                and not any(p["on"] == on and e["t0"] < p["t1"] and p["t0"] < e["t1"] for p in r.promotions[e["s"]])
                and r.say(e, "acknowledged by a replica that did not lead")
            )


@rule("PG-7 CORE-32", "postgres mysql")
def sequence_values_are_given_once(r):
    seen = set()
    for e in sorted((e for e in r.ops("draw", "put") if not e.get("never")), key=lambda e: e["t1"]):
        for n in e["out"] if e["kind"] == "draw" else [e["out"]] * bool(e["out"]):
            key = e["s"], e["key"] if e["kind"] == "draw" else "id", n
            yield key in seen and r.say(e, f"{key[1]} gave {n} again")
            seen.add(key)


def unlogged_resets(r):
    for s, ops in by(ok(r.ops("unlogged")), "s").items():
        ops.sort(key=lambda e: e["t1"])
        yield from ((a, b, a["started"] != b["started"] and int(b["out"]) <= int(a["out"])) for a, b in zip(ops, ops[1:]))


@rule("PG-10", "postgres", timed=True)
def kept_primary_keeps_unlogged_tables(r):
    for a, b, reset in unlogged_resets(r):
        between = [p for p in r.promotions[a["s"]] if a["t0"] < p["t1"] < b["t1"]]
        if (
            between
            and all(p["on"] == a["on"] for p in between)
            and not any(a["on"] in (x["hit"] or []) and a["t0"] - 10 < x["t1"] < b["t1"] for x in r.injected)
        ):
            yield reset and r.say(b, "its server was restarted, and the unlogged table emptied")


@rule("PG-25 PG-26", "postgres")
def refusals_say_what_to_do(r):
    for e in r.ops("put"):
        if e.get("what") and e.get("code") not in (None, "57P01", "57P02", "57P03", "42P07", "55006"):
            yield ("peek" if "peeked" in e["what"] else "unlogged") not in e["why"].lower() and r.say(e, f"{e['what']}: {e['why']}")


@rule("PG-25 PG-26", "postgres")
def consent_holds_on_every_primary(r):
    for e in r.ops("unlogged") + [e for e in r.ops("decoded") if e["how"] == "sql"]:
        yield any(word in e.get("why", "") for word in ("peek", "unlogged")) and r.say(e, e["why"])


@rule("PG-27", "postgres")
def acknowledged_settings_are_kept(r):
    """Each value is higher than the last, and a read is of the primary's own file."""
    for key, reads in by(ok(r.ops("setting")), "key").items():
        acked = sorted((e["t1"], e["v"]) for e in ok(r.ops("alter")) if e["key"] == key)
        for e in reads:
            if before := bisect.bisect(acked, (e["t0"], 0)):
                yield int(e["out"] or 0) < acked[before - 1][1] and r.say(
                    e, f"{key} is {e['out']}, after {acked[before - 1][1]} was acknowledged"
                )


@rule("PG-3 MY-1", "postgres mysql")
def decoding_gives_nothing_that_is_lost(r):
    for e in r.ops("decoded"):
        for key in e["out"]:
            yield key not in r.final[e["s"]] and r.say(e, f"{key} was decoded ({e['how']}), and later lost")


@rule("PG-9", "postgres")
def slots_follow_the_primary(r):
    """A restore drops them, so the first look after a fork may find one gone."""
    for (s, key, forks), looks in r.stretches(r.ops("slot-there", "slot-missing"), "key").items():
        for e in sorted(looks, key=lambda e: e["t1"])[forks > 0 :]:
            yield e["kind"] == "slot-missing" and r.say(e, key + " is gone")


@rule("PG-9 PG-26 MY-1", "postgres mysql")
def consumers_miss_no_change(r):
    """Only a poll may lose changes: those that were there to be taken by one whose answer never came.
    A fork may stop a consumer. One that goes on after a restore has a new slot, which begins where it was made."""
    puts, everything = r.stretches(ok(r.ops("put"))), by(r.e["decoded"], "s", "how")
    for s, how, forks in r.stretches(r.ops("decoded"), "how"):
        answers, writes = everything[s, how], puts[s, forks]
        got = {key for e in answers for key in e["out"]}
        last = max((e["t0"] for e in writes if e["key"] in got), default=r.began)
        anew = any(fork["cause"] == "restore" for fork in r.forks.get(s, ())[:forks])
        first = min((e["t1"] for e in writes if e["key"] in got), default=INF) if anew else 0
        yield not forks and max(e["t1"] for e in writes) - last > 20 and f"{s}: the consumer ({how}) stopped at {r.at(last)}"
        for e in (e for e in writes if first < e["t0"] and e["t1"] < last):
            yield e["key"] not in got and not taken_by_a_lost_poll(e, answers) and r.say(e, f"the consumer ({how}) missed {e['key']}")


@rule("PG-9", "postgres")
def consumers_with_a_position_get_nothing_twice(r):
    for key, count in collections.Counter(key for e in r.ops("decoded") if e["how"] == "resume" for key in e["out"]).items():
        yield count > 1 and f"{key} came {count} times"


def taken_by_a_lost_poll(write, polls):
    due = min((p["t1"] for p in ok(polls) if p.get("t0", 0) > write["t1"]), default=INF)
    return any(p["r"] != "ok" and write["t0"] < p["t1"] and p["t0"] < due for p in polls)


@rule("BK-1 BK-2 BK-4", "postgres")
def the_archive_restores_every_write(r):
    for restored in r.e["restored"]:
        yield "why" in restored and "the restore failed: " + restored["why"]
        keys = set(restored.get("keys", ()))
        for key in keys:
            yield key not in r.final[restored["s"]] and f"the restore has {key}, which the shard does not"
        for e in ok(r.ops("put")):
            if keys and e["s"] == restored["s"]:
                yield e["key"] not in keys and r.say(e, f"the restore lacks {e['key']}")


@rule("PG-8", "postgres")
def subscriptions_lose_no_row(r):
    """The data is read back only once the subscription has caught up, or has stood still for 20 s.
    A fork may give up the last rows that were published before it, since they arrived later."""
    for (s, forks), rows in r.stretches(r.ops("published")).items():
        last = max((e["t1"] for e in rows if e["key"] in r.final[s]), default=0) if forks < len(r.forks.get(s, ())) else INF
        for e in rows:
            yield e["t1"] < last and e["key"] not in r.final[s] and r.say(e, f"{e['key']} never arrived")


@rule("GW-1", "postgres")
def gateway_gives_the_right_role(r):
    for e in ok(r.e["login"]):
        promoted = any(p["on"] == e["on"] and e["t0"] - 0.2 < p["t1"] and p["t0"] < e["t1"] for p in r.promotions[e["s"]])
        yield (not e["on"].startswith(e["s"]) or e["recovering"] != e["standby"] and not promoted) and r.say(
            e, f"asked for standby={e['standby']}"
        )


@rule("GW-1", "postgres")
def standby_sessions_refuse_writes(r):
    for e in r.ops("put"):
        if e.get("for_standby"):
            yield e["r"] == "ok" and r.say(e, "a session for a standby wrote")


@rule("GW-2 GW-5", "postgres")
def gateway_waits_for_its_shard(r):
    """A login is cut if it gets a shutdown's error or none at all. Only the death of its gateway excuses the latter."""
    for e in r.e["login"]:
        killed = any(k["gateway"] == e["gateway"] and e["t0"] - 4 < k["t1"] < e["t1"] for k in r.e["gateway-killed"])
        if e["s"] not in r.doomed and not (killed and e.get("code") == ""):
            cut = e["r"] != "ok" and e["code"][:2] in ("", "08", "3D", "57")
            yield (
                cut
                and (e["t1"] - e["t0"] < 29 or not e["standby"] and r.next_write(e["s"], e["t0"]) < e["t1"] - 10)
                and r.say(e, f"gave up after {e['t1'] - e['t0']:.1f} s: {e['why']}")
            )


@rule("GW-4 MY-2", "postgres mysql")
def gateway_ends_a_deposed_primarys_sessions(r):
    for e in r.ops("put", "incr", "write", "count", "read"):
        if e["via"] == "gateway" and not e.get("standby") and e["r"] == "unknown" and not e.get("given_up"):
            other = next((p["t1"] for p in r.promotions[e["s"]] if p["t1"] > e["t0"] and p["on"] != e["on"]), INF)
            yield e["t1"] - other > 3 and r.say(e, f"the session ended {e['t1'] - other:.1f} s after another was promoted")


@rule("RG-2 BK-6 OP-9")
def forks_keep_a_prefix(r):
    """If a write of the old history was kept, so is each that was acknowledged before it began."""
    for s, forks in r.forks.items():
        for fork in forks:
            old = [e for e in ok(r.e["put"]) if e["s"] == s and fork["kept"] < e["t1"] < fork["t0"]]
            first_lost = min((e["t1"] for e in old if e["key"] not in r.final[s]), default=INF)
            for e in old:
                yield e["t0"] > first_lost and e["key"] in r.final[s] and r.say(e, f"{e['key']} was kept, and an earlier write was not")


@rule("BK-6", "postgres")
def restores_keep_no_later_write(r):
    for fork in (fork for fork in r.e["fork"] if fork["cause"] == "restore"):
        for e in r.e["put"]:
            if e["s"] == fork["s"] and fork["since"] < e["t0"] and e["t1"] < fork["t0"]:
                yield e["key"] in r.final[e["s"]] and r.say(e, f"{e['key']} outlasted a restore to {r.at(fork['since'])}")


@rule("RG-1 RG-4 BK-5 UP-2 JN-2 PW-2")
def commands_finish_when_run_again(r):
    for c in (c for name in ("region", "backup", "restore", "upgrade", "retire", "vouch") for c in r.commands(name)):
        yield c["code"] and r.say(c, f"{c['args']}: {c['said']}")


@rule("UP-1")
def upgrades_reach_every_part(r):
    for e in r.e["builds"]:
        yield len({path.rpartition("/")[0] for path in e["programs"].values()}) > 1 and f"the builds are still mixed: {e['programs']}"
        for c in r.commands("roll") + r.commands("apply"):
            if any(f["t0"] < c["t0"] < f["t1"] for f in r.faults("upgrade_half", "upgrade_rest")):
                yield c["code"] and r.say(c, f"{c['args']}: {c['said']}")
    if r.meta["upgrade_from"]:
        yield not r.e["builds"] and "the upgrade did not end"


@rule("UP-2", "postgres")
def major_upgrades_reach_every_replica(r):
    for s, upgrades in by([dict(c, s=c["args"][1]) for c in r.commands("upgrade") if not c["code"]], "s").items():
        for f in r.copies[s]:
            yield f["data"]["version"] != upgrades[-1]["args"][3] and f"{f['on']} ends on version {f['data']['version']}"


@rule("JN-1 JN-2 OP-11")
def hosts_join_and_retire(r):
    for f in r.faults("turn_over_host"):
        yield f["running"] and r.say(f, f"{f['running']} still ran 3 s after the retirement")
    for c in r.commands("replace"):
        if "--to" in c["args"]:
            there = any(c["args"][3] in e["cohort"].values() for e in r.e["record"] if e["t1"] > c["t0"])
            yield (c["code"] or not there) and r.say(c, f"{c['args']} put no member there: {c['said']}")
    retired = {c["args"][1] for c in r.commands("retire") if not c["code"]}
    for f in (f for copies in r.copies.values() for f in copies if retired):
        yield f["host"] in retired and f"{f['on']} still serves on {f['host']}"


@rule("ND-1", timed=True)
def a_killed_replica_spares_its_node(r):
    for f in r.faults("kill_one_of_a_node"):
        yield f["afterwards"] != f["neighbours"] and r.say(f, f"{f['neighbours']} became {f['afterwards']}")
        for s in {name[:5] for name in f["neighbours"]}:
            yield next((r.say(p, "was promoted") for p in r.promotions[s] if f["at"] < p["t1"] < f["t2"]), None)


@rule("P1 CORE-32", "postgres mysql", timed=True)
def crashed_servers_restart_in_their_term(r):
    for f in r.faults("crash_primarys_server_in_global_outage"):
        back = r.next_write(f["s"], f["at"] + 0.1)
        yield back > min(f["at"] + 30, f["outage"][1]) and r.say(f, f"writes went on after {back - f['at']:.1f} s, with the global store")


@rule("CORE-14 PW-2 OP-8 OP-10", timed=True)
def shards_wait_for_enough_members(r):
    for f in r.faults("lose_two_members", "cut_shards_power_and_vouch", "waive_last_writes"):
        begin, end = f["uncovered"]
        yield r.next_write(f["s"], begin) < end and r.say(f, "it took a write")
        yield next((r.say(f, f"the {command} was not refused") for command in ("drain", "failover") if f.get(command) == 0), None)
        if "vouched" in f:
            yield r.next_write(f["s"], end) > f["vouched"][1] and r.say(f, "it took no write within 4 s of `vouch`")


@rule("SK-1", timed=True)
def sick_hosts_harm_no_other_shard(r):
    for f in r.faults("sicken_host"):
        for s in f["spared"]:
            moved = [p for p in r.promotions[s] if f["t0"] < p["t1"] < f["t2"] and p["on"] != r.leader(s, f["t0"])["on"]]
            yield moved and r.say(moved[0], "was promoted, in a shard with no member on the sick machine")
        for s in r.final:
            yield next((r.say(f, f"{s} took no writes for {b - a:.1f} s") for a, b in r.gaps(s) if b - a > 5 and f["t0"] < a < f["t1"]), None)


# What replicas say and did


@rule("PG-19 PG-20 CORE-25")
def sound_data_is_not_called_damaged(r):
    """A MySQL follower that has been made writable may take a client's transaction, which is rightly called damage."""
    to_disks = [x for x in r.injected if x["args"][0].startswith(("disk-", "host-empty"))]
    made_writable = [x for x in r.injected if x["args"][-3:] == ["read-only", "--value", "no"]]
    for e in r.e["condition"]:
        harms = to_disks + made_writable * ("not in the log" in e["unusable"])
        harmed = any(e["on"] in (x["hit"] or []) and x["t0"] < e["t1"] for x in harms)
        yield not harmed and ("damaged" in e["unusable"] or e["disk"] == "DISK_DAMAGED") and r.say(e, e["unusable"] or e["disk"])


@rule("P5 CORE-1 CORE-10 CORE-12 SIM-7 SIM-16 PG-17 PG-31 CORE-31 RG-3")
def replicas_agree_at_the_end(r):
    yield not r.e["end"][0]["healthy"] and "not healthy 60 s after the last fault: " + " ".join(r.e["end"][0]["said"].split()[-80:])
    for s, copies in r.copies.items():
        leading = {e["on"] for e in r.looks[s] if e.get("primary") and e["t0"] > r.e["end"][0]["t1"] - 3}
        yield (len(leading) != 1 or len(copies) < 3) and f"{s} ends with {len(copies)} copies, and is led by {leading}"
        for f in copies:
            odd = [k for k in f["data"].keys() | r.final[s].keys() if k != "beat" and f["data"].get(k) != r.final[s].get(k)]
            yield odd and f"{f['on']} differs from its primary in {len(odd)} keys, such as {odd[:3]}"


@rule("SIM-7", "simdb")
def one_index_has_one_digest(r):
    """A promoted site uses the indexes of the lost writes again, but none that it was seen to have."""
    looks = [dict(e, index=int(e["digest"][0])) for e in r.e["look"] if e.get("digest")]

    def reached(fork):
        had = lambda e: at_site(e) and e["t1"] < fork["t0"] if fork["cause"] == "region" else e["t1"] < fork["since"]
        return max((e["index"] for e in looks if e["s"] == fork["s"] and had(e)), default=0)

    forks = by([dict(fork, reached=reached(fork)) for fork in r.e["fork"]], "s")

    def forked(old, new):
        return old["term"] != new["term"] and any(
            f["reached"] < old["index"] and old["t0"] < old_history_ends(f, old) and f["t0"] < new["t1"] for f in forks[old["s"]]
        )

    for alike in by(looks, "s", "index").values():
        for n, e in enumerate(alike):
            differs = any(o["digest"] != e["digest"] and not forked(o, e) and not forked(e, o) for o in alike[:n])
            yield differs and r.say(e, f"digest {e['digest']}")


@rule("P2 CORE-4")
def tokens_never_fall(r):
    for on, traces in by([t for t in r.traces if t["act"] not in (0, FOLLOW)], "on").items():
        high, i = None, 0
        for t in sorted(traces, key=lambda t: t["t0"]):
            while i < len(traces) and traces[i]["t1"] < t["t0"]:
                high, i = max(high or traces[i], traces[i], key=lambda x: (x["term"], x["seq"])), i + 1
            fell = high and (
                (t["term"], t["seq"]) < (high["term"], high["seq"])
                or (t["term"], t["seq"]) == (high["term"], high["seq"])
                and t["holder"] != high["holder"]
            )
            excused = t["act"] == RETIRE and any(x["args"][0] in ("promise-lost", "host-empty") for x in r.injected)
            yield (
                fell
                and not excused
                and r.say(
                    t,
                    f"act {t['act']} under ({t['term']}, {t['seq']}, {t['holder']}) after act {high['act']} under ({high['term']}, {high['seq']}, {high['holder']})",
                )
            )


@rule("P3 CORE-7")
def never_an_older_primary(r):
    for s, traces in by([t for t in r.traces if t["act"] in (FOLLOW, PROMOTE)], "s").items():
        for t in traces:
            newer = next((n for n in traces if n["record"] > t["record"] and n["t1"] < t["t0"]), None)
            yield t["act"] == FOLLOW and newer and r.say(t, f"followed term {t['record']} after term {newer['record']} was acted on")


def outages(r):
    return [f for f in r.e["fault"] if f.get("outage", [0, None])[1]]


@rule("P4 CORE-13 OP-7", timed=True)
def no_term_without_the_global_store(r):
    first = {key: min(t["t0"] for t in traces) for key, traces in by(r.traces, "s", "term").items()}
    for f in outages(r):
        begin, end = f["outage"]
        yield next((f"{key} began at {r.at(t)}, with the global store down" for key, t in first.items() if begin + 0.5 < t < end), None)
        yield any(c["code"] == 0 and begin < c["t0"] and c["t1"] < end for c in r.commands("switchover")) and r.say(
            f, "a switchover succeeded"
        )


@rule("P4 CORE-13 ST-13")
def records_are_committed_under_their_lock(r):
    """It replays the global store's revisions. Agents write records back to a store that was reopened, so it leaves such a run out."""
    if r.faults("reopen", "restore_store", "empty_store", "hold_then_lose_stores", "cut_off_region_with_its_store", "restore_store_without_a_cells"):
        return
    ranks = {}
    for revision, changes in by(r.e["revision"], "revision").items():
        for e in (e for e in changes if e["key"].startswith("view/record/") and e["rank"] is not None):
            lock, last = ranks.get("lock/" + e["key"].rpartition("/")[2]), ranks.get(e["key"]) or 0
            yield not last < e["rank"] == lock and f"revision {revision} gave {e['key']} term {e['rank']} after {last}, under lock {lock}"
        ranks.update((e["key"], e["rank"]) for e in changes)


@rule("P2 CORE-4", "simdb")
def terms_that_replicas_show_never_fall(r):
    for on, looks in by([e for e in r.e["look"] if e.get("proven")], "on").items():
        for a, b in zip(looks, looks[1:]):
            yield a["t1"] < b["t0"] and b["term"] < a["term"] and r.say(b, f"term {b['term']} after {a['term']}")


@rule("P3 CORE-7", "simdb")
def replicas_show_their_terms_primary(r):
    for (s, term), looks in by([e for e in r.e["look"] if "term" in e], "s", "term").items():
        if primaries := {e["addr"] for e in looks if e["primary"]}:
            shown = primaries | {e["source"] for e in looks if e["source"] and e["right"]}
            yield len(shown) > 1 and f"{s} shows {shown} as the primary of term {term}"


@rule("CORE-13 CORE-11 ST-4 ST-13")
def a_term_has_one_record_holder_and_run(r):
    for key, seen in by(r.e["record"], "s", "term").items():
        yield len({json.dumps([e["primary"], e["cohort"], e["policy"]], sort_keys=True) for e in seen}) > 1 and f"{key} has two records"
    for key, seen in by(
        [dict(t, primary=t["on"]) if t["act"] == PROMOTE else t for t in r.traces if t["act"] in (FOLLOW, PROMOTE)], "s", "record"
    ).items():
        yield len({t["primary"] for t in seen} | {r.records.get(key, seen[0])["primary"]}) > 1 and f"{key} has two primaries"
        yield len({t["boot"] for t in seen if t["act"] == PROMOTE}) > 1 and f"{key} was led by two runs"
    for key, seen in by([t for t in r.traces if t["act"] in (FENCE, SYNC)], "s", "term").items():
        yield len({t["holder"] for t in seen}) > 1 and f"{key} was reserved twice"


@rule("CORE-6 CORE-30")
def cell_tokens_do_no_shard_wide_work(r):
    for t in r.traces:
        if t["act"] in (FENCE, SYNC, KILL, START, RETIRE):
            leads = r.leader(t["s"], t["t0"])
            yield (
                not t["holder"]
                or t["seq"]
                and (t["act"] in (FENCE, SYNC) or t["act"] == KILL and (leads.get("on"), leads.get("record")) == (t["on"], t["term"]))
            ) and r.say(t, f"act {t['act']} under ({t['term']}, {t['seq']})")


@rule("CORE-16")
def the_right_replica_leads(r):
    for s, cell in r.meta["never_promote"].items():
        for p in r.promotions[s]:
            yield p["on"].startswith(f"{s}-{cell}") and r.say(p, "was promoted")
    for c in r.commands("switchover"):
        if c["code"] == 0 and "--to" in c["args"]:
            yield (
                r.leader(c["args"][1], c["t0"]).get("on") != c["args"][3]
                and not any(p["on"] == c["args"][3] and c["t0"] < p["t1"] < c["t1"] + 1 for p in r.promotions[c["args"][1]])
                and r.say(c, f"{c['args']} succeeded, and the target never led")
            )


@rule("P1 CORE-1 CORE-2 CORE-5 CORE-24 SIM-8 SIM-16 PG-14 PG-15 PG-16 ND-2", timed=True)
def repaired_in_30_s(r):
    """The replica itself may come right, or a new one, or one that was running already and then takes its place in the cohort."""
    for f in r.faults("repair"):
        cohorts = [set(record["cohort"]) for (s, _), record in sorted(r.records.items()) if s == f["s"]]
        successors = {name for a, b in zip(cohorts, cohorts[1:]) if f["replica"] in a - b for name in b - a}
        before = {look["on"] for look in r.looks[f["s"]] if look["t1"] < f["at"]} - {f["replica"]} - successors
        took = (
            next(
                (look["t1"] for look in r.looks[f["s"]] if look["on"] not in before and look.get("right") and look["beat"] > f["at"] + 0.3),
                INF,
            )
            - f["at"]
        )
        yield took > 30 and r.say(f, f"{f['replica']} took {took:.1f} s")


def can_lead_without(r, s, t, cell):
    """Whether a member outside a cell may lead, and has a write quorum there. A host's name begins with its cell's."""
    record = r.records.get((s, r.leader(s, t).get("record"))) or next(x for x in r.records.values() if x["s"] == s)
    cells, policy = [host[0] for host in record["cohort"].values() if host[0] != cell], record["policy"]
    followers = lambda own: len(cells) - (cells.count(own) if policy["durability"] == "DURABILITY_CROSS_CELL" else 1)
    return any(followers(own) >= policy["k"] for own in cells if own != r.meta["never_promote"].get(s))


@rule("CORE-17 CORE-20 CORE-19 PG-18", timed=True)
def lost_primary_is_replaced_in_5_s(r):
    for f in r.faults("failover"):
        took = next((p["t1"] for p in r.promotions[f["s"]] if p["t1"] > f["at"]), INF) - f["at"]
        if f["name"] == "cut_primarys_cell" and not can_lead_without(r, f["s"], f["at"], f["primary"].split("-")[1][0]):
            yield f["at"] + took < f["t1"] - 1 and r.say(f, "a replica was promoted with no write quorum")
        else:
            yield took > 5 and r.say(f, f"took {took:.1f} s")


@rule("CORE-18 CORE-21 CORE-30 OP-1 OP-15 ST-1", timed=True)
def harmless_faults_change_no_term(r):
    for f in r.faults("harmless", "read_only_primary"):
        yield next((r.say(p, f"term {p['record']}") for s in r.final for p in r.promotions[s] if f["t0"] < p["t1"] < f["t2"]), None)
        if f["expect"] == "harmless":
            yield next(
                (
                    r.say(f, f"{s} took no writes for {b - a:.1f} s")
                    for s in r.final
                    for a, b in r.gaps(s)
                    if b - a > 3 and f["t0"] - 0.5 < a < f["t1"]
                ),
                None,
            )


@rule("CORE-14 CORE-8 CORE-10 PW-1")
def shards_come_back(r):
    for s in r.final:
        yield r.next_write(s, r.e["end"][0]["healed"]) - r.e["end"][0]["healed"] > 30 and f"{s} stayed down"
    for f in r.e["fault"] if r.meta["at_once"] == 1 else []:
        yield not f["settled"] and r.say(f, "the fleet was not healthy 45 s after it ended")


# What operators are told


def spans_called(r, s, health, agent):
    """Spans in which one agent's every report gave this health, each as a list of parts. A death leaves a gap between two parts, since a dead agent says nothing."""
    parts, deaths = [], [x["t1"] for x in r.injected if x["args"][0] == "kill" and agent in (x["hit"] or [])]
    for e in (e for e in r.e["status"] if e["agent"] == agent and s in e["shards"]):
        if e["shards"][s][0] in health and not e["shards"][s][3]:
            start = e["t1"] if not parts or any(parts[-1][1] < death < e["t0"] for death in deaths) else parts.pop()[0]
            parts.append((start, e["t0"]))
        elif parts:
            yield parts
            parts = []
    if parts:
        yield parts


def overlap_with_reports(r, s, health, spans, limit, text):
    called = [(agent, parts) for agent in {e["agent"] for e in r.e["status"]} for parts in spans_called(r, s, health, agent)]
    for a, b in spans:
        overlaps = ((sum(max(0, min(b, y) - max(a, x)) for x, y in parts), agent) for agent, parts in called)
        worst, agent = max(overlaps, default=(0, "")) if b - a > limit else (0, "")
        yield worst > limit and r.say(dict(s=s, t1=a + limit), f"{agent} called it {'/'.join(health)} for {worst:.1f} s while {text}")


@rule("MON-2")
def healthy_shards_take_writes(r):
    for s in r.final:
        yield from overlap_with_reports(r, s, ("healthy",), r.gaps(s), 5, "no new client could write")


@rule("MON-2")
def serving_shards_take_writes(r):
    for s in r.final:
        yield from overlap_with_reports(r, s, ("healthy", "degraded"), r.gaps(s), 5, "no new client could write")


@rule("MON-2 MON-1")
def healthy_shards_have_sound_replicas(r):
    """Nothing is promised about a follower's database port, so one that was blocked is left out."""
    blocked = {name for x in r.injected if x["args"][0] == "block-port" for name in x["hit"]}
    for s in r.final:
        for on, looks in by(r.looks[s], "on").items():
            member = lambda t: on not in blocked and on in r.records.get((s, r.leader(s, t).get("record")), {}).get("cohort", ())
            for limit, text, bad in (
                (6, "did not answer or was wrong", lambda look: not look.get("right")),
                (3, "was over 10 s behind", lambda look: look.get("beat") and r.next_write(s, look["beat"]) < look["t0"] - 10),
            ):
                spans, start = [], None
                for look in looks:
                    start = (start or look["t1"]) if bad(look) and member(look["t1"]) else None
                    spans += [(start, look["t0"])] if start else []
                yield from overlap_with_reports(r, s, ("healthy",), dict(spans).items(), limit, f"{on} {text}")


@rule("MON-1")
def reports_are_no_more_than_4_s_old(r):
    for e in r.e["status"]:
        for s, (health, primary, term, stale, _) in e["shards"].items():
            leads = r.leader(s, e["t0"] - 5)
            yield (
                health in ("healthy", "degraded")
                and not stale
                and leads.get("record", 0) > term
                and r.say(dict(e, s=s), f"{e['agent']} says {health} in term {term}, 5 s into term {leads['record']}")
            )


@rule("MON-8")
def load_balancers_get_the_primary(r):
    """A check may be 4 s out of date, as any report may."""
    for e in r.ops("balancer"):
        if e["code"] == 200:
            yield (
                r.leader(e["s"], e["t0"] - 4).get("on") != e["on"]
                and not any(p["on"] == e["on"] and e["t0"] - 4 < p["t1"] and p["t0"] < e["t1"] for p in r.promotions[e["s"]])
                and r.say(e, f"200 from {e['agent']}, {e['t0'] - r.leader(e['s'], e['t0'])['t1']:.2f} s after another was promoted")
            )


@rule("MON-8")
def load_balancers_get_no_shard_that_is_down(r):
    gaps = {s: [(a, b) for a, b in r.gaps(s) if b - a > 5] for s in r.final}
    for e in r.ops("balancer"):
        if e["code"] == 200:
            yield any(a + 5 < e["t0"] and e["t1"] < b - 1 for a, b in gaps[e["s"]]) and r.say(
                e, f"200 from {e['agent']}, over 5 s after the last write"
            )


@rule("MON-4 ST-10", timed=True)
def stores_are_reported_as_they_are(r):
    for e in r.e["status"]:
        if any(f["outage"][0] + 5 < e["t0"] and e["t1"] < f["outage"][1] for f in outages(r)):
            yield (e["stores"]["global"] == "up" or e["outlook"] == "OUTLOOK_ALL") and r.say(
                e, f"the global store is called {e['stores']['global']}, {e['outlook']}"
            )
        if any(f["t0"] < e["t0"] < f["t1"] for f in r.faults("lose_store_member")):
            yield "down" in e["stores"].values() and r.say(e, f"{e['stores']} with one member lost")


@rule("MON-5", timed=True)
def foretold_losses_come_true(r):
    for f in r.faults("foretold_loss"):
        if not f["foretold"].get("stop") and not f["foretold"].get("unknown"):
            yield next((r.say(f, s + " stopped") for s in r.final if r.next_write(s, f["at"] + 0.5) > f["at"] + 5), None)


@rule("MON-6")
def shard_wide_faults_come_first(r):
    for e in r.e["status"]:
        if len(e["faults"]) > 1:
            order = [f[3] != "SCOPE_SHARD" for f in e["faults"]]
            yield order != sorted(order) and r.say(e, str(e["faults"]))


@rule("MON-9 MON-11")
def health_checks_and_labels(r):
    for e in r.e["http"]:
        yield (e["healthz"] != 200 or e["named"]) and r.say(e, str(e))


@rule("MON-7 OP-14", timed=True)
def history_is_whole_and_in_order(r):
    for a, b in zip(r.history, r.history[1:]):
        yield b["t0"] < a["t0"] and b["t1"] < a["t1"] and r.say(b, f"{b['id']} comes after {a['id']}")
    since = max([f["t2"] for f in r.faults("empty_store", "restore_store", "hold_then_lose_stores")] + [r.began])
    for c in r.e["command"]:
        if (
            c["t0"] > since
            and c["code"] == 0
            and c["args"][0] in ("switchover", "failover", "replace", "hold", "release", "drain", "undrain", "roll")
        ):
            yield not any("operator" in h["by"] and c["t0"] - 0.1 < h["t0"] < c["t1"] + 0.1 for h in r.history) and r.say(
                c, f"{c['args']} is not listed"
            )
    for s, promotions in r.promotions.items():
        for p in promotions:
            yield (
                p["t0"] > since
                and not any(
                    h["shard"] == s and h.get("token") and int(h["token"]["term"]) == p["record"] and h["lock"] == "global"
                    for h in r.history
                )
                and r.say(p, f"term {p['record']} is not listed")
            )


@rule("GW-10")
def routes_come_in_order(r):
    for s, lines in by(r.e["route"], "s").items():
        for a, b in zip(lines, lines[1:]):
            yield b["term"] <= a["term"] and r.say(b, f"term {b['term']} after {a['term']}")
        yield s in r.final and lines[-1]["term"] != r.promotions[s][-1]["record"] and f"{s}: the last route is of term {lines[-1]['term']}"


@rule("OP-20", "postgres")
def ports_belong_to_one_shard(r):
    for port, lines in by([dict(e, port=e["addr"].split(":")[1]) for e in r.e["route"] if e["addr"]], "port").items():
        yield len({e["s"] for e in lines}) > 1 and f"port {port} served two shards"


@rule("OP-4 OP-5 ST-8", timed=True)
def holds_stop_repairs(r):
    for f in r.faults("hold_shard", "hold_then_lose_stores"):
        if f.get("held"):
            yield next(
                (
                    r.say(t, f"act {t['act']} under a hold")
                    for t in r.traces
                    if t["s"] == f["s"] and t["act"] not in (0, FOLLOW) and f["held"][0] < t["t0"] < f["held"][1]
                ),
                None,
            )


@rule("OP-10")
def drains_leave_no_primary(r):
    for c in r.commands("drain"):
        for s in r.final if c["code"] == 0 else []:
            leads, soon = r.leader(s, c["t1"]), r.leader(s, c["t1"] + 2)
            host = r.records.get((s, leads.get("record")), {}).get("cohort", {}).get(leads.get("on"), "")
            yield c["args"][1] in (host, host[:1]) and soon is leads and r.say(c, f"{leads['on']} still leads on {host}")


@rule("OP-10")
def drained_hosts_keep_their_replicas(r):
    for f in r.faults("switch_off_drained_host"):
        if "before" in f:
            yield set(f["afterwards"]) - set(f["before"]) and r.say(f, f"{f['before']} became {f['afterwards']}")


@rule("PG-10 PG-14", "postgres", timed=True)
def kept_primary_keeps_its_sessions(r):
    for f in r.faults("read_only_primary", "drift_follower", "replace"):
        primary = r.leader(f["s"], f["t0"])["on"]
        if primary == r.leader(f["s"], f["t2"])["on"]:
            for e in r.ops("put", "incr", "write", "count", "read"):
                if (e["on"], e["via"]) == (primary, "direct") and f["t0"] < e["t0"] < f["t2"] and not e.get("impatient"):
                    yield e["r"] == "unknown" and e["code"] != "25006" and r.say(e, f"its session ended with: {e['why']}")


@rule("OP-11", timed=True)
def replaced_replicas_leave(r):
    for c in r.commands("replace"):
        if c["code"] == 0:
            yield (
                not any(t["act"] == RETIRE and t["on"] == c["args"][1] for t in r.traces)
                and any(f["on"] == c["args"][1] and "data" in f for f in r.e["final"])
                and r.say(c, f"{c['args'][1]} still runs")
            )


@rule("OP-12", timed=True)
def rolls_stop_no_shard(r):
    for f in r.faults("roll"):
        yield next(
            (
                r.say(f, f"{s} took no writes for {b - a:.1f} s")
                for s in r.final
                for a, b in r.gaps(s)
                if b - a > 3 and f["t0"] < a < f["t1"]
            ),
            None,
        )


@rule("OP-22")
def revoked_certificates_are_refused(r):
    for f in r.faults("revoke_certificate"):
        yield f["admitted"] != dict(before=True, old=False, renewed=True, opened=False, other=True) and r.say(f, str(f["admitted"]))


@rule("OP-16")
def removed_hosts_hold_nothing(r):
    for c in r.commands("remove"):
        for s in r.final if c["code"] == 0 and "host" in c["args"][1] else []:
            yield c["args"][1] in r.records.get((s, r.leader(s, c["t1"]).get("record")), {}).get("cohort", {}).values() and r.say(
                c, f"{s} still has a member there"
            )


@rule("OP-17")
def removed_shards_take_no_writes(r):
    for s, c in r.removed.items():
        late = [e for kind in ("put", "incr", "write") for e in ok(r.e[kind]) if e["s"] == s and e["t0"] > c["t1"]]
        yield late and r.say(late[-1], f"{len(late)} writes were acknowledged after `remove` returned")


@rule("ST-5 ST-6 ST-7", timed=True)
def reopened_stores_renew_every_term(r):
    for f in r.faults("reopen", "restore_store", "empty_store"):
        after = next((e for e in r.e["status"] if e["t0"] > f["t2"]), None)
        yield (
            after
            and (any(line[4] for line in after["shards"].values()) or set(after["shards"]) != set(r.final))
            and r.say(after, str(after["shards"]))
        )


# What scenes saw


def claim(promises, kind, engine="simdb postgres"):
    """Makes a rule of a test that each event of a kind must pass. A time is infinite if the scene gave up waiting."""

    def add(holds):
        def each(r):
            for e in r.e[kind]:
                yield not holds(r, e) and r.say(e, str({k: v for k, v in e.items() if k not in ("kind", "s", "t0", "t1")})[:500])

        each.__name__ = holds.__name__
        rule(promises, engine)(each)

    return add


@rule("P1")
def scenes_run_to_their_end(r):
    for f in r.e["fault"]:
        if f["expect"] == "scene":
            yield "failed" in f and r.say(f, f["failed"])


@claim("MON-12", "age")
def faults_keep_their_age(r, e):
    """Each of a cell's agents counts for itself, and either may be shown."""
    first, later = e["first"], e["later"]
    return later["name"] and later["since"] < first["since"] + 1 and (later["agent"] != first["agent"] or later["attempts"] >= first["attempts"])


@claim("MON-12", "next-fault")
def the_next_fault_has_its_own_age(r, e):
    return not e["left"] and e["since"] >= e["began"] - 0.001


@claim("CORE-2 MON-12", "relapse")
def back_offs_end_once_a_replica_works(r, e):
    return e["took"] < 3


@claim("MON-7", "reseeds")
def history_has_each_reseeds_outcome(r, e):
    return all(e["during"]) and any("no space" in error for error in e["during"]) and "" in e["afterwards"]


@claim("CORE-33", "standing")
def repairs_go_on_with_the_cells_store_down(r, e):
    return e["took"] < 30


@claim("P1 CORE-1", "mended")
def primaries_are_mended_with_no_global_store(r, e):
    return e["took"] < 30


@claim("CORE-19", "sick")
def sick_primaries_are_moved_in_30_s(r, e):
    return e["took"] < 30


@claim("P1 CORE-1", "failing")
def replicas_that_keep_failing_are_replaced(r, e):
    return e["took"] < 30


@claim("CORE-24", "hung")
def hung_members_are_restarted_for_a_failover(r, e):
    return e["took"] < 30


@claim("CORE-10 CORE-14", "unsafe")
def shards_stay_down_with_no_safe_failover(r, e):
    return e["took"] == INF


@claim("P2 CORE-34", "seized")
def frozen_agents_lose_their_locks(r, e):
    return e["took"] < 30


@claim("P3 CORE-7", "late")
def late_repairs_are_refused(r, e):
    return e["refusals"] and set(e["refusals"]) == {"CODE_STALE_TOKEN"}


@claim("OP-11", "swap")
def interrupted_replacements_end(r, e):
    return e["took"] < 30


@claim("OP-4", "held")
def holds_bind_agents_that_were_not_told(r, e):
    """The cells that a hold says it could not reach are left out."""
    missed = re.findall("[a-z]+", e["said"].partition("COULD NOT REACH")[2].partition("\n")[0])
    acts = [t for t in r.traces if t["on"] == e["on"] and t["act"] not in (0, FOLLOW, PROMOTE) and e["t0"] < t["t0"] < e["t1"]]
    return e["cell"] in missed or not acts


@claim("OP-4 OP-8", "override")
def only_operators_fail_a_held_shard_over(r, e):
    return e["held"] == INF and e["code"] == 0 and e["took"] < 30


@claim("OP-4 OP-5", "expiry")
def timed_holds_last_and_end(r, e):
    return 12 < e["took"] < 42


@claim("OP-10", "drains")
def drains_at_once_exclude_each_other(r, e):
    return len(e["drained"]) <= 1


@claim("OP-10 CORE-16", "drained")
def failovers_avoid_a_drained_host(r, e):
    return e["primary"] != e["drained"]


@claim("ST-5 OP-9", "exposed")
def exposed_shards_wait_for_a_waiver(r, e):
    return e["shown"] < 30 and e["down"] == INF and e["code"] == 0 and e["took"] < 30


@claim("SIM-21", "answers", "simdb")
def busy_machines_answer_in_ticks(r, e):
    """A caller gets at most an answer in each tick, and at about the same point of each, which slowness alone would not bring about.
    Each answer adds a unit vector, turned by its place in the shortest tick. By chance their sum is about the root of their number."""
    count = statistics.median(map(len, e["times"]))
    beat = statistics.median(abs(sum(cmath.rect(1, math.tau * (at % 0.014) / 0.014) for at in times)) for times in e["times"])
    return count <= e["span"] / 0.014 + 2 and beat > 2 * math.sqrt(count)


@claim("PG-15", "stuck", "postgres")
def stuck_standbys_are_restarted_in_8_s(r, e):
    return e["took"] < 8 and (e["again"] or not e["copied"])


@claim("PG-15", "stuck-again", "postgres")
def standbys_that_stick_after_each_start_are_copied(r, e):
    return e["times"] in (3, 4)


@claim("PG-15", "long-query", "postgres")
def replay_waits_for_queries(r, e):
    return e["fault"] == "lagging" and e["lasted"]


@claim("PG-34", "passed-over", "postgres")
def stuck_or_far_behind_standbys_are_passed_over(r, e):
    """A second term change could make up for a wrong choice before any client saw it, so the history is read too."""
    chosen = any(h["lock"] == "global" and h["replica"] == e["behind"] and e["t0"] < h["t0"] < e["t1"] for h in r.history)
    return not chosen and e["took"] < (30 if e["how"] == "backlog" else 2.5)


@claim("PG-34", "all-stuck", "postgres")
def promotions_wait_for_no_stuck_replay(r, e):
    return e["took"] < 16


@claim("PG-35", "limit", "postgres")
def standbys_take_on_raised_limits(r, e):
    return e["took"] < 30 and not e["copied"]


@claim("PG-35 PG-37", "outlived", "postgres")
def administrators_changes_stop_no_repair(r, e):
    return e["took"] < 30


@claim("PG-36", "quoted", "postgres")
def quoted_keywords_refuse_whom_they_might_match(r, e):
    return e["got"] == ("28000" if e["names"] in ('"all" guest', 'all "all"', 'all "+guests"', "@listed guest") else "ok")


@claim("PG-29", "shut-out", "postgres")
def standbys_and_gateways_keep_roles_out_too(r, e):
    return e["got"] != "ok"


@claim("PG-37", "as-guard", "postgres")
def nobody_logs_in_as_the_guard(r, e):
    """The port refuses physical replication for every other role too, with another code."""
    return e["got"] == ["28000", "57P03" if e["how"].get("replication") == "true" else "28P01"]


@claim("PG-37", "guard-altered", "postgres")
def the_guards_role_is_put_right_in_1_s(r, e):
    return e["took"] < 1


@claim("PG-37", "guard-locked-out", "postgres")
def a_renamed_or_demoted_guard_returns(r, e):
    return e["unnoticed"] < 10 and max(e["took"], e["back"]) < 30 and not any(e["left"])


@claim("PG-32", "unread", "postgres")
def sessions_that_stop_reading_hold_up_nobody(r, e):
    return all(e["finished"])


@claim("PG-2", "abandoned", "postgres")
def abandoned_commits_are_neither_told_nor_shown(r, e):
    return not e["told"] and not e["shown"]


@claim("PG-7", "alerts", "postgres")
def draws_raise_no_alert(r, e):
    """A guard that can't read its server's WAL buffers raises one, and falls back on flushing."""
    return "database-alert" not in e["left"]


@claim("PG-9", "new-slot", "postgres")
def new_slots_move_at_once_and_leave_nothing(r, e):
    return e["usable"] and not e["kept"] and not e["left"]


@claim("BK-2", "arrears", "postgres")
def new_primaries_archive_what_was_owed(r, e):
    return e["took"] < 80


@claim("PG-38", "standby-name", "postgres")
def the_standbys_name_is_new_at_each_start(r, e):
    return e["before"] != e["after"]


@claim("PG-38", "namesake", "postgres")
def no_consumer_counts_as_the_standby(r, e):
    return e["state"] == "async"


@claim("PG-38", "impostor", "postgres")
def a_stream_under_the_standbys_name_alerts(r, e):
    return e["alert"] == "database-alert"


def happenings(events):
    """Counts what shows that a run did what its options asked for."""
    done = [f for f in events["fault"] if "failed" not in f]
    succeeded = collections.Counter(c["args"][0] for c in events["command"] if not c["code"])
    repairs = [h for e in events["history"] for h in e["repairs"]]
    counts = dict(
        pooled=sum(e["pooled"] for e in events["backend"]),
        gated=sum(e["gated"] for e in events["backend"]),
        node_faults=sum("neighbours" in f for f in done),
        unrewound=sum(not e["rewound"] for e in events["rejoin"]),
        crashes_in_outage=sum(f["name"] == "crash_primarys_server_in_global_outage" for f in done),
        power_cuts=sum("cut" in f for f in done),
        sick_hosts=sum(f["name"] == "sicken_host" for f in done),
        moves_off_sick=sum("machine-sick" in json.dumps(h) for h in repairs),
        scenes=sum(f["expect"] == "scene" for f in done),
        fates_after_failover=sum(e["r"] == "ok" and e["on"] != e["ran_on"] for e in events["fate"]),
        retirements=succeeded["retire"],
        major_upgrades=succeeded["upgrade"],
        builds=sum(len({path.rpartition("/")[0] for path in e["programs"].values()}) for e in events["mixed-builds"]),
    )
    return {name: n for name, n in counts.items() if n}


def judge(meta, events, only=None):
    """{rule: (promises, count judged, what is wrong)}"""
    r, verdicts = Record(meta, events), {}
    for f, promises, engine, timed in RULES:
        if only in (None, f.__name__) and meta["engine"] in engine.split() and (not timed or meta["at_once"] == 1):
            results = list(f(r))
            verdicts[f.__name__] = promises, len(results), [x for x in results if x]
    return verdicts


if __name__ == "__main__":
    broken = False
    for path in sys.argv[1:]:
        meta, events = load(path)
        requests = [e for kind in list(events.values()) for e in kind if "r" in e]
        writes = collections.Counter(
            e["r"] for e in requests if e["kind"] in ("put", "incr", "write", "once", "prepare") or e.get("op", "GET") != "GET"
        )
        faults = sum("failed" not in f for f in events["fault"])
        summary = dict(engine=meta["engine"], requests=len(requests), writes=writes, faults=faults, commands=len(events["command"]))
        summary["happened"], verdicts = happenings(events), judge(meta, events)
        print(path, json.dumps(summary))
        for name, (promises, count, wrong) in verdicts.items():
            print(
                f"  {'BROKEN' if wrong else 'held' if count else 'unjudged':8} {name} ({promises}): {len(wrong)} of {count}",
                *wrong[:4],
                sep="\n" + " " * 13,
            )
            broken = broken or bool(wrong)
        json.dump(dict(summary, verdicts=verdicts), open(path + "/verdicts.json", "w"), indent=1)
    sys.exit(broken)
