# Root could write behind the log under the guard's login

The docs admitted it. Under `guard.cnf`, `SET sql_log_bin = 0` and an `INSERT` were acknowledged, and a failover lost the row. Any dump with GTIDs begins with that `SET`.

No privileges can separate it from the login's documented use, since the one that sets a global variable sets this one too.
So `guard.cnf` now names a socket of the guard's, which passes on everything but that statement. `TestRootCannotTurnTheBinlogOffUnderTheGuardsLogin` shows it.

The login now needs a guard that is not frozen. It stops a mistake, and not a root who means it: that can use the server's own socket, or change its files.
A tester, a model, found that a client which asked for compression hung at the first version. It is no longer offered.
