# The outside checks of version 0.4

A model that wrote none of the product's code made these checks, while the fixes were landing. A verdict is of the commit that it names.
Everything ran on three cores of a busy 32-core machine, clients included, so the times are rough. The records were not kept.

**No acknowledged write was lost in the recorded runs, and no client got a wrong answer.** Two promises about reports were broken when faults overlapped,
and one repair took 30.8 s. Reading the manual and the new mechanisms gave [ten finds](#finds).

## Recorded runs

Each is one run of [the recorder](../record/README.md).

| Commit | Engine | Data on | Faults at once | Seed | Seconds | Faults | Acknowledged | Refused | Unknown | Broken |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 2812fc94 | PostgreSQL 18.6 | memory | 1 | 401 | 200 | 29 | 15,719 | 575 | 41 | |
| 2812fc94 | simdb | memory | 3 | 402 | 120 | 59 | 53,618 | 2,116 | 1,955 | MON-2, MON-8 |
| 2812fc94 | PostgreSQL 15.20 | disk | 2 | 403 | 150 | 50 | 5,467 | 291 | 98 | MON-8 |
| cb9a93aa | PostgreSQL 15.20 | disk | 1, of chosen kinds | 411 | 190 | 14 | 11,388 | 541 | 36 | |
| cb9a93aa | simdb | memory | 1 | 412 | 150 | 30 | 171,886 | 1,462 | 416 | |
| c3a4278e | PostgreSQL 18.6 | memory | 3 | 421 | 170 | 82 | 4,126 | 281 | 75 | MON-8 |
| c3a4278e | simdb | memory | 3 | 422 | 80 | 47 | 74,165 | 2,707 | 622 | MON-2 |
| Total | | | | | | 311 | 336,369 | 7,973 | 3,243 | |

The refused writes include those that the clients send in order to be refused. The [promises' names](../record/promises.md) are the recorder's.

| Promise | Verdict | Judged |
| --- | --- | --- |
| P1 | held where it was timed, but see below | 12 lone faults of a replica |
| P2 | held | 2,152 acts |
| P3 | held | 703 starts of a stream and promotions |
| P4 | held | 8 checks in outages of the global store, which is thin |
| P5 | held | 94,931 keys, 79,349 sums, 49,255 checks of registers, 1,422 prepared transactions |
| No read shows what is later lost | held | 204,880 reads |
| A primary's read misses nothing | held | 10,208 on PostgreSQL, 45,528 on simdb |
| GW-12: a standby's read is at most 5 s old | held | 8,131 reads |
| PG-7: a sequence's value is given once | held | 77,841 values, some across a failover with their database closed |
| PG-25, PG-26, SIM-20: what is refused never applies | held | 14,316 requests; 957 errors that must name the remedy |
| PG-25, PG-26: a consent holds on every primary | held | 1,819 requests |
| PG-3, PG-9: a consumer misses nothing, and gets nothing that is lost | held | 34,012 checks of a stream, a poller and a peeker |
| PG-27: `ALTER SYSTEM` is kept | held | 1,786 reads |
| BK-1: the archive restores every write | held | 4 restores, 23,969 checks |
| PG-8: a subscription loses no row | held | 14,427 checks |
| OP-4, ST-8: a hold stops repairs, also once every store has lost it | held | 4 holds |
| CORE-17, CORE-18: a quick failover, and no needless one | held | 8 and 27 checks |
| MON-2, MON-8: a shard that takes no writes is not called serving | **broken** under overlapping faults | 2 of 10,125 and 44 of 6,309 |

Drains and removals were not judged in these runs. `doctor.py` told 39 kinds of lie about the first two records, and the rules caught all that applied.
Before their fixes had landed, the rules failed as they should: for unlogged tables, polls, `ALTER SYSTEM`, a closed database's sequence, another shard's key and lost holds.

### What was broken

- **MON-2, twice on simdb.** A shard was called serving for 6.7 s and for 5.8 s with no write. First its port was blocked while another member's machine was cut off.
  Then its primary was cut off while a follower's disk was torn and an agent killed. Neither was tried again.
- **MON-8 on PostgreSQL, in 11 outages.** The load balancer's check gave 200 between 0.4 s and 9 s after a promotion, while the first new client's write was still over a second away.
  Only runs with overlapping faults showed it. The cause was not traced: it may be crowded processors, or the first login's wait for its sequences.
- **One repair took 30.8 s,** on disk, after a primary's disk went back to an image. The recorder does not time that fault. The first copy was thrown away after 19.7 s as
  "the replica changed during the copy". By the times, it had begun while its source was being promoted, and `copyReader.write` compares `Led` only at the end. Version 0.3 has the same check.

One earlier run, at 535ec7d0, does not count: other labs shared its cores. It lost nothing, but it broke both of those promises, and was not healthy 60 s after its last fault.

## Finds

Each repeated, and passed with its trigger left out, unless the table says otherwise. Each was run again after its fix.

| Find | From | Afterwards |
| --- | --- | --- |
| A standby with a shortened file in a closed database was promoted, with 226 of 10,000 rows | a caveat in 0.3's manual | all rows ([more](bugs/cold-harm-is-promoted.md)) |
| So was one with a zeroed page, with 9,774 | the same | all rows. A page that has changed since its last vacuum is still an assumption of P5 |
| A slot whose drop was acknowledged came back after a failover | the same | it stays dropped |
| `DROP SUBSCRIPTION` straight after `CREATE` deadlocked with the guard, on 0.3 too. Logins then hung for nine minutes while the shard was called healthy | the regression suite | 40 of 40 drops return ([more](bugs/drop-subscription-hangs.md)) |
| An accepted archive command, `test -f A/%f \|\| cp %p A/%f; sync A`, hid a failed copy. Three segments were lost with no alert | the new check of commands | no hole |
| A job that deletes the archive's old files took the folder's marker, and archiving stopped | the new marker | the marker is renewed |
| `release --promote` trusted a member whose disk had gone back, and lost 20 of 20 writes where `failover` had refused | the new flag | refused without a waiver |
| Clients that retried, or a failover, filled the disks while commits waited for a slot. The shard stayed down in 2 of 6 runs; there was no clean control | the new wait for room | 4 of 4 recovered, with at least 135 MiB free after the failover |
| With 40,000 sequences, logins waited 27 s and 65 s after a promotion, with no alert | the new pass at first login | an alert came within 5 s; the login still took 22 s |
| The token of a syntax error in a settings file reached viewers. It was seen once | the new fallback | no secret shows |

One more is stated in docs/postgres.md, and not fixed: a statement that names a peek and also polls through a view is let through.

## Tried, with nothing found

- **Upgrades from 0.3**, under load, with an unlogged table, a polling consumer and an archive script of the user's own. The units went first and a roll followed: with no consent, with
  consent before, with consent after the roll had stopped, and with 0.3's `ALTER ROLE`. No logged row, change or segment was lost, and the unlogged rows stayed until they were given up.
  With no consent to polls, the consumer is refused from the first upgraded primary on, and its slot keeps the changes.
- **A whole machine at a time**, in three orders, on 15 and 18, behind a gateway of 0.3. Each stage had switchovers and drains from both versions' commands, an `ALTER SYSTEM` and a lost primary.
- **A simdb fleet of 0.3 with observers**, upgraded, rolled and applied. It then lost a host in a global outage, and then every store and agent. Only the standing hold came back.
  Its second roll stopped on a store that did not answer in time, while other labs shared the cores.
- **`ALTER SYSTEM`**: 25 rounds of random sets and resets, each followed by a kill, two kills, an emptied disk or a switchover.
- **Other ways to poll or to make an unlogged table**, on 15 and 18: views, prepared statements, held cursors, caught cancels, `SELECT INTO`, `EXPLAIN ANALYZE` and `CREATE SCHEMA`.
- **Stale standbys**: eleven ways to begin a transaction inside one request. Each session was ended.
- **Restores through the gateway** of a database that is named like a shard, in eight ways. None reached another shard. A script's own `\c s0002` does, as documented.
- **130 clients at once** at a newly promoted primary with 100 connections: no sequence repeated.
- **An observer** whose placement's signers had all been revoked went on following.

## PostgreSQL's own suites

The tests are those of 15.20 and 18.6. They ran at a primary's port at de0f0de4, with 8 connections and the consent to unlogged tables.

| Suite | Tests | Fail on a plain server | Fail only on the shard |
| --- | --- | --- | --- |
| 15 regression | 221 | triggers, in the same lines | tablespace, subscription, sysviews |
| 15 isolation | 123 | | tablespace-dependency-locking |
| 18 regression | 231 | psql, for the rights of the output folder | test_setup, database, stats, tablespace, subscription, sysviews |
| 18 isolation | 122 | | |

The causes are three, and docs/postgres.md states each: `CREATE TABLESPACE` is refused, a subscription's `synchronous_commit` becomes `on`, and `pg_hba_file_rules` shows an error for each `hostssl` line.
After both suites each shard was healthy and in term 1, and a failover then worked.

## Two later runs

The recorder ran twice more at 0e286994, by a developer, with one fault at a time on three cores and a tmpfs. Every rule that was judged held.

| Engine | Seed | Seconds | Faults | Acknowledged writes |
| --- | --- | --- | --- | --- |
| PostgreSQL 15 | 14201 | 240 | 27 | 21,845 |
| simdb | 14202 | 180 | 31 | 198,816 |

## The suites again

PostgreSQL's suites ran again shortly before baf73e49 and after it, after the port had gained its door, planned moves and pipelining. The same tests failed, for the same three causes. `cases/slow/postgres-suites` now runs them.
Under TLS, `temp-schema-cleanup` fails too, since libpq then has other words for a closed connection.
