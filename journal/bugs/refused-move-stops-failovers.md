# A refused move of the global store stopped failovers

## Found by

An outside check of [the fix for two global stores](two-global-stores-after-move.md), by a model.

## How it showed

`store reopen` for a move failed since one cell's store was down. The other cells' agents had left the sound store by then, and `store reopen` with the old file was refused.

## Cause

It told each cell without first hearing from all, and took a move that had begun for one that was complete.

## Fix

It writes nothing unless every cell's store has just answered. Until agents have used the new store, a move back to the old one is allowed. That is safe for the same reason as any move: every cell is told first, under a higher epoch.

## Cost

None. A reopening with a cell's store down still makes failovers wait for that store, as the manual says.

## Test

`TestAMoveOfTheGlobalStoreIsRefusedWholeAndCanBeTakenBack` in internal/store.
