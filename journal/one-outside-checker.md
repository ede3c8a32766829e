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

These scenes were not carried over. Each needs a set-up of its own, and none is about the fate of a write:

- standbys whose replay is stuck or far behind, and limits that are raised on one replica;
- quoted keywords in `pg_hba.conf`, logins as the guard's role, that role's renaming, and the synchronous standby's name;
- `COPY FROM`, and sessions that stop reading;
- the ages and back-offs of faults, simdb's ticks, repairs while a cell's store is down, and two drains at once;
- that a slow primary is moved within a time. The recorder makes that fault, and judges only safety.

`pg_xact_status` after a failover, and a consumer that gives its own position, are not judged either.

## One rule is narrower

`gateway_waits_for_its_shard` no longer fails for a login that is cut after the password's challenge, which is [a known issue](../docs/known-issues.md).
The client now records whether the challenge had come, so the same refusal before it still fails. The first round only counted such logins, as `cut_logins`.

A second model then made two things stricter. Such a login now breaks a rule of its own, which is reported under the bug's name, and it fails the check if no fault was under way.
And with `--crowded`, a shard that was down or unknown could count as healthy, if no replica's condition said otherwise. Now only a degraded one can.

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
