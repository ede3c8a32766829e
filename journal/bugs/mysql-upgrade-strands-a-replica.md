# The guard's own idle write kept a replica from starting on MySQL 9

A tester, a model, found it in a roll. Claims and empty XA transactions write to `mysql.time_zone_transition`. A server that is killed with one prepared gets its lock back at each start.
MySQL 9's upgrade then waits to alter that table, before any session could end the transaction.

A start that stands still amid the upgrade, or ends there on a lock, now counts as damage. The replica takes a copy, which comes about 30 s later, and again while such an XA transaction stays prepared.
`TestAnUpgradeThatWaitsForALockNeedsACopy` and `cases/fixed/mysql-upgrade-strands-a-replica` show it.

`--upgrade=MINIMAL` would need no copy, but would run a replica on system tables that are half upgraded. It was not tried.
