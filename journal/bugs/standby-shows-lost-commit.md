# A former primary ran on data that was past its log

## Found by

An outside check of PostgreSQL, by a model.

## How it showed

A primary's guard fell far behind its server, which removed WAL that the log lacked. Back as a standby, it showed for some seconds a commit that the shard never had.

## Cause

The refill of the log took the missing segment for the end of the WAL, and the data stayed sound. The only later check compared positions, which the new timeline had meanwhile passed.

## Fix

A server starts only if the log has the very checkpoint that its data starts from, and its minimum recovery point is on the log's timeline. Otherwise the data is replaced.

## Cost

One more run of `pg_controldata` at each start.

## Test

`TestPrimaryWhoseDataIsPastItsLogIsNeverStartedOnIt`.
