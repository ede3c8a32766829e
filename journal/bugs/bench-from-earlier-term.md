# A member that was away when a term began was benched in vain

## Found by

An outside check of [the recall of a bench](returned-follower-waits-for-global-store.md), by a model, before any release had it.

## How it showed

The primary's machine went off, the shard failed over, the new primary was lost, and the first machine booted. The shard stayed down.

## Cause

A bench names the identity of the member's cell's store, which the primary learned only from that member's fetches in its own term.

## Fix

Primaries pass the identities on to their followers, which keep them across terms. A primary that still lacks one benches all the same, and takes no recall for that member in its term.

## Cost

In that last case, a member that returns after both the other follower and the global store have gone waits for one of those. It takes a primary that was restarted after its predecessor had died.

## Test

`TestMemberThatWasAwayWhenTheTermBeganNeedsNoWaiverEither` in internal/lab/sim.
