# A shard started empty while its adopting member's host was down

## Found by

A model, as the remainder of [two](retired-adopting-member-starts-empty.md) [earlier](adoption-into-a-replacement-starts-empty.md) fixes.

## How it showed

`apply --retire` or `replace` named the adopting member while its host was down or older, or its cell's store was down. The shard began empty and writable beside the old server.

## Cause

Only that host knew of the adoption, and its silence counted as consent, so that a lost machine could not keep a new shard from starting.

## Fix

`apply` notes whether it makes a shard under a hold, and `adopt` accepts only such a shard. The spec of one remembers every past member, so no cell's store is needed.
It starts only once each member that is left out has a host which says that it has nothing, or has been named by `apply --give-up`. A shard that was made with no hold starts as before.

`adopt` could instead have told the stores, through its host. But a lost cell takes both that host and its store, so silence would still have needed an answer.

## Test

`TestAMemberWhoseHostIsDownIsDroppedFromAHeldNewShardOnlyByName`, `TestANewShardWaitsWhileAReplicaOutsideItsCohortMayBeAdopting` and `TestAMemberThatMayHaveAdoptedDataIsReplacedAndGivenUpOnlyByAnOperator`.
The case of this name runs it on real processes.

## Cost

A flag, and four fields. The hold must come before the `apply`, as the manual always had it. An agent of an earlier release does not wait.
