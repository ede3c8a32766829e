# A machine's disk that was slow for 2 s moved its primaries

## Found by

An outside check by a model: syncs of 150 ms on every replica of one host, for 2 s, moved its primaries as `primary-slow` in two runs of three.

## Cause

A machine's slow disk is given 5 s to pass, and one primary's about 1.3 s. The agent told them apart by the sync times in its replicas' routine answers.
Those come 2 s apart, a follower's is a mean over 2 s more, and an idle follower never syncs. So the primary's own test came first.

The same stale figures did harm afterwards. Idle followers went on reporting slow syncs once the disk had recovered, and in the simulation
a machine was drained as sick 3 s after a trouble of 2.9 s had ended.

## Options

| Option | Why, or why not |
| --- | --- |
| Wait longer whenever most of the machine's primaries are slow | Not kept. It does nothing for a machine with one busy primary, and delays every move off a bad disk. |
| Replicas push a change in their sync time | Not built. An idle one has nothing to push. |
| The host times its own disk | Not built. Replicas may have disks of their own. |
| **Seven of the machine's replicas are asked to time a sync now** | Chosen. The answers are in before the primary's patience of 0.3 s has run out, so one bad disk is left as soon as before. |

The same question is asked twice a second while a machine's replicas say that their syncs are slow, and its outcome overrides theirs.
A replica of 0.3 ignores the request, and gives its mean.

## Test

`TestSlowDiskThatPassesMovesNoPrimaryOfAMachineWithManyFollowers` in internal/lab/sim.
