# A mode stopped what an operator had ordered

## Found by

Outside checks of the core and of the operator's tools, by models.

## How it showed

In `observe-only`, an `apply` that added a member never ended. In `replicas-only`, `replace` never swapped, and `remove HOST` never finished.

## Cause

Whether a repair was ordered was a property of its fault. But a joiner's attachment, a swap and a retirement are the same faults whoever caused them.

## Fix

agent/orders.go decides by the replica: one that a spec or a `replace` wants, a new observer, and one that either has put out.

## Cost

The simulation's check of modes now allows those steps.

## Test

`TestModeStopsNoStepOfAnAppliedChange` and `TestModeStopsNoStepOfAReplacementThatWasAskedFor`, in internal/lab/sim.
