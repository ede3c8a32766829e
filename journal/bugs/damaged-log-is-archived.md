# A damaged log was archived over a sound segment

## Found by

An outside check of PostgreSQL's faults, by a model.

## How it showed

One bit went bad in a standby's log while the archive was down. That standby then led, and a restore ended at the bit with no error, lacking 73 of 86 rows.

## Cause

A new primary put its log's bytes in `pg_wal` for the archiver, unchecked.

## Fix

A segment is offered only if its records and page headers check, from the log or else from `pg_wal`. With no sound copy it is not offered: the mark stays before it, so the other replicas keep theirs, and an alert
says to switch over. A primary's own segment is compared with the log before its command runs, and replaced if it has gone bad.

Calling the replica damaged would have moved the primary with no operator. It was not done, since with one other member lost that would stop a shard whose data is sound.

## Cost

Each archived segment is read twice more. The log keeps one more segment, for the record that crosses into the first that is owed.

## Test

`TestNoDamagedSegmentIsArchived` and `TestEveryByteThatARecoveryReadsIsChecked`.
