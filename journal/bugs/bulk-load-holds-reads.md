# A bulk load that draws from a sequence holds every read on the primary

## Found by

An outside check of PostgreSQL, by a model. The manual admitted it.

## How it showed

One statement loaded 150 MB into a table with a `serial` column, over links of 20 MB a second. A login and `select 1` on the primary took 6.6 s in one run, and 9.1 s in another on a busier machine.

## Cause

Any session may have drawn one of the values that the load's [sequence records](../postgres-sequences.md#bulk-loads) cover, so its answer waits until they have a write quorum.

## Fix

The guard keeps the followers from falling far behind. While the last draw is further ahead of the write quorum than that got in the last 0.25 s, and over 4 MiB, it stops the backends that write in bulk, and flushes what they have written.
A backend's `pgWalUsage` says how much it writes. One stays stopped only if its `InterruptHoldoffCount` is zero, so it holds no lightweight lock. Its other locks it would have kept until its commit had a quorum anyway. Each is let go for a moment after 0.5 s, in case another waits for it all the same.

The first version got the primary moved in 4 of 11 runs. Commits of seconds had shown that it was overloaded, and commits of 0.4 s over a full link passed for a bad link. A primary that holds writers back while its quorum advances now reports itself crowded.

Sparing the sessions that have never drawn was not built. Only a backend's unexported memory says so, a mistake gives a value out twice, and a pool's sessions have all drawn.

## Cost

These ran on four cores of a machine with a load of 150 to 250, with the data in memory.

| Load | Runs | Before: its time, and the slowest login and read, s | After |
| --- | --- | --- | --- |
| 150 MB, over links of 20 MB a second | 4 and 8 | 7.3 to 7.5, and 4.6 to 6.3 | 7.2 to 7.4, and 0.8 to 1.4 |
| 600 MB, over loopback | 3 and 3 | 17 to 24, and 13 to 18 | 21 to 24, and 1.1 to 1.7 |

The wait moves from the commit into the statement, where `statement_timeout` counts it. Where a commit takes over 0.25 s, such a load makes little more than 4 MiB of WAL in each commit's time.
A primary is not moved for slowness during such a load or for 3 s afterwards, and a move for a stall can be that much later. The guard looks at the WAL buffers 40 times a second.

A draw that follows a backlog with no draw in it still holds reads until that backlog has a quorum.

## Test

`TestBulkLoadThatDrawsIsHeldBackWhileItsFollowerIsBehind`.
