# A fleet used two global stores at once

## Found by

An outside check of earlier fixes, by a model.

## How it showed

One agent was restarted with an empty etcd as its global store. It refilled that, both stores gave out the same shard's lock, and each side kept reopening its own.

## Cause

An empty store was always taken for the fleet's, emptied.

## Fix

A cell remembers the global store's addresses, and an agent reopens only a store that shares one, or that `store restore` made. `store reopen` moves a fleet: it tells every cell first, so that the old store is left (store/home.go).

## Cost

An empty global store at wholly new addresses now needs `store reopen`, and every cell's store. Agents of 0.2 make no such check.

## Test

`TestAFleetUsesOneGlobalStoreAtATime` in internal/store.
