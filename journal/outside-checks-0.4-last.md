# The last outside check of version 0.4

This covers major upgrades, replicas for reports, certificates for clients and operators, MySQL's check of its files, and the upgrade from 0.3.
A model that wrote none of the product's code made it. A verdict is of the commit that it names.

**In twelve of the last thirteen runs, no acknowledged write was lost beyond what an operator gave up, and no client got a wrong answer.**
In the other, one shard stayed down, so its writes could not be read back. Seven runs broke no rule, and [each breach](#the-breaches) is below.
Trying the new mechanisms gave [these finds](#finds), of which one was a loss.

## The last record

Each run had three cores for its fleet and one for its clients. Other work kept the machine's load at about 140, and a test shared the MySQL 8.4 run's cores for a minute.
All are of 287a6281 but the last, which is of 8cdae168 and has a later change to simdb's port. They are short, so they say little of rare faults.

| Run | Seed | Faults | Acknowledged | Broken |
| --- | --- | --- | --- | --- |
| PostgreSQL 18, on a disk, with `reads: lease` | 1001 | 9 | 23,949 | |
| MySQL 8.4, on a disk | 1002 | 23 | 16,775 | |
| PostgreSQL 15, on a disk | 1003 | 42, two at once | 9,209 | |
| PostgreSQL 15, from 0.3, on a disk | 1004 | 5 lost primaries | 17,878 | MON-2 |
| PostgreSQL 15, backups and restores | 1005 | 6 | 17,495 | |
| PostgreSQL 15 to 18, back, and to 18 again | 1006 | 6 | 22,243 | MON-2 |
| MySQL 9 | 1007 | 53, two at once | 16,815 | MY-2 |
| PostgreSQL 18, lost regions | 1008 | 2 | 7,718 | MON-2, and late health |
| simdb | 1009 | 48 | 310,915 | |
| simdb, lost and cut-off regions | 1010 | 6 | 126,985 | SIM-7, falsely |
| simdb, from 0.3 | 1011 | 5 lost primaries | 69,025 | |
| simdb, with cells 5 ms apart | 1012 | 88, three at once | 70,453 | a shard stayed down |
| simdb | 1013 | 44, two at once | 119,420 | |

### The breaches

- **1012.** A follower's machine lost its disk, and 4 s later the primary's lost power. The primary came back unproven, and the shard waited for the lost follower to the end.
  The other follower had been restarted, and showed none of the shard's 425 acknowledged rows, so the recorder reported P5 and the rules that rest on it as broken.
  Its log and the primary's both ended at one position. In two repeats of those two faults, the shard stayed down, and `failover --accept-data-loss` then lost no write.
  A control passed. [Its page](bugs/follower-lost-before-its-primary.md) says what became of it.
- **1006.** For 8 s a primary was called healthy while a poller with a timeout of 1 s could not log in. Other new clients got in, about one in four after 1.5 s.
  That is how long the port holds a caller that seems to search. It is not fixed, and has no case.
- **1004.** That poller could not log in to two replicas for 6 and 7 s, which were called healthy. This fits the holding of logins, but was not traced.
- **1007.** This is the open find about gateways.
- **1008.** The fleet was not seen healthy within 45 s of a move back, and a shard was called serving for 5.7 s in which no new client wrote.
  The fleet's cores were 97% busy, and the observers ran late 13 times. Neither was traced. The fleet was healthy at the end.
- **1010.** The recorder compared digests at one index between a promoted site and the history that was given up. That was the rule's mistake, which is [now mended](loosened-tests.md).

The tests that open the stored data of 0.1, 0.2 and 0.3 passed on ca4ac3b0.

## Earlier runs

The clients had a core that the fleet did not use, but other work swamped the machine.

| Commit | Run | Seed | Acknowledged | Broken |
| --- | --- | --- | --- | --- |
| 92c9a090 | simdb, from 0.3 | 1 | 66,040 | only by mistakes of the new mode |
| 92c9a090 | PostgreSQL 15, from 0.3 | 1 | 15,728 | likewise, and MON-2 |
| 92c9a090 | simdb, four lost regions | 806 | 73,837 | |
| bf8af1da | simdb, from 0.3 | 2 | 62,684 | |
| bf8af1da | PostgreSQL 15, from 0.3, on a disk | 3 | 16,109 | MON-2 |
| bf8af1da | MySQL 8.4, 53 faults, two at once | 804 | 11,464 | |
| ba89a902 | three major upgrades, and their ways back | 11 | 26,578 | MON-2, MJ-1 |
| e97d50bb | MySQL 9, 21 faults, on a disk | 21 | 15,840 | MY-2 |
| e97d50bb | MySQL 8.4, a primary frozen with most agents, seven times | 22 | 11,714 | MY-2, CORE-25 |
| ca4ac3b0 | PostgreSQL 15, backups and restores | 31 | 11,801 | |

In the first two, the recorder asked of 0.3 what only 0.4 promises, and could not read which program a part ran.
An upgrade from 0.3 takes nine machines in turn, and kills or cuts off a primary at five of them.

The author of a fix recorded one more, on 63b1c1cd, with three faults at once. A primary and a follower lost power 0.3 s apart, and the follower then lost its disk.
That shard stayed down, which is the known issue `both-machines-fail-together`. One login at a gateway also got `57P03` from a deposed primary, where GW-2 says that it waits. That was not seen again.

## Finds

| Find | Seen | Afterwards |
| --- | --- | --- |
| **A loss.** If every disk was lost after a restore, before its full backup had ended, `restore --to latest` brought back the abandoned history. It needed a change of primary and a backup after the first restore's time. | twice, with a control | Fixed, and tried again. |
| A MySQL replica that was killed while a table was renamed to another database was called damaged (CORE-25). Once that happened to all three, and the shard stayed down. | in five runs, on 8.4 and 9, with a control | Fixed, and tried again with 26 kills and power cuts. |
| After a major upgrade, the manual's recipe restored no earlier base backup from an archive folder. | twice, with a control | Fixed, and tried again. |
| A major upgrade gave up after a failover, since the old primary was being rewound (MJ-1). It changed nothing. | once | Fixed. It did not recur in run 1006. |
| On a swamped machine, a standby held every login of a poller with a timeout of 1 s, and was called healthy (MON-2). | in three records, and in a test with a control | It is no longer held for good, but see runs 1004 and 1006. |
| The Go client first wrote 8 and 15 s after a site's promotion (SIM-12). A watch that turned to another agent skipped the changes in between. | 2 clients of 10, and none in a control | Fixed, and tried again with 20 clients. |
| A gateway kept a frozen primary's sessions for up to 5 s after the promotion, while the agents that it followed were frozen too (MY-2). | in two records | **Not fixed:** `cases/open/gateway-keeps-a-hung-primarys-sessions`. |
| A revoked operator was told to start an agent. | twice | Fixed. Not tried again from outside. |

The held poller and the skipped changes fit two breaches that [the fourth check](outside-checks-0.4-fourth.md) could not trace.

## Jobs that were done from the docs

All ran under a steady writer, which lost no acknowledged write beyond what a restore or a promotion gives up.

| Job | What was tried |
| --- | --- |
| Planned moves | pgbench at a gateway, with simple and with prepared statements, failed none of 1,643 transactions through a switchover, a drain and part of a roll. A roll finished though a primary was killed. |
| `exec`, with declared roles and databases | A script ran once on each of three shards, through two killed primaries and a switchover. |
| Monitoring | Prometheus ran the shipped files. Each alert named its shard and fault. |
| `restore --lost` | All three machines were lost. They returned after the restore, and none of their replicas answered a query. |
| A major upgrade from 15 to 18 | It kept extensions, large objects, access rules and roles' settings, and gave no sequence value twice. Behind the fence, it outlasted a power cut of the shard, the loss of the first member to take the new data, killed agents, a frozen primary, a frozen global store and a killed command. A site was promoted afterwards, and so was one that had missed the upgrade. |
| Replicas for reports, on 18 | A delayed one kept a deleted row and a dropped database through a switchover, a failover, power cuts and a roll. A report's transaction outlasted the switchover and the failover. |
| Client certificates | Thirteen kinds of login at seven entrances got the right answer, before and after a revocation, a failover and a reseed. A revoked certificate's session did not move. |
| Operators' certificates | The history named each command's operator. Her replicas were still reseeded after her certificate was revoked. |

## Tried, with nothing found

- **The fourth check's fixes** that had not been tried again all hold: a restore to before `DROP DATABASE`, a raised `max_prepared_transactions`, and a simple query after a failed extended one.
  The first seemed to fail in some runs. There the script's own `CREATE TABLE` had reached a standby that did not yet have the new database.
- **A MySQL table's file** was put back in place in five ways, with its size and time kept, and was found each time. About 4,400 statements of DDL and bulk change with 25 kills, and 43 kills in tight loops of DDL, raised no false alarm.
- **Polls of a logical slot** that were hidden beside a peek were all refused, on 15 and 18. No peek after one was.

A major upgrade with declared backups, MySQL's own upgrade and recovery to a point in time, and anything at scale were not tried.
