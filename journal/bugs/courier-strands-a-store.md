# Deleting two Nodes stopped the global store for good

## Found by

A model that had not written the code, by reading the courier and then in the Kubernetes lab.

## How it showed

Two of five Nodes were deleted while they still ran. Each had a member of the global store. The store went down, and stayed down after both nodes had come back with their disks, so no shard could fail over.
One of the returned hosts also stayed drained, as `being removed`. No acknowledged write was lost.

## Cause

The courier moved each member by itself, to an empty folder. An empty member can only join a majority, or found a store with other empty ones. Two empty members beside one with data can do neither.

The drain was that of `cellmend retire`, and the courier ends only its own.

## Fix

A member moves alone only while agents find that the others make a majority. If most of a store's members are on forgotten nodes, none moves until each has a place. Then all start empty, the survivors too, as the runbook has an operator do.
The old folders stay on the disks.

Waiting for an operator's word was the other option. It would have stopped a zone whose nodes are all replaced from getting its store back by itself.

The courier drains a deleted node's host under its own reason before it retires it.

## Test

`TestAMemberMovesOnlyToJoinAMajority`, `TestAStoreThatHasLostItsMajorityStartsAfreshOnceAllItsMembersHaveNodes`, and on kubelets `TestAFleetOutlastsTwoDeletedNodesAndTheLossOfItsSecret`.

## What is left

If another member's node is lost in the seconds before a moved member has joined, the store still waits for an operator to [empty every member](../../docs/stores.md#back-up-and-restore).
