# A failed apply left a trial that had passed in force

## Found by

An outside check of the operator's tools, by a model.

## How it showed

One group's settings passed their trial, and the next group's failed. The first follower kept its new access rules, and a failover made them the shard's.

## Cause

Only the trial that failed was undone.

## Fix

An apply that fails at any later step undoes the trials whose specs it has not stored.

## Cost

An apply that is killed still leaves its trial until the next one.

## Test

`TestAFailedApplyUndoesTheTrialsThatPassed` in internal/plan.
