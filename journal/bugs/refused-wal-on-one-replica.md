# WAL that the archive refused was kept on one replica only

## Found by

An outside check of backups, by a model.

## How it showed

A primary set a refused segment aside, and its mark moved on. The followers then trimmed their logs, so one lost disk or one `replace` left a hole in the archive for good.

## Cause

The mark did not tell a segment that was set aside from one that was archived.

## Fix

The mark names those segments. A follower copies each from its own log before it stores that mark, which is what lets it trim. A whole copy brings them too.
The mark also names those that the primary has done with, so an operator deletes only one copy.

## Cost

Each chunk of the log carries up to 64 more names while files are set aside. A follower of 0.2 keeps none.

## Test

`TestEveryReplicaKeepsASegmentThatTheArchiveRefusesUntilItIsTaken`.
