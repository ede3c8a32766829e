# A rebuild gave up on a primary that was slow to look at its files

## Found by

`TestRewindThatHangsGivesWayToABaseBackup` and `TestRebuildTakesNoDataFromAPrimaryThatLostAFileMeanwhile`, each of which failed once on an overloaded machine.

## How it showed

A login for a rewind or a base backup timed out. If it was `pg_rewind`'s own, the data had been given up by then, and was copied whole.

## Cause

A primary looks at its files before each such login, for 2.5 s if the look stands still and for longer if it gets on. The login had 5 s in all.

## Fix

It has 15 s, as long as a transfer may stand still by default.

## Cost

A rebuild from a primary that hangs in a login tries again 10 s later. A change of primary still ends it at once. A longer look is [another matter](long-look-vouches-for-nothing.md).

## Test

`TestRebuildWaitsForAPrimaryThatIsSlowToLookAtItsFiles`, against a scripted primary. Its first form used a real one, and came too near the port's own limit.
