# pg_xact_status called a lost transaction committed

## Found by

An outside check of the engine against PostgreSQL's source, by a model.

## How it showed

A client noted its transaction's ID, and the primary died during its `COMMIT`. The next primary gave that ID to another transaction, so the client was told that its own had committed.

## Cause

A promoted server's next ID follows the last one in its WAL, and a client can hear an ID that no record with a write quorum has.

## Fix

IDs are taken in strides of 1,024. The first record of each stride counts as [a sequence's](../postgres-sequences.md) does, so values are held until it has a write quorum. A client can then have heard only of IDs in the
log's last stride, and of one more for each open transaction. A promotion aborts that many before it takes clients.

## Cost

A promotion takes longer: aborting the IDs took 15 to 23 ms in five runs, on PostgreSQL 15 with `max_connections = 100`. Once in 1,024 transactions, reads on the primary wait as for a sequence.
A primary of 0.2 holds no values for this, and a server that is too near wraparound to give out IDs is promoted without it.

## Test

`TestTransactionIDIsNotGivenOutAgainAfterAFailover`.
