# Observers kept a member's replacement out

## Found by

An outside check of the core, by a model.

## How it showed

With 64 observers, two never followed, and `replace` never ended.

## Cause

A primary took 64 followers in all, while a fleet file allows 64 observers in each cell.

## Fix

A primary takes 4,096, and any member of its cohort. `apply` refuses beforehand more observers than the hosts have ports for.

## Cost

A shard has few [ports of its own](../../docs/deploy.md#database-ports) on one host, so many observers need several hosts.

## Test

`TestObserversInEveryCellLeaveRoomForMore` and `TestObserversThatTheHostsHaveNoPortsForAreRefusedBeforehand`.
