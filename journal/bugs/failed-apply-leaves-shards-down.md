# Backing out of a failed apply left its replicas for good

## Found by

An outside check of the operator's tools, by a model.

## How it showed

Shards that were never created showed as down, could not be removed, and stopped every roll.

## Cause

Replicas are placed before specs are written. An agent retires one only with a record that has caught up with its generation, and none ever came.

## Fix

The next apply withdraws the replicas of shards that do not exist; a host allows that only for one that has had no part in any term. For a shard that exists it raises the generation, and agents retire them.

## Cost

One term change for each shard with such leftovers. A host that is down, or runs 0.2, keeps its own until a later apply.

## Test

`TestBackingOutOfAFailedApplyLeavesNothingBehind` in internal/plan, and `TestAReplicaThatHasHadATermIsNeitherNewNorWithdrawn` in internal/host.
