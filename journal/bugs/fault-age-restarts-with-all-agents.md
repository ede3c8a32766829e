# A fault's age started again if every agent restarted at once

## Found by

An outside check of [an earlier fix](fault-age-restarts-with-agent.md), by a model.

## How it showed

A fault that had been open for 38 s was shown as 8 s old, so its alert was late.

## Cause

Ages were kept only in the agents' memories.

## Fix

Every 10 s, an agent with faults as old as that stores their ages in its cell's store, and its next run reads them (console/ages.go).

## Cost

One write each 10 s while such a fault is open. Ages are dropped if the agent stays down for ten minutes, since the same replica's fault may by then be another.

## Test

`TestAFaultKeepsItsAgeWhileItsAgentsRestart` in internal/console.
