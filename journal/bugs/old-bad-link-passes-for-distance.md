# A link that had been bad for ten minutes passed for a long one

## Found by

Reading the code, when [the measure of distance](../flow.md) was written.

## How it showed

A primary's links turned slow under a hold, in `observe-only`, or while no member could do better. After ten minutes its commits no longer counted as slow, so it was never moved or reported.

## Cause and fix

A replica forgot its best round trip to a member once the link had been slower for that long. It now keeps it for as long as it runs (guard/distance.go).

## Cost

If a route grows longer for good, by more than 0.1 s and three times over, and no member would do better, the shard is reported as `slow` until its replicas are rolled.

## Test

`TestPrimaryWhoseLinkHasLongBeenBadIsStillMoved` in internal/lab/sim.
