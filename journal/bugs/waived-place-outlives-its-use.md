# A waived place outlived its use, and the cohort grew

## Found by

An outside check of the operator's commands, by a model.

## How it showed

A replacement that a waiver had taken in was replaced, and the next term change put it back. When its machine died it was never replaced, and it kept the next failover waiting. Also, waived members rejoined a cohort that `apply` had since moved to other cells.

## Cause

A name in a record's `waived` is owed a place. It stayed there after the waiver itself had filled that place, and after a spec had chosen the whole cohort.

## Fix

When a replacement is replaced, its waived original leaves the list. A spec's record has an empty list.

## Cost

A cohort that has grown already stays so, until `apply` changes it.

## Test

`TestAWaivedReplicaKeepsNoPlaceThatAnotherHasFilledOrASpecHasTakenAway` in internal/repair.
