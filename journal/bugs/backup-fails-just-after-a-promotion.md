# A backup that was asked for just after a promotion failed

## Found by

A model that had not written the code, when it ran an outside check's case on a crowded machine.

## How it showed

`cellmend switchover` and then `cellmend backup` ended with pgBackRest's error 058: "WAL timeline 3 does not match pg_control timeline 1".

## Cause

A promoted server's control file names the old timeline until its first checkpoint ends, and pgBackRest reads that file before it asks for a checkpoint of its own.
Nothing ordered the two. The guard's checkpoint used to begin after a quarter of a second, so only a slow one lost the race. Since `ab68d98e`, a swamped machine puts it off for up to 2 s.

## Fix

A backup's first step waits for the promotion's checkpoint, and `cellmend backup` shows that step. Scheduled backups wait too.

## Test

`TestABackupThatIsAskedForBeforeAPromotionsCheckpointIsTaken` stops the checkpointer. Without the wait, it fails with the same error.

## Cost

None, since a backup needs a checkpoint anyway.
