# An old transaction's commit hid in a hole

The first fix for [holes in `pg_wal`](../holes-in-the-wal.md) left this open, and a tester, a model, showed it.

A transaction that was older than the last checkpoint committed while the primary's guard was paused, and its status reached `pg_xact`. The guard and its server died, and the disk lost the end of `pg_wal`.
That replica then showed a row that the others lacked, and all were called healthy.

The check of `pg_xact` knew only of transactions that had changed a table since the redo point. Now it also takes those in the log's last list of running ones.
Such a list names commits that wait for their quorum too, so for any that is marked as committed the log is searched back for its commit. The files count as damaged if the log has none.

The search usually ends in the last segment. At worst it reads the whole log, before that server starts. A commit that still waited at the last list, and has since been trimmed from the log, would cost a needless copy.

`TestAHoleInPgWALIsNotTakenForItsEnd` forces it, `TestAHoleInPgWALThatHarmsNoTableCostsNoData` has the commit that waits, and `cases/fixed/commit-in-a-hole-splits-the-replicas` is the first case.
