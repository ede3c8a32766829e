# Decoding in SQL gave out a commit that was then lost

## Found by

An outside check of PostgreSQL, by a model.

## How it showed

A long commit record was flushed in two parts, and the followers were cut off between them. `pg_logical_slot_peek_changes` gave 30,000 rows, and the next primary had none.

## Cause

The port waited once for each decoding, in whichever session answered first. That could be before the record was whole, and the function then read the rest.

## Fix

The session that decoded waits for the flushed WAL's quorum itself, before each part of its answer.

## Cost

One more query of the guard's for each such part.

## Test

`TestPeekWaitsForAQuorumThoughAnotherSessionHasSettledItsStart`.
