# A promotion that was getting on was given up on a slow machine

## Found by

The engine's tests, run under `strace` and on an overloaded machine.

## How it showed

A promotion ended with `nothing moved for 10s` while the new primary was passing over the transaction IDs that a failover may have lost.

## Cause

That step runs some 1,200 transactions before the log grows again, and none of them counted as progress. Each later try would have done the same work.

## Fix

Each batch counts.

## Cost

None.

## Test

`TestPassingOverTransactionsCountsAsAPromotionsProgress`. It checks the count, and does not slow a machine.
