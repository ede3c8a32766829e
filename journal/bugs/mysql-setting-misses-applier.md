# A declared setting did not reach MySQL's running appliers

An outside check, by a model, found it. After `apply` of `innodb_ft_enable_stopword: OFF`, a new index found three rows on the primary, and one on a follower.

`SET GLOBAL` changes only later sessions, and an applier's threads are old ones. The feeder now restarts them before the next transaction, after any variable has been set.
It first waits for the applier to be idle, since stopping one amid a long `ALTER TABLE` would outlast a probe. An old session on the primary now differs from the server, so [the screen](../mysql-screen.md) refuses its DDL.

`TestADeclaredSettingReachesARunningApplier` shows it. The cost was not measured. DDL that runs while `apply` has reached only some replicas can still differ.

A tester, a model, showed that the screen at first killed a primary whose `ALTER TABLE` was running during an `apply`, since its session then differed from the server.
That now happens only if the table is known to read the setting. `TestADeclarationSparesOlderSessionsAndTheirPrimary` shows it.
