# No failover ran while the global store's syncs took 0.8 s

## Found by

A model, while it [reproduced a slow store](../slow-stores.md).

## How it showed

Of three killed primaries, none had a successor within 15 s.

## Cause

Renewals took nearly as long as the lease of 4 s, so leases ran out. etcd commits its database file at once after each deletion, and the end of a lease is one (`batchTxBuffered.Unlock`).
So each cost two more syncs, in which nothing else was applied. In one run, six agents saw the store down for 12 to 16 s.

## Fix

An agent's lease in the global store lasts 8 s, which is longer than any request may take, and is still renewed each second. In two runs the failovers took 4.3 to 7.8 s, the first with a lease of 12 s.
We had thought that holds and moves wait for that lease. They wait for the one in the cell's store.

Taking a longer lease only after losing one was tried first, and did not help: the first losses do the harm.

## Test

`TestAGlobalLockOutlastsSlowRenewals`, and `cases/fixed/global-store-with-slow-syncs`.

## Cost

A dead agent's global lock keeps out a planned move for 8 s, not 4. Failovers seize it as before.
