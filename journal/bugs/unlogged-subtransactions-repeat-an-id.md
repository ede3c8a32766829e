# A transaction ID was given out again after many unlogged subtransactions

## Found by

A lead from an outside check of PostgreSQL's data, by a model, and then a test.

## How it showed

Forty sessions each had 60 savepoints that wrote to an unlogged table. A client then heard of the ID 4314, and the next primary went on from 3019.

## Cause

[A promotion passes over](lost-commit-reported-committed.md) one unlogged ID for each session. But under `wal_level = replica`, a transaction logs its subtransactions' IDs only 64 at a time.

## Fix

It passed over 64 for each session, in a loop within the server, until the primary [came to bound the gap](failover-slows-with-max-connections.md). Batches of 1,024 were tried first: on a starved machine, promotions then failed while they ran.

## Cost

That took 67 to 100 ms in five runs on a busy machine, against 12 to 18 ms before, on PostgreSQL 15 with `max_connections = 100`. It grew with that setting.

## Test

`TestTransactionIDBeyondManyUnloggedSubtransactionsIsNotGivenOutAgain`.
