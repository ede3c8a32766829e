# One starved replica delayed its neighbour's replacement

## Found by

An outside check, by a model: a replacement took 39.8 s, where it had taken 15.8.

## Cause

An agent gives a failing replica longer if its machine is short of processors, and took that from the worst of the machine's replicas. One can be starved alone, by a limit of its own.

## Fix

A replacement is put off only on the replica's own word, or on that of two neighbours (agent/slack.go). Timeouts still stretch on the word of one.

## Test

`TestStarvedReplicaDelaysNoNeighboursReplacement` in internal/lab/sim.
