# A machine on an older disk had one term committed twice

## Found by

An outside check, by a model, on three plain machines and on Kubernetes. 0.3 has it too.

## How it showed

The primary's machine was cut off, and the other two failed over and took writes in term 2. Both lost power, and one booted from an older disk. It and the first machine committed term 2 again.
With simdb 21 of 140 acknowledged writes were lost, and `status` called the shard healthy.

## Cause

That machine's member of the global store voted with the one that had missed the failover, so the store forgot the term. Everyone who remembered it was off, so nobody reopened the store.
A proven primary covers its record alone, which is sound only if that record is the newest.

## Fix

A member that has rebooted starts only once the store can lose nothing by its vote, or else has the store reopened. With an external global store, replicas must rule out a later term.
[The protocol](../../docs/protocol.md#a-member-on-an-old-disk) has the argument, and [the design's entry](../members-on-old-disks.md) has the options and the cost.

## Tests

`TestAMemberOnAnOlderDiskGivesNoTermTwice` runs real members. `TestStoresMembersOnOldDisksGiveNoTermTwice` runs the simulation, and the mutants `doubt` and `unwitnessed` are the old rules.
cases/fixed/machine-on-an-older-disk-loses-writes is the check's own case. `TestANodeOnAnOlderDiskDoesNotVote` now puts the node's stores back too, and also plays this order of faults.
Its third subtest puts back only the host's folder, and keeps the store from being reopened, so that only the replica's own rule can stop a failover.
