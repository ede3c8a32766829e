# A failover at the limit of transaction IDs left the shard down for good

## Found by

An outside check of version 0.3, by a model, after public reports of other systems.

## How it showed

A shard reached the point at which PostgreSQL gives out no more transaction IDs, and then lost its primary. Every promotion failed, so nobody could run the `VACUUM` that cures it.
The same happened after a vacuum in good time, if no checkpoint had yet told the standbys of it.

## Cause

A promotion aborts about two thousand transactions, and may fail to. Its statements failed between a `BEGIN` and a `ROLLBACK`, which left the guard's lasting session in an aborted
transaction. The next step on that session, which may not fail, then did.

## Fix

A session rolls back any transaction that has failed, before its next caller gets it. A `ROLLBACK` at that one call would have cured the symptom, and left the trap for every other.

A promotion that meets the limit also vacuums one small catalog, which makes the server work the limit out anew, and tries again. Without that, a server whose limit was out of date
would give out IDs that clients had already heard from the old primary.

## Cost

About 25 lines were added, and none removed. A promotion that is not at the limit does no more than before.

## Test

`TestServerAtTheLimitOfTransactionIDsLeadsAndCanBeVacuumed`, `TestPromotionPassesOverIDsBeyondALimitThatIsOutOfDate` and `TestFailedTransactionDoesNotSpoilTheGuardsSession`. All three failed before.
