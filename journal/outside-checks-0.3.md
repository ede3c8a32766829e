# Outside checks of version 0.3's fixes

Models that had not written the code recorded clients' requests under load and faults, and judged the records against the promises. These are their verdicts.
Each find has its file in bugs/. The scripts and records were not kept.

## PostgreSQL's data

Commit ac0c9ec, unchanged. PostgreSQL 16.14, 17.10 and 18.6; three cores; one shard of three replicas.

### Recorded
Two runs of my own recorder and checker: 7 minutes on 18 (with wal_compression) and 8 on 16. Version 17 had only the targeted cases. Each host's data was on its own ext4 loop device, which the machine allowed.
A power loss is EXT4_IOC_SHUTDOWN with no log flush, a kill and a remount.

| | 18 | 16 |
| --- | --- | --- |
| acknowledged PREPAREs (on 16, some with 100 subtransactions) | 3,098 | 3,024 |
| DDL and loads (TRUNCATE, DROP, rewrites, COPY FREEZE, CIC of 6 kinds, REINDEX CONCURRENTLY, VACUUM FULL of catalogs, checkpoints; some prepared) | 1,296 | 1,419 |
| CREATE DATABASE, FILE_COPY / WAL_LOG | 39 / 35 | 63 / 57 |
| faults (kills, freezes, forced divergence, emptied disks, double faults, switchovers) | 41 | 36 |
| of those, power losses (of all three at once) | 14 (5) | 7 (4) |
| tables compared on all three replicas; amcheck ran at each round too | 121 | 119 |
| violations | 0 | 0 |

On 18 the CREATE DATABASE client died after about 4.5 minutes, from a mistake of mine (it logged in to a lagging standby); that is the record's one BAD line. The checker was not itself tested with falsified records.
The `XX001 could not read block 5` errors (two TRUNCATEs in one transaction, with an SP-GiST index) also occur on a plain 18 server, and the guard rightly ignored them.

### Promises
| Promise | Verdict |
| --- | --- |
| P5, PG-1 | Held in the record. **Broken** by two-clones-at-once-spoil-one, closed-standby-spreads-loss and lost-prepared-file-is-promoted |
| P1, CORE-1, PG-17 | Held in the record (slowest return of all replicas: 23 s). **Broken** by login-trigger-stops-rebuild |
| CORE-14, CORE-17, CORE-25 | Writes always resumed in the record (slowest 9 s, for a whole copy). **Broken** by promotion-gives-up-sound-data and reseed-of-files-blocks-failover |
| PG-19 | **Broken** by lost-version-file-is-promoted and lost-prepared-file-is-promoted |
| PG-20, PG-15 | No false report of lost files in the record. **Broken** by renamed-database-called-damaged and large-clone-called-damaged |
| PG-7 | Held: no sequence value came twice |
| CORE-9, CORE-12, PG-5 | Held as far as clients can see: nothing rolled back appeared, and the replicas agreed |
| PG-22 | Held: a rename, a demotion, and a rename with a new role of that name, each followed by a failover |

Not judged: P2 to P4, PG-2 to 4, PG-6, PG-8 to 14, PG-16, PG-18, PG-21, PG-23, PG-24, and everything of stores, gateways, backups and simdb. There were no network partitions.

### Fixes tried
- 4ab662f: rewinds with prepared transactions and clones under load held. Two finds (two-clones, promotion-gives-up).
- 474e5a8: closed standbys under load held. One find (closed-standby).
- cc2dfa7, 5d3d9d5: five finds (closed-standby, lost-prepared, lost-version, renamed-database, large-clone). Held: a primary's shortened file, with a login trigger; truncation of pg_xact and pg_multixact with restarts (2 million IDs).
- 4313956: one find (reseed-of-files).
- 72b8a90, 82b8583: held, as under PG-22.
- 688af4d: only through the record's prepared transactions. f55359e and 98d0aef: read only in part, and not tried.

### Leads
- Clones that come more often than a copy takes may refuse every copy for ever. In one run 4 were refused before one got through on small data; not tried on large.
- A rewind or a rebuild's base backup has no `vouchForFiles` at its end, so damage that arises during it may be copied.
- A locked catalog leaves a loss unconfirmed, as a closed server does. A removed `_init` fork or pg_commit_ts file is not watched.
- `passOverTransactions` allows one unlogged ID for each session, but each can hold up to 63 subtransactions' IDs with no record.
- A diverged primary that is closed (savepoints) seems to wait 10 s and take a base backup, never a rewind.
- `lab fault power-loss` reported no failure but left a replica running, when that replica's file system had been shut down.

Two older leads were tried later in the engine's test harness, once each on PostgreSQL 15: an adopted cluster with segments of 512 MiB, and one whose transaction IDs wrapped around meanwhile.
Each went through four failovers with a rewind, and a whole copy, and lost nothing. With such segments a failover and its rewind took 12 to 32 s on a busy machine.

## The core and the stores

Commit ac0c9ec, unchanged, on cores 23-25. "Mixed" is a fleet made by 0.2's programs, whose machines were upgraded and rolled one at a time during the run (4 or 5 of 9 by the end; none was finished).

### Finds (each has a .md and a case with a control)

| Slug | Class |
| --- | --- |
| waiver-fails-on-damaged-survivor | hang for good, PostgreSQL |
| returned-follower-waits-for-global-store | hang, P1; a regression from 0.2, both engines |
| refused-move-stops-failovers | hang |
| dead-hosts-keep-shard-exposed | wrong answer and hang |
| restored-etcd-refused-at-new-address | hang, minor |

No case: CHANGELOG.md's 0.3 entry says nothing of 2b45d9d or a73b80e. A 0.2 file with an external https etcd and the default certificates, on which 0.2's agent runs, makes 0.3's agent exit at its start. It belongs under "Upgrading".

### Recorded (the project's recorder and checker, with three faults of mine: an upgrade, and two aimed at the bench)

| Run | Fleet | Requests | Acknowledged writes | Faults | Broken rules |
| --- | --- | --- | --- | --- | --- |
| a | simdb, 3 at once | 198,701 | 122,348 | 135 | "MULTI was run": the checker's rule is older than the gateway, which now refuses at EXEC. Left out afterwards |
| b | simdb, mixed, 2 at once | 292,583 | 184,586 | 87 | none |
| c | PostgreSQL 15, mixed, 2 at once | 60,056 | 18,095 | 75 | two `known:` rules (most replicas were 0.2); MON-2, MON-8 |
| d | simdb, bench faults and restores, 2 at once | 187,890 | 116,964 | 44 | MON-2, MON-8 |
| e | PostgreSQL 15, bench faults, restored and emptied stores, one at a time | 57,669 | 16,384 | 14 | none |
| f | simdb, mixed, stores' faults, holds, one at a time | 378,886 | 238,193 | 43 | none |

In c and d my other labs overloaded the cores. In most of the MON-2 spans that I looked into, writes were in fact acknowledged, so the probe was starved. Two in d were real outages, reported as degraded for part of the time (W1's kind). Not counted as finds.

Also: about 60 random waiver trials (7 shapes; lost, rebooted, old and empty disks; both engines; after a restore; 0.3 agents with 0.2 replicas), and an external etcd 3.4.23 under load (moved to, compacted, restored, emptied, moved back: 0 of 8,283 writes lost).

### Promises

| Promise | Verdict |
| --- | --- |
| P5, CORE-9, CORE-10, CORE-12, SIM-1 | held in every run; no waiver lost a write that an undamaged survivor had shown |
| P2, P3, CORE-4, 6, 7, 11, 13, 16 | held |
| P4, CORE-17, CORE-18, ST-1, ST-6, ST-7 | held, on few samples (runs e and f) |
| P1 | held in e and f; **broken** by returned-follower-waits-for-global-store |
| OP-9 | **broken** on PostgreSQL with a damaged survivor; held otherwise |
| ST-4, CORE-21 | **broken** by a refused move |
| ST-5, MON-4, OP-16 | **broken** by dead hosts' registrations; held otherwise |
| ST-12 | held, apart from the restore at a new address |
| OP-4, OP-5, ST-8 | held: 16 trials of a hold that one cell missed (partition, frozen agents), with the held primaries killed; holds outlasted moves and restores |
| OP-1, OP-2 | held after the loss of every store and agent |
| UP-1 (from 0.2) | held, for half-upgraded fleets |
| MON-2, MON-8 | inconclusive in c and d; held elsewhere |

Not judged: SCALE-*, CORE-19, CORE-22, CORE-23, CORE-26 to 29, ST-2, ST-3, ST-9, ST-11, OP-6, backups, security, adoption, PostgreSQL 16 to 18.

### The changes

- 9ffdcd1: read for safety, and run with old disks and followers that take turns. I found no loss; one find.
- 37152dc: read only. I can't revert a real process with its memory.
- f47d5df: the random trials; one find. All disks restored, and both followers damaged, work.
- 554e21c: the hold trials. Nothing. Modes across partitions were only read.
- 914596e: read; heirs survive the loss of all stores; `replace` works in `replicas-only`. Failing disks only as the recorder's faults.
- a73b80e: `apply` after a total loss, with replacements, observers and a removed shard, asks for `--removed` and changes no replica.
- 2b45d9d: two finds. No replica was taken for another fleet's in the mixed runs b and c.
- 4d23e40: not tried.
- f860e31, 3e0943e: a restored cell store with a restarted agent retired no observer in 8 runs (the host registers within `surplus`'s second of patience).

### Leads

- `Reserve` checks no hold, so an agent back from a partition could fail over before its watch catches up. Never won in 16 trials; try a long backlog or a compacted watch.
- 3e0943e with a host that is slow to register: a member that became an observer after the backup would look surplus.
- Under load a PostgreSQL waiver exited 1 three times with "term N is committed, but ... token is stale", though it had worked. A script that retries with `--yes` then orders a second failover.
- An agent that starts while its cell's store is down is never briefed, so by the code it makes no failover.
- A mode applied while a cell's agents can't reach the global store does not reach them, and `apply` does not say so (by the code).
- Once, on overloaded cores, no agent answered `status` just after the refused move. It did not repeat.

## simdb's clients, and changes of a fleet's shape

Commit ac0c9ec, unchanged, on cores 26-28. simdb only. Labs were on a tmpfs, except the file-size runs and one chaos run, which needed direct writes and ran on ext4 under my checkout's bin/.

### Finds (SLUG.md, cases/SLUG)
| Slug | Kind |
| --- | --- |
| file-size-limit-ruins-shard | loss; shard stays down |
| replaced-replica-rejoins-after-waiver | shard stays down, with no fault shown before |
| waived-replica-overrides-apply | the cohort departs from the applied file |
| remove-host-forgets-waived-member | the cohort stays short (minor) |
| bulk-load-loses-its-tail | regression from 0.2, within the docs' letter (minor) |
| redis-sidecar-reaches-no-agent | hang (minor) |
| resent-read-contradicts-refused-incr | wrong answer (minor) |

### Recorded
- **Shared recorder**, 300 s, 3 fault streams: 267,509 requests, 156 faults, 56 commands. Every judged rule held but `refused_writes_never_apply`: its 866 hits are the 866 `+OK` replies to MULTI, which 832f921 made deliberate. No write inside one applied. The checker and SIM-3's wording are out of date.
- **My checker** (single-writer keys, every possible history of unknown writes; Go client and gateway pipelines of up to 1,500; not itself tested on a falsified record):
  - 3 chaos runs, about 8.2 million answered requests, 167 faults: kill, freeze, power loss, full and slow disk, settings, switchover, replace, open-file and file-size limits, dropped sessions, memory limits of 8 and 16 MiB, values to 4 MB. No violation.
  - 4 shape runs (random apply, replace, rebalance, remove of hosts and shards, lost hosts, store backups and restores), removing and re-adding a running and a lost cell, and a new host at an old address: about 1.4 million requests. No violation, and each ended healthy.

### Promises
| Promise | Verdict |
| --- | --- |
| SIM-2, 4, 9, 13; CORE-9; SIM-10's order | held |
| SIM-1, 5 | held under load; broken by resent-read-contradicts-refused-incr |
| P5, CORE-25, SIM-16, 17 | held under load; broken by file-size-limit-ruins-shard |
| SIM-3 (but for MULTI's own reply), 6, 7, 8; P2, P3; MON-2 | held |
| SIM-14 | refusals were truthful; see bulk-load-loses-its-tail |
| SIM-15 | held, also under `ulimit -d` of 512 MiB and 1 GiB |
| OP-1, 2, 11, 16; P1, CORE-3 | broken after a waiver (three finds); otherwise no breach seen, but repairs were not timed |
| OP-18; ST-4, 5, 9 | held. A shard with its primary and another member in the lost cell, after a reopening, waited for them |
| OP-17 | only in part: removed shards stayed removed through restores; writes to them were not tried |

Not judged: SIM-10's 50 ms (up to 1.1 s late on my saturated cores, 3 and 20 ms in two light runs), SIM-11, 12, 18, 19, ST-2, ST-3's refusals, P4, and all of PostgreSQL.

### Fixes tried
- 37024a7, a6d1e91: `prlimit` of open files and file size on replicas, and of open files on hosts and gateways, under load. Open files held; file size gave the loss. `too-many-clients-ruin-shard` lost nothing.
- 8a125be: 12,000 random inline commands against my port of Redis's splitter: no difference.
- 832f921: the load above, and redis-cli. Two finds.
- e69441e: one find. Name servers' faults were read only.
- 6c7b757, 098cd82, ac15b7a: read, and ran the project's cases `other-shards-data-copied-in` and `blocked-log-stops-repairs`, whose figures were good.
- cd45dce, 4012ec4, 81a6bc7, 1fec6aa: read only.

### Leads
- `apply` reuses a just-retired replica's name on another host, and the primary refuses it ("is on d-host1, not d-host2", guard/followers.go:80) until it forgets the old one. That took 4 to 25 s. One shape run had a like stall of 75 s on starved cores, with no replica fault shown; its cause is unconfirmed.
- Ex-members on two lost hosts keep a reopened shard exposed, and `remove HOST` is refused while it is, so only a waiver ends it (seen once; probably the same as dead-hosts-keep-shard-exposed).
- A backup of a store that is out of space restores with its alarm; `store resume` cures it.
- By reading: 81a6bc7 checks ports for observers but not members; `apply` that drops or promotes an observer on a lost host must place on that host; EPERM and EROFS take the same path as EFBIG; `2*call.time()` in client/route.go overflows for a very distant deadline.

## Backups and adoption

Commit c01c2ed, on PostgreSQL 16 to 18. The checker was not tried on a falsified record.

| Recorded | Faults | Result |
| --- | --- | --- |
| 3 runs with an archive; 16,839 acknowledged writes | kills, freezes, switchovers, cut tails, replacements, an archive that was down or slow | None lost. 21 restores were right, 6 of them to a point in time and 5 from incremental backups. |
| 30 adoptions under load, each then handed back | two at random in each cut-over | 14 lost nothing, **10 stayed down**, and 6 were not judged, probably through the harness. |
| 4 upgrades from 0.2 of an adopted cluster, with a restore and a handing back | kills and switchovers while versions were mixed | None of over 5,000 writes lost. |

| Promise | Verdict |
| --- | --- |
| P5, AD-3, AD-6 | held wherever the run finished |
| BK-1, BK-2 | **broken** by adopted-backlog-never-archived, handing-back-leaves-hole-in-archive, backup-of-damaged-standby-succeeds, adopted-backup-does-not-start and archive-reads-ahead-of-quorum |
| AD-4, PG-23 | **broken** by cut-over-strands-standbys, rebooted-standby-stops-cut-over, unclean-stop-is-adopted and cut-over-waits-for-archive |
| AD-5 | **broken** by adoption-breaks-absolute-include and adoption-wakes-unused-settings |

Not judged: BK-4, BK-5, most refusals of AD-1 and AD-2, Patroni, declared access rules, partitions.

Leads, each seen once:

- The archive was given up and a roll begun at once. The new primary never heard of that, so commits stayed held.
- The trial of a declared `transaction_timeout` of 1 ms was not undone in 2 minutes.
- A restore of `pg_dumpall --clean` can't drop the database `postgres`, which the guard uses, so its rows are added to the old tables. psql shows the errors.
- Not run: an adopted cluster whose archive already has a later timeline's history file.

## PostgreSQL's clients under partitions

Commit c01c2ed. Nine runs on 16 to 18 had 95,754 acknowledged commits, 336,063 reads and 213 faults, 107 of them partitions. The checker caught 14 of 14 falsified records.

| Promise | Verdict |
| --- | --- |
| P5, PG-1 to PG-3, reads on a deposed primary, sequences, `remote_apply`, prepared transactions, GW-1, GW-6 | held. No ordinary session saw any of 331 lost asynchronous commits. |
| PG-8 | rows held; the alert was **broken** by lost-sync-slot-raises-no-alert |
| PG-9 | **broken** by second-slot-lost-at-failover and gateway-cuts-answered-poll |
| `--max-staleness` | **broken** by further forms of rollback-escapes-staleness |

Not judged: the timed promises, P2 to P4, PG-10 to PG-24, the gateway's drain, cohorts of five, slots on standbys.

Leads: `pg_replication_origin_advance` waits for no quorum. By the code, a read in a pipeline just before a transaction with `synchronous_commit` off may not wait for one.

## Stores and upkeep

Commit c01c2ed. Two runs on simdb had 470,931 requests, 151 faults and 102 commands. The checker caught 20 of 20 falsified records. Nine power cuts of a whole fleet on an ext4 loop device lost no write, term or hold.

| Promise | Verdict |
| --- | --- |
| P2, P3, P5, CORE-4, CORE-7 to CORE-9, CORE-13, SIM-1, ST-3, OP-2, OP-4, OP-9, OP-12 | held |
| ST-1 | held for empty disks; **broken** by old-member-splits-emptied-store and one-old-disk-splits-store |
| MON-4, MON-5, OP-10 | **broken** by stalled-store-member-shown-up |
| MON-2, MON-12 | **broken** in 1 of 17 kinds of outage, by all-ports-closed-pages-nobody |

Not judged: P1's times, P4, modes, OP-16, OP-17, webhooks, an external etcd, certificates' expiry, upkeep on PostgreSQL.

Leads, each seen once: with a cell's store down, `remove HOST` says that no agent knows the host. `--if-lost` does not see that two store members are cut from each other. After a waiver, `apply` of an unchanged file makes new members before `replace-after`.

## The fixes for those three checks

Three more models read those fixes and tried them, on commits from 3f387a6 to 1d2560d. They used the earlier checkers, and falsified no record. Their 16 finds are in bugs/, some in the file of the fix that they broke. Five were regressions.
The fixes for those finds have had no outside check, except that of the revocation list.

| Part | Recorded | Held | Broken |
| --- | --- | --- | --- |
| the core and the stores | 310,000 requests, 219 faults, both engines | P2, P3, P5, CORE-4, 6, 7, 9, 11, 13, SIM-1, PG-1 | a shard and a store stayed down, a restored store split, a starved follower was promoted, a damaged list revoked nothing |
| PostgreSQL's engine and clients | 12,635 commits, 60,013 reads, 20 faults | P5, PG-1, PG-3, PG-7, PG-8; ordinary clients | PG-9, CORE-17, CORE-18, and three ways to leave something behind in a move |
| adoption and the archive | 43 adoptions with faults, 24,037 writes; 6 waivers with restores | P5, AD-3, AD-6 | AD-1, AD-2, AD-4, BK-1, BK-2 |

Not judged: P4, and P1's times. Rules on time broke in two records made on crowded cores, and were not looked into.

Leads:

- **A PostgreSQL primary answered nothing for 31.6 s while it was shown as healthy**, once. Another shard's replica stalled at the same moments, on a machine with a load of over 200.
- One starved replica delayed a neighbour's replacement from 15.8 s to 39.8 s, and an elective change paused writes for 7.9 s for a starved follower.
- With a `FILE_COPY` clone and a change of its template each second, a reseed was refused up to 10 times. Nothing bounds that.
- By the code: the word "withholding" in a polling session's query is taken for `WITH HOLD`; settings are compared with the planned successor, and not the one chosen after the fence;
  a resumed adoption of a stopped server writes the plan's access rules over later edits.
- After a waiver by a replica that missed a term, the archive refuses its history file.
