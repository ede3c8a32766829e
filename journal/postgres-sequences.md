# Sequence values that come back after a failover

## The problem

`nextval` logs 32 values ahead, in the transaction of whoever runs out. If that one stays open or rolls back, nothing flushes the
record. Another session's `select nextval` then writes no WAL, so its commit waits for nothing.

The counterexample is `TestSequenceValueIsNotGivenOutAgainAfterAFailover`. With no follower, a committed `select nextval` gave 2.
The follower was promoted, and gave 1. This had been listed as a limit, since a lone server's crash does the same. But an
application that takes its IDs that way has done nothing unusual.

## Options

| Option | Outcome |
| --- | --- |
| Move every sequence on at promotion | No bound is sound: one open transaction can log any number of values. A generous one uses up a 32-bit sequence. |
| Have the server wait | No setting does it: a commit waits only if its transaction has an ID and wrote WAL. Replacing `pg_catalog.nextval` changes every database's catalog, and misses what is already bound to the old one. |
| Hold the answers to statements that name `nextval` or `setval` | Built first. It left out every call in a function, a view, a trigger or a default. The [outside check](outside-check.md) later found 258 repeated values that way. |
| Also look for the names of functions and views that call it | Not sound: dynamic SQL and C functions hide the call, and a function can be replaced under a prepared statement. |
| Ask the session for `lastval()` | An error in the log for each session that has not drawn, a round trip for each answer, and no way to ask in the middle of one. |
| Flush the WAL before every answer that has a value, and wait for its sequence records | Built. It is sound, but a read takes 4 to 11 times as long. It is what a guard does if it can't read the buffers. |
| Look for sequence records in the server's WAL buffers | Kept. |

The last was at first dismissed as resting on each version's private layout. That was a wrong guess about how much of it is
needed. The pages have the format of the files, with addresses and checksums. `pg_shmem_allocations` says where they are, to
within two pages. One counter says where the WAL ends, and it has the same place in 15 and 18. Both can be checked against
the server at each promotion, and whatever can't be read is taken for a sequence record, so a surprise costs time.

The memory is read through `/proc/PID/mem`, which the postmaster's parent may open. That is [the checkpointer's](bugs/guard-waits-for-a-fork.md). `shared_memory_type=sysv` would allow a plain
mapping, but rules out huge pages.

The guard does not know which session drew, so a record with no quorum holds every session's values. Answers that only say how
a request went are not held, or each plain `INSERT` would pay for another's `serial`.

SQL has no call that flushes the WAL. A commit with only a transaction ID is not flushed at once, so the guard commits an empty
logical message, and only if something is unflushed. Sessions share one flush, or they would queue ahead of the probe on the
guard's connection and make the server look hung.

## Cost

`pgbench -M prepared -T 2`, three alternating runs, PostgreSQL 15.18, three replicas on one disk of a 32-core virtual machine at a
load average of about 10. "Plain" has one synchronous standby and no guard. "By name" also has the older port, which
[was slower](postgres-relay.md#lanes) by itself: with the same port, the look changed `select 1` and TPC-B by less than the noise.

| Load | Plain | By name | Flush each time | Look in the buffers |
| --- | --- | --- | --- | --- |
| one read, 1 client, thousands a second | 11.2, 11.9, 12.9 | 5.5, 5.9, 6.6 | 2.6, 2.7, 2.9 | 10.3, 11.5, 12.3 |
| one read, 16 clients | 199, 204, 210 | 91, 92, 96 | 31, 32, 33 | 131, 132, 133 |
| `select nextval`, 1 client | 11.7, 12.1, 13.3 | 2.5, 2.6, 2.7 | 2.6, 2.6, 2.9 | 10.2, 10.7, 10.9 |
| `select nextval`, 16 clients | 161, 163, 169 | 19, 19, 19 | 20, 22, 23 | 42, 44, 45 |
| insert returning a `serial`, 16 clients | 15.9, 16.4, 16.7 | 13.0, 13.5, 14.2 | 8.7, 8.7, 9.0 | 13.7, 14.0, 14.6 |
| a read beside 8 TPC-B-like clients, median ms | 0.09 | 0.20 | 1.20 | 0.11 |
| a read beside 8 that insert with a `serial` | 0.08 | 0.17 | 0.87 | 0.12 |

## Bulk loads

The first version passed every test and benchmark, and made a primary unreadable during a bulk load. A review found that. These
are single runs of a 1.4 GB `INSERT … SELECT`, with one client reading for 2 s and another copying 195 MB out.

| Load | Version | Load, s | Reads done | Slowest, s | Copied, MB |
| --- | --- | --- | --- | --- | --- |
| one writer | plain | 4.8 | 5,450 | 0.13 | 195 |
| | by name | 13.2 | 7,976 | 0.01 | 193 |
| | first | 14.5 | 832 | 0.16 | 43 |
| | now | 6.9 | 4,518 | 0.11 | 193 |
| four writers | first | 7.7 | 17 | 0.19 | 0 |
| | now | 6.4 | 183 | 0.10 | 154 |
| one writer, with a `serial` | plain | 4.4 | 20,419 | 0.06 | 195 |
| | first | 7.8 | 0 | over 2 | 0 |
| | now | 6.7 | 1 | 1.9 | 3 |

- WAL that had left the buffers counted as unreadable, so a read waited for the stream. It is now read from `pg_wal`.
- A backend reserves its record, and may then wait a whole sync for a free page. That hole counted as unreadable too. But a
  record whose page has no place in the ring yet can't be finished, nor can any after it.
- With several writers, one can still be waiting while another goes past it. A read then waits for the server's sync.
  Walking back from the last record would step over the hole; that was not built.
- Each 32 KiB of an answer had a wait of its own. Up to 4 MiB now gather during one.
- The early reader searched the same MiB for a commit at every write, and the log filled each new segment with zeros first.
  Without those the load takes half the time, so followers fall less far behind.

A load that draws from a sequence still kept every read waiting for the followers' lag, until the guard [held its writer back](bugs/bulk-load-holds-reads.md).

## What else the review found

The first version took the first aligned pointer near the pages for theirs. With `wal_buffers=352` on 15, that was the pointer to
the insertion locks in three of six starts. Every look was then one page early, where an older sound record could hide a sequence's.
The last such pointer is taken now, and the address in a page's header is checked against it.

A second review found two more ways to miss a record, by reading. Neither showed in 199,000 looks under stress, and each has a test.

- Sessions share one scan. One that had seen a later end of the log moved it past a record, and one that had seen an earlier end
  was then told that there was none.
- A page that was replaced while it was read could give a garbage length, which passed for a record that waits for its pages.

The check of the layout can fail on a sound server, if the last page has no place yet or follows a switch. It is tried again
each second, and reads are only slower meanwhile.

## The rules in full

This is the detail behind [the manual](../docs/postgres.md), as of version 0.4.

A value that a client has heard is never given out again, short of `failover --accept-data-loss`. That holds however it was drawn
(by name, or in a function, view, trigger or default), and whether or not its transaction commits. The exception is an unlogged
sequence, such as an unlogged table's `serial`, which starts again when the primary moves or restarts.

After `SET LOGGED`, or in a database made from a template, a sequence gives up to 32 values with no WAL record. So a new primary passes over those in each database before any session or background worker enters it.
The promotion does not wait for that. The guard goes through the open databases in the background, and a login that comes first waits for its own database: [about 10 ms, and 0.25 ms for each sequence](bugs/copied-sequence-repeats-values.md#cost) on a busy machine.
Once the checkpoint that follows the promotion has ended, the guard reads the sequences' files instead, which is far quicker: with 40,000 sequences the first login took 1.6 s.

- A database that is closed to connections is passed over at its first login. Until then so is each new database, since it may be a copy.
- If a prepared transaction has locked a sequence that has such values, or a catalog that the guard needs, clients are let in, but every draw in that database waits until that transaction ends.
  The guard keeps `pg_sequence` locked for that long. A session that alters or drops a sequence meanwhile waits too, and may end with the database's other sessions if that makes a deadlock.
  Those sessions are also ended if a vacuum of the catalogs removes the cache that logins use, since no new session could start otherwise.
- At the limit of transaction IDs nobody can draw, and clients are let in to read and to vacuum. Their sessions are ended just before IDs come back, the one whose `VACUUM` did that included.
- If the pass fails for any other reason, logins to that database are refused until it succeeds. A sequence whose page is damaged does not count.
- A background worker that is in a standby's database already is ended at the promotion if a sequence there has such values. The server starts it again, unless it asked never to be restarted.

The primary raises an alert once a database has waited for 5 s in any of these ways. A `CHECKPOINT` between the statement that copies a sequence and its next draw makes the pass needless.

On PostgreSQL 15 to 17, a promotion soon after an unlogged sequence was made waits up to 5 s for a checkpoint. If that takes longer, the sequence fails with `bad magic number` until the primary next moves or restarts.

One WAL record serves 32 of a sequence's values, and the transaction that made it may never commit. So while any such record lacks a
write quorum, the primary holds every session's answers, apart from those that only say that a command is done. If the record is still in the server's
buffers, the guard flushes it. That takes a transaction ID, and logical decoding sees an empty message with the prefix `cellmend`.
If the server takes over 3 s to flush, the sessions that wait for it are dropped. A standby holds nothing.

Answers are held in the same way for a `PREPARE TRANSACTION`, for `pg_backup_stop` and `pg_create_restore_point`, for a logical message outside a transaction, and for the first record of every 1,024 transaction IDs. A promotion aborts
2,048 IDs, so none that a client has heard is given out again, and `pg_xact_status` is right about a commit whose outcome was unknown.

A held answer usually [waits](postgres-sequences.md#cost) for one commit at most. Commits take turns in one log, and a read waits for the latest draw, so both would wait for all that a bulk load has put ahead of the followers.
The guard therefore pauses the backends that write in bulk, and `ps` shows them as stopped. A load goes at its write quorum's speed, which its `statement_timeout` must allow for.
Its lead is kept to what the quorum takes in 0.25 s and four round trips, though a backend can overshoot by about 2 MB. It can reach `wal_buffers` as a load begins. One large value goes through whole, and autovacuum is not paused.
Over links of 2 MB a second the slowest read [took](bulk-pacing.md) 1.4 to 2 s, and under sixteen loading sessions at 4 MB a second, 3 s. A paused backend heeds a cancel request when it is next let go.

The guard finds these records by reading the server's WAL buffers, through `/proc/PID/mem`. Their layout is private to PostgreSQL, so it
is checked against the server at each promotion. It reads the list of running transactions in the same way. If that fails,
the guard raises an alert and flushes the WAL before every answer, which then also waits for each commit that is under way. That is as safe, and makes a short read several times slower.
