# Apply gave a second replica the name of one that existed

## Found by

An outside check of earlier fixes, by a model.

## How it showed

Straight after a cell's restore, or after a host was removed, a name was used twice. The loser was never registered, so it was never retired.

## Cause

`apply` believed a store that hosts had yet to refill, and avoided the names of a lost host only while that was in the configuration.

## Fix

It waits until each host that answers has registered under the store's present mark. Every host of a cell that is gone or removed moves the numbers of new replicas on.

## Cost

`apply` fails if a running host can't register in a restored store. Names doubled by 0.2 stay so: the loser's host logs it, and its directory must be moved away by hand.

## Test

`TestApplyWaitsForHostsToRefillACellsStore` and `TestANewReplicaAvoidsTheNamesThatARemovedHostMayHave` in internal/plan.
