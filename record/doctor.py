#!/usr/bin/env python3
"""Shows that check.py can fail: falsifies a record in one way at a time, in memory, and expects a named rule to find more than before."""

import argparse, copy, functools, re, sys

sys.dont_write_bytecode = True
import check
from check import FENCE, FOLLOW, PROMOTE

LIES = []


def lie(rule, *kinds):
    """kinds are those that it changes. It raises IndexError if the record has nothing to falsify."""
    return lambda f: LIES.append((f, rule, kinds))


def middle(events, **like):
    like["forked"] = None
    found = sorted((e for e in events if all(e.get(k) == v for k, v in like.items())), key=lambda e: e.get("t1", e.get("done_unix_ns")))
    return found[len(found) // 2]


def finals(e, s):
    return [f["data"] for f in e["final"] if f["s"] == s and "data" in f]


def accepted(e, act):
    return sorted((t for t in e["trace"] if t.get("act") == act and "refusal" not in t), key=lambda t: t["done_unix_ns"])


def call_healthy(e, s):
    for report in e["status"]:
        report["shards"].setdefault(s, [0] * 5)[0::3] = "healthy", False


@lie("acknowledged_writes_are_kept", "final")
def lost_write(e):
    put = middle(e["put"], r="ok")
    [data.pop(put["key"]) for data in finals(e, put["s"])]


@lie("refused_writes_never_apply", "put")
def refused_write_applied(e):
    middle(e["put"], r="ok")["r"] = "refused"


@lie("counters_add_up", "incr")
def sum_given_twice(e):
    e["incr"].append(dict(middle(e["incr"], r="ok")))


@lie("counters_add_up", "final")
def increments_applied_twice(e):
    [data.update(c1=int(data["c1"]) * 2) for data in finals(e, "s0001")]


@lie("reads_show_nothing_that_is_lost", "count")
def read_of_the_future(e):
    read = middle(e["count"], r="ok")
    read["out"] = int(read["out"] or 0) + 50


@lie("reads_show_nothing_that_is_lost", "recent")
def lost_row_shown(e):
    middle(e["recent"], r="ok")["out"].append("never")


@lie("reads_show_nothing_that_is_lost", "sum")
def half_a_transfer(e):
    middle(e["sum"], r="ok")["out"] = "997"


@lie("registers_are_linearizable", "final")
def old_value_returns(e):
    [data.update(r0=middle(e["write"], r="ok", s="s0001", key="r0")["v"]) for data in finals(e, "s0001")]


@lie("reads_are_current", "count")
def stale_read(e):
    middle(e["count"], r="ok", key="c0")["out"] = "1"


@lie("primary_reads_are_current", "count")
def very_stale_read(e):
    middle(e["count"], r="ok", key="c0", standby=None)["out"] = "1"


@lie("pipelines_keep_their_order", "ordered")
def reordered_pipeline(e):
    middle(e["ordered"], r="ok", op="INCR")["out"] += 1000


@lie("go_client_keeps_its_order", "incr")
def go_call_out_of_order(e):
    middle(e["incr"], r="ok", key="go")["out"] -= 500


@lie("go_client_rides_through_failovers", "put")
def closed_port_called_overload(e):
    closed = middle(e["sick"], how=["block-port"])
    call = middle(e["put"], r="ok", via="go", s=closed["s"])
    call.update(r="refused", why="more requests than it can answer", t0=closed["t1"] - 0.1, t1=closed["t1"], deadline=closed["t1"] + 10)


@lie("once_applies_once", "once")
def repeat_applied(e):
    middle(e["once"], r="ok")["out"] += 1


@lie("only_the_primary_acknowledges", "put")
def follower_acknowledges(e):
    put = middle(e["put"], r="ok")
    put["on"] = put["s"] + "-z1"


@lie("sequence_values_are_given_once", "draw")
def value_drawn_twice(e):
    e["draw"].append(middle(e["draw"], r="ok"))


@lie("decoding_gives_nothing_that_is_lost", "decoded")
def lost_row_decoded(e):
    middle(e["decoded"], r="ok")["out"].append("never")


@lie("consumers_miss_no_change", "decoded")
def change_missed(e):
    key = middle(e["put"], r="ok", s=middle(e["decoded"], s="s0002")["s"])["key"]
    for answer in e["decoded"]:
        answer["out"] = [k for k in answer["out"] if k != key]


@lie("slots_follow_the_primary", "slot-missing")
def slot_lost(e):
    e["slot-missing"].append(dict(middle(e["slot-there"]), kind="slot-missing"))


@lie("refused_writes_never_apply", "put")
def forbidden_statement_ran(e):
    middle(e["put"], never=True)["r"] = "ok"


@lie("refusals_say_what_to_do", "put")
def bare_refusal(e):
    middle(e["put"], never=True).update(code="XX000", why="could not create file")


@lie("consent_holds_on_every_primary", "decoded")
def consent_forgotten(e):
    middle(e["decoded"], how="sql")["why"] = "use peek and advance"


@lie("acknowledged_settings_are_kept", "setting")
def setting_lost(e):
    middle(e["setting"], r="ok", key="gin_fuzzy_search_limit")["out"] = None


@lie("gateway_readers_are_under_5_s_behind", "count")
def stale_standby(e):
    middle(e["count"], r="ok", key="c0", standby=True, via="gateway")["out"] = "1"


@lie("lost_primary_is_replaced_in_5_s", "fault")
def late_failover(e):
    fault = middle(e["fault"], expect="failover")
    fault.update(name="kill_primary", at=e["end"][0]["t1"])


@lie("the_archive_restores_every_write", "restored")
def write_not_restored(e):
    e["restored"][0]["keys"].remove(middle(e["put"], r="ok", s="s0001")["key"])


@lie("subscriptions_lose_no_row", "final")
def subscribed_row_lost(e):
    key = middle(e["published"])["key"]
    [data.pop(key) for data in finals(e, "s0001")]


@lie("gateway_gives_the_right_role", "login")
def wrong_shard(e):
    middle(e["login"], r="ok")["on"] = "s0009-a1"


def cut_login(e, code):
    login = middle(e["login"], r="ok", standby=False)
    login.update(r="failed", code=code, why="cut", t1=login["t0"], gateway="one that was never killed")
    e["fault"][0].update(t0=login["t0"] - 1, t2=login["t0"] + 1)


@lie("gateway_waits_for_its_shard", "login", "fault")
def login_cut_during_a_fault(e):
    cut_login(e, "57P03")


@lie("gateway_waits_for_its_shard", "login", "fault")
def login_cut_with_no_error(e):
    cut_login(e, "")


@lie("replicas_agree_at_the_end", "final")
def follower_differs(e):
    finals(e, "s0001")[0]["extra"] = "1"


@lie("one_index_has_one_digest", "look")
def digests_differ(e):
    one = [look for look in e["look"] if look.get("digest")][9]
    e["look"].append(dict(one, digest=one["digest"][:2] + ["other"]))


@lie("one_index_has_one_digest", "look")
def promotion_changes_what_the_site_had(e):
    fork = middle(e["fork"], cause="region")
    looks = [look for look in e["look"] if look["s"] == fork["s"] and look.get("digest") and check.at_site(look)]
    had = [look for look in looks if look["t1"] < fork["t0"]][-1]
    e["look"].append(dict(had, t0=fork["t1"], t1=fork["t1"], digest=had["digest"][:2] + ["other"]))


@lie("one_index_has_one_digest", "look")
def digests_differ_at_the_end(e):
    last = [look for look in e["look"] if look.get("digest")][-1]
    e["look"].append(dict(last, digest=last["digest"][:2] + ["other"]))


@lie("tokens_never_fall", "trace")
def old_token_accepted(e):
    accepted(e, FENCE)[-1]["token"]["term"] = 0


@lie("never_an_older_primary", "trace")
def old_primary_followed(e):
    accepted(e, FOLLOW)[-1]["record_term"] = 0


@lie("a_term_has_one_record_holder_and_run", "trace")
def two_primaries(e):
    twin = copy.deepcopy(accepted(e, PROMOTE)[-1])
    twin["identity"]["replica"] += "x"
    e["trace"].append(twin)


@lie("cell_tokens_do_no_shard_wide_work", "trace")
def fence_under_a_cell_lock(e):
    accepted(e, FENCE)[-1]["token"]["seq"] = 7


@lie("no_term_without_the_global_store", "fault")
def failover_in_an_outage(e):
    t = accepted(e, FENCE)[-1]["done_unix_ns"] / 1e9
    e["fault"][0]["outage"] = [t - 9, t + 9]


@lie("repaired_in_30_s", "look")
def slow_repair(e):
    [look.update(right=False) for look in e["look"]]
    middle(e["fault"], expect="repair")


@lie("harmless_faults_change_no_term", "fault")
def needless_failover(e):
    middle(e["fault"], expect="failover")["expect"] = "harmless"


@lie("healthy_shards_take_writes", "probe", "status")
def false_health(e):
    t = middle(e["probe"])["t1"]
    e["probe"][:] = [p for p in e["probe"] if not t < p["t1"] < t + 12]
    call_healthy(e, "s0002")


@lie("healthy_shards_take_writes", "probe", "status", "inject")
def false_health_between_deaths(e):
    """No agent lives for 5 s, and their reports add up to more."""
    t, agents = middle(e["probe"])["t1"], sorted({report["agent"] for report in e["status"]})
    e["probe"][:] = [p for p in e["probe"] if not t < p["t1"] < t + 12]
    call_healthy(e, "s0002")
    e["inject"] += [dict(args=["kill", "agent"], hit=agents, why="", t0=t + n, t1=t + n) for n in (4, 8)]


@lie("load_balancers_get_the_primary", "balancer")
def follower_called_primary(e):
    middle(e["balancer"], code=200)["on"] = "s0001-z1"


@lie("routes_come_in_order", "route")
def route_goes_back(e):
    e["route"].append(dict(e["route"][0], t1=e["route"][-1]["t1"] + 1))


@lie("answers_without_rows_are_current", "sight")
def row_denied(e):
    middle(e["sight"], tag="INSERT 0 1", absent="INSERT 0 0")["tag"] = "INSERT 0 0"


@lie("cut_off_primaries_answer_nothing", "no-op")
def empty_commit_with_no_quorum(e):
    cut = middle(e["fault"], name="starve_quorum")
    t = next(x["t1"] for x in e["inject"] if x["t0"] == cut["at"])
    middle(e["no-op"], r="ok").update(s=cut["s"], on=cut["primary"], t0=t + 0.1, t1=t + 0.2)


@lie("sessions_keep_their_state_or_end", "state")
def setting_lost_in_a_move(e):
    middle(e["state"], r="ok")["out"] = None


@lie("revoked_passwords_start_no_session", "revoked")
def revoked_session_moved(e):
    middle(e["revoked"], r="ok")["out"] = "later"


@lie("planned_moves_leave_no_doubt", "put")
def commit_said_to_be_turned_away(e):
    middle(e["put"], r="ok").update(r="unknown", code="57P01", why="moved", t1=middle(e["fault"], name="switchover")["t0"] + 0.001)


def given_up_writes(e, cause):
    """The last writes before a fork, which it gave up."""
    fork = middle(e["fork"], cause=cause)
    before = [put for put in check.ok(e["put"]) if put["s"] == fork["s"] and fork["since"] < put["t0"] and put["t1"] < fork["t0"]]
    return sorted(before, key=lambda put: put["t1"])


def bring_back(e, put):
    for data in finals(e, put["s"]):
        data[put["key"]] = put["key"]


@lie("restores_keep_no_later_write", "final")
def restore_goes_too_far(e):
    bring_back(e, given_up_writes(e, "restore")[0])


@lie("forks_keep_a_prefix", "final")
def lost_region_leaks_a_write(e):
    bring_back(e, given_up_writes(e, "region")[5:][-1])


@lie("acknowledged_writes_are_kept", "final")
def fork_gives_up_too_much(e):
    fork = sorted(e["fork"], key=lambda fork: fork["t0"])[0]
    at_site = [look.get("beat", 0) for look in e["look"] if look["on"].startswith(fork["s"] + "-c") and look["t1"] < fork["since"]]
    kept = max(at_site) if fork["cause"] == "region" else fork["since"]
    earlier = [put for put in check.ok(e["put"]) if put["s"] == fork["s"] and put["t1"] < kept]
    [data.pop(sorted(earlier, key=lambda put: put["t1"])[-1]["key"]) for data in finals(e, fork["s"])]


@lie("replicas_agree_at_the_end", "final")
def copy_has_a_wrong_block(e):
    finals(e, max(f["s"] for f in e["final"]))[0]["ballast"] = "other"


@lie("upgrades_reach_every_part", "builds")
def part_keeps_the_older_program(e):
    e["builds"][0]["programs"]["a-host1"] = "/older/cellmend"


@lie("kept_writes_are_whole", "final")
def half_a_transfer_is_kept(e):
    for data in finals(e, "s0001"):
        data["balance 0"] -= 3


@lie("kept_writes_are_whole", "put")
def value_cut_short(e):
    middle(e["put"], r="ok", size=2000)["size"] += 1


@lie("primary_reads_never_go_back", "count")
def read_goes_back(e):
    middle(e["count"], r="ok", key="c0", standby=None)["out"] = "0"


@lie("large_results_are_whole", "bulk")
def last_row_missing(e):
    middle(e["bulk"], whole=True, way="result")["asked"] += 1


@lie("nothing_tells_of_damaged_data", "count")
def damaged_page(e):
    middle(e["count"]).update(code="XX001", why="invalid page")


@lie("listeners_miss_nothing", "put")
def notice_missed(e):
    heard = max(check.by(e["notified"], "since").values(), key=len)
    e["put"].append(dict(middle(e["put"], r="ok"), s=heard[0]["s"], notifies=True, t0=heard[0]["since"] + 1e-3, t1=heard[0]["since"], key="x"))


@lie("shut_out_roles_stay_out", "knock")
def rule_lost(e):
    e["knock"].append(dict(middle(e["knock"][:1], code="28000"), r="ok", standby=False))


@lie("sessions_see_nothing_of_others", "leftovers")
def setting_leaks(e):
    middle(e["leftovers"], r="ok")["out"] = "123456"


@lie("idle_pooled_sessions_outlast_failovers", "state")
def idle_sessions_end(e):
    middle(e["state"], v="7")
    [asked.update(r="unknown", why="closed") for asked in e["state"]]


@lie("a_killed_replica_spares_its_node", "fault")
def neighbour_dies_too(e):
    middle(e["fault"], name="kill_one_of_a_node", failed=None)["afterwards"] = {}


@lie("crashed_servers_restart_in_their_term", "probe")
def restart_waits_for_the_global_store(e):
    begin, end = middle(e["fault"], name="crash_primarys_server_in_global_outage", failed=None)["outage"]
    e["probe"][:] = [p for p in e["probe"] if not begin < p["t1"] < end]


@lie("shards_wait_for_enough_members", "probe")
def lone_member_leads(e):
    fault = middle(e["fault"], name="lose_two_members", failed=None)
    e["probe"].append(dict(e["probe"][0], s=fault["s"], t0=fault["uncovered"][0] + 1, t1=fault["uncovered"][0] + 1.1))


@lie("hosts_join_and_retire", "final")
def retired_host_serves(e):
    host = [c["args"][1] for c in e["command"] if c["args"][0] == "retire" and not c["code"]][0]
    [f.update(host=host) for f in e["final"]]


@lie("major_upgrades_reach_every_replica", "final")
def replica_keeps_the_old_version(e):
    upgrade = [c for c in e["command"] if c["args"][0] == "upgrade" and not c["code"]][0]
    finals(e, upgrade["args"][1])[0]["version"] = "14"


@lie("records_are_committed_under_their_lock", "revision", "fault")
def commit_with_no_lock(e):
    e["revision"][0]  # A long run has none, since the store has compacted them.
    e["fault"].clear()
    e["revision"][:] = [change for change in e["revision"] if not change["key"].startswith("lock/")]


@lie("consumers_with_a_position_get_nothing_twice", "decoded")
def change_comes_twice(e):
    e["decoded"].append(middle([d for d in e["decoded"] if d["out"]], how="resume"))


@lie("consumers_miss_no_change", "decoded")
def resumed_too_far(e):
    acknowledged = {put["key"] for put in check.ok(e["put"])}
    middle([d for d in e["decoded"] if acknowledged & set(d["out"])], how="resume")["out"] = []


@lie("sequence_values_are_given_once", "draw")
def lost_value_was_heard(e):
    e["draw"].append(middle([d for d in e["draw"] if d["out"]], key="shared"))


@lie("replicas_show_their_terms_primary", "look")
def follower_shows_an_older_primary(e):
    last = [look for look in e["look"] if look.get("source") and look["right"]][-1]
    last["source"] = "127.0.0.1:1"


@lie("stuck_or_far_behind_standbys_are_passed_over", "history")
def stuck_standby_was_tried_first(e):
    seen = middle(e["passed-over"])
    e["history"][0]["repairs"].append(dict(lock="global", replica=seen["behind"], started_unix_ns=(seen["t0"] + 1e-3) * 1e9, micros=1))


@lie("holds_bind_agents_that_were_not_told", "trace", "held")
def held_replica_is_started(e):
    held, act = middle(e["held"]), accepted(e, check.START)[-1]
    held["said"], act["identity"]["replica"], act["asked_unix_ns"] = "", held["on"], (held["t0"] + 1) * 1e9


# Lies that change one event: the rule that must notice, the event's kind, its false facts, and what it must be like.
for rule, kind, facts, *like in [
    ("large_results_are_whole", "bulk", dict(right=0), dict(way="copy to", whole=True)),
    ("large_results_are_whole", "bulk", dict(code="08P01"), dict(way="pipeline", whole=True)),
    ("copies_from_clients_are_whole", "bulk", dict(right=0), dict(way="copy from", whole=True)),
    ("transactions_fates_are_told_truly", "fate", dict(out="aborted"), dict(out="committed")),
    ("transactions_fates_are_told_truly", "fate", dict(out="committed"), dict(out="aborted")),
    ("standby_sessions_never_see_a_primary", "role", dict(out="f"), dict(r="ok", standby=True)),
    ("scenes_run_to_their_end", "fault", dict(failed="it stopped"), dict(expect="scene")),
    ("faults_keep_their_age", "age", dict(later=dict(name="exited", since=2e10))),
    ("the_next_fault_has_its_own_age", "next-fault", dict(since=1)),
    ("back_offs_end_once_a_replica_works", "relapse", dict(took=3.1)),
    ("history_has_each_reseeds_outcome", "reseeds", dict(during=["no space", ""])),
    ("repairs_go_on_with_the_cells_store_down", "standing", dict(took=31)),
    ("primaries_are_mended_with_no_global_store", "mended", dict(took=31)),
    ("sick_primaries_are_moved_in_30_s", "sick", dict(took=31)),
    ("replicas_that_keep_failing_are_replaced", "failing", dict(took=31)),
    ("hung_members_are_restarted_for_a_failover", "hung", dict(took=31)),
    ("shards_stay_down_with_no_safe_failover", "unsafe", dict(took=1)),
    ("frozen_agents_lose_their_locks", "seized", dict(took=31)),
    ("late_repairs_are_refused", "late", dict(refusals=[None])),
    ("interrupted_replacements_end", "swap", dict(took=31)),
    ("only_operators_fail_a_held_shard_over", "override", dict(held=1)),
    ("timed_holds_last_and_end", "expiry", dict(took=5)),
    ("drains_at_once_exclude_each_other", "drains", dict(drained=["a", "b"])),
    ("failovers_avoid_a_drained_host", "drained", dict(primary="same", drained="same")),
    ("exposed_shards_wait_for_a_waiver", "exposed", dict(down=1)),
    ("busy_machines_answer_in_ticks", "answers", dict(times=[[n * 0.0171 for n in range(117)]])),
    ("stuck_standbys_are_restarted_in_8_s", "stuck", dict(took=8.1)),
    ("stuck_standbys_are_restarted_in_8_s", "stuck", dict(copied=True), dict(again=False)),
    ("standbys_that_stick_after_each_start_are_copied", "stuck-again", dict(times=5)),
    ("replay_waits_for_queries", "long-query", dict(lasted=False)),
    ("stuck_or_far_behind_standbys_are_passed_over", "passed-over", dict(took=31), dict(how="backlog")),
    ("promotions_wait_for_no_stuck_replay", "all-stuck", dict(took=17)),
    ("standbys_take_on_raised_limits", "limit", dict(copied=True)),
    ("administrators_changes_stop_no_repair", "outlived", dict(took=31)),
    ("quoted_keywords_refuse_whom_they_might_match", "quoted", dict(got="ok"), dict(got="28000")),
    ("standbys_and_gateways_keep_roles_out_too", "shut-out", dict(got="ok")),
    ("nobody_logs_in_as_the_guard", "as-guard", dict(got=["28P01", "28P01"])),
    ("the_guards_role_is_put_right_in_1_s", "guard-altered", dict(took=1.1)),
    ("a_renamed_or_demoted_guard_returns", "guard-locked-out", dict(back=31)),
    ("sessions_that_stop_reading_hold_up_nobody", "unread", dict(finished=[True, False])),
    ("abandoned_commits_are_neither_told_nor_shown", "abandoned", dict(shown=True)),
    ("draws_raise_no_alert", "alerts", dict(left=["database-alert"])),
    ("new_slots_move_at_once_and_leave_nothing", "new-slot", dict(usable=False)),
    ("new_primaries_archive_what_was_owed", "arrears", dict(took=81)),
    ("the_standbys_name_is_new_at_each_start", "standby-name", dict(before="same", after="same")),
    ("no_consumer_counts_as_the_standby", "namesake", dict(state="sync")),
    ("a_stream_under_the_standbys_name_alerts", "impostor", dict(alert="")),
]:

    def change(e, kind=kind, facts=facts, like=dict(*like)):
        middle(e[kind], **like).update(facts)

    change.__name__ = f"false {kind} {'/'.join(facts)}"
    lie(rule, kind)(change)


parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("records", nargs="+")
parser.add_argument("--rules", default="", metavar="PATTERN", help="tell only the lies whose rules' names match")
args, missed = parser.parse_args(), 0
for path in args.records:
    meta, events = check.load(path)
    honest, record = functools.cache(functools.partial(check.judge, meta, events)), check.Record(meta, events)
    for request in (e for kind in list(events.values()) for e in kind if "r" in e and "s" in e):
        request["forked"] = record.given_up(request) or None  # A lie about a history that was given up would harm nobody.
    for falsify, rule, kinds in (each for each in LIES if re.search(args.rules, each[1])):
        doctored = copy.copy(events)
        doctored.update({kind: copy.deepcopy(events[kind]) for kind in kinds})
        try:
            before = set(honest(rule)[rule][2])
            falsify(doctored)
        except (KeyError, IndexError):
            continue  # not a rule or a request of this engine
        new = [x for x in check.judge(meta, doctored, rule)[rule][2] if x not in before]
        missed += not new
        print(f"{path}: {falsify.__name__}: {'caught by ' + rule + ': ' + new[0][:110] if new else 'MISSED'}", flush=True)
sys.exit(missed > 0)
