# An apply that failed still changed the fleet's cells

## Found by

An outside check of the operator's tools, by a model.

## How it showed

An old configuration put a removed cell back in the list. After the next reopening, every term change waited for that cell.

## Cause

The list was written before anything was read.

## Fix

It is written just before the specs, once every store has answered and every replica is placed. The plan shows a cell that is added or taken out.

## Cost

None.

## Test

`TestAFailedApplyLeavesTheCellsAlone` in internal/plan.
