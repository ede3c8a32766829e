# A slow disk that passed moved a primary, if two agents asked about it at once

## Found by

`TestSlowDiskThatPassesMovesNoPrimaryOfAMachineWithManyFollowers`, once another fix had changed its timing.

## How it showed

It failed in 10 timings of 24. The second agent took the neighbours' syncs for 40 ms, where they took 150, and so blamed the primary alone.

## Cause

A replica that was already timing a sync answered at once, with its earlier figure.

## Fix

It waits for that sync. No timing of the 24 fails.

## Test

`TestTwoAgentsThatAskAtOnceAreBothToldThatADiskIsSlow`.

## Cost

That answer comes up to one sync later.
