# A failover or a move dropped an `ALTER SYSTEM` that had been acknowledged

## Found by

Outside checks by models.

## How it showed

A primary that was killed just after an `ALTER SYSTEM` lost the setting in 6 of 6 runs, with no alert. A switchover whose fence was held up lost one that was made just before it, and exited 0.

## Cause

The statement was answered at once, and the primary copied its file into [the note](failover-drops-alter-system.md) up to 0.1 s later. A move compared settings only before its fence.

## Options

- **Comparing again with the primary suspended** would cure moves, and not failovers.
- **Holding every answer while the file differs from the note** catches edits by hand too. But it adds a look at the file to each answer, and one lock on the note would stop all sessions.
- **Holding only the answer that has the tag `ALTER SYSTEM`.** The statement can't run inside a function, so its tag always shows. This was chosen.

## Fix

The port holds that answer until the note has been written, and all the flushed WAL has a write quorum. The note's commit does not wait in the server, since commits may be held there until an `ALTER SYSTEM` has mended the archive.

The last primary's value now wins over a successor's own, unless it is listed as each machine's own, so the comparison before a move is gone. That includes the settings of archiving, which a move would otherwise put back silently.

The note still lists what a primary has reset, now once for each name. Without that list, either a reset would come back from a copy, or a promotion would have to drop every value that was set on the standby alone.
The entries keep the form that 0.3 reads.

A takeover that failed for a lock or a timeout used to be dropped, and the next note then overwrote the settings. It is now owed until it succeeds. A value that shuts clients out is left out alone, where all were.

## Cost

`ALTER SYSTEM` on a primary took a median of 16 to 93 ms in five labs on three crowded cores, with data in memory. It waits while there is no write quorum.

With the move into internal/postgres/settings and [the new fallback](postgres-standby-misses-p1.md), 1,781 lines were added and 1,014 removed, with tests.

## Test

`TestAlterSystemIsAcknowledgedOnlyOnceAFailoverWouldKeepIt` and `TestAlterSystemWaitsForALockOnTheNote` failed without the hold. `TestFailoverKeepsThePrimarysSettings` and `TestFailoverRevivesNoSettingThatWasReset` have the rules of a takeover.
