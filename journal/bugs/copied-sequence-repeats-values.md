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

For a sequence that a prepared transaction has locked, a session waits in line with `ALTER SEQUENCE ... OWNER TO` its owner, draws, and rolls back. No weaker lock keeps a client's draw behind it.

## Cost

A visit takes about 10 ms for a database and 0.25 ms for each sequence. With 20 databases, one of them with 5,000 sequences, on PostgreSQL 15 and three shared cores, three switchovers each took:

| Seconds from the command | 0.3 | Now |
| --- | --- | --- |
| to a write in another database | 1.83 to 2.02 | 0.34 to 0.49 |
| to a login to the large database | 1.86 to 2.04 | 2.04 to 2.47 |

A replica that began as a copy of the primary's files has such counts too, so its first promotion may skip 32 values that nobody drew, as a crash does. It added 761 lines and removed 96, tests included.

## What is left

Only a client can end a prepared transaction, or vacuum a server that gives out no transaction IDs. So clients are let in before the pass is sure to come first if over 16 sequences of a database are locked,
if a prepared transaction has locked a catalog, or if the pass has failed for 5 s. Nothing holds a background worker that was in its database while the server was a standby, so that database is visited first.

## Test

`TestCopiedSequenceGivesNoValueAgainAfterAFailover`, `TestAClosedDatabaseAndItsCopyGiveNoValueAgain`, `TestALockedSequenceIsPassedOverBeforeItsWaitingClient` and `TestABackgroundWorkerWaitsAtTheEntranceOfItsDatabase`.
