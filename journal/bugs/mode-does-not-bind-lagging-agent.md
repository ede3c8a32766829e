# A mode did not bind an agent whose view lagged

## Found by

An outside check of holds and modes, by a model.

## How it showed

A cell's agents were cut from the stores, and `apply` set `observe-only` and returned. An agent then started a follower that the operator had stopped.

## Cause

A standing lock needs no store for 4 s, and `apply` did not wait that out. Only holds were read by each probe, and only holds were looked at again once a lock had been taken.

## Fix

`apply` writes `view/modes` after the specs, and waits 4.5 s. An agent's probe reads that key, and its locks lapse unless its watch has come as far (store/holdreader.go). A repair checks the mode again once it has its lock.

## Cost

Each `apply` takes 4.5 s longer while a group's mode limits repairs. An agent of 0.2 is bound only if it is cut off or hears.

## Wrong guess

That the wait was enough. The agent then repaired just as its link healed: it had judged under the old mode, and got its lock under the new.

## Test

`TestNoLockOutlastsAModeThatItsAgentMissed` in internal/store, and `TestAgentWhoseWatchLagsRepairsNothingUnderAModeThatComesAsItLocks` in internal/lab/sim.
