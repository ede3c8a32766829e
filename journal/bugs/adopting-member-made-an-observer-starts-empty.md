# A shard started empty after its adopting member was made an observer

## Found by

A tester, a model.

## How it showed

`adopt` was ready, and a second `apply` changed the cohort. The shard then began empty and writable beside the old server.

## Cause

The first term asks only the spec's cohort, and an agent knows no other replica outside its own cell.

## Fix

For an engine that adopts, a spec lists the members that became observers before the first record. Unless a member has the adopted primary, the first term change asks them, and waits while one has data or is silent. `explain` gives the remedy. MySQL needs no code of its own.

## What failed, and wrong guesses

To refuse such an `apply` would also refuse the one that `adopt` asks for when it finds an observer. And `apply` can't ask the replica, which does not run under the hold.
My first fix also waited for a member that `--retire` had dropped. A tester showed that one which could never run then kept the shard from starting. That flag now counts as consent, as `replace` does, [unless the member's host shows an adoption](retired-adopting-member-starts-empty.md).

## Test

`TestAShardThatHasYetToStartRemembersWhoLeftItsCohort`, `TestANewShardWaitsForAReplicaThatHasLeftItsCohort`, and the cases of this name for both engines.

## Cost

A new field in specs, which older agents ignore. A new shard can wait for a former member.
