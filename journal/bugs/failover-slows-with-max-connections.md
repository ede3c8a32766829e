# A promotion took seconds where max_connections was large

## Found by

An outside check of an earlier fix, by a model.

## How it showed

With `max_connections = 5000`, writes were back 3 to 4 s after a kill. With 100 it was 0.3 to 0.6 s.

## Cause

It aborted [64 IDs for each possible session](unlogged-subtransactions-repeat-an-id.md), one by one.

## Fix

The primary bounds the gap, so that its successor need not assume the worst. Before it gives a client a value, it reads the server's next ID from memory. If that is over 1,024 past the
log's latest stride, it commits an empty message, which opens a new stride and so is waited for. A promotion then aborts 2,048 IDs, whatever `max_connections` is.

## Cost

One more read of the server's memory for each answer with a value. It is checked against the server at each promotion. If that fails, the flush before each answer makes the same test in SQL.

## Test

`TestPromotionPassesOverFewIDsHoweverManySessionsThereMayBe` and `TestTransactionIDBeyondManyUnloggedSubtransactionsIsNotGivenOutAgain`.
