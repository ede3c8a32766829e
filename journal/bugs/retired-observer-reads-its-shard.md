# A retired observer's host could still read its shard

The manual admitted it. The case was written by a model.

## How it showed

A host started from a copy of its disk from before `apply --retire`. Its observer came back, and took a later write.

## Cause

An observer is in no record, so nothing voided its signed placement.

## Fix

An `apply` that retires an observer raises the generation, and lists the observer with it in the spec. Records inherit the list (internal/shard/retired.go).
A placement for an earlier generation is then void: replicas refuse it, and agents retire a replica that comes back with it. One that is placed again has a later generation.

## What is left

- An observer that agents or `replace` have replaced keeps its way in. No term changes then, and a replacement must work while the global store is down. (`replaced-observer-reads-its-shard`)
- Agents still believe a void placement's registration, since they must see a replica to retire it. So its host can still give them work.
- A shard of 0.3 serves every host until the upgrade's last `apply`. Its replicas have nothing to show, and any host can claim to be one, so an earlier check would shut them out. (`shard-of-0.3-serves-any-host`)

## What failed

At first `apply` waited for the new record, and so failed on a held shard. It now waits for no retirement, as before.
The record's list of former members could not serve, since a member that becomes an observer is on it.

## Test

`TestARetiredObserversPlacementIsVoidUntilItIsPlacedAgain` and the case `retired-observer-reads-its-shard`.

## Cost

Retiring an observer costs a term change that keeps the primary. Specs and records have one more field, which older programs keep and ignore.
