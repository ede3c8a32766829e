# An agent whose watch lagged could fail over under a hold or a mode

## Found by

An outside check of the core, by a model, which read the code and never won the race. The simulation shows it with a watch that is held back.

## How it showed

A hold or a mode was in the global store for 6 s, and an agent that had not heard of it deposed the primary.

## Cause

Holds and modes reached a term change only through the watch, which can lag with no sign, as after a partition.

## Fix

The request that takes the lock also reads the shard's spec and the holds on its primary, and on any member that is to be restarted. The term change looks at them again before it fences.

## Cost

Six more keys are looked up in that request, and none is sent unless it is news. A term change that a hold overtakes before the fence now gives up, where it used to finish first.

## Test

`TestTermChangeFindsAHoldOrAModeAsItTakesItsLock` in internal/lab/sim.
