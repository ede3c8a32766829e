# The last check of version 0.4

A model that wrote none of the product's code made this check, of `6ee217ab` and `fc6e9e8a`. Their programs differ only in how MySQL's guard offers compression.

**No acknowledged write was lost, no refused one was applied, no primary's read was stale, and all replicas ended with the same rows.**
Several promises about time were broken, P1 among them. The machine was far short of processors, and no run was repeated on a quiet one,
so this check neither confirms those promises nor shows that the load alone broke them.

## Method

[The recorder](../record/README.md) ran the unchanged programs in three cells, on a tmpfs, for about 17 minutes with the three engines side by side.
Replicas were killed, paused, cut off and restarted, and the global store was killed or paused. The third runs also damaged disks.
Each fleet had three cores, and its clients one. Other work kept the load of the 32 cores between 400 and 700 after the start, and the hypervisor took 40 to 60% of their time.

Two checkers judged each record: the recorder's own, and `record/audit.py`, which was written for this check and shares no code with it.
The second caught all 120 lies that were put into the nine records. `record/rows.py` added a digest of each of the load's logged tables on every replica, less the row that probes write.

| Run | Commit | Seed | Faults | Acknowledged | Refused | Unknown |
| --- | --- | --- | --- | --- | --- | --- |
| simdb | `6ee217ab` | 111 | 13 | 64,760 | 2,129 | 1,632 |
| simdb | `6ee217ab` | 112 | 66, two at once | 82,112 | 4,746 | 3,466 |
| simdb | `fc6e9e8a` | 113 | 63 | 303,634 | 11,113 | 12,571 |
| PostgreSQL 15 | `6ee217ab` | 121 | 3 | 6,772 | 227 | 6 |
| PostgreSQL 18 | `fc6e9e8a` | 122 | 37, two at once | 3,479 | 104 | 45 |
| PostgreSQL 15 | `fc6e9e8a` | 123 | 5 | 8,793 | 151 | 12 |
| MySQL 8.4 | `6ee217ab` | 131 | 10 | 3,013 | 730 | 249 |
| MySQL 9 | `6ee217ab` | 132 | 59, two at once | 2,794 | 1,121 | 415 |
| MySQL 8.4 | `fc6e9e8a` | 133 | 41 | 14,569 | 1,605 | 893 |

Clients rested five times as long as usual in runs 122 and 123, and twice as long in 133. Times are judged mostly where faults came one at a time.

## The five promises

| Promise | Verdict | Evidence |
| --- | --- | --- |
| P1: repair within 30 s | **Broken** in 3 of 27 | A killed PostgreSQL follower was restarted and attached in 8 s, but was seen sound only after 102 s, while logins were timing out (123). A MySQL follower took 36 and 33 s from two pauses, but was killed again meanwhile (131). |
| P2: one repair at a time | Held | 2,480 tokens in the replicas' trails |
| P3: never an older primary | Held | 902 promotions and changes of source |
| P4: never without the global lock | Held | 24 checks of outages of the global store |
| P5: no acknowledged write is lost | Held | 129,918 unique keys on every replica, and 121,150 checks of counters |

## The other promises

| Group | Verdict |
| --- | --- |
| Refused writes are absent, and unknown ones apply at most once | Held, with 12,703 refused keys |
| Reads on a primary are current, and nothing shown is later lost | Held, with 77,074 reads of counters |
| Balances add up (the SQL engines), and one replica acknowledges at a time | Held |
| Replicas agree | Held on all 90 |
| A lost primary is replaced in 5 s, and a harmless fault changes no term | Held, in 29 and 47 checks |
| Shards return to health | **Broken.** Five runs were not healthy 60 s after the last fault: all of PostgreSQL's, 113 and 133. In 123, no new client wrote to either shard for over 30 s after the last fault, while open sessions went on committing. New clients got in again by the end. |
| Reports and load balancers' checks | **Broken.** In 11 of 23,006 checks a shard was called serving for over 5 s in which no new client wrote, once as healthy. A silent replica's shard was called healthy once, and `/primary` wrongly said 200 in 37 of 11,474. |
| Stores' loss and reopening, holds, drains, replacements, rolls and history | Held, in a few tries each |
| simdb's pipelines, `ONCE` and the Go client's order | Held |
| The Go client rides through faults | **Broken** in 758 of 40,429 calls, all in 113. Nearly all were refused for overload, or timed out. |
| PostgreSQL's sequences, prepared transactions, slots, subscriptions, settings, sessions' state and archive | Held |
| PostgreSQL's gateway gives the right role, and bounds staleness | Held |
| That gateway waits for a primary, and ends or moves a deposed one's sessions | **Broken** in 12 of 511 logins, and for 4 requests. Ten of the logins were in 123, and two in 122 were cut by a change of role. |
| MySQL's XA transactions and readers of the log | Held for content. One reader stopped advancing at the end of 133. |
| Scale, security, regions, upgrades, adoption, scheduled backups and restores, large copies, `reads: lease`, declared settings, and certain outcomes in planned moves | Not judged |

The four requests waited out their 12 s in a switchover to a standby that had been rebuilt 7 s before. Its server restarted for the promotion, and the shard took no write for 13 s.
That was seen once. The other breaches were not traced to a cause.
