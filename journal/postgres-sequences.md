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

The memory is read through `/proc/PID/mem`, which the postmaster's parent may open. `shared_memory_type=sysv` would allow a plain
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
