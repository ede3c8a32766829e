# Two dead hosts kept a shard exposed for good

## Found by

An outside check of the core, by a model.

## How it showed

After a reopening, two replicas that had been replaced long before blocked the failover. `status` said that failovers could run, and `remove HOST` waited in a circle.
A waiver ended it, but gave each of the two a place in the cohort again.

## Cause

The first term change after a reopening waited for all registered replicas but one, since a forgotten record could name any. The outlook did not allow for that.
A waiver listed every replica that it did without, and a name in that list is owed a place.

## Fix

- A primary that still leads, with a proven write quorum that has promised no later term, shows that no record was forgotten, as in rule 2. The term is then renewed without the others (repair/reopened.go).
  The fence erases that evidence, so it is first noted in the global store, and a later attempt in the same epoch goes by the note.
- The outlook says that a failover would wait while an exposed shard has a replica that is silent or unproven.
- A waiver lists only members and observers.

If the primary dies before the renewal, the wait is right: the primary alone could have been fenced, and have gone on with one of the silent replicas. Only a waiver ends it.

A forgotten waiver need not have fenced a write quorum. But its old primary then still leads, for which P5 makes no promise, and every cell's store must have lost its record too.

## Cost

Such a renewal first waits a second for the silent replicas, and writes one more key.

## Test

internal/lab/sim/reopened_test.go.
