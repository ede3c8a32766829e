# A second server could start on a primary's data

## Found by

An outside check, by a model, after a public report about another failover tool.

## How it showed

Someone removed `postmaster.pid` and started PostgreSQL on a running primary's data. A plain server refuses that. Here it ran, and replay then failed on all three replicas.

## Cause

The guard marked the server's System V segment for removal, so that a killed server would not leak it. That also takes away the segment's key, by which a second server sees that the data is in use.

## Fix

The segment keeps its key. The guard notes its ID, and removes it after the server has ended, or when the replica next starts. A lab removes those of the processes that it kills.

## Cost

If a guard and its server are killed together, and that replica never starts again, one segment of a few bytes stays until the machine restarts.

## Test

`TestSecondServerDoesNotStartOnDataThatIsInUse`. `TestKilledServerLeavesNoSharedMemoryAndItsRecoveryShows` covers the leak.
