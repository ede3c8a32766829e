# A MySQL follower's reads had no bound by default

An outside check, by a model, showed it: one reader's lock stopped a follower, which went on showing old rows. `cases/fixed/mysql-follower-reads-have-no-bound` has that.

The bound is now 5 s, as at a PostgreSQL gateway. It had been left off because a follower that can't reach another member then refuses reads, as all do during a long `ALTER TABLE`.
That stays so, since old rows are a wrong answer and a refusal is not. `--max-staleness 0` brings the old way back.

A follower's median read of one row took 0.67 to 0.97 ms, where it had taken 0.34 to 0.48 ms, in three runs each on crowded cores.

Three more changes made it fit to be the default:

- Every answer was judged, so a report or a dump was ended as soon as it had held the applier up for 5 s. Now only a command that may begin a transaction is.
- A stale follower took logins, so a gateway sent a machine's sessions to it again and again. Now it refuses them in its greeting.
- One idle transaction and one `ALTER TABLE` would have shut a follower's readers out for good. After six times the bound, 30 s as on PostgreSQL, it ends its sessions.

`TestAFollowerShowsNothingStaleByDefault` and `TestAStaleFollowerLetsATransactionFinishAndBeginsNone` show it.
