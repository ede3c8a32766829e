# A failed MySQL statement left the binlog unlike the rows

An outside check, by a model, found this on 8.4 and 9. Within a transaction, a `DELETE` of 100 rows failed at its last row, and the client committed.
The table's trigger used a temporary table. The primary kept all 100 rows, and after a failover 1 was left. A retried `INSERT` stopped both followers.
With a `ROLLBACK TO SAVEPOINT` in the trigger, the primary kept rows that no follower got.

## The cause

We took the binlog for an exact account of what InnoDB commits. But each undoes a failed statement back to a mark of its own:

- `MYSQL_BIN_LOG::rollback` keeps the statement's events if it has created or dropped a temporary table, even when the binlog has rows.
- `trx_rollback_to_savepoint_for_mysql_low` calls `trx_mark_sql_stat_end`, which moves InnoDB's mark into the midst of the statement.

## Where else the two might part

`sp_get_flags_for_command` lists what MySQL refuses within a trigger or function. We ran 23 other statements within a function on plain servers, 8.4.2 and 9.6.0,
and compared the binlog with the rows. The source that we could read was older than either, so the trials count for more.

| Lead | Result |
| --- | --- |
| `XA COMMIT` or `XA ROLLBACK` of a detached transaction, within a function | MySQL runs it, in the midst of the statement. It is now refused. |
| `SET` of a role, a resource group, `unique_checks` or the row image, and `LOCK INSTANCE` | The two agree. |
| DDL, statements on accounts, `XA START`, and `SET` of `sql_log_bin`, `binlog_format` or `gtid_next` | MySQL refuses each. |
| `CREATE TEMPORARY TABLE ... SELECT` with a function that writes | MySQL refuses it, with error 1746. |
| A write to a table with no transactions | Those engines are disabled, for temporary tables too. With `performance_schema` the two agree. |
| A trigger's savepoint with the name of its client's | No `ROLLBACK TO` was ever logged, so no follower can take one for the other. |
| A handler in a function that hides a full binlog cache (error 1197), on 8.4 | The statement fails all the same, or the binlog has a torn event. That came once on a plain server, and in none of 11 tries on a shard. By our reading, the guard's checks of lengths and checksums would keep it from the log. |

## The fix

When a command fails, the port asks whether it may have run such a trigger or function. If so, and a transaction is open, the port rolls that back and answers 1213.
It asks after the failure, so a trigger that was created while the statement waited counts too. It goes by the server's catalog, so programs that were stored earlier, or adopted, are covered.
A procedure's handler would hide the failure, so such a `CALL` is refused.

| Other option | Why not |
| --- | --- |
| Refuse to create such programs. | It does nothing for those that are stored, and a dump that has one could not be loaded. |
| Refuse each statement that reaches one. | Those that succeed are safe, and they are nearly all. |
| Roll back after any failure in a table with a trigger. | Applications catch duplicate keys and go on. |
| Set a savepoint before each such statement. | It costs a round trip each time, and can't be placed within a procedure or a command of several statements. |

It costs a command that succeeds nothing. A failure in such a table loses its transaction, even if the trigger was for another event. The words in a body are taken at their worst, even within strings.

`TestAFailedStatementLeavesTheSameRowsEverywhere` shows it, and `TestRandomStatementsLeaveReplicasAlike` now has 20 rounds of such programs and failing statements.
