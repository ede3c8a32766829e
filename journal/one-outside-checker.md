# One outside checker

The project had three checkers that shared no code with it: `record/check.py`, `record/audit.py` and `experiments/outside`. None knew of the pool, nodes, joins or major upgrades,
and no command repeated a whole check. A model that wrote none of the product kept the first, extended it, and added `record/round.py`.

The recorder was kept because its rules judge any mix of faults, on all three engines. `experiments/outside` had 7,500 lines of scripted scenes for two engines, in which each claim was judged at one point of one scene.

## What was carried over

| From | Now |
| --- | --- |
| `audit.py`, `rows.py` | Reads on a primary never go back, and SQL reads count in the test of linearizability. Every table's rows are compared. MySQL's clients write to followers. |
| `experiments/outside` | The global store's revisions show each record's lock. A shard with one member left stays down, and refuses a failover and a drain. A waiver loses only a tail. A drained host keeps its replicas. |
| | A revoked certificate, and a role that `pg_hba.conf` refuses, stay out. A kept primary keeps its sessions. Large values and results are whole. The guard's role is put right. A replica's term never falls. |
| earlier testers' scripts | Rows keep their IDs, and balances match the kept transfers. A rollback holds. Listeners miss nothing. No transaction ID is given twice. Catalogs, indexes and visibility maps are checked. |

That first move left many rules out, and excused a login that was cut after the password's challenge. A model that had no part in it later compared each of the old checker's claims,
and `audit.py`'s nine rules, with `check.py`. Those nine were all there. The next section has the claims that were not.

## The rules that came back

Most needed a set-up of their own, so the recorder gained scenes: faults that follow a script and record what they see. `check.py` still judges everything, after the run.
To restore the Go checker would have been quicker, but it had 7,500 lines, and no lie tested its claims. The scenes have about 900.

There are 46 new rules. Each judged real events, and each has a lie in `doctor.py` that it caught. The counts are from runs on `1aedd7a2` and `3a43daf3`, on three cores that were shared, nearly all with `--crowded`.
Most scenes ran once or twice, so a rule that held says little of rare faults. Runs whose scene was still wrong are left out of its counts.

| Subject | Rules, with events judged |
| --- | --- |
| standbys | stuck ones are restarted in 8 s (14), **are copied after three starts (2, both broken)** and **are passed over, as far-behind ones are (16, 2 broken)**; no promotion waits for them (3); replay waits for a query (2); raised limits spread with no copy (5); a standby's session never sees a primary (13,279) |
| access | quoted keywords (8); standbys and gateways keep a refused role out (128); nobody logs in as the guard (12); its role **is put right in 1 s (8, 3 broken, at up to 1.6 s)**, and returns after a renaming or demotion (6); harmful defaults and such changes stop no repair (4) |
| the synchronous standby's name | it is new at each start (6); a namesake does not count (1); a stream under it alerts (1) |
| the port | `COPY FROM` (270); sessions that stop reading (1 scene of 24 sessions); abandoned commits (5); draws raise no alert (1); `pg_xact_status` (2,192, of which 371 were asked of a later primary) |
| slots and the archive | a consumer with its own position gets nothing twice (8,221); a new slot moves at once, and leaves nothing (3); a new primary archives what was owed (1) |
| reports | faults keep their age (38); the next has its own (1); a back-off ends (1); the history has each reseed's outcome (1) |
| repairs | with the cell's store down (6); of a primary with no global store (6); a sick primary is moved in 30 s (13); a replica that keeps failing is replaced (2); hung members are restarted (12); no unsafe failover (7) |
| locks | frozen agents are overtaken (10); a late repair is refused (1); an interrupted replacement ends (3); a hold binds agents that were not told (13) |
| commands | drains at once (5); failovers avoid a drained host (3); only an operator fails a held shard over (2); a timed hold ends (1); an exposed shard waits for a waiver (1) |
| simdb | ticks (2); replicas show their term's primary (115) |
| all scenes | each runs to its end (52) |

Older rules now also judge `COPY TO`, pipelines with errors, TLS, values drawn in 14 ways, large writes on a slow link, a waiver that loses nothing, and standbys that go stale under a hold.

**No login is excused.** `gateway_waits_for_its_shard` also fails now for a login that ends with a shutdown's error, or with none while its gateway lives. It broke for 5 of 2,308 logins.
Four were cut after the challenge, and one got `57P01` from a standby that was restarting.

Three older rules broke once each. A hold that had returned was missing from the history, since its agent was killed before it wrote the entry. A pooled session that cancelled its statement during a switchover was ended.
A shard whose port was blocked was called degraded for 5.5 s.

The rules on ticks and on sick primaries need idle time on the cores. Without it the first broke in both of two runs, and the second in one.

### Where a rule differs from the old one

Four rules came back looser than they had been. A model that wrote neither the old ones nor the new compared each with the old rule and the manual, and tightened three.

| The looser rule | What it could hide | Decision |
| --- | --- | --- |
| An agent's last report did not hold while that agent was dead. It had been blamed for 8.9 s in which it said nothing. | Each death also set the count back to zero. An agent could call a dead shard healthy for 4 s before a restart and 4 s after it. | **Tightened.** Only the gap around a death is left out, and the reports on both sides add up. A new lie, with a death every 4 s, is caught. |
| The Go client could pass on refusals for overload throughout the scene that sickens primaries. | That scene also closes ports, stalls a disk and waits for health. The manual allows such a refusal of an overloaded shard, but says that the client follows failovers. | **Tightened.** It is excused only under a slow or lossy link or a slow disk, and for a second after the move. A new lie, with a refusal under a closed port, is caught. |
| A frozen WAL sender could be cured on the same primary. The old checker demanded a move. | Any write on that primary passed, so one that slipped by the freeze would have passed with no repair at all. | **Tightened.** The term must rise, and a write must follow, within 30 s in all. A move is not demanded: the manual promises a failover, and a fenced primary may lead a later term. |
| A renamed or demoted guard may mend its role. The old checker demanded an alert. | No promise. The manual only says to leave that role alone, and the guard [mends it on purpose](bugs/renamed-guard-role-locks-out.md), so an alert would call for nobody's help. | **Kept.** The rule still fails if neither comes in 10 s, or if any member lacks the role after a failover. A promotion now meets a harmed role only if the kill comes before the mend. |

The looser rules missed both new lies. The scene that sickens primaries then ran once on simdb and once on PostgreSQL, and every rule held. The frozen sender was cured in 6.3 s. No agent died in those runs, so only the lie has tried the first change.

### Cases for the rules that broke

| Case in `cases/open` | Runs |
| --- | --- |
| `failover-chooses-a-stuck-standby` | It showed at the first try in both runs, with no write for 4.4 and 4.8 s. With no replay stopped, 12 failovers took 0.1 to 0.2 s. |
| `history-lacks-a-command` | A second program for the same fault, since dropped, showed it at the first hold. With a second before the kill, none of 30 was missing. |
| `standby-that-keeps-sticking-is-not-copied` | This is narrower than it first seemed. A replay that stuck at once was copied at the fourth time, in the case and in one more run of the scene. If it stuck 3 s after each start, the agents replaced the standby at the fourth. With 2 s, one of the first two shards was replaced or copied only at the fifth, so the case tries several. It showed on the second. |
| `guards-password-is-put-right-late` | Two of four changes were late under the recorder's load. None of 12 was with eight plain writers, so the case runs the recorder's scene. |

### What is still not judged

- A change to the role `postgres` itself, such as a new password or name. The observers log in as that role.
- A standby that restarts with much WAL to replay before a new line of `pg_hba.conf`.
- Draws by the fast path, from an unlogged table's default, or beside a bulk load. The ways are also tried together, where each had a failover of its own.
- A slot whose catalog rows are vacuumed just before its old primary leads again, and shards that subscribe to each other.
- An archive that fails at random or has `archive_mode = always`, a base backup from a standby, and PostgreSQL's failed reseeds in the history.
- A revoked certificate at stores, hosts and replicas. Only an agent is tried.
- That simdb writes its log directly, which needs a real disk, and that a simdb address never passes to another shard.
- Waivers in cohorts of four, a shard's removal while agents can't reach its primary, and an earlier build that misses a term which keeps the primary.
- Some combinations of faults: nine became three in an interrupted replacement, eleven became eight under a hold, and six became five under drains. A frozen agent now wakes one term later, where it was two.

## The first round

Every run had three cores of a shared virtual machine that lost up to 30% of its time, and so used `--crowded`. Other work shared those cores in several runs. The round has not been run without that option, or on eight cores.
The servers were PostgreSQL 15, upgraded to 17 and 18, and MySQL 8.4. The older release was `8501e6a8`, and the seed 1. The load is light, so these runs say little of rare faults.

Apart from the planted loss, no acknowledged write was lost, and no wrong answer was seen. This has each check's last run, and the failures follow. Those marked * ran on an earlier build of the same day, and the rest on `0f312483`.

| Check | Seconds | Faults | Acknowledged | Refused | Unknown | Rules judged | Also counted |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `mysql-hosts` | 139 | 7 | 3,425 | 137 | 37 | 42 | node_faults 2, sick_hosts 1, moves_off_sick 2, retirements 2 |
| `mysql-mixed` * | 182 | 12 | 2,449 | 145 | 132 | 34 | builds 2 |
| `mysql-power` | 145 | 11 | 1,525 | 84 | 52 | 41 | crashes_in_outage 2, power_cuts 8 |
| `planted-loss` | 50 | 1 | 349 | 4 | 4 | 51 | **31 writes found lost**, as planted |
| `postgres-hosts` | 166 | 7 | 3,484 | 70 | 21 | 61 | crashes_in_outage 1, sick_hosts 1, moves_off_sick 1, retirements 2 |
| `postgres-major` | 141 | 1 | 2,333 | 115 | 20 | 50 | cut_logins 1, pooled 18, unrewound 2, major_upgrades 1 |
| `postgres-mixed` | 176 | 14 | 3,922 | 86 | 58 | 52 | builds 2 |
| `postgres-overlap` * | 119 | 24 | 1,715 | 63 | 17 | 48 | cut_logins 3, pooled 11, gated 11 |
| `postgres-pool` | 177 | 19 | 3,779 | 116 | 36 | 58 | cut_logins 4, pooled 35, gated 35, node_faults 5, unrewound 2, crashes_in_outage 2 |
| `postgres-power` | 149 | 12 | 2,119 | 49 | 45 | 53 | gated 12, power_cuts 8 |
| `postgres-rejoin` * | 113 | 12 | 1,529 | 27 | 34 | 50 | unrewound 4 |
| `postgres-upkeep` * | 152 | 6 | 2,279 | 46 | 12 | 62 |  |
| `simdb-hosts` | 142 | 11 | 48,477 | 519 | 39 | 46 | node_faults 5, sick_hosts 1, moves_off_sick 1, retirements 1 |
| `simdb-mixed` * | 158 | 20 | 43,760 | 659 | 1,106 | 33 | builds 2 |
| `simdb-power` * | 79 | 6 | 16,278 | 1,366 | 162 | 38 | power_cuts 6 |

They took 34 minutes in all, one after another.

`doctor.py` falsified the records of `postgres-pool` in 46 ways and of `simdb-hosts` in 34, and each lie was caught.

### Runs that failed

| Run | What broke | Cause |
| --- | --- | --- |
| two of PostgreSQL, before `--crowded` | The fleet was never called healthy. | The processors were full, so logins took over a second. One was stopped unjudged. |
| PostgreSQL with the pool | 2 of 359 logins at a gateway got `57P03`. | It fits the known issue above. That record does not say whether the challenge had come. |
| simdb on disks | The last route had a term that no trail showed. | The recorder read trails from an offset, and a power cut had shortened one. |
| `postgres-mixed` | A shard was called degraded for 5.6 s with no writes. | The recorder asked for reports only every 5.6 s, and the outage fell between two. |
| `mysql-hosts` | `retire --at-once` failed, and a shard stayed degraded. | [A bug](bugs/retirement-asks-another-cell.md), now fixed. |
| `postgres-major` | The second `upgrade` stopped, since the shard's primary had changed. | A second lab shared the three cores, and the shard failed over four times with no fault. It passed alone. |
| simdb with `--regions`, which the round lacks | 12 of 1,639 calls of the Go client timed out after a move back. | That was the second lab. It passed alone. |

In one earlier run of `postgres-pool`, which passed, a guard that hung in a node was restarted only after 28 s. That is a [known issue](../docs/known-issues.md).

## The second round

Another model, which had written neither the product nor the recorder, repeated the round on `366d595f`, with the same options and seed. It took 19 minutes, in two halves side by side.
PostgreSQL's checks had three cores, and the others and the planted loss had two. Fourteen of the fifteen passed. Apart from the planted loss, no acknowledged write was lost, and no wrong answer was seen.

| Check | Seconds | Faults | Acknowledged | Refused | Unknown | Rules judged | Logins cut by the known bug | Result |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `mysql-hosts` | 137 | 7 | 2,900 | 133 | 50 | 42 |  | passed |
| `mysql-mixed` | 137 | 14 | 2,232 | 137 | 96 | 34 |  | passed |
| `mysql-power` | 150 | 6 | 915 | 78 | 99 | 41 |  | passed |
| `planted-loss` | 75 | 1 | 371 | 13 | 3 | 51 |  | **42 writes found lost**, as planted |
| `postgres-hosts` | 154 | 8 | 3,366 | 62 | 23 | 62 |  | passed |
| `postgres-major` | 131 | 1 | 2,375 | 53 | 2 | 48 |  | passed |
| `postgres-mixed` | 200 | 13 | 3,672 | 75 | 56 | 53 | 1 | **failed**, as below |
| `postgres-overlap` | 104 | 18 | 1,641 | 56 | 14 | 49 | 4 | passed |
| `postgres-pool` | 179 | 18 | 3,779 | 111 | 43 | 59 | 4 | passed |
| `postgres-power` | 153 | 12 | 1,943 | 41 | 47 | 54 |  | passed |
| `postgres-rejoin` | 93 | 13 | 1,524 | 34 | 41 | 51 |  | passed |
| `postgres-upkeep` | 126 | 8 | 2,449 | 46 | 11 | 63 |  | passed |
| `simdb-hosts` | 154 | 12 | 50,373 | 392 | 70 | 46 |  | passed |
| `simdb-mixed` | 126 | 24 | 37,936 | 529 | 815 | 34 |  | passed |
| `simdb-power` | 83 | 8 | 16,686 | 1,496 | 135 | 38 |  | passed |

`doctor.py` falsified two records in 49 and 34 ways, and each lie was caught.

In `postgres-mixed`, one of 46 requests broke `gateway_ends_a_deposed_primarys_sessions`. It was sent just after its primary had lost power, and had no answer when its client gave up 12 s later. It did not take effect.
The successor lost power too, within 2 s of its promotion and before it had let any client in. The third primary took its first login 0.5 s after that client had left, and the gateway then logged one moved session.
So the gateway seems to have held an idle session for its move, as it should, and the rule counts from a promotion that never served. The record does not have the client's port, so that is not proven, and the rule was left as it is.
A second run, on five cores, passed with 14 faults and 3,553 acknowledged writes.

Two trials just before the round failed:

| Run | What broke | Cause |
| --- | --- | --- |
| `postgres-pool` | A guard that hung in a node was repaired only after 48 s. | [A bug](bugs/busy-node-is-spared-again-and-again.md), now mended in part. The three later hangs healed in 7 to 9 s, too soon to have needed the mend. |
| `mysql-hosts` | A replacement never became a member on the host that was named. | The recorder had retired that host at once, and the replacement rightly went elsewhere. It now retires another. |

## Tried as a user

On nine simdb shards, with one taking 2,000 writes a second:

- `status --load` and the metrics gave 1,999 a second. `rebalance --replicas` moved that shard's neighbours away, and then had nothing to move.
- Pins outlasted a rebalance and an emptied cell store. `status` still called a replica pinned after its lost host's replacement, and `replace --to` gave one message for every refusal. Both are fixed.
- `status --if-lost` named the right shards. Its estimate of load could not be checked, since a lab's hosts share their processors.
- An empty `--to` counted as none, so the replica went to any host, unpinned. [That is fixed](bugs/empty-value-means-any.md).

Two fleet files, `cellmend.yaml`, a drill, an `exec` script and a password file were each written again in 10 to 32 ways, as with other line endings and encodings. None was misread, and each refusal named its cause.
