# The fourth outside check of version 0.4

This covers copies by blocks, regions, the log over distance, backups and restores, `exec`, and MySQL's gateway and binlog readers.
A model that wrote none of the product's code made it. A verdict is of the commit that it names. The records were not kept.

**In no recorded run was an acknowledged write lost, beyond what a restore or a site's promotion gives up, and no client got a wrong answer.**
Some promises about reports and times were broken, mostly on crowded cores. Trying the new mechanisms gave [these finds](#finds), of which one was a loss.

## The last runs

Each is one run of [the recorder](../record/README.md) on three cores, clients and gateways included. They are short, so they say little of rare faults.
From 88774239 to f365c8da, the product changed only in PostgreSQL's logins.

| Commit | Engine | Seed | Faults | Acknowledged | Shared its cores | Broken |
| --- | --- | --- | --- | --- | --- | --- |
| 88774239 | PostgreSQL 18, on a disk, with `reads: lease` | 801 | 4 | 6,595 | no | |
| 88774239 | PostgreSQL 15 | 802 | a restore | 3,154 | yes | |
| 88774239 | PostgreSQL 18 | 803 | a lost region | 2,576 | yes | MON-2 |
| 88774239 | MySQL 8.4 | 804 | 7, two at once | 834 | yes | MON-2, MON-8 |
| 88774239 | simdb, with cells 5 ms apart | 805 | 23, three at once | 23,513 | yes | |
| f365c8da | simdb | 806 | a lost region | 19,370 | yes | SIM-12 |
| f365c8da | simdb | 806 | a lost region | 26,877 | no | |
| f365c8da | MySQL 8.4 | 804 | 13, two at once | 3,406 | no | |
| f365c8da | PostgreSQL 15 | 808 | 19, three at once | 5,115 | no | |

- **MON-2 and MON-8.** Starved MySQL shards were called degraded for up to 40 s, while a few commits went through and no new client wrote within its 4 s.
  PostgreSQL standbys that took over a second to answer were called healthy for 8 s. The recorder was starved too, so the record can't share out the blame.
- **SIM-12.** The Go client's first writes at a promoted site came up to 11 s after the command, where the gateway's came at once. On two shards that was only after the
  lost region had returned. It did not repeat, and was not traced.

Earlier runs, while the work was landing, interrupted copies on every engine and then compared the replicas' contents, with `amcheck` on PostgreSQL. They also restored a shard three times
with a replica cut off, and cut a region off while it failed over under its own global store. The replicas' contents always agreed in the end.
Most of those runs shared their cores, and several broke MON-2 or MON-8, or were still called slow a minute after their last fault.

## The crowded run of the third check

[That run](outside-checks-0.4-third.md#what-earlier-runs-broke) broke the rules on subscriptions and on the replicas' final agreement. Its record is gone, and its summary shows commits of 284 ms.
A subscription applies one commit at a time, and its publisher wrote 20 rows a second. So it fell behind, and was still writing while the recorder read the replicas one after another.

The recorder now waits while the subscription advances, and then demands every row, which is stricter. Two slowed runs on 395d530c ended their load with backlogs of 205 and 640 rows.
Every row arrived, and the replicas' contents agreed. Three more runs, whose machine nearly stood still for five minutes, lost nothing.
In those the streaming consumer fell behind too. The recorder slept after each of its messages, and no longer does.
One run of three labs on three cores also had a term change while only a host was being frozen.

## Finds

| Find | Seen | Afterwards |
| --- | --- | --- |
| A restore to 2 s before a `DROP DATABASE` succeeded, and the database was gone, if no commit fell between the two. | once, with a control | Fixed. Not tried again from outside. |
| A restore failed unless its server ran as `postgres`, since pgBackRest's spool is closed to others. | once, with a control | Fixed, and tried again. |
| A restore that began during a failover was refused, with the advice to choose an earlier time. | twice | Fixed, and tried again. |
| A restore was refused if `max_prepared_transactions` had been raised by `ALTER SYSTEM` since the backup, and used. | three times, with a control | Fixed. Not tried again from outside. |
| The port hung if a simple query followed a failed extended one before its `Sync`. | six of six, and never on 395d530c | Fixed. Not tried again from outside. |
| A replica that had restarted hung up on about one login for each rewind, and libpq then tries no other host. | on 395d530c too | Fixed: `cases/fixed/rewinding-port-hangs-up`. |
| The metrics of copies named shards at `/metrics`. | two runs | Moved to `/metrics/shards`. |
| A MySQL shard was called healthy for the 6 s in which a follower's server was starting. | twice in one run | **Not fixed,** and it has no case. |
| An idle session at a gateway outlasted a restore, though the runbook said that sessions end. | once | The docs now say so. |

Once, after a rewind, a poll did not see every replica follow within 60 s. That did not repeat in 82 rewinds, and its logs were not kept. A standby's holding of logins, which was then changed, may explain it.
Once, on crowded cores, a setting of `ALTER SYSTEM` was not seen within 5 s of a failover. Four more runs passed.

## Tried once, with nothing found

- **Regions**, on PostgreSQL and MySQL: each abandoned replica gave back every lost row, and a region that was rebuilt with empty machines was moved back to.
- **Restores** of an idle shard, with a prepared transaction, and into a history that another restore had ended. A reseed from a backup had the present access rules and settings.
- **`exec`** with killed primaries, a frozen one, a killed command, and two commands at once. Each script ran once.
- **A MySQL table's file** that was put back in four ways got a whole copy each time. Renames, exchanged partitions and a kill of all three replicas caused none.
- **Two seconds of slow syncs** on one machine moved no primary.

`restore --lost`, MySQL's upgrade and recovery to a point in time, an overloaded port, fleets with 0.3, and anything at scale were not tried.
