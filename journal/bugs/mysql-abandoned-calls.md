# Commands whose clients had left ran on

An outside check, by a model, found it. The port freed a client's place when that hung up, while the server ran its `CALL` on. Retries filled `max_connections`, and each took effect later.

The first fix kept the place until the server had ended the session, and interrupted only what began like a query. Testers, also models, then found one text after another that ran on:
`WITH`, a long comment, `CALL`, `EXECUTE`, `DO`, `SET`, and the later statements of one command. So did any command whose driver said farewell before it hung up,
since the port stopped reading a client whose next command had to wait.

If the server owes an answer when the session ends, it now gets `KILL CONNECTION`, unless [that is unsafe](mysql-killed-account-statement.md). `KILL QUERY` would be forgotten between two statements.
The port also reads up to 64 KiB ahead of a command that waits, and so sees the client leave. The screen remembers the session until the server has ended it.

A commit that has begun is not undone. It goes on waiting for its write quorum, unseen, and keeps its place meanwhile.
The cost is that a procedure, a script or a long `ALTER TABLE` stops where it is, which a plain server might have finished.

`TestAnyCommandWhoseClientHasLeftIsEnded` and `TestACommitWhoseClientHasLeftKeepsItsPlaceAndWaitsForItsQuorum` show it.
