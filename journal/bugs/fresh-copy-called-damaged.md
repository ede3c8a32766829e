# A sound copy was called damaged

## Found by

An outside check, by a model.

## How it showed

A copy that was given while a `COMMIT PREPARED` waited for its quorum reported a lost file in `pg_twophase`, and was made again.

## Cause

The primary keeps that file until the wait ends, though the commit's record is before the copy's start. The receiver measured it as one that must stay, and its server removed it as stale.

## Fix

Measuring leaves out a prepared transaction that `pg_xact` shows as ended, which is the server's own test.

## Cost

Not measured.

## Test

`TestACopyThatIsMadeWhileAPreparedTransactionCommitsIsSound`.
