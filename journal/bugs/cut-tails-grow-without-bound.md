# The tails that were cut from a PostgreSQL log were never removed

## Found by

Noted in the project's own journal.

## How it showed

Each failover that left a tail added at least a segment to `postgres/cut/`, for good.

## Cause

Nothing removed them.

## Fix

The newest eight stay, as in simdb.

## Cost

An older tail is gone, unless an operator has copied it.

## Test

`TestOnlyTheNewestCutTailsAreKept`.
