# Two kinds of late repair: short batches on a slow disk, and the longest link

## Found by

The simulation: seeds 20367883, 30113042, 30281181 and 30235104.

## How it showed

A shard that could have served did not, for over 30 s.

## Cause

simdb ended each batch at the end of a log file, and a follower syncs each batch. The simulation's files hold a few entries, so on a slow disk a catch-up crawled. Real files hold 4 MiB, so real fleets lost little by this.

In the last seed, the only member with a write quorum was 500.4 ms from it, and a link counted only below 500 ms.

## Fix

A batch goes on into the next file. While no disk is slow, the simulation now cuts old entries into short batches itself, so that faults still strike in the middle of a catch-up. After a stall of 10 s, a link of up to 1 s counts.

## Test

`slow-disk-takes-short-batches.json` and `only-quorum-is-over-the-longest-link.json` each failed in 8 timings of 8.

## Cost

None was measured.

## What still fails

Six seeds left [the list](../failing-seeds-0.3.txt), since each passed in 12 timings. These stay, and no fix was tried for them.

| Seeds | Kind |
| --- | --- |
| 42001225, 30234698 | Every store goes back just after the first `apply`, and the global one stays down. The agent waits for holds that it can't read. |
| 20142962 | Nothing remembers an observer whose machine and every store were emptied. |
| 71000016 | The global store forgets a record with k=1 that no replica had heard of. The one before has k=2, and needs a member that is cut off. |
| 842030569, 30118572 | A term change needs a whole copy on a slow disk. |
| 30106876, 30182782, 30364353 | Needless moves that fail in few timings, and are not traced. |
| 30118635, 30248875, 30270602, 30275996 | Slow disks or lossy links. They pass in their own timing now, but only by luck. |
