# A drain that waited for unlogged tables went ahead when the followers restarted

## Found by

An outside check of an earlier fix, by a model.

## How it showed

A drain was waiting. Both followers restarted, the primary was moved, and its unlogged rows were gone.

## Cause

Only an elective move was checked, and a move is not elective while no follower streams.

## Fix

A drain is checked whenever its primary leads. An outage has a fault of its own, which does not wait.
The check for logical slots had the same gap, as that outside check saw in the code, and now goes by the same test.

## Test

`TestADrainIsCheckedThoughNoFollowerStreams` and `TestADrainWaitsForALogicalSlotThoughNoFollowerStreams`.
