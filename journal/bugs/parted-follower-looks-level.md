# A follower far behind a dead primary was shown with a lag of 1

## Found by

An outside check of the dashboard, by a model.

## How it showed

With the global store down, a follower was parted from its primary for 20 s under writes, and the primary was then kept down. `status SHARD` and the page gave it a lag of 1, where it was 79.
That is when an operator weighs `--accept-data-loss`.

## Cause

Both fell back on the last end of the primary's log that the follower itself had heard of. Each had its own copy of that rule.
`cellmend_replica_lag_seconds` read zero for the same reason, and a deposed primary with a long dead tail looked level.

## Fix

The agent judges each lag once, in the report's new `replicas`. A lag is known only if the primary, or a follower that hears it, says where the log ends.
Otherwise it is the least that it can be, by the longest log of the term, or `unknown`. The metric is absent in place of such a zero.

## Cost

A new `cellmend status` shows every lag as `unknown` when an older agent answers it.

## Test

`TestALagIsKnownOnlyOnPresentWordOfThePrimarysLog` and `TestALogOfAnEarlierTermIsNotLevelForBeingAsLong`, in internal/console.
