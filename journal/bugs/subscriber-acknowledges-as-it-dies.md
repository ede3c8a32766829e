# A subscribing shard confirmed rows that a failover then lost

## Found by

An outside check of PostgreSQL, by a model.

## How it showed

The shard lost 20 of 22 rows when its postmaster was killed while the followers paused. Cancelling or terminating the worker lost rows too, and so did a new subscription's first asynchronous commits.

## Cause

A worker's wait for its quorum can end without one. It then confirms the rows to its publisher, on a connection that passes no port.

## Fix

[What the server sends on its own connections](../postgres-outlet.md) waits until all the WAL so far has a write quorum. The two cases that always failed now pass, and the one that failed at times passed in 10 of 10 runs.

## Cost

Linux 5.5 or later, and a wait for each message that a worker sends.

## Test

`TestPublisherHearsOfNoRowThatAFailoverLoses`.
