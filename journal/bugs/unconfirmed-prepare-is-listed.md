# A client could hear of a prepared transaction that was then lost

## Found by

An outside check of PostgreSQL, by a model.

## How it showed

A primary was cut off. One session found another's waiting `PREPARE TRANSACTION` in `pg_prepared_xacts`, and the next primary lacked it. A logical message outside a transaction returned its position in the same way.

## Cause

The server lists a prepared transaction before it waits for its standby, and never waits for such a message.

## Fix

Both records count as [a sequence's](../postgres-sequences.md) does, so values are held until they have a write quorum.

## Cost

Reads on the primary wait for any such record that is on its way, usually for as long as one commit. That was not measured.

## Test

`TestPreparedTransactionAndLoneMessageAreNotHeardOfWithNoQuorum`.
