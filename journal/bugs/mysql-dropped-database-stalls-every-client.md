# One `DROP DATABASE` stalled every MySQL client

An outside check, by a model, found it. With 1,000 tables of 250 columns, another session's `SELECT 1` took 2.3 to 3.0 s after the drop of an empty database.

The screen forgot every definition after a `DROP DATABASE`, or after DDL with a name that it could not read. It then held every statement until it had read them all again.

- Each definition now has its schema. After a drop the screen lists the databases, and forgets what has gone. It asks again only if the database has come back.
- A statement's own `sql_mode` and character set are in the binlog, so names in UTF-8 and latin1 are read, and only those are asked about.
- While a question is open, a command waits only if one of its words may lead to what changed, through any view, program or cascade. A `CALL`, an `EXECUTE` and DDL always wait.
- A follower reads the definitions by itself, a second after its start and after DDL. Before, the first statement after a failover waited for all of them.

Clients still wait for everything to be read just after a server's start, and after a name that is not ASCII from a client with another character set.

`TestAfterDDLOnlyWhatChangedIsReadAgain` and `TestAChangeHoldsOnlyTheCommandsThatMayDependOnIt` show it.
