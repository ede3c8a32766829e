# A drill on several machines could leave shards with no table

## Found by

A run of `rising.yaml` [on 32 machines](../full-size-with-scatter.md), traced by a model. It never began, since 47 shards answered that the drill's table did not exist.

## Cause

Each machine made the tables of the shards whose first replica it had, by its own list of the replicas. One machine's disk stalled while the fleet started, and its replicas were replaced.
That machine made its list after the replacements, and the machines that took them had made theirs before. So each left those shards to the other. By the names and times, no table was made and then lost.

## Fix

The machines share the shards out by number, once all are up, and meet again when the tables are made. A machine that rejoins after a power cut makes none.

## Test

`TestEachTableIsMadeOnceThoughTheMachinesListDifferentReplicas`, in internal/lab/drill.
