# Major upgrades

## The problem

An operator who tried 0.3 found no way to take a shard from PostgreSQL 15 to 18 under its own name. A roll stops at the first replica, an old name can't be adopted into, and logical replication did not keep up.
`pg_upgrade` makes another cluster, with another log, so the protocol sees what it sees in [a restore](restores.md). But an upgrade may lose nothing.

## The options

| Option | The pause | Against |
| --- | --- | --- |
| `pg_upgrade --link` on the live data | the catalog, and then a whole copy for a write quorum | It uses the old data up, so there is no way back, and a kill leaves that replica with neither version. |
| `pg_upgrade --copy` behind the fence, and whole copies | two copies of all the data | The pause grows with the shard. |
| Every member runs `pg_upgrade` | the catalog | Two runs make different catalogs, so no member could follow another. |
| Logical replication into a new cluster | a switchover | It needs rules for keys, sequences, large objects and DDL, and a second set of replicas. |
| **Each member stages a copy that follows its log. The primary runs `pg_upgrade --link` on its own, and the others take that catalog and keep their own tables** | the catalog | Each member needs room for a second copy, which a way back needs anyway. |

Only the last was built. The live data is never touched, nothing is stored, and the result goes in by the restore's own request. The way back is a restore whose prepared data is what the upgrade kept.
A follower's tables fit the primary's catalog because both copies have replayed the same log to the same byte, which each server confirms in its history file, and no server vacuums or reads a user's table afterwards.

The check is the same code on one replica, with the result deleted. `pg_upgrade --check` would be cheaper, but it restores no schema, and that is where the first real run failed. So a real run copies the data twice.

The way back always asks for consent. The guard itself writes in each term, so to prove that no client has written would mean classifying every record, and one mistake there would be a silent loss.

## Measured at `ef7a8928`

From 15.20 to 18.6, by `cases/slow/postgres-upgrade-pause SCALE TABLES`: one shard of three replicas on a tmpfs, all on three cores of a busy machine, under pgbench at 300 transactions a second.
The pause is the longest time between two commits of one more client. The sizes took turns, three times, and another lab shared the cores for a part of the second round.

| Data | Pause, s | The check's estimate, s | Whole command, s |
| --- | --- | --- | --- |
| 23 MB | 4.7, 5.4, 4.6 | 4.9, 5.9, 4.5 | 17, 21, 17 |
| 456 MB | 5.1, 6.7, 5.3 | 5.1, 11.0, 6.3 | 23, 44, 26 |
| 34 MB, with 1,000 more tables | 8.6, 6.9, 7.8 | 8.7, 8.1, 7.8 | 26, 22, 24 |

All 11,254 of that client's acknowledged writes were read back, and pgbench's balances agreed each time. In the first run the conversion took 4.0 s, the swap 0.1 s and the promotion 0.4 s.
In a test where a prepared transaction stopped the conversion, the shard paused for 0.7 s. Real disks and larger shards were not measured.

## What was wrong at first

- **18.6 can't take any table of 15.20.** That release gives each column a version, among its options, and 18.6 is older and rejects the option. The staged copy is now stripped of them if the new programs keep none.
  Stored values of composite types carry those versions too, and would be unreadable after the next minor update, so a shard that has any is refused.
- **A standby's "waiting for WAL" names the start of a segment,** not where its replay has got to. The wait for the end of the log never ended under load.
- **A follower asked for the catalog before the primary had its order,** and was refused. The shard went on with its old version, as it should.
- **No older base backup could be recovered from an archive's folder,** since its latest timeline was now another cluster's. One number is now left without a history file, where a recovery's search ends.
- **A recovered copy's sequences can be behind what clients were given,** as a standby's can. `TestUpgrades/ObserversAndSequences` fails without the draws that make up for that.

## Tests

The simulation makes no upgrades. `internal/repair` tests the order of the steps, and `TestUpgrades` runs 15 to 18 on real servers under load. It kills the command and every agent before the conversion, before and during the swap,
and before the announcement; the primary within `pg_upgrade`; a follower at the fence; and the only member that has the new data. Backups through an upgrade need a newer pgBackRest than Debian 12's, which `.ci/build-pgbackrest` builds.

## Taken out

The first build, `ef7a8928`, was in no release.
A tester, a model, tried it, and within twenty minutes showed three losses that take no fault:

- `pg_xact_status` called rolled-back transactions committed, since the staged copy was promoted without passing over transaction IDs.
- Every `ALTER ROLE ALL SET` was dropped with no word, since `pg_dumpall` leaves those out.
- The last writes before the fence were never archived, so an older backup recovered without them.

Each could be mended, but they have one cause: the conversion goes round the engine's own promotion and archiving, and so round whatever else those guard.
The tester's scripts are now in `cases/fixed`.

## Built again

The staging, the conversion and the swap are as they were. Three things were added, each for one kind of loss.

**The archive.** These were the options:

| Option | Against |
| --- | --- |
| The new primary offers the old log's tail | pgBackRest takes no WAL of another cluster, and the tail would be on no replica once the old data was discarded. |
| A whole term on the old version with its port closed, and then the upgrade's | It adds a promotion to the pause, and a kind of term that every guard and agent must know. The server's own workers would still commit. |
| **The primary archives while its clients are held, and the conversion refuses a log with any later commit** | A shard whose server commits all the time by itself can't be upgraded until that is paused. |

The last was built. The hold is no part of the protocol, so the safety rests only on the look at the log behind the fence. That passes over a commit only if it has seen
the whole transaction to be one of the guard's own messages. Only a running primary knows of slots and of rows in unlogged tables, so it looks for those at the same moment.

**The promotion.** The staged copy passes over transaction IDs and sequences by the functions that a promotion calls, and no longer by statements of its own.
Its files are verified as they are copied. The converted data is then promoted by the engine, like any restored data.

**A census.** A list of what `pg_dumpall` leaves out would always be short, so both clusters are asked what they have, and whatever the new one does not repeat is refused by name.
The question covers every catalog that has OIDs, whichever those are. The defaults of roles and databases are copied row for row.
In PostgreSQL's regression database the census found two more things that `pg_upgrade` drops with no word: members that were added to a built-in family of operators, and an operator that is only a shell.
It compares names, sizes and a few properties. For definitions it trusts `pg_dump`. Built-in objects are [compared with `template0`'s](bugs/upgrade-undoes-changes-to-built-ins.md).

Slots, subscriptions and commit timestamps are refused. From 17 on `pg_upgrade` can carry some slots and subscriptions, but the guard keeps its own record of slots, and that was not built.

### What else was wrong

- **The term after an upgrade noted it as a break,** as it does for a restore that was cut short. Sessions from before the upgrade would have ended at the next failover. This was found by reading.
- **A session's marks had the row versions of its defaults,** which an upgrade changes. They now have the text too, and only that is compared across versions.
- **An agent that waited for a silent follower showed no progress,** so another took its lock. It now goes on asking the members that have finished.
- **The way back brought revoked logins back.** Each member now keeps a list of the old data's logins, and the way back compares them as a restore does. It also tries the present settings on the old programs.
- **`pg_upgrade`'s servers outlived a removed shard,** since `pg_ctl` detaches them. A shell now stays beside them, and stops them when the replica dies.
- **A gateway gave up on an idle session after 30 s.** In a planned move that time now counts only against a request.

### Measured again

These are single runs from 15.20 to 18.6, on a tmpfs and three cores of a busy machine.

| Data | Pause, s | The check's estimate, s | Of the pause, the conversion, s |
| --- | --- | --- | --- |
| 23 MB | 3.9 | 4.8 | 3.3 |
| 905 MB, whose loading shared the cores with another lab | 6.5 | 6.2 | 4.4 |

So the goal of 5 s was met only at the small size, and why the larger paused longer was not traced. A run at 2 GB did not fit the memory.
Two shards at a time paused for 4.8 to 7.2 s among 8 or 12 on those cores, and for up to 12 s beside other labs.

`cases/slow/postgres-upgrades-under-kills` took 8 shards through 6 kills, and 12 through 17. All 109,150 acknowledged writes were on every replica.
With no kills, the pooled clients of two shards saw no error. In the regression database all 350 tables had the same rows before and after, and the schema was the same, on each replica.

## Tried again

A model that had written none of it tried for an hour to lose data, and lost no acknowledged write. It found that [searches missed rows](bugs/search-misses-rows-after-an-upgrade.md) on 18, which is mended.
These were single runs, on a tmpfs and three crowded cores:

- 20 shards went from 15 to 18 under load and 14 kills, in five runs of the command. All 226,993 acknowledged writes were on every replica, and clients saw 5 errors.
- One shard went from 16 to 18 with gated commits, shared processes and pooled prepared statements. It met an archive that failed at the fence, a server's crash there,
  a failover, a replacement, and three ways back under kills. Each time the replicas' rows were equal, and `amcheck` found nothing.
- One went from 17 to 18 under the same load, and then failed over. The regression database was again the same before and after.
- While any replica ran `1cc90d75`, the upgrade was refused.

Real disks have not been tried.

## The step that grew with the data

With a time for each step, the conversion took no longer at 905 MB than at 23 MB. The promotion's check of the files did: it reads every page that its replica has not read since its server started.

| Option | Against |
| --- | --- |
| Read the tables only after the promotion | Clients could meet a harmed page of the copy. |
| Read them while `pg_upgrade` runs | That hides only a few seconds of reading. |
| Read the staged copy before the fence, hold its replay back, and excuse whatever the last replay writes | Built first. [A stranger's write during that replay was excused too](bugs/upgrade-excused-a-harmed-copy.md). |
| **The primary reads its staged copy before the fence, and the promotion reads each segment whose date has changed since** | A table that is written all over is still read in the pause. |

`cases/fixed/upgrade-promotes-a-harmed-copy` harms the copy before the fence, as the last replay ends, and during `pg_upgrade`.
These runs were of the option that was built first. They took turns, on a tmpfs and three cores of a busy machine. Semicolons part them.

| Data | The check of the files before, ms | Now | The pause before, s | Now |
| --- | --- | --- | --- | --- |
| 23 MB | 159 | 158 | 6.2 | 5.5 |
| 681 MB | 373; 381 | 227; 219 | 6.5; 5.8 | 6.7; 6.3 |

So that step grows less, but **the whole pause shows no gain at these sizes, and was never under 5 s.** The conversion took 4.6 to 5.3 s of it. Nothing larger fitted the memory, so 10 GB is not measured.

With this code, 10 shards went through 10 kills with all 73,158 acknowledged writes on every replica, and clients saw 2 errors. A run of 20 was stopped when it outgrew its memory.
The regression database's 357 tables were the same before and after.

## A second check

A model that had written none of this ran it at `c0ab54ae`, on a tmpfs and three cores of a busy machine. These were single runs.

- 20 shards went from 15 to 18 in 595 s, through 12 kills of agents, hosts and replicas. Every replica had all 134,646 acknowledged writes, and clients saw 22 errors.
- The regression database's 354 tables and its schema were the same before and after, on three replicas.
- The pause was 5.7 and 6.4 s at 23 MB, and 6.8 s at 905 MB with the largest table being written. The conversion took 4.8 to 5.4 s of that. **The goal of 5 s is missed, and 10 GB is not measured.**
