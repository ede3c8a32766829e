# An adoption found out too late that it could not go on

## Found by

Outside checks of adoption, and a review of the manual's caveats, by a model.

## How it showed

- A server that lacked its timeline's history file was stopped, and the shard never started.
- `adopt` said `Ready` for a replica whose shard had run before, and the replica never asked for the data.
- A later timeline was found only in a plain folder.
- A failover soon after an adoption lost a logical slot. In a trial its consumer was two changes behind, and got "can no longer get changes".

## Cause

Each need was met only by the replica, once the server had stopped. A slot needs WAL from before the old primary's last checkpoint, and each log began there.

## Fix

`inspect` and `adopt` block on a missing history file. `adopt` reads the replica's record, and asks a backup tool or the server's `restore_command` for the next eight history files.
The replica sends its group's settings with its request, so the primary goes on serving until they give up its unlogged tables and vouch for its command. Every check is made again before the stop.

Each member's log now begins with the segments that the slots need. The old primary takes them from its `pg_wal`, and the others get them with their first chunk or their copy.
A slot that is still on an earlier timeline blocks the adoption.

## What failed

A member at first trimmed those segments if its upkeep ran between the first commit and the first news of the slots, as a test showed under the race detector. They are now kept until that news.

## Options

Refusing every cluster with a logical slot would have been 3 lines, against about 110. It would have made each consumer copy its tables again.
Writing a missing history file was rejected, since its content must match the archive's byte for byte.

## Lines

About 290 were added, in `adopt/obstacles.go`, `adopt/timelines.go`, `adopt/slotwal.go` and the survey, and 25 removed.

## Test

`TestAdoptionRefusesAMissingHistoryFileAndAShardThatHasRun`, `TestAdoptionAsksABackupToolForLaterTimelines`, `TestNoPrimaryIsStoppedForAGroupThatLacksAConsent`
and `TestASlotFollowsAFailoverStraightAfterItsAdoption`.
