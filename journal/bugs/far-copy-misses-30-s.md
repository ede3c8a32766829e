# A small copy over a long or lossy link misses the 30 s

## Found by

An outside check of PostgreSQL, by a model.

## How it showed

A follower of a shard with 40 MiB of data lost its disk. Its repair took 41 and 58 s at a round trip of 400 ms, and 66 s at 100 ms with 5% loss, on shared cores. Plain TCP carried as much in 11 and 7.5 s.
At 100 ms with 1% loss it took 18 s, and with no delay 2 s. Nothing was lost.

## Cause

A copy had one request out at a time, and an answer carried at most 1 MiB. A PostgreSQL copy also padded its last WAL segment to 16 MiB.

## Fix

A copy now has a window of up to 32 MiB over eight connections, sends no block of zeros, and is compressed where the link is the limit. [copies.md](../copies.md) has the design.

## Test

cases/fixed/far-copy-misses-30-s, and `TestACopyFillsALongLinkAndKeepsItsQueueShort` and `TestACopyOutlastsLostMessages` in internal/guard.
