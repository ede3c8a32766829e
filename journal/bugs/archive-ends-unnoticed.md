# Backups stopped with no alert

## Found by

An outside check of backups, by a model.

## How it showed

No alert came when `archive_command` was missing or hung, or when the new primary had `archive_mode` off.

## Cause

The alert went by `pg_stat_archiver`, which counts no signal and no exit status above 125. A primary that did not archive dropped the archive's mark.

## Fix

The alert goes by the age of what the archive lacks. A primary that does not archive keeps the mark, and raises an alert, until the archive is given up.

## Test

`TestAnArchiveThatTakesNothingIsReportedWhateverItsCommandDoes` and `TestAPrimaryThatDoesNotArchiveIsReportedAndLeavesNoGap`.
