# On MySQL 9.6, REPLACE of a parent deleted its children on the followers alone

An outside check, by a model, found it. A client replaced a row whose children had `ON DELETE CASCADE`. The primary kept the children, and its followers deleted them.
The shard was shown as healthy, and a failover lost the rows.

MySQL 9.6 runs cascades in its SQL layer, and there leaves out the one for `REPLACE`. It logs a deletion and an insertion, and an applier cascades the deletion.

Every server now starts with `innodb_native_foreign_keys`, after any declared setting. InnoDB then runs the cascades everywhere, as on 8.4.
`TestAReplacedParentHasTheSameChildrenEverywhere` shows it when `NEWER_MYSQL` is set.

For a fleet that is upgraded a machine at a time, 17 statements with cascades were run on a plain 9.6 source without the setting, and a replica with it.
They agreed but for this `REPLACE` and [the joined `DELETE`](mysql-joined-delete.md). So the fault lasts until the primary is upgraded, and the mix showed no new one.

The cost is that a reader of a 9.6 shard's binlog no longer sees the rows that a cascade changes. Speed was not measured.
