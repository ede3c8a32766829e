#!/usr/bin/env python3
"""A second opinion on records from rows.py. It shares no code with check.py, and judges only the data and the answers.

    audit.py OUT...           prints each rule, and exits 1 if one is broken
    audit.py --doctor OUT...  falsifies each record in turn, and exits 1 if a lie is missed

It knows nothing of restores and promoted regions, which give up writes.
"""

import bisect, collections, glob, itertools, json, sys

PROMOTE, NEVER = 5, float("inf")


class Record:
    def __init__(self, path):
        self.meta, self.events = json.load(open(path + "/meta.json")), collections.defaultdict(list)
        for name in glob.glob(path + "/*.jsonl"):
            for e in (json.loads(line) for line in open(name) if line.endswith("\n")):
                self.events[e["kind"]].append(e)
        assert not self.events["fork"], "the record has a restore or a promoted region"

    def of(self, *kinds, r=None):
        return [e for kind in kinds for e in self.events[kind] if r is None or e["r"] in r.split()]

    def copies(self):
        """The final data of every replica, by shard."""
        return {s: [f["data"] for f in self.of("final") if f["s"] == s and "data" in f] for s in self.meta["shards"]}


def grouped(events, *fields):
    groups = collections.defaultdict(list)
    for e in events:
        groups[tuple(e[f] for f in fields)].append(e)
    return groups


def highest_before(pairs):
    """From (time, number) pairs, a function that gives the highest number before a time."""
    pairs = sorted(pairs)
    times, highs = [t for t, _ in pairs], [0, *itertools.accumulate((n for _, n in pairs), max)]
    return lambda t: highs[bisect.bisect_left(times, t)]


def number(value):
    return int(value or 0)


def server(e):
    """The replica that answered, where the client knows it."""
    name = e.get("on") or e["via"]
    return name if name.startswith(e["s"]) and not e.get("may_have_moved") else None


# Each rule yields (whether it held, what it judged).


def acknowledged_writes_are_kept(r):
    copies = r.copies()
    for e in r.of("put", r="ok"):
        yield copies[e["s"]] and all(data.get(e["key"]) == e["key"] for data in copies[e["s"]]), e


def refused_writes_are_absent(r):
    copies = r.copies()
    for e in r.of("put", r="refused"):
        yield not any(e["key"] in data for data in copies[e["s"]]), e


def increments_apply_once(r):
    copies = r.copies()
    for (s, key), sent in grouped(r.of("incr", r="ok unknown"), "s", "key").items():
        acked = [e for e in sent if e["r"] == "ok"]
        given, before = collections.Counter(number(e["out"]) for e in acked), highest_before((e["t1"], number(e["out"])) for e in acked)
        for e in acked:
            yield given[number(e["out"])] == 1 and number(e["out"]) > before(e["t0"]), e
        for data in copies[s]:
            yield max(len(acked), *given, 0) <= number(data.get(key)) <= len(sent), (s, key, data.get(key), len(acked), len(sent))


def counter_reads_are_not_stale(r):
    """A primary's read shows at least what any client had been told before it began, by a write or by a read."""
    for seen in grouped([e for e in r.of("incr", "count", r="ok")], "s", "key").values():
        before = highest_before((e["t1"], number(e["out"])) for e in seen if not e.get("standby"))
        for e in seen:
            if e["kind"] == "count" and not e.get("standby"):
                yield number(e["out"]) >= before(e["t0"]), e


def register_reads_are_not_stale(r):
    """No value is read, or left at the end, once a write that began after its own was acknowledged has been acknowledged too."""
    copies, reads = r.copies(), grouped([e for e in r.of("read", r="ok") if not e.get("standby")], "s", "key")
    for (s, key), sent in grouped(r.of("write", r="ok unknown"), "s", "key").items():
        spans = {e["v"]: (e["t0"], e["t1"] if e["r"] == "ok" else NEVER) for e in sent} | {None: (0, 0)}
        latest_start = highest_before((e["t1"], e["t0"]) for e in sent if e["r"] == "ok")
        for e in reads[s, key] + [dict(s=s, key=key, out=data.get(key), t0=NEVER, t1=NEVER) for data in copies[s]]:
            began, ended = spans.get(e["out"], (NEVER, -1))
            yield began < e["t1"] and latest_start(e["t0"]) <= ended, e


def nothing_shown_is_lost(r):
    """This holds for standbys' readers, listeners and consumers of the log too."""
    copies = r.copies()
    for e in r.of("count", r="ok"):
        yield all(number(e["out"]) <= number(data.get(e["key"])) for data in copies[e["s"]]), e
    for e in r.of("recent", "notified", "decoded", r="ok"):
        yield all(key in data for data in copies[e["s"]] for key in e["out"]), e


def balances_add_up(r):
    for e in r.of("sum", r="ok"):
        yield e["out"] == "1000", e
    for e in r.of("rows"):
        if e.get("bank"):
            yield sum(int(balance) for _, balance in e["bank"]) == 1000, e


def one_acknowledger_at_a_time(r):
    """Gives each acknowledgement the lowest term that fits: one in which its replica had been promoted by then,
    and no lower than that of any acknowledgement that came before it was sent. The terms are from the replicas' trails."""
    led, owners = collections.defaultdict(set), collections.defaultdict(set)
    for t in r.of("trace"):
        if t.get("act") == PROMOTE and "refusal" not in t:
            led[t["identity"]["replica"]].add((t["token"]["term"], t["asked_unix_ns"] / 1e9))
            owners[t["identity"]["shard"], t["token"]["term"]].add(t["identity"]["replica"])
    for term, replicas in owners.items():
        yield len(replicas) == 1, (term, replicas)
    for acks in grouped([e for e in r.of("put", "incr", "write", r="ok") if server(e)], "s").values():
        times, highs = [], [0]
        for e in sorted(acks, key=lambda e: e["t1"]):
            floor = highs[bisect.bisect_left(times, e["t0"])]
            fits = [term for term, since in led[server(e)] if term >= floor and since < e["t1"]]
            yield fits, e
            times.append(e["t1"])
            highs.append(max(highs[-1], min(fits, default=0)))


def replicas_have_the_same_rows(r):
    for s in r.meta["shards"]:
        dumps = [e for e in r.of("rows") if e["s"] == s]
        yield len(dumps) >= 3, f"{s} has {len(dumps)} replicas"
        for e in dumps:
            yield e.get("tables") and e["tables"] == dumps[0].get("tables"), e


RULES = [
    acknowledged_writes_are_kept,
    refused_writes_are_absent,
    increments_apply_once,
    counter_reads_are_not_stale,
    register_reads_are_not_stale,
    nothing_shown_is_lost,
    balances_add_up,
    one_acknowledger_at_a_time,
    replicas_have_the_same_rows,
]


def lies(r):
    """Yields (the rule that must notice, a dict of the record, a key, its false value)."""

    def last(kind, test=lambda e: True):
        return max((e for e in r.of(kind, r="ok") if not e.get("standby") and test(e)), key=lambda e: e["t0"])

    copies, put, incr, count, read = r.copies(), last("put"), last("incr"), last("count"), last("read", lambda e: e["out"])
    yield acknowledged_writes_are_kept, copies[put["s"]][-1], put["key"], None
    yield refused_writes_are_absent, put, "r", "refused"
    yield increments_apply_once, incr, "out", number(incr["out"]) - 1
    yield increments_apply_once, copies[incr["s"]][0], incr["key"], number(incr["out"]) - 1
    yield increments_apply_once, copies[incr["s"]][0], incr["key"], len(r.of("incr")) + 1
    earlier = last("incr", lambda e: (e["s"], e["key"]) == (count["s"], count["key"]) and e["t1"] < count["t0"])
    yield counter_reads_are_not_stale, count, "out", number(earlier["out"]) - 1
    newer = last("write", lambda e: (e["s"], e["key"]) == (read["s"], read["key"]) and e["t1"] < read["t0"])
    older = last("write", lambda e: (e["s"], e["key"]) == (read["s"], read["key"]) and e["t1"] < newer["t0"])
    yield register_reads_are_not_stale, read, "out", older["v"]
    yield register_reads_are_not_stale, copies[read["s"]][0], read["key"], older["v"]
    yield nothing_shown_is_lost, count, "out", number(copies[count["s"]][0].get(count["key"])) + 1
    if r.of("sum", r="ok"):
        yield balances_add_up, last("sum"), "out", "997"
    # A deposed primary acknowledges the write that follows its successor's first.
    for acks in grouped([e for e in r.of("put", r="ok") if server(e)], "s").values():
        acks.sort(key=lambda e: e["t0"])
        for old, new, following in zip(acks, acks[1:], acks[2:]):
            if server(old) != server(new) == server(following) and new["t1"] < following["t0"]:
                yield one_acknowledger_at_a_time, following, "on", server(old)
                break
    tables = r.of("rows")[-1]["tables"]
    name = next(iter(tables))
    yield replicas_have_the_same_rows, tables, name, [tables[name][0], "another digest"]


def breaches(rule, r):
    return [what for held, what in rule(r) if not held]


def doctor(r):
    for rule, where, key, value in lies(r):
        before, truth = len(breaches(rule, r)), dict(where)
        where[key] = value
        caught = len(breaches(rule, r)) > before
        where.clear()
        where.update(truth)
        print(f"  {'caught' if caught else 'MISSED':8} {rule.__name__}: {key} = {value}")
        yield caught


def judge(r):
    print("  writes:", dict(collections.Counter(e["r"] for e in r.of("put", "incr", "write"))), "faults:", len(r.of("fault")))
    for rule in RULES:
        wrong, count = breaches(rule, r), sum(1 for _ in rule(r))
        verdict = "BROKEN" if wrong else "held" if count else "unjudged"
        print(f"  {verdict:8} {rule.__name__}: {len(wrong)} of {count}", *(str(what)[:400] for what in wrong[:3]), sep="\n" + " " * 13)
        yield not wrong


if __name__ == "__main__":
    results = []
    for path in (word for word in sys.argv[1:] if word != "--doctor"):
        print(path)
        results += (doctor if "--doctor" in sys.argv else judge)(Record(path))
    sys.exit(not results or not all(results))
