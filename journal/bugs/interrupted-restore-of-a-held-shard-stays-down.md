# An interrupted restore of a held shard is not finished by the same command

## Found by

A tester, a model.

## How it showed

The agents were killed as the data was put in place. The command then gave up waiting for the shard to serve. With `--again` it finished, and lost nothing.

## Cause

Inferred: the second run waits for a failover, which the hold forbids.

## Fix

Not attempted.

## Test

`cases/open/interrupted-restore-of-a-held-shard-stays-down` is expected to fail.

## Cost

None yet.
