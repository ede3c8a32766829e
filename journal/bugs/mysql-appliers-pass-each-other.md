# With several appliers, a restarted MySQL follower skipped acknowledged statements

A tester, a model, found it. A follower's `TRUNCATE` waited for a reader, while a later `OPTIMIZE PARTITION` got its GTID into InnoDB. After a kill, the guard took that GTID for the server's place,
and counted the `TRUNCATE` and an `XA COMMIT` before it as done. The replica then led without them. The lab and the tests had hidden it, by running one applier where MySQL's default is four.

The same tester showed two more faults of parallel applying. A clone deadlocked with a `CREATE INDEX` and a later insert. And two transactions with the same XID, one after the other, stopped the applier.

Appliers keep the log's order only for plain changes of rows. The feed now raises `last_committed` in the GTID events, so that anything with a statement's text, XA included, waits for all before it, and all after it wait for it.
The log itself is unchanged. To begin a new file at each such entry would also work, but would rotate the relay log each time.

`TestNoStatementPassesOneThatAFollowerHasYetToApply` and `TestAnXIDThatIsUsedAgainStopsNoApplier` show it. A load of XA transactions is now applied by one thread at a time. That cost was not measured.
