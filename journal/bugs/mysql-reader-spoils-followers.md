# A reader's ANALYZE TABLE made every MySQL follower count as damaged

An outside check, by a model, found it. A read-only server gives a GTID to an `ANALYZE TABLE` that it refuses. Through `PREPARE` that passed the port. Both followers were marked as damaged, and the shard had no primary after a failover.

The port now follows `PREPARE` and `CALL`. For what it can't foresee, a follower that is still read-only and has an unknown GTID is started again, and not marked.
InnoDB records a GTID only with a change, and the binlog is thrown away. So the next start either lacks the GTID, or finds real damage as before.

`TestAStatementThatAFollowerRefusedCostsItNoCopy` shows it. Such a statement still costs that follower's clients their sessions.
