# A planned move fenced its primary after the global store was lost

## Found by

The drill `postgres-fleet` [on 32 machines](../full-size-with-scatter.md), traced by a model. Three sick machines were being drained when the drill killed the global store.
Fourteen shards, whose primaries had been serving, then took no writes for the store's whole outage of 32 s.

## Cause

Only a commit undoes a fence. A planned move takes its lock, lets its target catch up and its transactions end, and only then fences. Those waits took about 0.6 s, and the lock's lease outlasted them.
By their times, about half of the fourteen were fenced when the store was already dead.

## Fix

Just before the fence, a planned change reads its lock from the store, and is dropped if that fails. That adds one round trip to its pause, unless the store has only just answered.
The first fix went by what the agent knew already, but a store that falls silent takes a second or two to be called down.

The others were between fence and commit when the store died, and that remains. On a sick machine it lasted 0.7 s at the median.

## Test

`TestSwitchoverFencesNobodyOnceTheGlobalStoreIsLost`, in internal/lab/sim. It failed without the fix.
