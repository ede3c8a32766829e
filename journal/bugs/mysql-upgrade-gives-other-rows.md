# A MySQL follower stored another generated value than its primary

A tester, a model, found it. A stored `id / 3` was 0.333333333 on a primary of 8.4, and 0.3333 after a switchover to a follower on 9.6.
An applier ignores the logged value of a generated column, and computes it again. The same cause let a procedure's computed `SET`, and some parts of `sql_mode`, [get past the screen](../mysql-settings-that-rows-read.md).
Another tester found that a primary with a `BEFORE` trigger computes from a `NULL` that `INSERT IGNORE` then makes 0.

Trials on 8.4.2 and 9.6.0 showed one exception. An applier keeps the logged value if the event writes nothing that the column reads, the row is the event's first, and the column has no index.
So a follower's guard now follows each row with such an update, in the same transaction (`internal/mysql/binlog/pin.go`). The log and its readers get nothing new.

That can't be done for a column with an index, a table with no plain primary key, or the rows of a `CREATE TABLE ... SELECT`. For those the guard reads the follower's own binlog, which has the values that it kept.
If they differ from the log's, the follower counts as damaged and takes a copy. A promotion waits for that check. A first version took any quotient from another version for different, which would have stalled harmless upgrades.

The check misses the hidden column of an index on an expression, an update that changes nothing on the follower, and a transaction that is on disk when the guard is killed just before checking it.

The tests are in `internal/mysql/generated_test.go`. Two of them need `NEWER_MYSQL` to show the bug.

A follower now asks about each table once after any DDL, and applies one more update for each row with a stored column.

**A wrong guess** was that one update could pin many rows. Only the first kept its value.

A tester of this fix found two regressions. The pinning update failed a check that read a virtual column, which stopped every follower. And 600,000 pinned rows made a failover take 31 s instead of 4.
Such tables, and transactions with over 16 rows of one table, are now only checked. A first bound of 256 KiB would have left a load in batches slow. `TestChecksOfGeneratedColumnsStopNoFollower` shows the first.
