# A bulk load had a sound primary moved, which ended the load

## Found by

A case on term changes that now and then ended in its set-up, with "no answer" to an insert of a million rows.

## How it showed

On three crowded cores, 2 of 9 runs on PostgreSQL 15 failed so. Each time an agent had begun a `primary-slow` move, whose fence ended the client's session. Nothing that was acknowledged was lost.
A loop of the load alone gave the evidence: commits took 190 ms, every disk synced in 0.2 ms or less, and the primary was 30 and 36 ms from its followers, over loopback.

## Cause

The primary's probes wait behind its own log, and for the processor that sends it. The followers' probes of each other do not. So the links seemed to explain the commits, which were under eight times as long,
and a follower promised to be four times quicker. The guard knew such a load only if it drew from a sequence, since only then is it paused, or if its backends were a crowd.

## Options

| Option | Why it lost |
| --- | --- |
| ask the links to explain more of a commit's time | The load inflates both, so any ratio is met by chance. |
| count any bulk load as a crowd | That also hides a slow disk, and delays the failover from a stall. |
| believe only the disk during a bulk load | Chosen. The agents already do that for a while after one such move. |

## Fix

A primary reports a bulk load for 3 s after its server was over 4 MB ahead of the write quorum. Meanwhile it is moved for slowness only if its disk explains that.

## Cost

A primary whose links really are slow is [not moved until the load ends](bulk-load-keeps-far-primary.md). The fix added about 40 lines, and its tests 25.

## Test

`TestSlowPrimaryIsNotMovedForItsOwnClients` failed on the figures above. `TestBulkLoadThatDrawsNothingIsReported` checks the report.
