# A rewind hid a prepared transaction

## Found by

An outside check of the engine against PostgreSQL's source, by a model.

## How it showed

On PostgreSQL 17 and 18, a replica that had been rewound led again, and `COMMIT PREPARED` said that an acknowledged transaction did not exist.

## Cause

A rewind brings the source's `pg_twophase`, which is newer than the checkpoint that replay starts from. The server means to remove such files, but builds their names with the wrong epoch.
Replay then finds the file, and passes over the `PREPARE` record. A base backup that overlaps a checkpoint, or a stop in the middle of one, leaves the same files.

## Fix

Before every start, the guard removes each file whose transaction ID the starting checkpoint had not yet given out. Replay makes it again.

## Cost

None that was noticed.

## Test

`TestRewindKeepsAPreparedTransaction` and `TestRestartKeepsAPreparedTransactionWhoseFileIsNewerThanItsCheckpoint`, which fail without the fix on 18.
