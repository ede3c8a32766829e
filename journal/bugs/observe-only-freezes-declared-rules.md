# A mode kept applied settings and access rules from the replicas

## Found by

An outside check of the operator's tools, by a model.

## How it showed

An `apply` that changed a group's access rules and also set `observe-only` left the old rules on every replica but the trial's, for as long as the mode lasted.

## Cause

Taking a new declaration was a repair like any other, which that mode stops.

## Fix

It is now a step of the operator's order. Drift is still left alone in that mode.

## Cost

None. A group that is already in such a mode still has its change refused, with the reason, since the trial must restart a follower.

## Test

`TestDeclaredSettings` in cmd/cellmend-postgres.
