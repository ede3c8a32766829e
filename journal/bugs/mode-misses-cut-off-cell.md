# A mode did not reach a cell that was cut off from the global store

## Found by

An outside check of the core, by a model, which read the code.

## How it showed

`apply` exited 0 with `mode: observe-only`, and that cell's agents went on repairing.

## Cause

`apply` wrote specs to the global store alone, and only a cell's own agents copied them to its store.

## Fix

`apply` also writes to each cell's store the specs that have a limiting mode or had one, and names a cell whose store does not answer.

## Cost

Such an `apply` waits for a store that stops answering, for one request.

## Test

`TestApplyTellsEachCellOfAModeAndNamesThoseThatItMissed` in internal/plan.
