# A base backup was told that refused WAL was archived

## Found by

An outside check of backups, by a model.

## How it showed

`pg_basebackup -X none` succeeded while the archive lacked its first segment.

## Cause

The guard took a refused segment out of the archiver's queue, and a backup takes that as proof.

## Fix

Only an earlier primary's files are ever withdrawn. What is set aside is still kept on the one replica that led, with an alert.

## Cost

With `archive_mode = always`, the command must accept a file twice.

## Test

`TestABackupWaitsForEverySegmentThatTheArchiveRefuses`.
