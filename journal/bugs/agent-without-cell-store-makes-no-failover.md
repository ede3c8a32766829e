# An agent that started while its cell's store was down made no failover

## Found by

An outside check of the core, by a model, which read the code.

## How it showed

With the followers' cells in that state, a shard whose primary was lost stayed down, though the global store was up.

## Cause

An agent watched nothing until it had listed its cell's store.

## Fix

It now goes by the global store's records, and changes terms, once another cell's store has vouched for that global store (store/briefing.go). It still repairs no replica.

If no cell's store answers it goes on waiting. Only the cells remember which global store is the fleet's, and a failover on one that the fleet has left could lose writes.

## Test

`TestAgentThatStartsWhileItsCellsStoreIsDownFailsOver` in internal/lab/sim.
