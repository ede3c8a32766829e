# An external etcd's own backup was refused at a new address

## Found by

An outside check of the core, by a model.

## How it showed

`store reopen` and the agents refused a backup from before the last reopening.

## Cause

By its mark it can't be told from a store that the fleet has left (store/home.go).

## Fix

Each cell also remembers the addresses that the global store has left. `store reopen` refuses an old copy only at one of those, and says to empty it. Anywhere else it moves the fleet to it.

## Cost

If every cell's store has lost that memory, `store reopen` with an outdated file moves the fleet back to the old store. It is a move like any other, and loses nothing.

## Test

`TestAnOldBackupAtANewAddressCanBeReopenedAndTheStoreThatWasLeftCanNot` in internal/store.
