# An adoption dropped the primary's slots, settings and access rules

**Found by** an outside check, by a model.

**Seen:** an adopted standby became the first primary. The old primary's logical slot, its `ALTER SYSTEM` archive command and a rejecting line of its `pg_hba.conf` were gone.
It took `never-promote` on the old primary's cell, or a restart of the agents in the cut-over.

**Cause:** those things reach the other replicas only once their holder has led. The planner merely preferred that replica, and only while its log was empty.

**Fix:** the replica says that it is the founder until it has led, and the first record names it. No other may lead without a waiver until the founder has passed those things on, with a write quorum.
Each replica's ledger has a mark until then, which the preface of a later chunk clears. Clients wait for that too.
If `never-promote` bars it, the bootstrap is refused before any server stops.

**Cost:** a shard whose adopted primary dies between the first record and its opening waits for it, or for `failover --accept-data-loss`. Records, ledgers and prefaces each have a new, optional field.

**What failed:** the first fix let go at the founder's promotion. A tester, a model, then lost the slot and the rule by a kill just after that, and with no fault by a drain.
That fix also made `drain` refuse throughout an adopted shard's first term, since forecasts use made-up statuses, and those looked as if nobody had led.

**Tests:** `TestAnAdoptedPrimaryLeadsBeforeAnyOtherReplica`, `TestAStandbyOfAdoptedDataMayLeadOnlyOnceItHasThePrimarysSlots`, the case of this name,
`founder-dies-just-after-its-promotion`, `drain-in-an-adoption-drops-the-rules` and `adopted-primary-cannot-be-drained`.
