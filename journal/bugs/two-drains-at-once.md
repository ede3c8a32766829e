# Two drains passed one check, and `roll --resume` skipped a roll

## Found by

An outside check, by a model.

## How it showed

Two drains given at once were both accepted, though together they stopped a shard. `roll --resume` after a finished roll reported success and restarted nothing.

## Cause

A drain was checked, and then written. A roll took an earlier roll's marks for its own.

## Fix

A drain is checked and stored in one step, and a roll marks its end: see [upkeep.md](../upkeep.md#a-check-and-its-effect-in-one-step).

## Cost

A drain needs most of the stores.

## Test

`TestOfTwoDrainsAtOnceThatWouldStopAShardExactlyOneIsTaken` in internal/console, and the runbook's script upkeep/2-roll.txt.
