# An entry that no MySQL server could apply ended its shard

An outside check, by a model, found one such entry, a [joined `DELETE`](mysql-joined-delete.md), and testers, models too, found two kinds of `CREATE TABLE ... SELECT`. Each was cured alone.
Any other would have had both followers count as damaged, and take a copy from the primary. But a primary that was killed before its own commit had to apply the entry too, and then all three counted as damaged. Not even a waiver brought one back.

`internal/mysql/unappliable.go` now tells the entry from the files. The last primary knows that its own files have run the statement once. It does not count as damaged, so it leads, and passes over the statement. The others take its copy.
No client has heard of that statement, since the port now holds answers until InnoDB has synced the commit of each statement that is logged as text.

Under `--accept-data-loss`, the new primary passes over any entry that it fails on twice, and logs its GTID. After either, it [claims](../mysql-claims.md) every table in full, which finds a replica that was away and has the entry.
The tests are in `internal/mysql/unappliable_test.go`.

**A wrong guess** was that the same holds for rows: what the primary's files lack was never acknowledged. InnoDB answers before it writes a commit of rows, even to the kernel.
The guard could record each acknowledgement first, but a stalled disk would then stop the guard. And to force rows in, under `IDEMPOTENT`, silently drops an update whose row is missing.
The one such transaction that is known is an `UPDATE` whose trigger deletes the row's own parent. So a statement that deletes from one table and then updates another is now treated like DDL,
unless it is in an XA transaction. Each costs the primary one more sync. Any other rows that no server can apply would still need the waiver.

Each entry that is passed over costs two more starts of the server.
The case `mysql-unappliable-xa-transaction-ends-the-shard` shows the XA transaction that is left.
