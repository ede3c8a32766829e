# A released standby dropped the WAL that was queued for the archive

## Found by

An outside check of an earlier fix, by a model.

## How it showed

It was restarted before its promotion, and a restore lacked 23 of 25 rows.

## Cause

A server that is not archiving recycles queued segments at a checkpoint.

## Fix

`release` raises the server's `wal_keep_size` to the backlog and 256 MiB more, and its own run in single-user mode removes no WAL. It also leaves those files in the replica's directory.

A first attempt left only the copies, to be archived by hand. A replication slot would keep the files for good, but would fill the disk of each standby whose operator did not drop it, and so would `archive_mode = always` with a command that never overwrites.

## Cost

The setting stays until it is reset. A server that goes on for over 256 MiB without archiving drops the oldest files, as any plain standby does, and the copies remain.

## Test

`TestAReleasedStandbyKeepsItsArchiveQueueThroughACheckpoint` and `TestAReleasedPrimaryArchivesWhatItsPredecessorHadNot`.
