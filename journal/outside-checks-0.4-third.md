# The third outside check of version 0.4

This covers the fewer confirmations and `reads: lease`, pushed routes, cheaper idling, quicker promotions, machines' verdicts, planned moves and MySQL.
A model that wrote none of the product's code made it. A verdict is of the commit that it names. The records were not kept.

**At 22f7e421 no acknowledged write was lost in the recorded runs, and no client got a wrong answer.** One promise about reports was broken, once, on MySQL.
Reading and trying the new mechanisms gave [eight finds](#finds), of which one loss is still partly open.

## Recorded runs at 22f7e421

Each is one run of [the recorder](../record/README.md), on three to five cores of a shared machine, clients included. In each, the last group had `reads: lease` and the rest the default.

| Engine | Data on | Faults at once | Seed | Seconds | Faults | Acknowledged | Refused | Unknown |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| PostgreSQL 15 | disk | 1 | 601 | 170 | 18 | 30,351 | 601 | 53 |
| PostgreSQL 18 | memory | 3 | 602 | 170 | 92 | 21,424 | 484 | 168 |
| PostgreSQL 18 | memory | 1, of chosen kinds | 603 | 170 | 23 | 32,771 | 631 | 35 |
| simdb | memory | 1 | 604 | 170 | 26 | 181,901 | 1,857 | 347 |
| simdb | memory | 3 | 605 | 150 | 83 | 123,774 | 2,801 | 808 |
| MySQL 8.4 | disk | 1 | 606 | 70 | 10 | 8,206 | 0 | 4 |
| MySQL 9 | memory | 3 | 607 | 170 | 63 | 24,157 | 0 | 69 |
| MySQL 8.4 | disk | 1 | 608 | 110 | 18 | 15,902 | 0 | 21 |
| MySQL 9 | memory | 1, of chosen kinds | 609 | 100 | 22 | 17,604 | 0 | 24 |
| Total | | | | | 355 | 456,090 | 6,374 | 1,529 |

In seeds 606 and 607 a stream of faults ended early, since the recorder tried to kill a gateway that MySQL does not have. Seeds 608 and 609 ran after that was fixed.
The refused writes include those that the clients send in order to be refused. The [promises' names](../record/promises.md) are the recorder's.

| Promise | Judged, and held unless it says otherwise |
| --- | --- |
| P1 | 21 lone faults of a replica, which is thin |
| P2 | 2,253 acts |
| P3 | 835 starts of a stream and promotions |
| P4 | 22 checks in outages of the global store, which is thin |
| P5 | 166,501 keys, 102,817 sums, 61,705 checks of registers, 7,295 prepared transactions |
| No read shows what is later lost | 306,756 reads |
| PG-6, SIM-1: a primary's read misses nothing | 76,869 reads, and 30,115 questions that an empty result, a count, a tag or an error answers |
| PG-28: a cut-off primary gives only the answers that its mode allows | 18 cuts. No clock was really stopped: a cut that is shorter than the lease stands in for that. |
| PG-7: a sequence's value is given once | 178,906 values |
| OP-21: a planned move fails no short transaction | 10,998 requests during moves of PostgreSQL |
| GW-13: a session keeps its state and its password's limits, or ends | 7,958 and 2,771 checks |
| GW-12: a standby's read is at most 5 s old | 8,684 reads |
| PG-3, PG-8, PG-9, BK-1: consumers, subscriptions and the archive | 171,330, 9,326 and 58,497 checks |
| SIM-12: the Go client rides through failovers | 11,714 writes |
| CORE-17, CORE-18: a quick failover, and no needless one | 20 and 32 checks |
| MON-2, MON-8: a shard that takes no writes is not called serving | 11,319 and 8,797 checks. **MON-8 was broken in 2.** |

Removals, and the retiring of a replaced replica, were not judged.

**The breach** was in seed 608. A follower rebooted, and then the primary's machine lost power for 4 s. That primary came back and was promoted again.
Agents at once called the shard serving, and `/primary` gave 200. They called it down 0.8 s after the promotion, and its first write came after 1.9 s.
Its server was probably still starting. This was seen once, and was neither traced nor tried again.

## What earlier runs broke

Eleven runs on three cores came before, while the work was landing. None lost an acknowledged write.

- **MON-8, in two runs of PostgreSQL 18 with overlapping faults.** At 8acae49f, `/primary` gave 200 from 1.4 s after a promotion, and the first write came at 3.4 s.
  At 470b6beb, after a further fix, one check of 601 gave 200 in a span of 1.1 s between a primary's being called serving and its being killed, in which no new client wrote.
- **OP-21**, before planned moves had landed, as it should.
- **One run at 15c22f07 does not count**, since two other labs shared its cores. It broke MON-2 and MON-8, its subscription and followers fell behind, and it was not healthy 60 s after its last fault.

Two rules were themselves wrong at first: one did not know that a session can move, and one that a write inside a transaction may be answered on the lease. `doctor.py` tells 44 kinds of lie, and the rules caught each.

## Finds

Each repeated, beside a run or a session that lacked its trigger. Each fix was tried again from outside.

| Find | Afterwards |
| --- | --- |
| MySQL: one table's file on a stopped follower was put back to an earlier copy. The follower was called healthy and promoted, and 100 acknowledged rows were gone. | It gets a whole copy. **A copy that is only seconds old is still missed:** `cases/open/mysql-recent-table-file`. |
| MySQL: an `ALTER TABLE` that fills a column gave followers other rows, under a session's `div_precision_increment` or `default_week_format`, or with `connection_id()`. 0.333333333333 read 0.3333 after a failover. | The port refuses it, with error 1592. |
| A session that a gateway moved took its role's newer defaults, and so silently had another `search_path`, tenant or time zone. | `57P01` |
| A moved session lost custom settings whose names were computed in three ways, and a prepared statement's time took a later zone. | `57P01` |
| A move made a session with an expired password hang, and ended 3 of 38 plain sessions for no cause. | The first gets `57P01`, and the others move. |
| One client's pipeline of 250 short transactions held every other client for 25 s in a switchover, whose grace is 5 s. | 5.9 s. The pipeline is terminated, so a commit of its own may have an unknown outcome. |
| An idle primary whose server's socket had been removed stayed healthy for over 20 s. It had been found in 3.2 s before. | 1.4 s |
| 2 s of slow syncs on all of one machine's replicas moved its primaries, before any verdict, in 2 of 3 runs. | **Not changed.** Each shard's own test of its progress does that. |

By reading, a seed that is set inside a function stays behind when its session moves. docs/postgres-moves.md says so.

## Tried once, with nothing found

- **Faults on a shard with no client**, beside the build from before the idle work: frozen processes of the server, a stalled or full disk, removed and shortened files, and a broken rules file. Apart from the socket, the times were alike.
- **Moves** with a `COPY`, an unsynced request, an unread answer, a slow commit and a statement that ignores cancels at the end of the grace, and with every agent killed or frozen. Each client's answer matched its rows, and the agents' loss held writes for 3.2 s.
- **Sequences** of copied databases, and of copies of those, through 12 rounds of kills and switchovers.
- **A host that was slow, frozen or dead** for 12 s, and slow disks on every machine. No primary moved.
- **MySQL:** about 50 kinds of statement and then a comparison of the replicas; a removed, shortened or zeroed file; readers that block both followers' appliers; `mysqldump`; and `backup` and `release` under load.

Fleets that mix 0.3 with this version, real steal, MySQL's `adopt` and anything at scale were not tried here.
