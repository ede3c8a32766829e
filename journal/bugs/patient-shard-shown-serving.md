# `status` called a shard healthy while it took no writes, or lagged

## Found by

The checker, in the drill `chaos`, and an outside check, by a model.

## How it showed

Under a long `failover-after`, a shard with a stalled primary was shown as serving. So was one whose port was blocked amid packet loss. A standby 34 s behind was healthy.

## Cause

Reports used evidence that is strict enough to depose a primary on. The lag started again whenever replay passed one old mark.

## Fix

Reports have evidence of their own, and the lag keeps many marks: see [reports.md](../reports.md#three-more-reports-of-health-that-were-false).

## Cost

A shard that stops is still shown as it was for about 2 s.

## Test

`TestALongFailoverAfterDelaysNoReport` and `TestABlockedPortIsDoubtedAmidPacketLoss` in internal/guard, `TestShardHealth` in internal/console, and `TestLagIsTheAgeOfWhatAFollowerLacks` in internal/agent.
