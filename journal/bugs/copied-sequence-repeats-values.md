# A sequence gives values again after `SET LOGGED` or `CREATE DATABASE`, once the primary moves

## Found by

An outside check of PostgreSQL, by a model. 0.2 has it too, as does a stock pair of servers.

## How it showed

An unlogged table with a used `serial` was made logged, as a refused switchover advises. Rows were committed with the IDs 2 to 6, and after the switchover the new primary gave 2.
A used sequence in a database that was made from a template did the same.

## Cause

A sequence's `log_cnt` is how many more values it may give with no WAL record. A draw logs the page as it will be once those are gone, with a count of zero.
These two statements log it as it is. Up to 32 more values are then drawn with no record, so the guard has [nothing to wait for](../postgres-sequences.md), and a standby never hears of them.

## Fix

A promoted server draws from each logged sequence as many values as its `log_cnt` says. That is the most that an earlier primary can have given unlogged.

Version 0.3 did that during the promotion, and so had to leave out closed databases, locked sequences and slow databases. A closed database gave the ID 2 again once it was opened, and a background worker could draw before the pass.
Now each process waits as it enters a database, until that one has been passed over.

| Option | Why it lost |
| --- | --- |
| a checkpoint after each such statement | A draw can come before the checkpoint, even in the same transaction. |
| hold the first login at the port | A background worker passes no port, and a name can pass to another database before the server reads it. |
| hold each process at its `access(2)` of the database's directory, by the seccomp filter | Chosen. It has the database's ID, and covers workers, login triggers and pipelines. |

A login to a closed database is let go on, to be refused by the server. The database may be opened in that instant, so the port checks again before such a session hears that it is in.

### When only a client can clear the way

A first version let clients in before the pass was sure to come first: past 16 sequences that prepared transactions had locked, behind a locked catalog, and after 5 s of failures, as at the limit of transaction IDs.
For up to 16 it kept a session in line with `ALTER SEQUENCE`, which lost its place if the prepared transaction had renamed the sequence, and could not see a sequence that it had made.
A client that drew just after `COMMIT PREPARED` got the value 2 again, where 6 had been given, in each of five such cases.

| Option | Why it lost |
| --- | --- |
| close it on the primary, by holding answers until a checkpoint | A checkpoint logs only the next draw. Values drawn in the transaction that ran `SET LOGGED` are in no record, and its lock keeps the guard from drawing until it has committed. WAL from 0.3 and from an adopted cluster would need the pass anyway. |
| admit only superusers | They could still draw, and many applications log in as one. A transaction manager often is none. |
| admit read-only sessions | A session can make itself writable. |
| lock `pg_sequence` | Chosen. A session's first draw from any sequence reads it, so one lock holds them all, and the guard's own draws pass. |

That lock holds up the database's other sequences too, so it is taken only where a locked one may have been copied. The guard reads such a sequence's `log_cnt` from its file, after a checkpoint.
A login needs every catalog if the database's `pg_internal.init` is missing. The guard then ends the sessions that it let in, gives up the lock, and begins again, so that nobody is kept from ending the transaction.

The lock takes a transaction ID, so it is no use at the limit. But there every draw after a checkpoint needs an ID too. A vacuum lists `pg_xact` just before it moves the limit, and the filter holds it there
while the guard ends the sessions that it has let in. A backend that has had the signal finishes no statement.

A background worker that entered its database on the standby is ended before the promotion, if a sequence there has a count. A promotion with no such worker asks the server nothing more.

## Cost

A visit takes about 10 ms for a database and 0.25 ms for each sequence. With 20 databases, one of them with 5,000 sequences, on PostgreSQL 15 and three shared cores, three switchovers each took:

| Seconds from the command | 0.3 | Now |
| --- | --- | --- |
| to a write in another database | 1.83 to 2.02 | 0.34 to 0.49 |
| to a login to the large database | 1.86 to 2.04 | 2.04 to 2.47 |

A replica that began as a copy of the primary's files has such counts too, so its first promotion may skip 32 values that nobody drew, as a crash does. It added 761 lines and removed 96, tests included.

## Test

`TestCopiedSequenceGivesNoValueAgainAfterAFailover`, `TestAClosedDatabaseAndItsCopyGiveNoValueAgain`, `TestALockedSequenceIsPassedOverBeforeItsWaitingClient` and `TestABackgroundWorkerWaitsAtTheEntranceOfItsDatabase`.
`TestNobodyDrawsBeforeThePassWhateverAPreparedTransactionHasLocked` and `TestNobodyDrawsBeforeThePassWhenTransactionIDsComeBack` failed on the first version.
`TestAStandbysWorkerIsEndedOnlyIfItCouldDrawAValueAgain` has a session stand in for the worker.
