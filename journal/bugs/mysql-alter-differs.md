# An ALTER TABLE gave MySQL's followers other rows than the primary

A session set `div_precision_increment = 12`, and added a stored column `n / 3`. The primary had 0.333333333333. After a failover the row had 0.333333333000,
and the shard was healthy. `default_week_format` and `CONNECTION_ID()` did the same, on 8.4 and 9. An outside check found it, before any release had the engine.

The binlog has DDL as a statement even in row format, with only some of the session's variables. Each follower computes the values again. MySQL's own replication has the same flaw.

| Option | Outcome |
| --- | --- |
| Fix the variables with `--maximum-...` | It bounds only from above, can't bound `block_encryption_mode`, and silently changes ordinary queries. |
| Compare checksums after each `ALTER` | It reads the whole table on every replica, and a failover before the comparison is still wrong. |
| Refuse at the port | The error is plain and the session goes on. But the port does not see what `PREPARE` or a procedure runs, and the same loss was shown through `PREPARE`. |
| Check the statement in the binlog while its commit waits, against the session's variables in `performance_schema` | It sees every way. But only a kill of the server undoes the statement then. |

The last two are both used, in `internal/mysql/screen`. The second acts only if the statement, or a stored column of a table that it names, has something that depends on a changed
variable, since it costs a failover. It needs `performance_schema`, which can therefore no longer be turned off. With its sizes at 0 that takes 4 MB, and by default 240 MB.

The list of three variables comes from the find and from reasoning about which functions a column's expression may use. It was not derived from MySQL's source.
