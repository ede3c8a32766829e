# `restore --to latest` undid a restore that the archive never got

Found by a tester, a model.

## How it showed

The repository could not be written. A restore gave up a wrong write, and then every disk was lost. `restore --to latest` succeeded, and the wrong write was back.

## Cause

Only the record knew of the first restore. It has no position for one, so the check of breaks skipped it.

## Fix

`--to latest` is refused if the record has a restore of a later term than the replica, the backups and the archive know of. The exception is an archive that has what followed a later waiver or promotion.
The refusal names the last time that can be reached. A time needs no such check, since the old history ends before the restore.

## What failed

The first fix knew a restore only by its comment in a history file, which `92c9a090` does not write. A tester, a model, found `--to latest` refused after such a restore, though the archive had all since. The timeline's number now counts too, within one epoch.

## Test

`TestTheArchivesEndIsRefusedAfterARestoreThatItLacks`, and the cases `latest-undoes-a-restore` and `latest-refused-after-an-older-restore`.

## Cost

The record does not say where a restore went. So the operator must also give a time if the unarchived restore was itself to `latest`.
