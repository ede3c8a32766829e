# An UPDATE undid its own cascade on MySQL followers

An outside check, by a model, found it. A `BEFORE UPDATE` trigger replaced the row's parent, under `ON DELETE SET NULL`. The primary had the `NULL`, and after a failover the old key was back.
Under `ON UPDATE CASCADE` the old key had no parent, so both appliers stopped, and a shard that then lost its primary stayed down. A function in the `SET` did the same.

The primary reads the row, the trigger's change cascades to it, and InnoDB then writes only the columns that the update has changed. But the binlog has the whole row as it was read, and an applier writes all of that.

The feeder (`internal/mysql/replay/stale.go`) now looks for a statement that updates a table after it has updated or deleted from another.
It leaves the columns of cascading keys out of each new image in which they have not changed, so an applier writes what the primary wrote. Virtual columns go with them, if one reads such a key.
The log itself stays as it is. `TestAnUpdateDoesNotUndoACascadeOfItsOwnStatement` shows it, as do `mysql-trigger-cascade-is-undone-on-followers` and `mysql-trigger-moves-its-parent-and-ends-the-shard` in `cases/fixed`.

A refusal at the port was the other way. The screen knows names and not columns, so it would also have refused a trigger that only keeps a total in the parent.

A follower reads each transaction's event headers once more, and asks its server once about each such table after DDL. A tester saw a follower's lag stay about the same in four workloads, with one run each.

These remain. All but the last are inferred from the code, and were not run.

- A reader of the binlog gets the row as MySQL logged it, and so does a recovery with `mysqlbinlog`.
- If the cascade deletes the row or changes its primary key, or the table has none, no applier finds the row ([the relative](mysql-joined-delete.md)). A table whose primary key has a generated column is left as it was too.
- Under `binlog_row_image=MINIMAL` the log lacks the old value. So a statement that assigns the key the value that it had still undoes the cascade.
- With an index on a virtual column or an expression that reads the key, such updates crashed the primary's own MySQL 8.4 at an assertion (`row0ins.cc:269`), with or without this change.
