# Two dead hosts keep a shard exposed for good (open)

## Found by

An outside check of the core, by a model.

## How it showed

After a reopening, two replicas that had been replaced long before blocked the failover. `status` said that failovers could run, and `remove HOST` waited in a circle.

## Cause

The first term change after a reopening waits for all registered replicas but one. Neither the outlook nor `remove` allows for that.

## Fix

None has been tried.

## Test

cases/open/dead-hosts-keep-shard-exposed, which is expected to fail.
