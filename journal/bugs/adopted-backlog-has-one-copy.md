# The WAL that is set aside at a cut-over is on one replica (open)

## Found by

An outside check of an earlier fix, by a model.

## How it showed

Its alert was not acted on, and that replica lost its disk. The shard was then healthy, and a restore lacked 9 of 11 rows.

## Cause

Those segments are older than every log, so an adopted standby can't copy them from its own.

## Fix

None has been tried. A joining standby could set aside its own files from `pg_wal`, if the first chunk named them.

## Test

cases/open/adopted-backlog-has-one-copy, which is expected to fail.
