# A failover at the limit of transaction IDs left the shard down for good

## Found by

An outside check of version 0.3, by a model, after public reports of other systems.

## How it showed

A shard reached the point at which PostgreSQL gives out no more transaction IDs, and then lost its primary. Every promotion failed, so nobody could run the `VACUUM` that cures it.
The same happened after a vacuum in good time, if no checkpoint had yet told the standbys of it.

With no failover, dropping the logical slot that had caused the trouble did not bring writes back either.

## Cause

A promotion aborts about two thousand transactions, and may fail to. Its statements failed between a `BEGIN` and a `ROLLBACK`, which left the guard's lasting session in an aborted
transaction. The next step on that session, which may not fail, then did.

The guard also commits a message whenever the log needs a new record: to announce a slot or its drop, to open a term that keeps the server, to end a rebuild, and to publish the
archive's mark. A commit takes an ID. So a drop could not be announced, the session that had made it was closed, and the guard's own hold on the catalog stayed.
It flushes the WAL in the same way, so a read that needed a flush during a vacuum lost its session.

## Fix

A session rolls back any transaction that has failed, before its next caller gets it. A `ROLLBACK` at that one call would have cured the symptom, and left the trap for every other.

A promotion that meets the limit also vacuums one small catalog, which makes the server work the limit out anew, and tries again. Without that, a server whose limit was out of date
would give out IDs that clients had already heard from the old primary.

All five records are written through `server.WriteRecord`. At the limit it writes a message outside any transaction, and waits for the WAL writer to flush it. A switch of segments
flushes sooner, and was tried first, but would waste up to 16 MiB for each read that needs a flush. Releasing the hold in spite of the failed announcement would have left the drop unconfirmed, and the other records unwritten.

## Cost

About 65 lines were added, and 5 removed. A promotion that is not at the limit does no more than before.

## Test

`TestServerAtTheLimitOfTransactionIDsLeadsAndCanBeVacuumed`, `TestPromotionPassesOverIDsBeyondALimitThatIsOutOfDate`, `TestFailedTransactionDoesNotSpoilTheGuardsSession`,
`TestWALIsFlushedAtTheLimitOfTransactionIDs`, `TestSlotIsPassedOnAndDroppedAtTheLimitOfTransactionIDs` and `TestPrimaryAtTheLimitOfTransactionIDsIsKeptAndCopied`. All six failed before.
