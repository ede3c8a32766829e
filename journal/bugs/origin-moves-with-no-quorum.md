# A replication origin's move was answered with no quorum

## Found by

An outside check of PostgreSQL's clients, by a model, as a lead. It was reproduced in a test on real servers.

## How it showed

With the followers stopped, `pg_replication_origin_advance` returned. A failover would have put the origin back, and its subscription would have applied what it had been told to skip.

## Cause

The record has no transaction, so the server waits for no standby, and the port did not know of it. A transaction that only moves an origin, by `pg_replication_origin_xact_setup`, was taken for one that had changed nothing.

## Fix

Both count as commits that are [shown with no quorum](reader-sees-lost-async-commit.md). Counting them as draws would have let a `DO` block's answer through, which has no value.

## Cost

Every answer waits for one commit after such a move.

## Test

`TestMoveOfAReplicationOriginIsHeardOfOnlyWithAQuorum`. Its three forms failed without the fix.
