# Standbys kept a dead transaction's lock

## Found by

An outside check, by a model.

## How it showed

A primary was killed in an `ALTER TABLE` while an older prepared transaction was in doubt. Reads of that table then hung on every standby, and the shard was shown as healthy.

## Cause

A transaction that dies with its server logs no abort. Replay frees only the locks of transactions older than the oldest that runs (`StandbyReleaseOldLocks`), and the prepared one was older.

## Fix

The guard follows those locks in the log, as it reads ahead of the server. If one outlasts the new primary's first checkpoint, the standby is shut down cleanly and started again. Its replay then begins at that checkpoint, and never takes the lock.

The first guess was to have the new primary write a shutdown checkpoint. That was not tried, since replay frees locks there by the same rule.

## Cost

In that case alone, each standby's sessions end once, at about the same time. Not measured.

## Test

`TestAStandbyIsRestartedOnlyForALockThatNothingElseWouldFree`.
