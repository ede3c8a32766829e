# A finished copy's ledger was overwritten by the old one

## Found by

An outside check of PostgreSQL, by a model.

## How it showed

A failover took the same whole copy twice, and the shard was down for 23 to 43 s.

## Cause

Between the exchange of the directories and the reading of the new ledger, the log's upkeep could write the old ledger, which said that the data had diverged.

## Fix

The lock on the ledger is held from before the exchange until the new one has been read.

## Cost

None.

## Test

`TestUpkeepDoesNotOverwriteTheLedgerOfACopy`.
