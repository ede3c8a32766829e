# A test of subscriptions raced the checkpoint that follows a promotion

## Found by

The gate. `TestSubscriptionAppliesABatchThatNobodyHearsOfWithoutAQuorum` gave up waiting for the worker to apply a row, once, on PostgreSQL 18.
Drafts of [that batching](../subscriber-batches.md) had lost an update, so it was treated as a loss until its cause was shown.

## Cause

The test stills the WAL writer and the follower, and then expects the worker to go on, since nothing is flushed. But the guard asks for a checkpoint about 250 ms after each promotion,
and a quick set-up ends at about that time. The failed run's log has that checkpoint just as the test began its rows. A checkpoint flushes the WAL. The worker's next report to its
publisher then waits until that WAL has a write quorum, which is the rule, and the test had stopped the only follower.

A copy of the test noted whether the checkpoint had ended when the follower stopped. It ran 12 times on PostgreSQL 18, four at once on four cores.

| The checkpoint ended | Runs | Rows applied, of 3 | Confirmed to the publisher |
| --- | --- | --- | --- |
| before the follower stopped | 10 | 3 | none |
| after it | 2 | 1 | none |

So the product held back too much for the test, and never too little. Nothing was confirmed early or lost.

## Fix

`stopFlushing` waits for that checkpoint, as it already did for the other things that flush. The test's limits and assertions are as they were, and the product is unchanged.
