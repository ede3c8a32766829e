# The WAL that was set aside at a cut-over was on one replica

## Found by

An outside check of an earlier fix, by a model.

## How it showed

Its alert was not acted on, and that replica lost its disk. The shard was then healthy, and a restore lacked 9 of 11 rows.

## Cause

Those segments are older than every log, so an adopted standby can't copy them from its own.

## Fix

The first chunk carries them, and a joining standby sets them aside before its log begins. So a write quorum has them before the first commit, and any primary offers them to the archive.
The standby's own `pg_wal` would not do, since its last restartpoint may recycle them.

## Cost

Writes stay stopped while they are sent. The cut-over does not begin with over 128 MiB of them, not counting padding, and if they pass 256 MiB as the primary stops, the standbys take a whole copy. The first chunk has one more field, which 0.2 passes over.

## Test

`TestAnAdoptedStandbyKeepsWhatTheArchiveLackedAtTheCutOver` and `TestCutOverWaitsWhileTheBacklogIsTooLongToSend`. The case that showed it then restored 11 of 11 rows.
