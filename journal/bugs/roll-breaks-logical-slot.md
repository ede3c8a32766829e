# Every move of the primary destroyed its logical slots

## Found by

An outside check of PostgreSQL, by a model.

## How it showed

A `roll` reported success, and `pg_recvlogical` then got "replication slot does not exist".

## Cause

A slot is a file on one server, and no part of the WAL.

## Fix

[Slots travel with the log](../logical-slots.md), and a promotion plants them. The consumer now lacks none of 372 rows.

## Cost

A promotion restarts the server of a shard that has slots.

## Test

`TestSlotFollowsEachSwitchoverWithNothingSkipped`, and the others in `slots_test.go`.
