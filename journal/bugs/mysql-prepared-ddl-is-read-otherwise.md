# Prepared DDL cost both MySQL followers a copy

A tester, a model, prepared an `ALTER TABLE` with a backslash in a default, set `NO_BACKSLASH_ESCAPES`, and ran it. The followers got another default.
The server parses a statement when it is prepared, but logs its text with the variables of the moment when it runs. A view is logged in the same way, and is never compared. On `92c9a090`, one of `1 || 0` gave 1 on the primary and `'10'` on its followers.

The port now notes the character sets and the parser's modes when DDL is prepared, by SQL or by a driver. It refuses to run the statement if they have changed. That costs one more question to the server.
`TestDDLThatWasPreparedInAnotherDialectIsRefused` shows it. The port still can't foresee text that a query computes within the same command.

A tester, a model, showed that the port misjudged a `SET` in the same command. It refused after `SET NAMES utf8`, or a mode that was added to or put back. It missed `SET CHARACTER SET`, and a procedure's own `sql_mode`.
`TestPreparedDDLIsJudgedByTheDialectThatASetOrAProcedureGives` shows those.
