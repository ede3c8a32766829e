# Commits that wait only at the gate

## The problem

A PostgreSQL write took about 1.4 times the processor time of one through PgBouncer to plain synchronous replication. [The last round of savings](write-cost-engine.md) left one large item:
about 400 µs for the backend's sync, its second sleep and the WAL sender. Only an asynchronous commit removes those.

The gate already held the answers of a session that turned `synchronous_commit` off, but it had the server flush for each one. It now reads the record from the server's memory instead.
[Its documentation](../internal/postgres/commitgate/doc.go) has the design and the three arguments that it needs.

## The options

| Question | Chosen | Not chosen |
| --- | --- | --- |
| Who commits asynchronously? | The port starts each client's session so. The mode can then change on a running shard, and workers and subscriptions still wait in the server. | The server's own setting, which would reach every worker. |
| Where is the choice? | In a declared setting. It needs no new message, level or format, and an older primary ignores it. | In the record's policy. No follower needs to know it. |
| Where is the primary's synced copy? | In the guard's log. The append is offered to followers as soon as it has begun, and is direct where a follower's would be. | `synchronous_commit = local`, which keeps the backend's sync, and puts it before the followers'. Not built. |
| What shows that a record is whole? | The server's locks for inserting WAL, and its written position. | The checksum alone, as in the prototype. It covers no page's header. |
| Does the stream stay? | Yes. It compares every byte, and carries bulk loads and the sessions that still wait in the server. It is told only of what it has brought, so the sender wakes about five times a second. | Closing it, which would have saved 15 µs. |
| Is it the default? | No. `pg_current_wal_lsn` and decoding can be behind an acknowledged commit, which would silently break a client that waits for a standby to reach that position. | |

## What it gains

**Every figure is from four cores of a crowded virtual machine, with 10 to 39% stolen by the hypervisor.** The counts of switches are firmer than the times. All are of PostgreSQL 15 on ext4.

Twelve shards took 720 writes a second through a gateway, first in one mode and then in the other. These are µs for a write, in three windows of 5 s.

| Commits wait in | Whole write | Backend | WAL sender and writer | Primary's guard | Switches | Median, ms |
| --- | --- | --- | --- | --- | --- | --- |
| the server | 2,520; 2,464; 2,446 | 543; 524; 536 | 132; 140; 136 | 824; 792; 835 | 28.7; 28.2; 28.8 | 6.6; 5.6; 6.0 |
| the guard | 2,054; 2,071; 2,243 | 317; 322; 359 | 49; 47; 48 | 768; 790; 839 | 20.6; 21.9; 22.2 | 2.8; 3.5; 4.7 |

Two fleets of five shards then ran at once, on cores that were 66 to 92% busy. They took 3,205, 2,972 and 2,813 µs with the wait in the server, and 3,279, 2,514 and 2,272 with it in the guard.

So the servers save about 290 µs, and **the primary's guard saves nothing**. It still wakes four times: the end of its own sync has taken the place of the stream.

One shard with 16 clients gave these shares of plain's rate, at the port, in three turns of 2 s.

| Load | In the server | In the guard |
| --- | --- | --- |
| single inserts | 0.46; 0.86; 0.92, at 381 µs each | 0.89; 0.97; 0.75, at 291 µs each. In a worse minute, 0.76; 1.19; 1.87 |
| TPC-B | 0.52; 0.48; 0.67 | 0.42; 0.42, and one turn in which plain stalled. In a worse minute, 0.34; 0.27; 0.33 |

**A wrong guess: that TPC-B would gain much from freeing its locks before the wait.** No answer may tell of a commit that can still be lost, and the gate can't know which commits a statement has seen.
So while commits are always under way, each statement of a transaction waits for one, with its row locks held. `BEGIN` was exempted after these runs, and that was not timed.

## Smaller savings, in both modes

These are shares of profiles of all three guards, before and after. They are too small to show in the totals above.

| Change | Before, µs | After, µs |
| --- | --- | --- |
| On a write, the guard asks the engine for its positions, and not for its whole state | 63; 59 | 32; 32 |
| The survey of a server's walls no longer builds replacers for each shard's archive command | 29; 33, with twelve shards | under 1, with five |
| The gate tests its waiters' conditions, and wakes only those that may go | not timed | |

## What the tests found

A model found these while building and testing it, before or soon after it was first merged.

- `release` handed back a primary's `pg_wal` as it was, which would have dropped the last acknowledged commits. It now completes that from the log.
- A shard that is out of room holds commits by withholding the relay's acknowledgement, which no longer held anything. The port now holds the answer.
- A write's answer first waited for all the WAL that the server had made, to spare a search. A rollback then waited behind a bulk load. That short cut now needs a lead of under 64 KB.
- A direct append that had been offered, and that a full disk then refused, was finished at the wrong offset, over the start of its segment. It is now finished by a plain write, or counts as a failed sync.
- A primary went on reading and syncing commits after the mode was turned off, so each was synced twice. It now stops with the last such session.

In 25 real power cuts of all three machines, none of 5,817 acknowledged writes was lost, and no log was behind its witness.
That was on PostgreSQL 15. In a run on 18, the shard was not healthy two minutes after its seventh cut, and the logs were not kept.
A longer run there stayed down after its 31st cut, because [a log had been continued from a copy of an earlier page](bugs/log-continued-from-a-copied-page.md). That is fixed, and is the likely cause of both.
Two later runs stopped with no writes. In the one whose logs were kept, a slow cut had let a member move to a spare host that the writers did not know. The case now has no spare host.

## What stands in the way

The goal was half of PgBouncer's cost, and this is far from it. Of about 2,100 µs, the guards take 1,350, and no function in them is worth much.

| What | Primary, µs | Followers, µs |
| --- | --- | --- |
| sleeping and waking, the runtime's monitor and garbage | 155 | 165 |
| the direct append's kernel worker | 70 | 70 |
| fetches and their sockets | 175 | 125 |
| carrying the statement and holding its answer | 220 | |
| taking the record, and writing and syncing the log | 130 | 130 |
| watchers and checks | 130 | 100 |

The first and last rows are what guards that share a process would share. On PostgreSQL 15, each commit also wakes the WAL writer for as long as a full page is unflushed, which costs about 30 µs.
