# A broken archive filled followers that had less room than the primary

## Found by

The author of the fix for [broken-archive-stops-shard](broken-archive-stops-shard.md), and then a case.

## How it showed

Both followers' disks filled, and the shard took no write 45 s after the archive worked again.

## Cause

The primary held commits back by its own free space alone. A full follower takes no chunk, and so never hears that the archive has caught up.

## Fix

Each fetch says at which position its follower's disk would be full, and the primary goes by the less of its own room and a write quorum's.
A position stays true while the log grows, where a count of free bytes would not.

The first case never restarted its primary, which so had no archive and a `max_wal_size` above its followers' disks. With that put right it failed without the fix, and took a write 0.7 s after the archive returned with it. The primary judges, since a follower's mark stands still while commits wait.

## Cost

A few more bytes in each fetch. A follower of 0.2 counts as having room.

## Test

`TestCommitsWaitBeforeABrokenArchiveFillsADisk` and `TestAPrimarysEngineLearnsHowMuchRoomAWriteQuorumHas`.
