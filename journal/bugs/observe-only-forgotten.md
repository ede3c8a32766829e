# A starting agent took an order that it had not read for permission

## Found by

An outside check of earlier fixes, by a model. Reading the code then showed the case of a cell that was down.

## How it showed

With the global store down, a cell's store was emptied and its agents restarted. They repaired a follower of an `observe-only` group within a second.
A held follower fared the same on a restored store. `hold` also exited 0, saying that no repair would run, with the scope's own cell unreached.

## Cause

An agent began repairs once it had listed its own cell's store, if that had lost nothing. But that store lacks any order that was given while it or its agents were down.
Where it had lost something, other cells were asked for holds and not for specs, and a missing spec reads as the mode `everything`.

## Fix

store/briefing.go. No automatic repair begins until the agent has listed what the global store has beyond the mirror. If that store is down, or the mirror is not whole,
it first reads the other cells' holds and specs, and keeps asking those that are down. Reports and routes do not wait for this.

`hold` goes through an agent of each cell that the first could not reach, and fails if a cell that matters has it neither in its agents nor in its store.

## Cost

An agent that starts while the global store is silent repairs nothing for about 1.5 s, or 3 s if other cells are silent too. A cell that can reach no store with the order
then repairs without it, as P1 asks. A script that gives a hold while a whole cell is lost now sees a failure, though the hold stands elsewhere.

## Test

`TestAgentHearsOfOrdersThatItsCellLacksBeforeItMayRepair` and `TestAgentThatStartedCutOffHearsOfOrdersOnceAnotherCellAnswers` in internal/store,
`TestAHoldSaysWhereItDoesNotBind` in internal/console, and the runbook's scripts agent-down.txt and cell-cut-off.txt.
