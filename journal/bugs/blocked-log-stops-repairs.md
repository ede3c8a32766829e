# A log that nobody read hung its process

## Found by

Outside checks under stress and from other projects' reports, by models.

## How it showed

With standard error unread, agents stopped repairing, hosts lost their leases, and the PostgreSQL gateway took no client.

## Cause

Lines were written by whoever logged them, often with the scheduler's turn.

## Fix

internal/logqueue takes each line at once, and writes it on a goroutine of its own. Past 1 MiB it drops lines, and later says how many.

## Cost

A process that is killed can lose its last lines. One that ends waits up to 2 s for its log.

## Test

`TestAProgramGoesOnThoughNobodyReadsItsLog` and `TestALogThatNobodyReadsHoldsNothingUpAndCountsWhatItDrops`.
