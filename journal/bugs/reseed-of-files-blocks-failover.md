# The reseed of damaged files keeps a failover waiting (open)

## Found by

An outside check of PostgreSQL's data, by a model.

## How it showed

The primary was lost while a follower's files were being replaced. The shard stayed down, though no log was harmed.

## Cause

A reseed makes the replica a new, unproven run (guard/reseed.go), though its log is whole and a copy may not end below it.

## Fix

None has been tried.

## Test

cases/open/reseed-of-files-blocks-failover, which is expected to fail.
