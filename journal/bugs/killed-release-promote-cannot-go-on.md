# A killed `release --promote` could not be run again

## Found by

A tester, a model.

## How it showed

The command was killed just after it had promoted the last replica's data. Every later release said to make that standby with `pg_basebackup` instead.

## Cause

Each release puts the log into `pg_wal` from the data's checkpoint on, and that was now past the log's end.

## Fix

A release leaves a note before it promotes. If the next one finds that, and the data is on a later timeline, it goes on from there. A release without `--promote` refuses such data.

## Test

`TestAReleaseThatIsCutShortAfterItsPromotionGoesOn` and the case of this name failed without the fix.

## Cost

One small file.
