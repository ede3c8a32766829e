# Settings that a table's expressions read

A MySQL applier computes stored columns, indexed expressions and checks again. These can read seven of a session's variables. The log has one `time_zone` and one `sql_mode` for each transaction.
An opened table keeps some of the others from whichever session opened it. The port used to work the values out from statements, and [was wrong in every check](bugs/mysql-generated-column-zone.md).

## The rule

1. Values come only from the server, which is asked between two commands. Text can only make the port ask again, or refuse.
2. A statement may do all that any name in it leads to, through views, triggers, routines and cascades. Computed text may read anything.
3. A transaction that may have set a variable can't reach an expression that reads it.
4. Five of the variables must have MySQL's own default. The zone that the server gave goes into the log, so followers, readers and recoveries need no state.
5. The intake checks again, by the tables that the binlog names. That catches a write which an `ALTER TABLE` overtook, at the cost of a failover if its settings are wrong.

The definitions are never older than the log. Each DDL statement is noted before it commits, and the server is asked about its names afterwards.

| Other way | Why not |
| --- | --- |
| Refuse such definitions. | `DATE(created_at)` and `a / b` are ordinary, and existing tables would need all of this anyway. |
| Let only sessions in the shard's zone write such tables. | `mysqldump` sets `+00:00`, so no dump could be loaded into a shard with another zone. The log would still need a zone, since an applier keeps the last that it saw. |
| Let a declared `lc_time_names` count as usual. | Replicas take it at different moments, and their opened tables keep the old one. |

What expressions read comes from trials on 8.4.2 and from reasoning, and not from MySQL's source.

A tester, a model, showed that the first version refused too much under a declared `lc_time_names`: every `PREPARE`, and `FROM_UNIXTIME(ms / 1000)`. `TestADeclaredLocaleRefusesOnlyWhatHasTheNamesOfTimes` shows that.
It also refused a `CHAR` column's check in any procedure that set `sql_mode`, and missed that `SHOW TABLE STATUS` and `information_schema` open partitioned tables.

## Cost

One run each, side by side, of one client on a pair with 300 tables, on MySQL 8.4.2 and tmpfs. The four cores were heavily shared, so small differences mean nothing.

| Milliseconds for each | Before | After |
| --- | --- | --- |
| `SELECT 1` | 0.31 | 0.26 |
| `INSERT` into a table with `HOUR(at)` | 3.3 | 2.7 |
| a statement of 1 MB | 49 | 101 |
| `CREATE TABLE` | 50 | 74 |
| a server's first statement from a client | 15 | 151 |

That last one delays a failover to a follower that has had no client.

## What it leaves

These no longer change a stored column that a follower [can be given](bugs/mysql-upgrade-gives-other-rows.md).

- Text that a procedure computes from data can set a variable, write, and set it back before the commit. One attempt refused a write to a table with such an index or check, once its command had run text that began unforeseen.
  It was undone. It missed a write that is computed too, and a tester, a model, showed that it refused ordinary migrations and procedures that build their text with `REPLACE()` or `SELECT ... INTO`.
- A stored program has the `sql_mode` that it was made with. One that differs from its session's only in `NO_ZERO_DATE` or `NO_ZERO_IN_DATE` is let through, since that is common. An expression over a zero date may then differ.
- A stored program can take `PAD_CHAR_TO_FULL_LENGTH` from a variable.
- An opened table keeps its opener's `NO_UNSIGNED_SUBTRACTION`, and a trial stopped an applier that way. A session's own is refused. But where that mode is declared, a session without it is let through, since `mysqldump` is one.
