# A promotion left out WAL that a logical slot needed

## Found by

A test that failed in some runs, and an outside check of PostgreSQL, by a model.

## How it showed

After a move to a standby whose replay was behind, reads from a slot failed with "requested WAL segment has already been removed".

## Cause

The promotion put segments back into `pg_wal` only up to where a probe had last seen replay. Replay went on from there, and the shutdown removed later ones.

## Fix

It takes the position from the stopped server's control file.

## Cost

One more run of `pg_controldata` in a promotion that carries slots.

## Test

`TestSlotGetsTheWALAndMappingsThatItsStandbyHasRemoved`, which failed in 10 of 12 runs without the fix, and in none of 8 with it.
