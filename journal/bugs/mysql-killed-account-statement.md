# A killed statement on accounts made the servers differ

A tester, a model, once saw replicas with equal GTIDs compare unequal after 270 abandoned commands, and kept no diff. Another, also a model, found this cause.
It came with the [kill of any abandoned command](mysql-abandoned-calls.md), and was never released.

MySQL changes its copy of the accounts in memory before it commits. After a rollback it loads them again, but a killed session can't.
So a killed `CREATE USER` left an account only in the primary's memory. A later `CREATE USER IF NOT EXISTS` did nothing there, but was logged, and followers added the row to `mysql.user`.
The first tester's script sent that statement and compared that table. This is therefore the likely cause of what it saw, though four more runs of it matched.
A killed `DROP USER` did the reverse. And a killed `CREATE PROCEDURE` was logged, but only followers gave its maker the automatic grants.

| Abandoned in a lab | With no kill | With every command killed | Now |
|---|---|---|---|
| `CREATE USER` of 100 names: tries that left a difference | 0 of 10 | 15 of 22 | 0 of 23 |
| `DROP USER` of 100 names: the same | 0 of 9 | 10 of 16 | 0 of 37 |
| `CREATE PROCEDURE`: routines with no grant on the primary | 0 of 60 | 13 of 32 | 0 of 31 |

## What else was tried

Each of 29 kinds of statement was killed at random moments on a plain MySQL 8.4, from 41 to 554 times. It had to be either done and logged, or neither.
That held for writes, commits, the XA steps, `TRUNCATE`, `RENAME`, `DROP`, `CREATE TABLE ... SELECT`, `ALTER TABLE` by each algorithm and on partitions, and statements on databases.
`DROP USER` failed it in 20 of 302 tries (63 of 550 with `KILL QUERY`), and `ANALYZE TABLE ... UPDATE HISTOGRAM` was logged but not done in 50 of 132. No table's rows differed, there or in a lab. MySQL 9 was not tried.

The script was not at fault: it waited for equal GTIDs, and ordered each list.

## The fix

The port kills only a command whose statements are all known to be safe: work on rows, XA, and DDL on tables and indexes. The screen follows `CALL` and `EXECUTE` for this,
and text that it can't foresee counts as unsafe. Any other command runs to its end, and keeps its place until then.

To hold a lock on `mysql.user` during each kill would need no reading of text, but would not cover a routine's grants. To reload the accounts after a kill would leave a moment in which they are wrong.

`TestACommandThatIsNotSafeToKillRunsToItsEnd` shows it.

## A client's own KILL

That did the same harm, and was mended later. The port now keeps a `KILL` and a command on accounts or routines apart: whichever comes second waits for the first's answer, and is refused after 5 s.
A `KILL` whose target is not a plain number counts as one of every session. Other commands that the port itself would not kill, such as an `OPTIMIZE`, can still be killed by a client.
So can computed text, since a runaway query must be stoppable, and a statement on accounts within it is [still exposed](../../docs/known-issues.md). `TestAKillNeverMeetsAStatementOnAccounts` shows it.

A case for that also showed a hang, on 8.4. The `KILL` waited for the lock on accounts, and its target, which had that lock, never finished its commit. The shard still counted as healthy.
`cases/open/mysql-killed-computed-account-statement` shows it.
