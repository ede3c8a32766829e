# A released standby dropped the WAL that was queued for the archive

## Found by

An outside check of an earlier fix, by a model.

## How it showed

It was restarted before its promotion, and a restore lacked 23 of 25 rows.

## Cause

A server that is not archiving recycles queued segments at a checkpoint.

## Fix

`release` leaves those files in the replica's directory too, and says when to archive them by hand. Nothing can make a plain standby keep them.

## Test

`TestAReleasedPrimaryArchivesWhatItsPredecessorHadNot`.
