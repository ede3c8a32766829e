# Restores misjudged an older release's waivers

## Found by

A tester, a model.

## How it showed

A restore to just before an ordinary failover was refused, because `92c9a090` had made a waiver later. And once that release had made another term, a restore to the outage before its waiver silently gave older data.

## Cause

Its record does not say where the waiver's log ended, and its next record does not show the waiver at all.

## Fix

A replica finds the waiver's place in its own list of terms. The command also reads the shard's waivers from the history of repairs, and passes on those that the record lacks.
If the replica has no such term, any promotion within a day counts as that waiver.

Nothing shows such a waiver once its entry has left the history, so [such a time is now refused](old-waiver-leaves-the-history.md).

## Test

`waivers_test.go`, `TestAPreparationIsToldOfWaiversThatTheRecordHasForgotten`, and the cases `old-waiver-refuses-earlier-times` and `old-waiver-is-forgotten`.

## Cost

A new field in a request, which older replicas ignore. The outage before a waiver that lost nothing is refused too, once the record has forgotten that.
