# A hold did not stop a cut-over that was waiting for standbys

## Found by

An outside check of an earlier fix, by a model.

## How it showed

The primary was stopped up to a minute after the operator had asked for a hold.

## Cause

`adopt` [waited for the standbys](cut-over-strands-standbys.md) within one request, and an agent looks at holds only between its attempts.

## Fix

`adopt` refuses each request at once while it waits, and counts the minute across them. On real processes a hold then took 34 ms, and the old primary went on serving.

## Cost

The cut-over begins at the agent's next attempt after the standbys are back: 2.8 s later in that run. The attempts before it count as failed.

## Test

`TestCutOverWaitsForAStandbyThatHasYetToConnectAgain`, which now expects the refusal.
