# An observer was never replaced if no agent saw its host emptied

## Found by

The simulation, as P1 (seeds 90350751 and 90579881).

## Cause

No record or spec names an observer. A host that came back with empty disks took its entries out of the cell's store, and then only a running agent remembered that there had been one.

## Fix

A host leaves the entry of an observer of which it has no trace (store/registrar.go). Any agent then finds it lost, replaces it and retires it, which removes the entry.
The emptied host may take the replacement.

## Cost

If the cell's store is restored and the host is emptied too, an observer that was retired since the backup is taken for lost, and replaced. The next `apply` retires it.
An agent of 0.2 places the replacement only on another host.

## Test

`TestObserverIsReplacedThoughNoAgentSawItsHostEmptied` in internal/lab/sim.

## Options that lost

Observers in the spec would have to be kept right by `apply`, `replace` and `rebalance`. A new key in the store could not be written through a store member of 0.2.
