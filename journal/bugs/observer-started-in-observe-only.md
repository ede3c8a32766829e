# An observer that had exited was started in `observe-only`

## Found by

The simulation: seed 91022066.

## How it showed

A new observer worked for half a second and was killed. Its cell's second agent started it, though the mode was `observe-only`.

## Cause

A mode does not stop the readying of a new observer. The agent took it for new because it had seen it placed and had never seen it work, and the whole run had passed between two of its looks.

## Fix

An observer that is down counts as new only if its promise has no record, or the replica that it replaces is still there (agent/orders.go).

Seeds 91011568 and 91042760 were the judge's mistake. In both, an `apply` listed a replica that a waiver had put out of the cohort, and readying it is a step of that order.
The judge remembered it as a member for ever, and now forgets one that is waived.

## Cost

In `observe-only`, a new observer that exits after it was first attached stays down, as any other does.

## Test

`TestObserverWhoseWholeRunAnAgentMissedIsNotStartedInObserveOnly` in internal/lab/sim.
