# A slot was given up at a limit that nobody had set

## The problem

The guard gave `max_slot_wal_keep_size` a default of 8 GB, where a plain server has none. A consumer that fell further behind lost its changes. A standby's own idle slot was dropped once it held more WAL than the disk had free.

## How it was known

A model read it in the manual, and a case confirmed it by the server's `safe_wal_size`.

## Options

| Option | Result |
| --- | --- |
| Refuse slots until a limit is chosen | It breaks every running shard that has one. |
| No limit, and nothing else | Every replica keeps that WAL, so all the disks fill together, and only a running primary can drop the slot. |
| **No limit, a page, and commits wait before a disk is full** | Chosen. The archive had that wait already, so both now share package `room`. |

The default was in a file that is written at each start, so a shard of 0.3 loses it as each replica is upgraded.

## What failed on the way

These were tried on volumes of 1 to 1.2 GiB in memory.

- **One long statement** filled the primary's disk in under 3 s, since it meets no commit. The server also ran far ahead of the log, so room is now judged by what the server has written.
- **Pausing such a writer**, as is done to keep pace with followers, let 190 MiB through in 4 s, and never caught one that was nearly always inside the WAL's locks. It is cancelled instead, and both trials then kept their term.
- **Clients that time out and try again** wrote one more transaction in each new session. That used up the room which a promotion needs to put the slot's WAL back into `pg_wal`: after a failover two disks had 0 and 23 MiB free, and no write came back.
  With new sessions barred they had 88 and 87 MiB, and writes returned once the slot had been read. A promotion takes some segments of its own, so the least room that is kept was then raised from 128 to 192 MiB.
- **The guard's own stream** has a slot that stands still while commits wait. It must not count, or it would keep them waiting.

A peek with no limit on its rows failed for want of temporary space, so the manual says to give one. With a limit, the consumer got every change, and a write returned 2.9 s after it began, or 3.3 s after it began on a new primary. After a drop that took 0.1 s.

## What is left

A standby's own slot can fill that standby's disk. `VACUUM`, and new sessions of superusers, can still fill a primary's.

## Lines

Package `room` and its wiring have about 400 lines, in place of 76 for the archive alone and 25 that dropped a standby's slots.

## Tests

`TestCommitsWaitUntilASlowConsumerHasReadItsSlot`, `TestCommitsWaitUntilAForgottenSlotIsDropped`, `TestWritesThatGoOnAreCancelledAndNewWritersBarredBeforeTheDiskIsFull`, `TestSlotThatAPrimaryLeftBehindIsReportedAndNotGivenUpAsTheDiskFills` and `TestCommitsWaitOnlyForWALThatWouldFillTheDisk`.
