# Abandoned data was set aside twice

## Found by

The soak, in `TestASiteTakesOverAndTheLostWritesCanBeRead`. A model traced it.

## How it showed

A host kept two folders of abandoned data for one replica, 22 ms apart. The next copy looked for blocks in the newer one, and reused none. No write was lost.

## Cause

The agent judged the replica again before its new run had answered, and repeated its order. That run had not yet stored a boot id, so the host took the order as meant for it.

## Fix

A host sets each run's data aside once. The repeated order still restarts the new run.

## Test

`TestOneRunsAbandonedDataIsSetAsideOnce`.
