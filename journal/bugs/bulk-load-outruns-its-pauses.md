# On a slow link, a bulk load held reads and logins for its whole length

## Found by

A test of [the pauses](bulk-load-holds-reads.md), whose logins timed out on a crowded machine. A model then tried slower links.

## How it showed

One statement loaded 20 MB into a table with a `serial` column, over links of 2 MB a second. A `select 1` took 10 s, and a login timed out.

## Cause

The first guess was the lead of 4 MiB that a load is allowed. But a paused backend was let go twice a second until the guard's next look, 5 ms later, and made about as much WAL in that time as such a link carries. So the lead never fell.

On a busy machine the load also got away in two other ways. The guard searched the whole backlog for its last draw before each pause, which took up to 0.6 s. And it gave a backend 1 ms to stop, which one that waits for a processor can't.

A login waited for the last draw because the server reports its settings then, and a changed setting can carry a drawn value.

## Fix

A backend that is let go is watched, and paused again once it has made 16 KiB. One that waits for a processor gets 50 ms to stop. While the log has a draw with no quorum, the last draw is taken to be at the WAL's end.
The settings that come before a session's cancel key count as no values: a login trigger, the first of the database's code to run, comes after the key.

**A read still waits for the lead.** Any session may have drawn, or may read the sequence, so none can be spared. A lower limit was not tried, since a load makes about 4 MB before the guard's first two looks have found it.

**Many sessions still outrun the pauses.** An outside check by a model had sixteen load 120 MB over links of 4 MB a second. Reads took 15 to 26 s, and 22 and 23 s with all of these changes, against about 4 s with one or four sessions.
The likely cause is that writers are stopped one after another while the rest run, and that each is let go twice a second. No fix for that has been tried.

## Cost

One run each, on three cores of a machine with a load of 200 to 260.

| Load | Before: the slowest login and read, s | After |
| --- | --- | --- |
| 150 MB, over links of 20 MB a second | 0.8 and 0.7 | 0.13 and 0.6 |
| 20 MB, over links of 2 MB a second | 0.7 and 10 | 0.02 and 3.7 |

With four busy loops on those cores too, the slowest login and read of the first load took 1.4 to 10 s in 5 runs without the last two changes, and 0.8 to 2.0 s in 6 with both. Neither helped much alone.

A paused backend that holds a lock which another wants gets less done in each half second.

## Test

`TestBulkLoadThatDrawsIsHeldBackWhileItsFollowerIsBehind`, whose logins have their limit of 2 s again, `TestLoginDoesNotWaitForADraw`, `TestPaceSearchesNoBacklogWhileADrawWaits` and `TestABackendThatOnlyLacksAProcessorGetsLongerToStop`. The cases `bulk-load-leads-slow-link` and `parallel-load-outruns-its-pauses` showed what was left, which has [since been fixed](../bulk-pacing.md).
