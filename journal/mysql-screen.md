# Which of MySQL's statements a shard accepts

The binlog has DDL as text. The first screen refused one function and three variables in `ALTER TABLE`, and every later check found more. The screen now accepts only what is known to be the same everywhere.

- Of the session variables of 8.4.2 and 9.6.0, those that the binlog carries, and those that can't change a table, are listed. Any other must have the server's value.
- An expression in an `ALTER TABLE` may call only listed functions.
- A table's counter, and the two statements whose text the server writes anew, have rules of their own.

The lists come from the servers' own lists of variables, from trials on plain pairs of servers, and from reasoning. They were not derived from MySQL's source.

## No parser

Vitess 0.24.4 was given 29 statements that MySQL takes, chosen to be awkward, and failed on 15. Among them were `double precision` and a column's own `CHECK`, which Django writes, and `SERIAL`, triggers,
functions and `ANSI_QUOTES`. To refuse what it can't read would break migrations, and to pass that would be no screen. TiDB's newest parser needs a later Go than this project's, and was not tried.

So `internal/mysql/syntax` gives tokens by the server's rules, in the session's `sql_mode` and character set. The rules need only a statement's verb, its table, its clauses and the names before brackets.

## Two places, one set of rules

The port keeps a command until it is whole. If it has DDL, `PREPARE`, `EXECUTE` or `CALL`, the port asks the server about the session and the tables, and walks through what would run. A refusal there costs nothing.
The intake applies the same rules to the binlog, where a refusal costs a failover. That is left for text which a query computes within one command.

`LOCK INSTANCE FOR BACKUP` could stop every DDL inside the server until the guard had looked at it. It was not tried, since letting one statement through lets all waiting ones through.

## Cost

One run each, with one Python client on a lab of three replicas, on four shared cores and tmpfs, MySQL 8.4.2.

| Milliseconds for each | Before | After |
| --- | --- | --- |
| `SELECT 1` | 0.39 | 0.39 |
| `INSERT` | 0.93 | 0.97 |
| `CALL` | 0.51 | 0.51 |
| `CREATE TABLE` | 4.5 | 10.1 |
| `CREATE TABLE ... SELECT`, among 1,000 tables | 4.7 | 18.7 |

## What it does not do

A mistake in the lists is found only afterwards, when [replicas compare their tables](mysql-claims.md).

`TestRandomStatementsLeaveReplicasAlike` compares them in tests, and takes `-seeds`. It found no difference in 40 seeds on 8.4 and 20 on 9.6, of 300 commands each, but for how `SHOW CREATE TABLE` spells a copied column's collation.
