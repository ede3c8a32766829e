# A damaged list of lengths hid a shortened file

## Found by

An outside check, by a model.

## How it showed

A stopped standby's disk halved a table's file, and the guard's `extents`. It led with half of the rows, and no fault.

## Cause

A list that failed its checksum was taken for none, and the files were measured afresh.

## Fix

A damaged list condemns the data. So does a missing one, once the ledger says that one was stored. The same goes for `losses`, which could be removed between a finding and the reseed.

## Still open

A list that is put back from before the log's start is not noticed.

## Cost

Harm to that file alone costs a whole copy.

## Test

`TestDataIsNotTrustedWithoutItsExtents` and `TestALossOutlastsTheRemovalOfItsRecord`.
