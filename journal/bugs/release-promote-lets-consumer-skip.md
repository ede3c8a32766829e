# After `release --promote`, a logical consumer skipped new writes

**Found by** a tester, a model.

**Seen:** a follower that was behind was promoted, with both other members given as lost. A subscriber got none of its next 100 rows, and no error.

**Cause:** the subscriber had read past the follower's end, and the new writes took those positions. A waiver and a site's promotion made slots invalid for that reason, and a release did not.

**Fix:** a release does so too, if more than `k` members are given as lost. With fewer, the longest log that is left has all that any consumer was sent.

**Cost:** consumers must then start again, even if nothing was lost.

**Tests:** `TestSlotsAreInvalidOnceAReleaseHasGivenUpAWholeWriteQuorum`, and the case of this name.
