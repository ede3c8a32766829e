# More of MySQL's statements gave followers other tables

An outside check, by a model, found these. Each was acknowledged, and a failover changed the answer.

| Statement | Cause |
| --- | --- |
| `CREATE INDEX ... ALGORITHM = COPY` after `SET div_precision_increment` | Only `ALTER TABLE` was screened. |
| `CONNECTION_ID()` after a name with `#` in backticks | The lexer did not know backticks. |
| a `FULLTEXT` index with stopwords off in the session | The list of variables lacked it. |
| `CREATE TABLE ... LIKE` a temporary table | The server logs a definition with no character set. |
| `CREATE TABLE ... SELECT` | The server logs a definition in utf8mb3, marked with the client's character set and `sql_mode`. |

The check also showed that any user could cause a failover, by sending a refused statement through `PREPARE`.

My own trials found that plain `INSERT` differs too. An applier computes stored columns and checks again, without the session's `div_precision_increment` or `block_encryption_mode`. A check can then stop every applier.
Even a `SELECT` leaves its precision in the server's cache of open tables, for the next writer.

[The new screen](../mysql-screen.md) refuses all of these at the port. The tests are in `internal/mysql/screen_test.go`, and run each statement in six ways.

A tester, a model, then found two variables that I had wrongly listed as harmless. Under the mode `ANSI`, the definition that `CREATE TABLE ... SELECT` logs has no character set, and without `sql_quote_show_create` it may not parse.
The tester also found two needless failovers: for a column named by a string, and for a procedure that creates a table after using a temporary one. All four are fixed, and are in the same tests.
So are two more of that tester's: an opened table keeps its opener's `lc_time_names`, and `CREATE TABLE ... SELECT` logs only six digits of a `FLOAT`'s default.
