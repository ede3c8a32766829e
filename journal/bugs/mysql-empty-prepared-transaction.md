# A prepared XA transaction that had changed nothing vanished in a failover

An outside check, by a model, found it, and the docs had admitted it. `XA PREPARE` was acknowledged, and the next primary answered `XA COMMIT` with error 1397. MySQL logs nothing for a branch that changed no row.

To refuse it would abort every global transaction with a branch that only reads. So the port holds the answer when the binlog has not shown the `XA PREPARE`.
The guard rolls the empty branch back, and prepares one with the same XID, which inserts and deletes a row of `mysql.time_zone_transition`. That one is logged, and older followers apply it too.

`TestAPreparedTransactionThatChangedNothingOutlastsAFailover` shows it. Such branches now wait for a write quorum, one at a time, and lose their locks when they are prepared. The time was not measured.

At first the port did this only for an `XA PREPARE` that ended its command. It now gathers every XID that a command may prepare, in procedures too, and holds all of the command's answers.
Afterwards it replaces those that the server has prepared and the log lacks, whether the command failed or not. Answers that fill the port's buffer go out earlier.
