# A restore missed a promotion that only the record showed

**Found** by a tester, a model, and in part admitted by the known issues.

**What happened.** A restore to a time in the outage before a promotion exited 0 without a row that was acknowledged before that time.
It took one of these: the promoted primary died as it began to lead, every disk was lost, or an agent of `92c9a090` had made the promotion.
And `restore --to latest`, on replicas that had lost their data, gave the lost region's rows in place of the site's.

**Why.** Only the promoted primary noted the break, in the archive's mark, once it served. A replica with no data could not tell which side was the shard's, and the agent compared indexes across the break.

**The fix.** A replica prepares by [the record's list](../breaks.md), and the command first has the record shown to any that lacks it. An outage in which a listed break lies is refused.
So is a point after the last break, if the archive goes on past it and has no timeline that begins there.

**What is left.** A waiver by an agent of `92c9a090`, which another such agent's term change followed, has left no sign unless the archive has the lost writes.

**Cost.** About 30 bytes in the record for each break. Not measured otherwise.

**Tests.** `TestATimeInAnOutageIsRefusedThoughOnlyTheRecordShowsThatWritesWereGivenUp`, `TestAnEmptyReplicaRestoresNothingThatAWaiverGaveUp`, and those of internal/shard/breaks_test.go.
