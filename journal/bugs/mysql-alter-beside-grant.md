# An ALTER TABLE beside a GRANT hung a MySQL primary for good

An outside check, by a model, found it. All commits and logins waited, and the shard was shown as healthy.

Before it acknowledged an `ALTER TABLE`, the guard read `information_schema`, which needs the lock of the server's cache of accounts. A `GRANT` held that lock, and its commit waited behind the `ALTER`.

My first fix read only the session's variables in `performance_schema`. That hung too: every table of variables takes the same lock. My second watched for the wait in `performance_schema.threads`,
which has no states on a small server. `SHOW PROCESSLIST` always has them.

Now the port asks before the statement runs, when waiting does no harm. The check at the commit asks again on a connection of its own, and another looks every 3 ms whether that waits for the lock.
If so, the check goes by what the port learned. If that is too little, or no answer comes in 2.5 s, the primary is replaced. `TestAnAlterBesideAGrantHoldsNothingUp` shows it.

A tester, a model, then made that a failover within seconds, by altering one table twice beside a `GRANT`, so that the port's knowledge was out of date.
So commands on accounts now take turns at the port with those few that depend on a table's state. Each waits at most 2 s for the turn.

A dump that breaks during a `GRANT` can't log in again either. So a primary whose binlog lies unread for 5 s counts as hung, which `TestAPrimaryWhoseBinlogLiesUnreadIsUnusable` shows.

It costs three more of the guard's eight connections. A variable that is set by text which the port could not foresee goes unnoticed if a statement on accounts commits at that very moment.
