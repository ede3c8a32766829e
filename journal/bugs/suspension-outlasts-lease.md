# A machine's suspension did not count against a lease

## Found by

The author of [the lease](deposed-primary-reads-stale.md), a model, who listed it as a limit. No machine was suspended to show it.

## How it showed

By the code, a primary that woke after a failover would answer reads for the rest of its lease, and a standby would pass for current for the rest of `--max-staleness`.

## Cause

Both went by Go's monotonic clock, which stands still in a suspension.

## Fix

They go by the monotonic clock or the wall clock, whichever has gone further. Linux adds a suspension to the wall clock as it does to `CLOCK_BOOTTIME`, and the wall clock also covers a paused guest whose time is set before it goes on.
A guest that comes back with no clock advanced has nothing to tell it of the pause, short of a round trip for each read.

## Cost

After the wall clock is stepped forward, a primary's reads wait for its next confirmation. A step beyond `--max-staleness` can end a standby's sessions through the gateway.

## Test

`TestASuspensionEndsAPrimarysLease` and `TestASuspensionMakesAFollowerStale`, with times that are made to look as they would after one.
