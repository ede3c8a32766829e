# An adoption dropped the primary's slots, settings and access rules

**Found by** an outside check, by a model.

**Seen:** an adopted standby became the first primary. The old primary's logical slot, its `ALTER SYSTEM` archive command and a rejecting line of its `pg_hba.conf` were gone.
It took `never-promote` on the old primary's cell, or a restart of the agents in the cut-over.

**Cause:** those things reach the other replicas only once their holder has led. The planner merely preferred that replica, and only while its log was empty.

**Fix:** the replica says that it is the founder until it has led, and the first record names it. Until some replica shows a promotion in its log, no other may lead without a waiver.
If `never-promote` bars it, the bootstrap is refused before any server stops.

**Cost:** a shard whose adopted primary dies between the first record and its promotion waits for it, or for `failover --accept-data-loss`. Records have a new, optional field.

**Not closed:** the founder shares these things just after its promotion, not with it. A loss of its machine in between was not tried.

**Tests:** `TestAnAdoptedPrimaryLeadsBeforeAnyOtherReplica`, `TestRunningClusterIsAdoptedWithNoCopyAndCanBeHandedBack`, and the case of this name.
