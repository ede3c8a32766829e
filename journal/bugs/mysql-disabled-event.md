# A disabled event kept its MySQL shard degraded after a failover

A tester, a model, found it. An applier stores every event as `REPLICA_SIDE_DISABLED`, so the next primary could not tell which had been enabled, and alerted about all.

An event also stores the id of the server that its statement came from. The feeder now gives a statement that says `DISABLE` an id that no server has, and such events raise no alert.
`TestOnlyEnabledEventsRaiseAnAlertAfterAFailover` shows it. An event that was disabled earlier, or is altered later, needs `ALTER EVENT ... DISABLE` again. The cost was not measured.

A tester later found that `adopt` still took such an event for enabled, in a follower's backup. Both now use one query. `TestAFollowersBackupWithADisabledEventIsAdopted` shows it.
