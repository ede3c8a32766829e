# A former primary was rewound before it had replayed its tail

## Found by

An outside check of the engine against PostgreSQL's source, by a model.

## How it showed

On PostgreSQL 16 to 18, a primary died before its first checkpoint ended, with a `DELETE` that no follower had. It rejoined as healthy with none of the table's 50,000 rows, and could lead again.

## Cause

The guard shut a diverged server down as soon as it answered. Until that first checkpoint, the control file's minimum recovery point stays at the promotion, so the server answers
long before it has replayed what its pages hold. `pg_rewind` reads the WAL only up to that point, and left the tail's pages in place.

## Fix

The server runs until its own `pg_wal` has no change left to replay. After the shutdown the guard checks the same from the control file, which is what `pg_rewind` goes by, and takes
a base backup if anything is left. A copy also waits until its source has replayed all that it had before its restart. See [the rule](../postgres-reuse.md).

## Cost

A rewind starts later, by the time that replay takes. A diverged server whose replay stands still for 10 s gets a base backup.

## Test

`TestRewindUndoesTheTailOfAPrimaryThatDiedBeforeItsFirstCheckpoint`, which fails without the fix on 18. On 15, `pg_rewind` refuses such data by itself.
