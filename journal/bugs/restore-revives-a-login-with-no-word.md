# A restore could bring a revoked login back with no word

A model found this by reading, in a search for time limits that silently weaken a promise.

A restore compares the present roles with the restored ones twice: before it asks for consent, and just before the fence. A server has 1 s for each.
If only the second was late, the restore went on with the first. A login that had been revoked between the two then worked again, though the operator had been told that none would.

The order to restore now says whether the operator was told that. If so, and no member has compared its roles just now, the agent refuses before it fences anything.
A shard whose roles can't be read at all can still be restored, since the command then says so before it asks.

Two rows of `TestARestoreReplacesNoLogUntilEveryWriteQuorumIsFenced` cover it. No test has made a real server that slow.
