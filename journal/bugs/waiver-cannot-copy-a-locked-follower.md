# A follower gave no copy while replay had `pg_class` locked

**Found by** a tester, a model.

**Seen:** the primary was lost with that lock held, and one follower lost its disk. Even `failover --accept-data-loss` could not bring the shard back.

**Cause:** a copy began with a login, to call `pg_backup_start`, and every login waits for that lock. Only a promotion ends it, and the promotion needed the copy for its write quorum.

**Fix:** a standby whose login waits for 2 s gives its copy as a closed one does, from its control file and with no session.

**Cost:** one more login for each copy from a standby. It was not measured.

**Tests:** `TestAStandbyGivesACopyWhileReplayHasLockedItsCatalog`, and the case of this name.
