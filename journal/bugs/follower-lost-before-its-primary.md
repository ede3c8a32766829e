# A shard stays down if its primary reboots while a follower is lost

## Found by

An [outside check](../outside-checks-0.4-last.md), by a model.

## How it showed

A follower's machine lost its disk. Four seconds later the primary's lost power, and came back. The shard then needed a waiver.

## Cause

The primary was unproven, and the follower silent, so their write quorum was not covered. The primary had excluded that follower, but only the follower's own status could show that the exclusion had not been revoked.

## Fix

None. `explain` now says why the shard waits.

e8546136 had an agent read the revocation from the silent member's cell's store, once the primary was seen in a new run. That was undone, since a tester, a model, made it lose 50 of 150 acknowledged writes.
The primary and that whole store came back from old images, and another cell's agent read the store before `store reopen`. A read that a live agent of that cell vouches for might be safe.

Taking the host's word that the replica is gone was rejected, since a disk that is only unmounted looks the same.

## Test

`cases/open/follower-lost-before-its-primary` is expected to fail. A fix must keep `cases/fixed/old-cell-store-hides-a-revocation` and `TestNoFailoverDoesWithoutAFollowerWhoseExclusionWasRevoked` passing.
