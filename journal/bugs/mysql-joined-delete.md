# One joined DELETE left a MySQL shard with no replica that could lead

An outside check, by a model, found it, after MySQL's bugs 80821 and 102586. `DELETE orders, items FROM orders LEFT JOIN items`, where `items` has `ON DELETE CASCADE`,
stopped every applier with error 1032. Each replica took its second failure for damage. If the primary was killed before its own commit, all three were marked, with every disk whole.

The primary deletes the order, InnoDB cascades, and the statement then deletes the item on which its cursor stands. That is logged, though the row has gone. An applier cascades too, and finds no row.
A `BEFORE DELETE` trigger that deletes or renumbers the parent does the same.

The feeder (`internal/mysql/replay/feeder.go`) now looks for a statement that deletes from a table after a change whose cascades can reach that table.
It gives such a transaction alone, under `replica_exec_mode = IDEMPOTENT`. The server logs each row that it passes over, and any but those deletions is still damage.
`release` uses the same feeder. The tests are in `internal/mysql/cascades_test.go`.

| Other way | Why not |
| --- | --- |
| Refuse joined deletions at the port. | They are ordinary SQL, triggers do the same, and logs may have them already. |
| Put the child's events first. | A 9.6 primary with cascades in its SQL layer logs the same row twice. |
| Be lenient only after a failure. | Each such transaction would stop and restart the applier. |

A follower applies such a transaction with none beside it, and reads the header of every event that it feeds. Neither cost was measured.

One relative remains. If a `BEFORE UPDATE` trigger deletes the row's own parent, the primary brings the row back as an orphan, and no applier can. Passing over that would lose the row, so it still counts as damage.
