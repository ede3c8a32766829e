# Calls whose clients had left used up the guard's connections

An outside check, by a model, found it. The port freed a client's place when that hung up, while the server ran its `CALL` on. Retries filled `max_connections`.

To interrupt a procedure or DDL would leave half done what a plain server finishes. So the session now keeps its place until the server has ended it. `TestACallWhoseClientHasLeftKeepsItsPlace` shows it. The cost was not measured.

A tester, a model, later found that a query ran on if it began with `WITH`, or after a comment of one line. `TestWhatWorksOnlyOnRowsMayBeInterrupted` shows that.
