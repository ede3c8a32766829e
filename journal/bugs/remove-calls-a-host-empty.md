# `remove` called a host empty while a new shard waited for its replica

Found by an outside check, by a model.

## How it showed

A new shard had been placed under a hold, as for an adoption. `cellmend remove` of a member's host said that it was empty, and must be stopped. If the operator obeyed, the shard could not start.

## Cause

`remove` moved the replicas that were in a cohort or answered. One of a shard with no record is neither.

## Fix

`remove` refuses a running host that has such a replica, before it changes anything. To replace the replica instead could give up an adoption.

## Test

`TestAHostIsNotRemovedFromUnderAShardThatHasYetToStart`, and the case of this name.

## Cost

A new refusal, which also applies while no agent can tell a shard's cohort.
