# A shard came to need a place that was drained

## Found by

An outside check of version 0.3, by a model.

## How it showed

With `{a: 2, b: 2, c: 1}` and k = 2, `drain a` moved primaries to b, where they needed a follower in a. And two drains that passed during a `replace` both mattered once the swap was made.
Either way the shard stopped when the drained places were switched off.

## Cause

A drain is checked once, against some possible primary of the present cohort. The planner then looked only at whether a candidate itself was drained.

## Fix

A candidate whose write quorum needs a drained member ranks below the rest. A change of cohort that can wait does so while it would take in a drained replica that the shard could not then do without.

## Cost

Such a `replace` or `apply` waits for `undrain`, and `faults` says so.

## Test

`TestADrainMovesNoPrimaryToWhereItWouldNeedTheDrainedPlace` and `TestASwapWaitsIfTheShardWouldThenNeedADrainedPlace`, in internal/repair.
