# A switchover gave up on a target that was only set not to apply

## Found by

The `convoy` drill, which no test runs.

## How it showed

Its switchover ended after 6.6 s, with "a replica that the change depends on does not follow the primary", so the lock was never held for 40 s.

## Cause

The wait for a target ended early once a member's flow had stalled. A follower that is set not to apply has a stalled flow too, though it gets the whole log.

## Fix

Such a follower is waited for, as long as any that comes no closer: 60 s. An automatic change still does not begin with one.

## Cost

A switchover to such a target takes a minute to fail, if nobody puts the setting right.

## Test

`TestSwitchoverWaitsForATargetThatIsSetNotToApply`, in internal/lab/sim.
