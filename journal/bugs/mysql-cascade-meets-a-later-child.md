# A follower's cascade removed a row that its primary kept

A tester, a model, found this. One transaction deleted a parent. Before it committed, a session with `foreign_key_checks = 0` added a child of that parent, and committed.
The primary kept the child, both followers lost it, and nothing said so. Under a key with no cascade, both followers stopped with error 1451.

The binlog has no rows for a cascade, so a follower searches for the children again, in the order of the commits. It finds the same ones only if none was written between the primary's search and its commit.
InnoDB locks no gap for that. It has the child's writer lock the parent, which fails in two ways: with checks off there is no lock, and under a key that is not unique the writer may lock another parent.

## The fix

The port keeps such a write apart from each open transaction that may have searched the same table. The search counts until its transaction ends, and the write only while its command runs, since the new row's own lock then takes over.
Whichever comes second waits for up to its `innodb_lock_wait_timeout`, and then gets error 1205. Two that wait for each other at the port get it at once. A waiting write keeps new searches back for a second, so it is not starved.

A session under `LOCK TABLES` is left alone. The server already keeps searches from its tables, and one that waits there would otherwise deadlock with the dump.

| Other option | Why not |
| --- | --- |
| Checksums after such a write | They would only end the silence. |
| To stop the server when the binlog shows both | Every such meeting would cost a failover. |
| To rewrite the later transaction | The guard would need the rows of the cascade, which the binlog lacks. |

## What it costs

Any `UPDATE` or `DELETE` that names a parent counts as a search, whatever its rows and columns, and tables share 64 bits. So a load with checks off, outside `LOCK TABLES`, takes turns with those.
A deadlock that is partly at the port and partly in InnoDB lasts until the timeout. A session's first write to a table with a key asks the server for one variable.
A command with computed text counts as searching every table, and its plain writes as unchecked. One that computes both the `SET` and the write is not caught, since to assume that would make each such command wait for every change of a parent.

`TestNoChildIsWrittenBehindAnOpenCascade` shows it.
