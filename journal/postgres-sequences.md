# Sequence values that come back after a failover

## The problem

`nextval` logs 32 values ahead, in the transaction of whoever runs out. If that one stays open or rolls back, nothing flushes the
record. Another session's `select nextval` then writes no WAL, so its commit waits for nothing.

The counterexample is `TestSequenceValueIsNotGivenOutAgainAfterAFailover`. With no follower, a committed `select nextval` gave 2.
The follower was promoted, and gave 1. This had been listed as a limit, since a lone server's crash does the same. But an
application that takes its IDs that way has done nothing unusual.

## Options

Only the last was built.

| Option | Outcome |
| --- | --- |
| Hold every answer until all WAL has a quorum | It alone covers every call. But each statement of each session would pay the cost below, while holding its locks. |
| Move every sequence on at promotion | No bound is sound: one open transaction can log any number of values. A generous one uses up a 32-bit sequence. |
| Have the server wait | No setting does it: a commit waits only if its transaction has an ID and wrote WAL. Replacing `pg_catalog.nextval` changes every database's catalog, and misses what is already bound to the old one. |
| Watch for sequence records in the WAL | The record is still in the server's buffers. Reading those depends on each version's private layout. |
| Mark a session for good once it names `nextval` | Less code, but each read on a pooled connection would then pay. |
| Also look for the names of functions and views that call it | It would catch the usual wrapper, but is not sound: dynamic SQL and C functions hide the call, and a function can be replaced under a prepared statement. It needs a login to each database in each term, and again after DDL. |
| Hold the answers to statements that name `nextval` or `setval` | Kept. |

The port follows the messages' framing in both directions, and pairs requests with answers by counting `ReadyForQuery`. It holds
the answer inside a transaction too, so it need not know where one ends. What it can't follow by name, such as a cursor, marks
the session for good. A word must end there, or a column named `assetvalue` would pay.

SQL has no call that flushes the WAL. A commit with only a transaction ID is not flushed at once, so the guard commits an empty
logical message, and only if something is unflushed. Sessions share one flush, or they would queue ahead of the probe on the
guard's connection and make the server look hung.

**Still open:** a call that the statement does not name, in a transaction that commits no WAL. The test makes its unflushed record
with just such a call. It also checks both remedies that the [manual](../docs/postgres.md#sequences) gives.

## Cost

`pgbench -T 3`, three alternating runs, PostgreSQL 15.18, three replicas with their data in memory, on a 32-core virtual machine at a
load average of 80 to 105. Transactions a second:

| Load | Before | After |
| --- | --- | --- |
| `select nextval`, 1 client | 9,818, 6,028, 9,337 | 3,939, 2,491, 1,550 |
| `select nextval`, 16 clients | 47,117, 36,910, 43,617 | 14,418, 11,853, 13,103 |
| `select 1`, 1 client | 15,514, 11,905, 14,167 | 16,185, 14,095, 15,629 |
| TPC-B-like, 16 clients | 2,694, 2,843, 2,951 | 2,535, 3,174, 3,287 |

Beside eight TPC-B-like clients, where there is nearly always WAL to wait for, a `nextval` took 1.30 ms against 0.14, in one run.
The loads with no sequence differ by less than the noise.
