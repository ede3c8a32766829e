# A backend's caches lent one client's rights to another

## Found by

A model that had not written the code. It ran some 70 short scripts for two clients, once pooled over one backend and once unpooled, and compared the answers.

## How it showed, and why

| What a client got | Cause | Fix |
| --- | --- | --- |
| The value of a function that it had no right to run, or a table in a schema that it had no right to use | The server checks those rights as it makes a plan. The last client had made that plan under `SET LOCAL ROLE`, a role that it gave up again, or a `SECURITY DEFINER` function. | Plans are discarded after any function may have run under a passing role. |
| An amount rounded to another tenant's column type | PL/pgSQL looks up a variable's type once in each backend, by the first caller's search path. | If several schemas have that name, the backend fits only sessions with the same path and role. |
| Another client's tenant, or a value that was older than its own session | An `IMMUTABLE` function read a table, or read a setting through an operator or another name for `current_setting`. A domain's constraint keeps such a value beyond `DISCARD PLANS`. | Plans are discarded, and for a domain the backend is closed. |
| Rows that row security now hid from its role, even after a new login | The role had lost a membership or `BYPASSRLS`. The server's releases before August 2026, such as 17.10, keep their plans then. | Plans are discarded after any change of a role. |
| An amount rounded to a column's former type, even after a new login | A backend keeps the type that PL/pgSQL took by `%TYPE`. | It is closed once that table changes. |
| After a migration, a rounded amount, an older overload, or errors from a trigger | The server keeps some plans of PL/pgSQL, and a variable's enum or domain, for the life of a backend. | Plans are discarded after any change of a catalog. The backend is closed for a type. |
| A value under another function's time zone or search path | That function's `SET` clause was in force when its callee was first planned. | Plans are discarded, or the backend is closed. |
| The time of another client's transaction | A plan kept `'now'`, or the value of an `IMMUTABLE` function that reads the clock. | Plans are discarded. |
| Another client's role | A database was replaced by one of the same name, and the pool kept the first one's code. | A pool belongs to a database's OID. |
| Another client's role | A literal that continued an `E'...'` was read without its escapes. | The lexer follows it. |
| Another client's `lastval` | An operator or a function of the database's own stood for `nextval`. | The graph has every such use of the server's functions. |
| The loss of its own role, path or temporary table | It came by an `EXECUTE` of an `EXECUTE`, `EXPLAIN ANALYZE` in a loop, or a cascade of `refint`. Or its search path hid an operator of the survey's. | Each is surveyed or pinned. |
| A garbled literal | Its statement was prepared again after a change of `client_encoding` or `standard_conforming_strings`. | The statement fails with 0A000, and drivers prepare it again. |
| Another database, or another role, with no word | A gateway brought an idle session back after its database was replaced, or its default role revoked. | The ticket has the login's identity, and the session ends. |
| A closed connection | In a failed transaction, a Query that named a statement followed a Close with no Sync. The generator met that once in 22,656 sequences. | A Sync of the port's own may follow a Close. |

Discarding all plans at each change of hands would be simpler, but would cost every prepared statement its plan.

## Two that were first left open

An index or a partition key with an `IMMUTABLE` function that reads a setting kept the first client's value. A backend that may have used one is now closed, as for a domain.
A cascade plans a `BEFORE` trigger with the rights of its table's owner, and the next client got that plan. Plans are now made again after any request that names a table whose cascades can run a function.
That includes its readers, so it costs such tables their prepared plans whenever a backend changes hands. We have not measured that cost. The test has a row for the index and one for the cascade, and none for the partition key.
