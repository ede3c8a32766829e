# An adoption into a replacement, or a retired replica, started an empty shard

## Found by

An outside check, by a model. The retired replica was a row of its trials, which I ran.

## How it showed

Under the hold, `cellmend replace` moved a new shard's member, and `adopt` accepted the replacement. After the release the shard began empty and writable, on PostgreSQL and on MySQL.
On PostgreSQL the same happened when `adopt` ran on a replica that `apply --retire` had just dropped. The old server's data was unharmed.

## Cause

The first term begins with the spec's cohort, and a replacement stands in only for an original that is silent. Nothing looked at the other replicas, and `adopt` refused only an observer.

## Fix

Both engines' `adopt` refuse a replacement. `adopt` can't tell that its replica was retired or replaced, so the agent also looks before the first term.
It asks the host of each replica outside the first cohort for an adoption, and the shard waits while one has any. It does not ask the replicas, which may not run yet.

## What stays

If such a host is silent or runs an earlier release, or its cell's store does not list the replica, `--retire` and `replace` still count as consent. A lost machine must not keep a new shard from starting.
An agent of an earlier release does not look.

## Test

`TestOnlyAMemberCanFoundItsShard`, `TestANewShardWaitsWhileAReplicaOutsideItsCohortIsAdopting`, the cases of this name for both engines, and `adoption-into-a-retired-replica-starts-empty`.

## Cost

The replacement of a lost member can't adopt either, so `apply` must place a member there. The first term of a PostgreSQL or MySQL shard reads each cell's list of its replicas, and may wait out a store or a host that is silent. That was not measured.
