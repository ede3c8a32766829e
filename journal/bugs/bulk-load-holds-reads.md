# A bulk load that draws from a sequence holds every read on the primary

## Found by

An outside check of PostgreSQL, by a model. The manual admitted it.

## How it showed

One statement loaded 150 MB into a table with a `serial` column, over links of 20 MB a second. A login and `select 1` on the primary took 6.6 s in one run, and 9.1 s in another on a busier machine.

## Cause

Any session may have drawn one of the values that the load's [sequence records](../postgres-sequences.md#bulk-loads) cover, so its answer waits until they have a write quorum.

## Fix

**None yet.** Two ways were considered, and neither was built.

- Pause the loading backend while the followers are behind. It may hold a lock that every other session needs, and the guard takes a stopped process for a fault.
- Spare the sessions that have never drawn. Only a backend's private memory says so, and `DISCARD SEQUENCES` erases that. A mistake there gives a value out twice, and a pool's sessions have all drawn.

## Cost

Reads wait for as long as the followers are behind. Read from a standby then, or load in batches.

## Test

The case `bulk-load-holds-reads`, which is expected to fail.
