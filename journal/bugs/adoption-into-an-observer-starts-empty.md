# An adoption into an observer started an empty shard

## Found by

A tester, a model.

## How it showed

The replica on the old primary's machine was an observer. `adopt` said that it was ready. The shard then began empty and writable beside the old server, on PostgreSQL and on MySQL.

## Cause

A shard's first term asks only its members for data, and neither `adopt` looked at what the replica was placed as.

## Fix

Both read the replica's placement, and refuse an observer before anything stops. My first fix let a standby become one, and a second tester showed that the shard then did not wait for the primary's `adopt`.
An `apply` that makes a member an observer afterwards [was fixed later](adopting-member-made-an-observer-starts-empty.md).

## Test

`TestOnlyAMemberCanFoundItsShard`, `TestAnObserverAdoptsNothing`, and the case of this name, which failed without the fix. MySQL's refusal has no test of its own.

## Cost

None.
