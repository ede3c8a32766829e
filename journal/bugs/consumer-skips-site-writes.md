# A logical consumer skipped a promoted site's first writes

## Found by

An outside check, by a model.

## How it showed

A subscriber had read writes that the site lacked. After the promotion it asked for that position, and silently missed the 100 rows that the site had written there.

## Cause

The site's copy of the slot stayed valid, and its new WAL used the lost positions again.

## Fix

The record names the latest term that a promotion or a waiver began with no proof that it had every acknowledged write. Whoever is promoted with a log that ends before that term makes every slot invalid first.
The term's chunks carry the invalid slots, so it does not matter if that primary dies at once. No replica can know how far a consumer has read, since it may never have said.

## Cost

Consumers start again after such a promotion or waiver, even if in truth nothing was lost.

## Test

`TestSlotsAreInvalidOnceAcknowledgedWritesMayHaveBeenGivenUp`. The simulation checks that the record names each term that does lose a write.
