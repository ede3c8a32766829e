# Data was handed back without its settings, and the operator had to pick the standby

## Found by

A review of the manual's caveats, by a model.

## How it showed

A group declared its archive. The released primary started with `archive_mode` off, and archived nothing.
With no primary, the manual had the operator compare terms and positions by eye, and promote a standby whose data still had the guard's superuser and none of the shard's logical slots.

## Cause

Declared and `--set` settings were in a file of the guard's, outside the data. A standby's data can't be written until it is promoted.

## Options

| Option | Why not |
| --- | --- |
| Write the settings into `postgresql.conf` | A server on Debian never reads that file in its data. |
| Write them into `postgresql.auto.conf` | Kept. |
| Have `release` ask the stores which standby is the right one | A shard is handed back with no primary mostly when the stores are gone. |
| Have the operator carry each member's position to the others | Kept. |

## Fix

`release` writes the settings that were in force into `postgresql.auto.conf`. `release --promote` accepts only the longest log of the members that are left.
It promotes that data in single-user mode, plants the shard's slots, and takes the role's powers. Any other standby's rules reject the role, whether or not they have a `trust` line.

## What failed

`--promote` at first needed no waiver if it had the positions of a member of every write quorum. An outside check put one member's disk back, and lost 20 of 20 acknowledged writes that way.
Only running replicas can prove their disks, so it now always needs `--accept-data-loss`, and a position or `lost` for every member.

## Lines

About 200 were added, in `server/handback.go`, `adopt/promotion.go` and `release.go`.

## Test

`TestDataLeavesWithTheSettingsThatWereInForce`, `TestAStandbyIsPromotedAsItLeavesOnlyIfNoMemberHasMore` and `TestOnlyTheLongestLogIsPromotedAndOnlyWithAWaiver`.
Three tests of a released server's archive no longer set its command by hand.
