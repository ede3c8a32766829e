# A base backup was told that refused WAL was archived

## Found by

An outside check of backups, by a model.

## How it showed

`pg_basebackup -X none` succeeded while the archive lacked its first segment.

## Cause

The guard took a refused segment out of the archiver's queue, and a backup takes that as proof.

## Fix

Only an earlier primary's files are ever withdrawn.

## Cost

With `archive_mode = always`, the command must accept a file twice.

## Test

`TestABackupWaitsForEverySegmentThatTheArchiveRefuses`.
