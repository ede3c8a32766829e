# A shard was called healthy while a follower's server was starting

An outside check saw `status` call a MySQL shard healthy for the 6 s in which a follower's server started, and refused every client. Any engine could do the same.

A follower's guard acknowledges the log before its server answers, so it counted as working. The fault `recovering` covers a starting database, but is reported only once
that has lasted for 5 s, and a shard's health went by reported faults. A replica that says that its database is starting now makes its shard degraded at once.

A switchover to such a follower waits for its server, with nothing fenced, as it does for a follower that lags. That is right, and stays. But the move then gives open transactions their
grace, and afterwards asked only whether the successor's guard had restarted. If just its server had, the primary was fenced, and the shard took no writes until that server had started.
The move is now given up, and the primary stays.

The tests are a row of `TestShardHealth` in internal/console, and `TestNoPrimaryIsFencedForASuccessorWhoseDatabaseIsStarting` in internal/repair. Both failed before the fix.
