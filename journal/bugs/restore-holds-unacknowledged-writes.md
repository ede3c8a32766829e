# A restore or a backup could hold writes that had no quorum

## Found by

The manual listed it as a limit. An outside check of PostgreSQL's clients, by a model, showed it for `pg_backup_stop`.

## How it showed

A primary that had lost its followers went on archiving. `pg_backup_stop(false)` returned there too.

## Cause

The archiver takes a segment as soon as it is written, and the record that ends a backup waits for no standby.

## Fix

The command is [held until its file has a quorum](hand-promotion-blocks-archive.md). So a term that no quorum heard of leaves no timeline number in the archive either, which a restored global store could give out again.
The end of a backup and a restore point hold the primary's answers, as a sequence's record does.

## Cost

Those two functions wait for one commit.

## Test

`TestTheArchiveGetsNoSegmentUntilItHasAQuorum` and `TestBackupStopAndRestorePointsWaitForAQuorum`. `TestArchiveRestoresEveryWriteAcrossTermChanges` now puts its dead branch in the archive itself.
