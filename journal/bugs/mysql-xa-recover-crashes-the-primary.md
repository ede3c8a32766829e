# The guard's `XA RECOVER` crashed MySQL primaries

A developer, a model, traced it when `cases/fixed/mysql-xa-makes-a-deposed-primary-damaged` failed at times with "a replica does not return".
Under XA load one new primary after another died of a corrupt heap, within seconds of its promotion.

The bug is MySQL's. `XA RECOVER` takes a shared pointer to each session's own transaction (`sql/xa/transaction_cache.cc`). Whoever drops the last one deletes the transaction if it then counts as detached.
A session that has meanwhile prepared, and begun an `XA COMMIT`, counts so. Beside ten sessions that prepare and commit, two that repeat `XA RECOVER` crashed a plain 8.4.2 in 3 s and 9.6.0 in 7 s. Without them 8.4.2 lasted the minute.

The guard ran it after each command with an `XA PREPARE` that the binlog did not have open, to find [empty transactions](mysql-empty-prepared-transaction.md).
It now tries the rollback at once, and takes error 1397 for "there is none". Meanwhile the intake acknowledges no `XA PREPARE` of that XID, so the rollback can't reach one that has rows.
A follower asks only once its applier is known to wait for a lock. `TestManySessionsPrepareAndCommitAtOnce` and `TestAnXIDThatIsUsedAgainIsNotRolledBackForAnEmptyOne` show it.

**A wrong guess** was that the reading of the log at a start had made replicas slow to return. Their lag was small throughout.

A client's own `XA RECOVER` can still crash a server, as it does a plain one (`cases/open/mysql-xa-recover-crashes-the-primary`).
The port could hold other XA commands back meanwhile. That was not built: one of them may be waiting for a lock that only another frees, and a session that ends with an open transaction races too.
