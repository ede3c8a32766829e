# The reseed of damaged files kept a failover waiting

## Found by

An outside check of PostgreSQL's data, by a model.

## How it showed

The primary was lost while a follower's files were being replaced. The shard stayed down, though no log was harmed.

## Cause

Any reseed made the replica a new, unproven run (guard/reseed.go), though its log is whole and a copy may not end below it. A follower that was too far behind had the same fault.

## Fix

A proven replica stays proven through a reseed, as it does through a restart, unless it was waived.

## Test

`TestFollowerWhoseFilesAreBeingReplacedStillCountsInAFailover` in internal/lab/sim.
