# Handing back dropped the WAL that was owed for earlier primaries

## Found by

An outside check of backups and adoption, by a model.

## How it showed

The archive was down for 20 segments and a switchover. After handing back, the plain server emptied its queue, and a restore lacked 24 of 26 rows.

## Cause

An earlier primary's segments are in the log, and only 16 at a time in the server's queue. `release` did not look at the mark.

## Fix

`release` puts every file from the mark on in `pg_wal`, and in the queue. It names what is set aside or damaged.

## Cost

The archive may have some of them. A command that never overwrites then stops at that file until it is marked as done, as `release` says.

## Test

`TestAReleasedPrimaryArchivesWhatItsPredecessorHadNot`.
