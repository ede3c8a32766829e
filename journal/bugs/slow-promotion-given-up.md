# A promotion that was getting on was given up on a slow machine

## Found by

The engine's tests, run under `strace` and on an overloaded machine.

## How it showed

A promotion ended with `nothing moved for 10s` while the new primary was passing over the transaction IDs that a failover may have lost.

## Cause

That step runs some 1,200 transactions before the log grows again, and none of them counted as progress. Each later try would have done the same work.

It came back with every sync delayed. Nothing else between the end of replay and that step counted either: ending the standby's sessions, the look at its files, the ledger, the history files and the end of recovery shared one limit.

## Fix

Each batch counts, and so does each of those steps.

## Cost

None.

## Test

`TestPassingOverTransactionsCountsAsAPromotionsProgress` and `TestEachStepOfAPromotionCountsAsProgress`. They check the count, and do not slow a machine.
