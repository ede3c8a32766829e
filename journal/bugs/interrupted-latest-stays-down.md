# An interrupted restore of empty replicas could not be finished

**Found** by a tester, a model. It was in `92c9a090`.

**What happened.** Every disk was lost, and the agent died just after the restored data was put in place. The same command then waited for the shard until its timeout.

**Why.** Members that have lost data cover no failover, so no agent could finish. The command took a restore for unfinished only with `--lost`.

**The fix.** It also does so when a failover waits only for replicas that answer. The shard still does not come back by itself, since an agent can't tell that the restore had its consent from every member.

**Cost.** The data is prepared once more.

**Test.** `TestARestoreThatNoAgentCanFinishIsMadeAgain`.
